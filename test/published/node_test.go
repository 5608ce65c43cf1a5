package published_test

import (
	"bufio"
	"crypto/ecdsa"
	"fmt"
	"io"
	"math/big"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	// patience is far above what any step takes.
	patience = 5 * time.Minute
	// mostUnmined keeps the setup within a node's pool.
	mostUnmined = 60
)

// node is an Ethereum node that we did not write. It mines only when it is told to.
type node struct {
	*ethclient.Client
	b    *testing.B
	url  string
	mine func()
	// setBlockGas changes the gas of the blocks to come. Only anvil does.
	setBlockGas func(gas uint64)
	// admin is rich, and deploys and runs every venue.
	admin   *account
	unmined []*types.Transaction
	// cluster is the one that has been started on it.
	cluster *devnet.Cluster
}

type account struct {
	key     *ecdsa.PrivateKey
	address common.Address
	nonce   uint64
}

func newAccount() *account {
	key := must.Get(crypto.GenerateKey())
	return &account{key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

func startGeth(b *testing.B) *node {
	admin := newAccount()
	geth := gethtest.Start(b, gethtest.Options{Funded: []common.Address{admin.address}, GasLimit: *blockGas})
	return &node{Client: geth.Client, b: b, url: geth.URL, mine: func() { geth.Mine() }, setBlockGas: func(uint64) {}, admin: admin}
}

func startAnvil(b *testing.B) *node {
	path := fmt.Sprintf("node_modules/@foundry-rs/anvil-%s-%s/bin/anvil", runtime.GOOS, runtime.GOARCH)
	anvil := exec.Command(path, "--host", "127.0.0.1", "--port", "0", "--no-mining", "--gas-limit", fmt.Sprint(*blockGas))
	output := must.Get(anvil.StdoutPipe())
	must.Do(b, anvil.Start())
	b.Cleanup(func() { _, _ = anvil.Process.Kill(), anvil.Wait() })
	var address string
	for lines, found := bufio.NewScanner(output), false; !found && lines.Scan(); {
		address, found = strings.CutPrefix(lines.Text(), "Listening on ")
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()

	n := &node{Client: must.Get(ethclient.Dial("http://" + address)), b: b, url: "http://" + address, admin: newAccount()}
	b.Cleanup(n.Close)
	call := func(method string, args ...any) {
		if err := n.Client.Client().Call(nil, method, args...); err != nil {
			b.Errorf("%s: %v", method, err)
		}
	}
	n.mine = func() { call("evm_mine") }
	n.setBlockGas = func(gas uint64) { call("evm_setBlockGasLimit", gas) }
	call("anvil_setBalance", n.admin.address, (*hexutil.Big)(units(1000, 18)))
	return n
}

// units returns count times a power of ten.
func units(count, decimals int64) *big.Int {
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(decimals), nil)
	return unit.Mul(unit, big.NewInt(count))
}

// send leaves a transaction in the pool, which settle must follow.
func (n *node) send(from *account, tx types.DynamicFeeTx) {
	if len(n.unmined) == mostUnmined {
		n.settle()
		n.lowerBaseFee(params.GWei) // Full blocks would price out the rest.
	}
	tx.Nonce, tx.GasTipCap, tx.GasFeeCap = from.nonce, big.NewInt(params.GWei), big.NewInt(20*params.GWei)
	from.nonce++
	signed := types.MustSignNewTx(from.key, types.LatestSignerForChainID(must.Get(n.ChainID(n.b.Context()))), &tx)
	must.Do(n.b, n.SendTransaction(n.b.Context(), signed))
	n.unmined = append(n.unmined, signed)
}

func (n *node) lowerBaseFee(wei uint64) {
	for must.Get(n.HeaderByNumber(n.b.Context(), nil)).BaseFee.Uint64() > wei {
		n.mine()
	}
}

// settle mines until all that was sent has succeeded, and returns the last receipt.
func (n *node) settle() (last *types.Receipt) {
	mined, deadline := map[common.Hash]*types.Receipt{}, time.Now().Add(patience)
	for _, tx := range n.unmined {
		for mined[tx.Hash()] == nil && time.Now().Before(deadline) {
			n.mine()
			for _, receipt := range n.receipts(n.head()) {
				mined[receipt.TxHash] = receipt
			}
		}
		last = mined[tx.Hash()]
		if last == nil || last.Status != types.ReceiptStatusSuccessful {
			n.b.Fatalf("the call %.4x to %v has the receipt %+v", tx.Data(), tx.To(), last)
		}
	}
	n.unmined = nil
	return last
}

func (n *node) fund(wei *big.Int, addresses ...common.Address) {
	for _, address := range addresses {
		n.send(n.admin, types.DynamicFeeTx{To: &address, Value: wei, Gas: params.TxGas})
	}
}

func (n *node) chainID() uint64 { return must.Get(n.ChainID(n.b.Context())).Uint64() }

func (n *node) head() uint64 { return must.Get(n.BlockNumber(n.b.Context())) }

func (n *node) receipts(number uint64) []*types.Receipt {
	return must.Get(n.BlockReceipts(n.b.Context(), rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(number))))
}

// mineUntil makes a block each block time, until a condition holds.
func (n *node) mineUntil(what string, done func() bool) {
	for tick, deadline := time.Tick(*blockTime), time.Now().Add(patience); !done(); n.mine() {
		if now := <-tick; now.After(deadline) {
			n.b.Fatal("gave up waiting until", what)
		}
	}
}
