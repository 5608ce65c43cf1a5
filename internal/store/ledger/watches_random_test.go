package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The venue takes any call, and the resolver says anything, so only the ledger stands between a version and its second trade.
func TestNoVersionTradesTwiceWhateverIsAnsweredMinedOrLost(t *testing.T) {
	var trades, restores atomic.Int64
	t.Cleanup(func() {
		if seeds := int64(2 * *replicaSeeds); trades.Load() < 5*seeds || restores.Load() < seeds/2 {
			t.Errorf("only %d trades and %d restores in %d games", trades.Load(), restores.Load(), seeds)
		}
	})
	for seed := range uint64(2 * *replicaSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			kept, restarted := playWatch(t, seed, false), playWatch(t, seed, true)
			if kept.Checksum() != restarted.Checksum() {
				t.Fatal("a store that restarts reaches another state")
			}
			trades.Add(int64(len(kept.head().ran)))
			restores.Add(kept.restores)
		})
	}
}

const gameSubjects, gameVersions = 3, 6

type watchGame struct {
	*guardGame
	// receipts are those of each block of the fork.
	receipts [][]wire.Receipt
	backup   *memdisk.Disk
	restores int64
	// owed has the data of the call that each subject's last answer asked for.
	owed map[int]string
}

func playWatch(t *testing.T, seed uint64, restarts bool) *watchGame {
	g := &watchGame{guardGame: newGuardGame(t, seed, restarts), owed: map[int]string{}}
	g.do(ledger.Op{Window: &wire.ChainWindow{ChainID: 1, Window: fenceWindow}})
	g.define(stops())
	for range 400 {
		pick(g.guardGame, g.answerAny, g.answerAny, g.answerAny, g.signOwed, g.signOwed, g.signOwed, g.meddle, g.mineAny, g.mineAny, g.fall, g.upset)()
		g.judgeTrades()
	}
	g.settle()
	g.judgeTrades()
	g.restarts = false
	g.do(ledger.Op{})
	return g
}

func (g *watchGame) answerAny() {
	n, version := g.IntN(gameSubjects), g.IntN(gameVersions)
	if record := g.record(n); record != nil && g.IntN(4) > 0 {
		version = int(record.Version[31])
	}
	a := owes(n, version, fmt.Sprint(g.IntN(5)/4), pick(g.guardGame, stopAtFive, g.withinADay, g.withinADay), func(s *order.Spec) { s.Guarded = n == 0 })
	if g.IntN(6) == 0 {
		a = says(n, pick(g.guardGame, wire.OwesNothing, wire.OwesInvalid, wire.OwesUnknown))
	}
	if g.owed[n] = ""; a.Spec != nil {
		g.owed[n] = string(a.Spec.Call.Data)
	} else if a.Kind == wire.OwesInvalid && n%2 == 0 {
		a = refused(owes(n, version, ""))
	}
	if g.Watch("stops") != nil {
		g.answer(a)
	}
}

// withinADay gives an expiry. A ledger that has just been opened has no time by which to name a default one for a carrier.
func (g *watchGame) withinADay(s *order.Spec) {
	s.ExpiresAt = order.TimeOf(g.now.Std().Truncate(12 * time.Hour).Add(24 * time.Hour))
}

// signOwed offers any queued runs, and requires those that are taken to be what the resolver last asked for.
func (g *watchGame) signOwed() {
	before := g.Queued()
	g.signSome()
	for _, was := range before {
		_, s := order.RunOf(was.Spec.Key)
		if o := g.Order(was.Spec.Key); o.HasSlot() && string(o.Spec.Call.Data) != g.owed[int(s[31])] {
			g.Fatalf("%s was signed as %s, and the last answer is %q", o.Spec.Key, o.Spec.Call.Data, g.owed[int(s[31])])
		}
	}
}

func (g *watchGame) mineOn(lanes ...order.LaneID) {
	g.receipts = append(g.receipts[:len(g.fork)], g.grow(func(txs []signedTx) signedTx { return pick(g.guardGame, txs...) }, lanes...))
	g.mineAt(firstBlock+uint64(len(g.fork)), g.receipts[len(g.fork)-1]...)
}

func (g *watchGame) mineAny() {
	if chain := g.Chain(1); g.IntN(4) == 0 {
		g.reorg(g.IntN(min(int(chain.Cursor.Number-chain.Final), len(g.fork)) + 1))
	}
	g.mineOn([]order.LaneID{laneA, laneB, laneA, laneB}[g.IntN(5):]...)
	if final := g.Chain(1).Cursor.Number - 1 - g.Uint64N(4); g.IntN(2) == 0 {
		g.observe(wire.Observation{Final: &order.BlockRef{Number: final, Hash: g.blocks[final]}})
	}
}

func (g *watchGame) upset() {
	switch choice := g.IntN(12); {
	case choice < 2:
		g.finalize()
		g.save()
		g.backup = g.disk.Clone()
	case choice < 4 && g.backup != nil:
		g.goBack()
	case choice == 4:
		g.do(ledger.Op{Watch: &wire.WatchChange{Name: "stops"}, By: "operator"})
		clear(g.owed)
	case choice < 9:
		changed := stops()
		changed.Resolver[1], changed.MaxRuns = byte(g.Applied()), 2+g.IntN(4)
		if w := g.Watch("stops"); w == nil || !w.Watch.Equal(changed) {
			g.do(ledger.Op{Watch: &wire.WatchChange{Name: "stops", To: changed, Replaces: w != nil}})
			clear(g.owed)
		}
	default:
		g.pass(pick(g.guardGame, time.Minute, time.Hour, 25*time.Hour))
	}
}

// goBack restores the backup. What the lost history signed may be mined before the fence, or in its place.
func (g *watchGame) goBack() {
	g.disk, g.backup, g.restores = g.backup, nil, g.restores+1
	g.reopen()
	g.do(ledger.Op{Term: uint64(g.restores)})
	g.restore()
	for number := g.Chain(1).Cursor.Number + 1; number <= firstBlock+uint64(len(g.fork)); number++ {
		g.mineAt(number, g.receipts[number-firstBlock-1]...)
	}
	for round := 0; g.Recovering(); round++ {
		g.finalize()
		g.step(wire.Recover{Fence: true})
		g.answerAny()
		for _, id := range []order.LaneID{laneA, laneB} {
			if ln := g.lane(id); ln.Next < ln.Fence {
				g.offer(id, g.fenceWrite(id).Txs[0].Tx, order.Name{}, order.Call{})
			}
		}
		g.mineOn(laneA, laneB)
		g.finalize()
		if refused := g.step(wire.Recover{Resume: true}).Refused; round > 40 {
			g.Fatalf("the recovery does not end: %s", refused)
		}
	}
	g.do(ledger.Op{Configure: &wire.Configure{Lane: order.WholeChain(1), Mode: order.Active}})
	clear(g.owed)
}

func (g *watchGame) judgeTrades() {
	g.says(g.Chain(1).Halt, "")
	traded := map[string]bool{}
	for _, data := range g.head().ran {
		version, _, _ := strings.Cut(data, " on ")
		if traded[version] {
			g.Fatalf("%s has traded twice, among %q", version, g.head().ran)
		}
		traded[version] = true
	}
}

// settle ends the faults. Each subject must then trade a new version, and no other run may stay open.
func (g *watchGame) settle() {
	g.fates(nil)
	g.do(ledger.Op{Watch: &wire.WatchChange{Name: "stops", To: stops(), Replaces: g.Watch("stops") != nil}})
	for range 12 {
		g.pass(time.Hour)
		for n := range gameSubjects {
			g.answer(owes(n, gameVersions, "last", g.withinADay))
		}
		for _, o := range g.Queued() {
			_ = g.try(laneA, g.routes[0], o.Spec.Key) // Those that are not owed are refused.
		}
		g.mineOn(laneA, laneB, laneA, laneB, laneA, laneB)
		g.finalize()
	}
	for n := range gameSubjects {
		if data := string(owes(n, gameVersions, "last").Spec.Call.Data); !slices.Contains(g.head().ran, data) || g.record(n).State != order.Traded {
			g.Fatalf("%s has not traded: %+v", data, g.record(n))
		}
	}
	if counts := g.Counts(); counts[order.Waiting]+counts[order.Queued]+counts[order.Sent] > 0 || g.LiveRuns("stops") != 0 {
		g.Fatalf("runs stay open: %v, and %d count as live", counts, g.LiveRuns("stops"))
	}
}
