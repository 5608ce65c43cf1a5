package ethrpc

import (
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// These benchmarks measure anvil alone, to show what any sender can reach on it. Run them with -benchtime 1x.

const plainKeys = 16

// plainSender holds the load's orders, already signed. The nth belongs to key n%plainKeys.
type plainSender struct {
	*rpc.Client
	b     *testing.B
	sends [plainKeys][]rpc.BatchElem
}

func newPlainSender(b *testing.B, orders int, flags ...string) *plainSender {
	node := startAnvilWith(b, append(flags, "--gas-limit", "300000000")...)
	p := &plainSender{Client: must.Get(rpc.Dial(node.url)), b: b}
	p.timed("anvil_setCode", perps.Address, hexutil.Bytes(perps.Code()))
	for slot, value := range perps.Storage() {
		p.timed("anvil_setStorageAt", perps.Address, slot, value)
	}
	exchange := must.Get(load.NewExchange(load.Config{Seed: 1, Chains: []uint64{node.chainID}}))
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(node.chainID))
	var keys [plainKeys]*ecdsa.PrivateKey
	for i := range keys {
		keys[i] = must.Get(crypto.GenerateKey())
		p.timed("anvil_setBalance", crypto.PubkeyToAddress(keys[i].PublicKey), "0xffffffffffffffffffff")
	}
	for n := range orders {
		tx := priced(uint64(n/plainKeys), perps.Address, exchange.Order(uint64(n)).Data)
		tx.Gas, tx.GasFeeCap = perps.OrderGas, big.NewInt(200*params.GWei)
		raw := must.Get(types.MustSignNewTx(keys[n%plainKeys], signer, &tx).MarshalBinary())
		p.sends[n%plainKeys] = append(p.sends[n%plainKeys],
			rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(raw)}, Result: new(common.Hash)})
	}
	return p
}

// timed makes a call and returns the milliseconds that it took.
func (p *plainSender) timed(method string, args ...any) float64 {
	began := time.Now()
	if err := p.Call(nil, method, args...); err != nil {
		p.b.Fatal(err)
	}
	return time.Since(began).Seconds() * 1000
}

// send has each key send all that is due in one request, at most every 10 ms. It returns how many
// milliseconds each transaction waited for its reply, sorted.
func (p *plainSender) send(rate int) []float64 {
	var waits [plainKeys][]float64
	var keys sync.WaitGroup
	began := time.Now()
	for key, sends := range p.sends {
		due := func(nonce int) time.Time {
			return began.Add(time.Duration(nonce*plainKeys+key) * time.Second / time.Duration(rate))
		}
		keys.Go(func() {
			for from, end := 0, 0; from < len(sends); from = end {
				time.Sleep(max(time.Until(due(from)), 10*time.Millisecond))
				for end < len(sends) && time.Since(due(end)) >= 0 {
					end++
				}
				if err := p.BatchCall(sends[from:end]); err != nil {
					p.b.Error(err)
				}
				for nonce := from; nonce < end; nonce++ {
					waits[key] = append(waits[key], time.Since(due(nonce)).Seconds()*1000)
				}
			}
		})
	}
	keys.Wait()
	return slices.Sorted(slices.Values(slices.Concat(waits[:]...)))
}

// BenchmarkAnvilSending sends for 15 s and reads nothing back.
func BenchmarkAnvilSending(b *testing.B) {
	for _, rate := range []int{500, 1500, 2500, 3000, 4000, 6000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			const seconds = 15
			p := newPlainSender(b, rate*seconds, "--block-time", "1")
			node := ethclient.NewClient(p.Client)
			waits := p.send(rate)
			// The last transactions are due in the next block.
			time.Sleep(1500 * time.Millisecond)
			var mined uint
			for n := range must.Get(node.BlockNumber(b.Context())) + 1 {
				mined += must.Get(node.TransactionCount(b.Context(), must.Get(node.HeaderByNumber(b.Context(), new(big.Int).SetUint64(n))).Hash()))
			}
			b.ReportMetric(100*float64(mined)/float64(len(waits)), "%mined")
			b.ReportMetric(waits[len(waits)/2], "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100], "p99-ms")
		})
	}
}

// BenchmarkAnvilBlock times the calls whose cost grows with a block.
func BenchmarkAnvilBlock(b *testing.B) {
	for _, size := range []int{500, 1000, 2000, 3000, 4000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			p := newPlainSender(b, size, "--no-mining")
			p.send(size)
			b.ReportMetric(p.timed("eth_getTransactionCount", testSigner, "pending"), "pending-ms")
			b.ReportMetric(p.timed("evm_mine"), "mine-ms")
			head := must.Get(ethclient.NewClient(p.Client).HeaderByNumber(b.Context(), nil)).Hash()
			b.ReportMetric(p.timed("eth_getBalance", testSigner, rpc.BlockNumberOrHashWithHash(head, true)), "balance-ms")
			b.ReportMetric(p.timed("eth_getTransactionReceipt", p.sends[0][0].Result), "receipt-ms")
			b.ReportMetric(p.timed("eth_getBlockReceipts", head), "receipts-ms")
		})
	}
}
