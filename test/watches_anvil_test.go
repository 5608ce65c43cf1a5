package test_test

import (
	"bytes"

	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

//go:generate node ../internal/contracts/compile.cjs --in testdata --with ../../examples/resolvers/Watch.sol LaxVenue.runtime=lax-venue.hex LaxResolver.runtime=lax-resolver.hex

var (
	watchSeed   = flag.Uint64("watch-seed", 1, "decides what the traders of TestWatchesOnAnvil do, and its reorgs")
	watchRounds = flag.Int("watch-rounds", 1, "how often TestWatchesOnAnvil goes through its faults")
)

var (
	laxVenue, laxTrader = common.HexToAddress("0x9200"), common.Address{0x7a}
	laxResolvers        = []common.Address{common.HexToAddress("0x9201"), common.HexToAddress("0x9202")}
)

const (
	laxConfirmations, laxBlockTime = 6, 400 * time.Millisecond
	// The price wanders within laxSwing of laxPrice. Traders use the IDs under laxTraders, and dust the rest.
	laxPrice, laxSwing, laxTraders = 100, 10, 150
)

// laxMarket makes every block, with its traders' calls, and now and then a reorg.
type laxMarket struct {
	*node
	mu     sync.Mutex
	random *rand.Rand
	// calm means that traders and reorgs have ceased.
	calm     bool
	edits    uint64
	stops    map[uint64]laxStop
	orphaned [][]types.Log
}

func (m *laxMarket) logs() []types.Log {
	return must.Get(m.FilterLogs(m.t.Context(), ethereum.FilterQuery{FromBlock: common.Big0, Addresses: []common.Address{laxVenue}}))
}

func (m *laxMarket) transact(method string, words ...uint64) {
	data := append(carried.Selector(method), laxWords(words...)...)
	m.call(nil, "eth_sendTransaction", map[string]any{"from": laxTrader, "to": laxVenue, "data": hexutil.Bytes(data), "gas": hexutil.Uint64(130_000)})
}

func (m *laxMarket) set(id uint64, s laxStop) {
	m.stops[id] = s
	m.transact("set(uint256,(uint256,uint256,uint256,uint256))", id, s.firstVersion, s.turns, s.edit, s.trigger)
}

func (m *laxMarket) nearPrice() uint64 { return laxPrice - laxSwing + m.random.Uint64N(2*laxSwing) }

// act opens, moves or cancels a stop. No version or edit is numbered twice, even after a reorg.
func (m *laxMarket) act() {
	id := m.random.Uint64N(laxTraders)
	s := m.stops[id]
	m.edits++
	switch s.edit, s.trigger = m.edits, m.nearPrice()-laxSwing; {
	case s.turns == 0 || m.random.IntN(3) == 0:
		s.firstVersion, s.turns = 4*m.edits, 1+2*m.random.Uint64N(2)
	case m.random.IntN(3) == 0:
		s.turns = 0
	}
	m.set(id, s)
}

func (m *laxMarket) step() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.calm {
		if m.random.IntN(8) == 0 {
			m.orphaned = append(m.orphaned, m.logs())
			m.reorg(m.head().Number.Uint64() - 1 - m.random.Uint64N(3))
			m.call(nil, "evm_setTime", time.Now().Unix()) // A reorg sets its clock back.
		}
		for range 4 {
			m.act()
		}
		if m.random.IntN(3) == 0 {
			m.transact("setPrice(uint256)", m.nearPrice())
		}
	}
	m.mine()
}

// do has some calls mined, apart from any reorg.
func (m *laxMarket) do(calls func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	calls()
	m.mine()
}

func (m *laxMarket) pass(blocks uint64) {
	goal := m.head().Number.Uint64() + blocks
	eventually(m.t, "blocks have passed", func() bool { return m.head().Number.Uint64() >= goal })
}

// falseLogs is an endpoint that answers for logs by itself, with a result or an error, unless answer returns nil.
func (m *laxMarket) falseLogs(answer func(from, to uint64) map[string]any) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The node refuses a broken request.
		var call struct {
			ID     json.RawMessage
			Method string
			Params []struct{ FromBlock, ToBlock hexutil.Uint64 }
		}
		if json.Unmarshal(bytes.Trim(body, "[] \n"), &call) == nil && call.Method == "eth_getLogs" {
			if reply := answer(uint64(call.Params[0].FromBlock), uint64(call.Params[0].ToBlock)); reply != nil {
				reply["jsonrpc"], reply["id"] = "2.0", call.ID
				_ = json.NewEncoder(w).Encode(map[bool]any{false: reply, true: []any{reply}}[body[0] == '[']) // The caller may have given up.
				return
			}
		}
		if response, err := http.Post(m.url, "application/json", bytes.NewReader(body)); err == nil {
			_, _ = io.Copy(w, response.Body)
			_ = response.Body.Close()
		}
	}))
	m.t.Cleanup(server.Close)
	return server.URL
}

// endpoints returns one that drops every true log and invents others, one that gives few blocks' at once, and a sound one.
func (m *laxMarket) endpoints(lies, refusals func()) []string {
	invents := func(_, to uint64) map[string]any {
		lies()
		log := types.Log{Address: laxVenue, BlockNumber: to, Topics: []common.Hash{laxChanged, stops.Word(rand.Uint64N(10 * laxTraders))}, Data: laxWords(0, 1, 1, 2*laxPrice)}
		return map[string]any{"result": []types.Log{log}}
	}
	stints := func(from, to uint64) map[string]any {
		if to-from < 3 {
			return nil
		}
		refusals()
		return map[string]any{"error": map[string]any{"code": -32602, "message": "too many blocks"}}
	}
	return []string{m.falseLogs(invents), m.falseLogs(stints), m.url}
}

func startLaxMarket(t *testing.T) *laxMarket {
	m := &laxMarket{node: startAnvil(t, "--no-mining", "--auto-impersonate", "--chain-id", fmt.Sprint(simulatedID)), random: rand.New(rand.NewPCG(*watchSeed, 0)), stops: map[uint64]laxStop{}}
	for address, name := range map[common.Address]string{laxVenue: "venue", laxResolvers[0]: "resolver", laxResolvers[1]: "resolver"} {
		m.call(nil, "anvil_setCode", address, "0x"+strings.TrimSpace(string(must.Get(os.ReadFile("testdata/lax-"+name+".hex")))))
	}
	m.enrich(laxTrader)
	m.do(func() { m.transact("setPrice(uint256)", laxPrice) })
	m.calm = true
	m.every(laxBlockTime, m.step)
	return m
}

func (m *laxMarket) enrich(addresses ...common.Address) {
	for _, address := range addresses {
		m.call(nil, "anvil_setBalance", address, (*hexutil.Big)(coins(1000)))
	}
}

// restore loses every store, with the trades since the backup stopped, and takes the operator's steps.
func (b *backedUp) restore(meanwhile func()) {
	b.awaitBackup()
	b.killBackup()
	meanwhile()
	stores := b.Names(devnet.RoleStore)
	must.Do(b.t, b.Kill(stores...))
	for _, name := range stores {
		must.Do(b.t, os.RemoveAll(b.Paths().Data(name)))
	}
	for _, name := range stores {
		b.expect(true, "are LOST", "restore", "--name", name, "--key-file", b.keyFile)
	}
	must.Do(b.t, b.Restart(stores...))
	b.leaders()
	b.recover()
	b.restartBackup()
}

// Two shards keep a venue that refuses nothing, through reorgs, false logs, a paused follower, a changed resolver, dust and a restore.
func TestWatchesOnAnvil(t *testing.T) {
	t.Parallel()
	for name, guarded := range map[string]bool{"plain": false, "guarded": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			watchOnAnvil(t, guarded)
		})
	}
}

func watchOnAnvil(t *testing.T, guarded bool) {
	m := startLaxMarket(t)
	var lies, refusals atomic.Int64
	started := devnettest.Start(t, devnet.Options{
		Layout: devnet.Layout{
			Stores: 1, Signers: 1, Executors: 2, Keys: 4, Shards: 2, Guard: guarded, Allow: []common.Address{laxVenue}, Confirmations: new(uint64(laxConfirmations)),
			RPC: [][]string{m.endpoints(func() { lies.Add(1) }, func() { refusals.Add(1) })},
		},
		Configure: func(f *config.File) {
			f.Chains[0].MaxInFlightPerSigner, f.Chains[0].BlockTime = new(16), &config.Duration{Value: laxBlockTime}
		},
	})
	b := backUp(&cluster{started, newUser(t, started.Info())})
	m.enrich(append(slices.Clone(b.info.Addresses), b.info.GuardOwner)...)
	must.Do(t, b.AwaitLanes(b.ctx()))
	m.pass(laxConfirmations)

	m.do(func() { m.calm = false })
	m.pass(laxConfirmations + 4)
	definition := client.WatchDefinition{
		Name: "lax", ChainID: b.chainID(), Contract: laxVenue, Resolver: laxResolvers[0], Subject: []string{"id"},
		Events: []string{"Changed(uint256 indexed id, uint256 firstVersion, uint256 turns, uint256 edit, uint256 trigger)"},
	}
	must.Get(b.api.AddWatch(b.ctx(), definition))
	for round := range *watchRounds {
		m.pass(10)
		follower := b.follower(round%2, 2)
		must.Do(t, b.Pause(follower))
		m.pass(12)
		must.Do(t, b.Resume(follower))
		m.do(func() {
			for id := range uint64(200) {
				m.edits++
				m.set(laxTraders+id, laxStop{firstVersion: 4 * m.edits, turns: 1, edit: m.edits})
			}
		})
		definition.Resolver = laxResolvers[1-round%2]
		must.Get(b.api.ChangeWatch(b.ctx(), definition))
		m.pass(10)
		b.restore(func() { m.do(func() { m.transact("setPrice(uint256)", laxPrice-laxSwing-2) }); m.pass(8) })
		m.pass(10)
	}

	m.do(func() { m.calm = true; m.transact("setPrice(uint256)", 1) })
	var faults []string
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); m.pass(1) {
		if faults = judgeLax(m.logs(), m.orphaned); !slices.ContainsFunc(faults, func(fault string) bool { return strings.Contains(fault, "left open") }) {
			break
		}
	}
	m.pass(2 * laxConfirmations)
	logs := m.logs()
	trades := len(replayLax(logs, map[laxTrade]bool{}).trades)
	t.Logf("%d trades in %d blocks, through %d reorgs, %d false answers and %d refusals", trades, m.head().Number, len(m.orphaned), lies.Load(), refusals.Load())
	if faults = judgeLax(logs, m.orphaned); len(faults) > 0 || min(trades, len(m.orphaned), int(lies.Load()), int(refusals.Load())) == 0 {
		t.Errorf("the chain shows %q", faults)
	}
}
