package simchain_test

import (
	"crypto/ecdsa"
	"encoding/json"
	"io"
	"math/big"
	"net/http"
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

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	gethLike  = 9001
	sequencer = 9002
	slow      = 9003

	tip      = params.GWei / 1000
	feeCap   = params.GWei
	patience = 30 * time.Second
)

type wallet struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

func newWallet(seed byte) wallet {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{seed}))
	return wallet{key, crypto.PubkeyToAddress(key.PublicKey)}
}

var alice, bob, pauper = newWallet(1), newWallet(2), newWallet(3)

type tweak func(*types.DynamicFeeTx)

func fees(tipCap, feeCap int64) tweak {
	return func(tx *types.DynamicFeeTx) { tx.GasTipCap, tx.GasFeeCap = big.NewInt(tipCap), big.NewInt(feeCap) }
}
func gas(limit uint64) tweak     { return func(tx *types.DynamicFeeTx) { tx.Gas = limit } }
func data(input []byte) tweak    { return func(tx *types.DynamicFeeTx) { tx.Data = input } }
func to(a *common.Address) tweak { return func(tx *types.DynamicFeeTx) { tx.To = a } }
func value(wei *big.Int) tweak   { return func(tx *types.DynamicFeeTx) { tx.Value = wei } }

// sign signs an order to buy one unit in market 0, as changed by the tweaks.
func (w wallet) sign(chainID, nonce uint64, tweaks ...tweak) *types.Transaction {
	tx := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(chainID), Nonce: nonce, To: &perps.Address, Gas: perps.OrderGas,
		GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(feeCap), Data: perps.Execute(perps.KeyHash("key"), w.address, 0, 1, 0),
	}
	for _, change := range tweaks {
		change(tx)
	}
	return types.MustSignNewTx(w.key, types.LatestSignerForChainID(tx.ChainID), tx)
}

// rig is a chain that makes blocks only on request, and a client of its first endpoint.
type rig struct {
	*testing.T
	*simchain.Chain
	cfg simchain.Config
	dir string
	eth *ethclient.Client
	ctl *simchain.Control
}

func newRig(t *testing.T, chainID uint64, changes ...func(*simchain.Config)) *rig {
	t.Parallel()
	r := &rig{T: t, cfg: simchain.Default(chainID), dir: t.TempDir()}
	r.cfg.BlockTime, r.cfg.Fund = simchain.Duration(time.Hour), []common.Address{alice.address, bob.address}
	for _, change := range changes {
		change(&r.cfg)
	}
	r.start()
	return r
}

func ticking(cfg *simchain.Config) { cfg.BlockTime = simchain.Duration(10 * time.Millisecond) }

func (r *rig) start() {
	chain := must.Get(simchain.Start(r.cfg, r.dir))
	r.Cleanup(func() { r.ok(chain.Close()) })
	r.Chain, r.ctl, r.eth = chain, chain.Control(), r.dial(chain.URLs()[0])
}

func (r *rig) dial(url string) *ethclient.Client {
	client := must.Get(ethclient.Dial(url))
	r.Cleanup(client.Close)
	return client
}

func (r *rig) dialSocket() *ethclient.Client {
	return r.dial("ws" + strings.TrimPrefix(r.URLs()[0], "http"))
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) refused(err error, want string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		r.Fatalf("got error %v, want %q", err, want)
	}
}

func same[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (r *rig) tx(w wallet, nonce uint64, tweaks ...tweak) *types.Transaction {
	return w.sign(r.cfg.ChainID, nonce, tweaks...)
}

func (r *rig) run(w wallet, from, until uint64) (txs []*types.Transaction) {
	for nonce := from; nonce < until; nonce++ {
		txs = append(txs, r.tx(w, nonce))
	}
	return txs
}

func (r *rig) try(tx *types.Transaction) error { return r.eth.SendTransaction(r.Context(), tx) }

func (r *rig) send(w wallet, nonce uint64, tweaks ...tweak) *types.Transaction {
	r.Helper()
	tx := r.tx(w, nonce, tweaks...)
	r.ok(r.try(tx))
	return tx
}

func sends(txs []*types.Transaction) (batch []rpc.BatchElem) {
	for _, tx := range txs {
		batch = append(batch, rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(must.Get(tx.MarshalBinary()))}, Result: new(common.Hash)})
	}
	return batch
}

// sendAll sends one batch, all of which must be acknowledged.
func (r *rig) sendAll(txs []*types.Transaction) {
	r.Helper()
	batch := sends(txs)
	r.ok(r.eth.Client().BatchCallContext(r.Context(), batch))
	for _, call := range batch {
		r.ok(call.Error)
	}
}

func (r *rig) mine(blocks int)            { must.Get(r.ctl.Mine(r.Context(), blocks)) }
func (r *rig) status() simchain.Status    { return must.Get(r.ctl.Status(r.Context())) }
func (r *rig) faults(f simchain.Faults)   { r.ok(r.ctl.SetFaults(r.Context(), f)) }
func (r *rig) reorg(reorg simchain.Reorg) { must.Get(r.ctl.Reorg(r.Context(), reorg)) }
func (r *rig) head() *types.Header        { return must.Get(r.eth.HeaderByNumber(r.Context(), nil)) }
func (r *rig) nonce(w wallet) uint64      { return must.Get(r.eth.NonceAt(r.Context(), w.address, nil)) }
func (r *rig) pendingNonce(w wallet) uint64 {
	return must.Get(r.eth.PendingNonceAt(r.Context(), w.address))
}

func (r *rig) endpointFaults(f simchain.EndpointFaults) {
	r.ok(r.ctl.SetEndpointFaults(r.Context(), 0, f))
}

// receipt returns nil if there is none.
func (r *rig) receipt(tx *types.Transaction) (receipt *types.Receipt) {
	r.Helper()
	r.ok(r.eth.Client().CallContext(r.Context(), &receipt, "eth_getTransactionReceipt", tx.Hash()))
	return receipt
}

func (r *rig) callAt(block any, input []byte) (int64, error) {
	var word common.Hash
	err := r.eth.Client().CallContext(r.Context(), &word, "eth_call", map[string]any{"to": perps.Address, "data": hexutil.Bytes(input)}, block)
	return int64(word.Big().Uint64()), err
}

func (r *rig) position(w wallet) int64 {
	return must.Get(r.callAt("latest", perps.Position(w.address, 0)))
}

func (r *rig) post(body string) string {
	request := must.Get(http.NewRequestWithContext(r.Context(), http.MethodPost, r.URLs()[0], strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	r.ok(err)
	defer func() { r.ok(response.Body.Close()) }()
	return string(must.Get(io.ReadAll(response.Body)))
}

// replyIDs posts a batch whose ids count from 0, and returns the ids of the replies.
func (r *rig) replyIDs(calls int) (ids []int) {
	var batch []map[string]any
	for id := range calls {
		batch = append(batch, map[string]any{"jsonrpc": "2.0", "id": id, "method": "eth_chainId"})
	}
	var replies []struct{ ID int }
	body := r.post(string(must.Get(json.Marshal(batch))))
	r.ok(json.Unmarshal([]byte(body), &replies))
	for _, reply := range replies {
		ids = append(ids, reply.ID)
	}
	return ids
}

// witnessed returns a transaction's verdicts, and whether it ever became includable.
func (r *rig) witnessed(tx *types.Transaction) (verdicts string, includable bool) {
	var all []string
	r.ok(history.ReadWitness(r.dir, func(a *history.Arrival) error {
		if a.Hash == tx.Hash() {
			all, includable = append(all, a.Verdict.String()), a.IncludableAt != 0
		}
		return nil
	}))
	return strings.Join(all, " "), includable
}

func (r *rig) wantWitness(tx *types.Transaction, verdicts string, includable bool) {
	r.Helper()
	gotVerdicts, gotIncludable := r.witnessed(tx)
	same(r, "verdicts", gotVerdicts, verdicts)
	same(r, "includable", gotIncludable, includable)
}
