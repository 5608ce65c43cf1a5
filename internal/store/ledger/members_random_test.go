package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders go by any route that the ledger admits, and miners take whatever was signed, on any fork.
func TestGuardedOrdersKeepEveryPromiseWhateverIsMined(t *testing.T) {
	for seed := range uint64(4 * *replicaSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if kept, restarted := playGuarded(t, seed, false), playGuarded(t, seed, true); kept != restarted {
				t.Fatal("a store that restarts reaches another state")
			}
		})
	}
}

type guardGame struct {
	*guardRig
	*rand.Rand
	keys []string
	// specs has every saved revision, by its call's data.
	specs map[string]*order.Spec
	// barred has the keys that a client was told can never run.
	barred map[string]bool
	routes []common.Address
}

func pick[T any](g *guardGame, choices ...T) T { return choices[g.IntN(len(choices))] }

func newGuardGame(t *testing.T, seed uint64, restarts bool) *guardGame {
	g := &guardGame{guardRig: newGuardRig(newRig(t, ledger.Format, restarts)), Rand: rand.New(rand.NewPCG(seed, 6)), specs: map[string]*order.Spec{}, barred: map[string]bool{}}
	g.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
	g.routes = pick(g, []common.Address{guardA}, []common.Address{guardA, guardA, guardA, guardB, noGuard})
	g.fate = func(string) contracts.Outcome {
		return pick(g, contracts.Succeeded, contracts.Succeeded, contracts.Succeeded, contracts.ConditionFalse, contracts.ConditionFalse, contracts.Reverted, contracts.NotReached)
	}
	return g
}

func (g *guardGame) move() {
	pick(g, g.submitOne, g.submitOne, g.signSome, g.signSome, g.signSome, g.signSome, g.meddle, g.mineSome, g.mineSome, g.fall)()
}

func playGuarded(t *testing.T, seed uint64, restarts bool) wire.Checksum {
	g := newGuardGame(t, seed, restarts)
	for range 300 {
		g.move()
		g.judge()
	}
	g.finish()
	g.restarts = false
	g.do(ledger.Op{})
	return g.Checksum()
}

func (g *guardGame) recentKey() string { return pick(g, g.keys[max(len(g.keys)-6, 0):]...) }

func (g *guardGame) submitOne() {
	s := spec(fmt.Sprintf("{%d}%d", len(g.keys)/12, len(g.keys)))
	if len(g.keys) > 0 && g.IntN(2) == 0 {
		s.Key = g.recentKey()
		s.Revision = g.Order(s.Key).Spec.Revision + 1
	}
	s.Call.Data = fmt.Appendf(nil, "%s@%d", s.Key, s.Revision)
	for range g.IntN(3) {
		pick(g, exclusive, exclusive, exclusive, inSet(fmt.Sprint(len(g.keys)/4)), inSet(fmt.Sprint(len(g.keys)/4)), stopAtFive, once, rearms(1), retriesWithin(guardedFee/2),
			func(s *order.Spec) { s.ExpiresAt = g.now.Add(5 * time.Second) })(s)
	}
	if len(g.keys) > 0 && g.IntN(4) == 0 {
		if before := g.recentKey(); before != s.Key {
			s.After = before
		}
	}
	if g.do(ledger.Op{Submit: []ledger.Submission{{Spec: s}}}).Results[0].Status != wire.Saved {
		return
	}
	g.specs[string(s.Call.Data)] = s
	if s.Revision == 0 {
		g.keys = append(g.keys, s.Key)
	}
}

func (g *guardGame) signSome() {
	var keys []string
	guard := pick(g, g.routes...)
	for _, o := range g.Queued() {
		if _, blockedBy := g.ItemThrough(o, guard); blockedBy == "" || g.IntN(20) == 0 {
			keys = append(keys, o.Spec.Key)
		}
	}
	if keys == nil {
		return
	}
	g.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	_ = g.try(pick(g, laneA, laneB), guard, keys[:1+g.IntN(min(len(keys), 4))]...) // Many are refused.
}

func (g *guardGame) meddle() {
	ln := g.lane(pick(g, laneA, laneB))
	slot := order.Slot{Lane: ln.ID, Nonce: ln.Mined + order.Nonce(g.IntN(ln.Unmined()+1))}
	switch o, choice := g.At(slot), g.IntN(6); {
	case choice == 0 && g.keys != nil:
		g.cancelKey(g.recentKey())
	case o == nil:
		g.pass(time.Second)
	case choice < 3:
		g.do(ledger.Op{Stuck: []order.ID{o.ID}})
	default:
		_ = g.replace(slot, pick(g, order.FeeBump, order.Noop)) // A bump may come too late.
	}
}

func (g *guardGame) cancelKey(key string) {
	if g.do(ledger.Op{Cancel: []string{key}}).Results[0].Status == wire.NeverExecutes {
		g.barred[key] = true
	}
}

func (g *guardGame) mineSome() {
	chain := g.Chain(1)
	if unfinal := min(int(chain.Cursor.Number-chain.Final), len(g.fork)); g.IntN(4) == 0 {
		g.reorg(g.IntN(unfinal + 1))
	}
	var lanes []order.LaneID
	for range g.IntN(6) {
		lanes = append(lanes, pick(g, laneA, laneB))
	}
	receipts := g.grow(func(txs []signedTx) signedTx { return pick(g, txs...) }, lanes...)
	head := firstBlock + uint64(len(g.fork))
	g.mineAt(head, receipts...)
	if final := head - 2 - g.Uint64N(6); g.IntN(2) == 0 {
		g.observe(wire.Observation{Final: &order.BlockRef{Number: final, Hash: g.blocks[final]}})
	}
}

// judge holds the ledger's word against the chain.
func (g *guardGame) judge() {
	g.says(g.Chain(1).Halt, "")
	ran, sets := map[string]*order.Spec{}, map[string]bool{}
	for _, data := range g.head().ran {
		s := g.specs[data]
		set := order.Tag(s.Key) + "/" + s.OCO
		if ran[s.Key] != nil || g.barred[s.Key] || s.OCO != "" && sets[set] || s.After != "" && ran[s.After] == nil {
			g.Fatalf("%s must not have run, among %v", data, g.head().ran)
		}
		ran[s.Key], sets[set] = s, true
	}
	for _, key := range g.keys {
		o, s := g.Order(key), ran[key]
		succeeded := o.Inclusion != nil && o.Inclusion.Outcome == order.CallSucceeded
		if succeeded != (s != nil) || succeeded && !o.Spec.Equal(s) {
			g.Fatalf("%s ran as %+v, and shows %+v", key, s, o)
		}
		g.barred[key] = g.barred[key] || o.State == order.Failed
	}
}

// endAll cancels all orders and fills every nonce.
func (g *guardGame) endAll() {
	for _, key := range g.keys {
		g.cancelKey(key)
	}
	for slices.ContainsFunc(g.Lanes(), func(ln *order.Lane) bool { return ln.Unmined() > 0 }) {
		g.include(laneA, laneB, laneA, laneB)
	}
	g.finalize()
	for g.HasWork(g.now) {
		g.pass(0)
	}
}

// finish requires all orders to end, and to have paid what the chain took.
func (g *guardGame) finish() {
	g.endAll()
	g.judge()
	var paid uint256.Int
	for id := range order.ID(g.Keys()) {
		o := g.OrderByID(id + 1)
		if !o.Ended() || o.HasOpenTry() {
			g.Fatalf("%s has not ended: %+v", o.Spec.Key, o)
		}
		switch paid.Add(&paid, new(o.PaidBefore())); {
		case !o.IsCarrier() && o.Inclusion != nil:
			paid.Add(&paid, &o.Inclusion.Fee)
		case o.IsCarrier() && o.Inclusion.Unshared != nil:
			paid.Add(&paid, o.Inclusion.Unshared)
		}
	}
	counts := g.Counts()
	if took := guardedFee * uint64(g.lane(laneA).Next+g.lane(laneB).Next); paid.Uint64() != took || g.Chain(1).Spent.Uint64() != took {
		g.Fatalf("the chain took %d wei, orders show %s and the chain's total is %s", took, &paid, &g.Chain(1).Spent)
	}
	if ended := counts[order.Confirmed] + counts[order.Failed]; ended != uint64(len(g.keys)) {
		g.Fatalf("%d orders are counted as ended, of %d", ended, len(g.keys))
	}
}

func (r *guardRig) refuses(got, want error) {
	r.Helper()
	if !errors.Is(got, want) {
		r.Fatalf("got %v, want %v", got, want)
	}
}
