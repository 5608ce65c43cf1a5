package dst

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A watch's runs are orders, so every rule holds for them. These are added:
//
//   - No version of a subject trades twice.
//   - Nor does a call trade after more trades of its subject than any block had shown when it was signed.
//   - A run has only terms that the resolver gave, and is signed only if it gave them lately. With an intent, a fee bump may have old interest.
//   - Once faults end, each subject that the chain shows as open is soon armed on its present terms, or shown with a true reason.
//     The slow round takes an hour here, so it mends nothing, unless a story says otherwise.

// isClients is false for the keys that Kestrel submits by itself.
func (r *record) isClients() bool { return !r.isTopUp() && !order.IsRunKey(r.key) }

// auditRun makes the watch a run's client.
func (k *checker) auditRun(r *record, old *order.Order) {
	v, o := k.w.venue, r.order()
	if v == nil || !order.IsRunKey(r.key) {
		return
	}
	_, subject := order.RunOf(r.key)
	fits := owed.isIn
	gave := func(b *block) bool {
		return slices.ContainsFunc([]common.Address{{1}, {2}}, func(by common.Address) bool { return fits(v.owedAt(b, stopID(subject), by), o.Spec) })
	}
	if o.Adoption != nil {
		return
	}
	isSigned := old.HasSlot() || old.HasOpenTry()
	r.cancelling = r.cancelling || o.CancelledBy == remover
	for number := o.Spec.MinBlock - min(o.Spec.MinBlock, v.chain.finality); o.Failure != nil && o.Failure.Reason == order.Cancelled && number <= v.chain.head.Number+v.chain.finality; number++ {
		r.cancelling = r.cancelling || slices.ContainsFunc(v.chain.atHeight[number], func(b *block) bool {
			now := v.owedAt(b, stopID(subject), common.Address{})
			name := tradeName(now.id, now.version)
			disowns := !bytes.Contains(o.Spec.Call.Data, []byte(name)) || isSigned && !v.owedAt(b, stopID(subject), v.definition.Resolver).allows(o.Spec)
			return disowns && v.isSinceAnswer(b, o.Spec) || v.tradesBy(b)[name] > 0
		})
	}
	if !slices.ContainsFunc(r.sent, o.Spec.Equal) {
		require(slices.ContainsFunc(v.chain.atHeight[o.Spec.MinBlock], gave), "%s has terms that the resolver did not give at block %d", r.key, o.Spec.MinBlock)
		k.submitting(o.Spec)
		k.w.counts["runs and their revisions"]++
		k.equalCalls[stem(o.Spec.Call.Data)] = true // The next run of its version makes the same call.
	}
	bumped := old.HasSlot() && o.HasSlot() && o.Slot() == old.Slot() && !o.Ended() && len(o.Attempts) > len(old.Attempts) && o.Newest().Kind == order.FeeBump
	if r.unreplayed = r.unreplayed && o.Spec.Equal(old.Spec); !bumped && (!o.HasSlot() || old.HasSlot() || o.SignedIn == 0 || old.TryIn(o.Slot()) >= 0) {
		return
	}
	if bumped {
		fits = owed.allows
	} else {
		v.noteSigned(stopID(subject), o.Spec.Call)
	}
	// The answer's block may itself be max_head_age old, and the check follows it. A halted or idle chain's head is never too old.
	since := k.w.now - 2*v.chain.MaxHeadAge - k.w.tuning.MaxCheckAge - time.Second
	recent := gave(v.chain.head)
	for _, b := range v.chain.blocks {
		recent = recent || b.parent != nil && b.minedAt >= since && (gave(b) || gave(b.parent))
	}
	require(recent || !k.w.healed, "%s is signed on terms that the resolver has long stopped giving", r.key)
}

// isSinceAnswer reports whether a block is no older than the one whose answer gave a run its terms.
func (v *venue) isSinceAnswer(b *block, spec *order.Spec) bool {
	return slices.ContainsFunc(v.chain.atHeight[spec.MinBlock], func(own *block) bool { return own.minedAt <= b.minedAt })
}

// hasDisowned reports whether a spec is a run's that some block since its own has not allowed. v may be nil.
func (v *venue) hasDisowned(spec *order.Spec) bool {
	_, subject := order.RunOf(spec.Key)
	for number := spec.MinBlock - min(spec.MinBlock, finalityBlocks); v != nil && subject != "" && number <= v.chain.head.Number+v.chain.finality; number++ {
		if slices.ContainsFunc(v.chain.atHeight[number], func(b *block) bool {
			// A lost block's answer stands only while it is fresh.
			stands := b.lostAt == 0 || v.chain.w.now-b.lostAt <= v.chain.MaxHeadAge
			return stands && v.isSinceAnswer(b, spec) && b.minedAt >= v.firstSigned[stem(spec.Call.Data)]-v.chain.MaxHeadAge && !v.owedAt(b, stopID(subject), v.definition.Resolver).allows(spec)
		}) {
			return true
		}
	}
	return false
}

// tradesOf counts a stop's among some trades.
func tradesOf(id uint64, trades map[string]int) (count int) {
	for name, times := range trades {
		if strings.HasPrefix(name, fmt.Sprintf("stop %d ", id)) {
			count += times
		}
	}
	return count
}

func (v *venue) noteSigned(id uint64, call order.Call) {
	data := stem(call.Data)
	v.firstSigned[data] = cmp.Or(v.firstSigned[data], v.chain.w.now)
	for number := v.chain.final.Number; len(v.chain.atHeight[number]) > 0; number++ {
		for _, b := range v.chain.atHeight[number] {
			v.signedBehind[data] = max(v.signedBehind[data], tradesOf(id, v.tradesBy(b)))
		}
	}
}

// auditTurns takes the trades of each new block of the chain.
func (v *venue) auditTurns() {
	for b := v.chain.head; b.parent != nil && !v.audited[b] && !v.chain.finalReorged(); b = b.parent {
		v.audited[b] = true
		inBlock := map[uint64]int{}
		for _, r := range b.receipts {
			for _, call := range r.effects() {
				var id uint64
				if _, err := fmt.Sscanf(string(call.Data[min(len(call.Data), 6):]), "stop %d version", &id); err == nil {
					ahead := tradesOf(id, v.tradesBy(b.parent)) + inBlock[id]
					require(ahead <= v.signedBehind[stem(call.Data)], "%q trades behind a trade that it was not signed to follow", call.Data)
					inBlock[id]++
				}
			}
		}
	}
}

// madeFor returns the spec for which a transaction made a call that several keys make.
func (k *checker) madeFor(c *modelChain, mined *receipt, call order.Call) *order.Spec {
	if mined.call.To != guard {
		return k.signedFor(c.original(mined.transaction).hash)
	}
	for _, r := range k.records {
		for _, s := range r.seats {
			if s.carrier.receiptIn(mined.block) == mined && s.ranIn(mined.block) && makes(s.spec, call) {
				return s.spec
			}
		}
	}
	panic(violation(fmt.Sprintf("a carrier makes the call %q for no order", call.Data)))
}

func (v *venue) auditTrades() {
	c := v.chain
	for _, name := range slices.Sorted(maps.Keys(v.tradesBy(c.head))) {
		require(v.tradesBy(c.head)[name] == 1 || c.finalReorged(), "%strades twice", name)
	}
	v.auditTurns()
}

// unarmed describes a subject that is neither armed on its present terms nor shown with a true reason, or returns "".
func (w *world) unarmed() string {
	v, leader := w.venue, w.leader()
	if leader == nil || leader.running.ledger.Watch(v.definition.Name) == nil {
		return "the watch itself"
	}
	saved, head := leader.running.ledger.Watch(v.definition.Name), v.chain.head
	for _, id := range slices.Sorted(maps.Keys(v.bookAt(head))) {
		o, subject := v.owedAt(head, id, v.definition.Resolver), subjectOf(id)
		if o.trades == 0 || !v.definition.Owns(subject, w.shard, len(w.shards)) {
			continue
		}
		var state order.SubjectState
		if record := saved.Subject(subject); record != nil {
			state = record.State
		}
		runs := slices.DeleteFunc(slices.Clone(w.checker.records), func(r *record) bool {
			return !strings.HasPrefix(r.key, order.RunPrefix(v.definition.Name, subject)) || r.order() == nil
		})
		armed := slices.ContainsFunc(runs, func(r *record) bool {
			return !r.order().Ended() && (o.isIn(r.order().Spec) || o.accrues && o.differsInInterestAtMost(r.order().Spec))
		})
		failed := slices.ContainsFunc(runs, func(r *record) bool { return r.order().State == order.Failed })
		if ![order.SubjectStates]bool{
			order.Armed:      armed && (o.trigger() != nil && !head.market.satisfies(o.trigger()) || head.market.price < int64(o.floor()) || v.tradesBy(head)[tradeName(id, o.version)] > 0),
			order.Traded:     v.tradesBy(head)[tradeName(id, o.version)] > 0 || v.chain.finalReorged(),
			order.Unresolved: o.flaw != nil,
			order.Invalid:    !v.chain.EmptyBlocks && o.expiresAt != 0 && w.maybePast(order.TimeOf(time.Unix(int64(o.expiresAt), 0))),
			order.Cooling:    failed || len(runs) >= 8,
			order.Crowded:    leader.running.ledger.LiveRuns(v.definition.Name) >= v.definition.MaxRuns,
		}[state] {
			return sprintSubject(id, state, o, runs)
		}
	}
	return ""
}

// remover is the token of the operator who removes a watch, which cancels its runs.
const remover = "remover"

// define has the operator see to it that a shard has the definition, as after a restore.
func (w *world) define() {
	leader, to := w.leader(), w.venue.definition
	if leader == nil {
		return
	}
	switch saved := leader.running.ledger.Watch(to.Name); {
	case w.now < w.venue.unwantedUntil:
		w.try(wire.Request{Watch: &wire.WatchChange{Name: to.Name}, By: remover}, func(*wire.Reply) {})
	case saved == nil || !saved.Watch.Equal(to):
		w.try(wire.Request{Watch: &wire.WatchChange{Name: to.Name, To: to, Replaces: saved != nil}}, func(*wire.Reply) {})
	}
}

func (w *world) startWatch() *venue {
	v := w.addVenue()
	for _, shard := range w.shards {
		shard.checker.equalCalls = map[string]bool{}
		shard.every(500*time.Millisecond, shard.define)
	}
	w.every(v.chain.BlockTime, v.auditTrades)
	return v
}

// awaitArmed requires the third rule. Where a stop's trigger is true, being armed is not enough: it must have traded.
func (w *world) awaitArmed(limit time.Duration) {
	for _, shard := range w.shards {
		for deadline := w.now + limit; shard.unarmed() != ""; w.run(250 * time.Millisecond) {
			require(w.now < deadline, "%s after the last fault, %s is not armed:%s", limit, lazy(shard.unarmed), lazy(w.describe))
			inEveryShard((*world).operate)(w)
		}
	}
}

// closeVenue has every trader cancel, so that each run must end.
func (w *world) closeVenue() {
	book := stopBook{}
	for id, s := range w.venue.book() {
		book[id] = stop{opening: s.opening, edits: s.edits + 1}
	}
	w.venue.put(book)
}

var resolverFlaws = []*resolver.Reply{{Outcome: resolver.Reverted}, {Outcome: resolver.OutOfGas}, {Outcome: resolver.Returned}, {Outcome: resolver.Returned, Data: "nonsense"}}

// tradeOnChain is one thing that a venue's trader does.
func (w *world) tradeOnChain() {
	v := w.venue
	id := w.rand.Uint64N(12)
	s, near := v.book()[id], v.chain.price-w.rand.Int64N(6)+1
	switch isOpen := v.owedAt(v.chain.head, id, v.definition.Resolver).trades > 0; {
	case !isOpen || w.chance(0.1):
		// An opening that a reorg has undone may have been signed for, so none is numbered twice.
		w.labels++
		s = stop{opening: w.labels, trades: pick(w, 1, 1, 3), below: near, dueAtOnce: w.chance(0.2), oblivious: w.chance(0.15)}
		s.limited = w.confirmations > finalityBlocks && s.opening%2 == 0
		if w.chance(0.25) {
			s.accrues, s.intent = true, pick(w, noIntent, wholeIntent, wholeIntent)
			s.lasts = uint64(s.opening%2) * 40
		}
	case w.chance(0.3):
		s.trades = 0
	case w.chance(0.2):
		s.flaw = pick(w, resolverFlaws...)
	default:
		s.edits, s.below, s.flaw = s.edits+1, near, nil
	}
	v.set(id, s)
}

func (v *venue) limitRuns(most int) {
	changed := *v.definition
	changed.MaxRuns = most
	v.definition = &changed
}

func (v *venue) changeResolver() {
	changed := *v.definition
	changed.Resolver[0] = 3 - changed.Resolver[0]
	v.definition = &changed
}

var watchFaults = []fault{
	{"reorged traders", 8, func(w *world) { w.venue.undo(1+w.rand.Uint64N(finalityBlocks), w.chance(0.5)) }},
	{"false logs", 4, func(w *world) {
		// Only one of several may drop them, and the cursor must be able to ask for two.
		if c := w.venue.chain; len(c.nodes) > 1 && c.MinEndpoints == 0 {
			w.venue.faults[c.nodes[0]] = logFaults{drops: w.chance(0.6), invents: w.chance(0.6)}
		}
	}},
	{"short ranges of logs", 2, func(w *world) {
		n := w.venue.chain.anyNode()
		faults := w.venue.faults[n]
		faults.span = 1 + w.rand.Uint64N(4)
		w.venue.faults[n] = faults
	}},
	{"paused follower", 4, func(w *world) {
		for _, e := range w.executors {
			if e.process != nil && e.running.followers[0] != nil {
				e.pause(w.outage())
			}
		}
	}},
	{"changed resolver", 1, func(w *world) { w.venue.changeResolver() }},
	{"removed watch", 1, func(w *world) { w.venue.unwantedUntil = w.now + w.upTo(3*time.Second) }},
	{"few runs", 1, func(w *world) { w.venue.limitRuns(1 + w.rand.IntN(6)) }},
	{"flood of dust", 1, func(w *world) {
		book := maps.Clone(w.venue.book())
		for id := range uint64(150) {
			book[100+id] = stop{trades: 1, below: -100}
		}
		w.venue.put(book)
	}},
}

// watchedStorm is a storm in which a watch runs beside the clients. An endpoint's faults with logs outlast it.
// The faults that it names are sure to strike, twice each.
func (w *world) watchedStorm(shards int, sure ...string) {
	w.keys = shards
	w.drawWorld()
	for c := w.chains[0]; len(sure) > 0 && len(c.nodes) < 3; { // So that one may lie about logs.
		c.MinEndpoints = 0
		c.addNode()
	}
	if w.tuning.MaxQueued = 1000; shards > 1 {
		w.divide()
	}
	inEveryShard((*world).found)(w)
	v := w.startWatch()
	deck, end := w.drawFaults(), w.paced(4*time.Second, 8*time.Second, 16*time.Second)
	for _, f := range slices.Concat(watchFaults, suspensionFaults) {
		deck = append(deck, slices.Repeat([]fault{f}, f.weight*w.rand.IntN(3))...)
	}
	for _, shard := range w.shards {
		shard.planWeather(deck, end)
	}
	all := slices.Concat(faults, watchFaults)
	for _, name := range slices.Concat(sure, sure) {
		f, shard := all[slices.IndexFunc(all, func(f fault) bool { return f.name == name })], pick(w, w.shards...)
		shard.after(w.upTo(end-min(end, w.now)), func() { shard.strike(f) })
	}
	for gap := end / pick[time.Duration](w, 20, 60); w.now < end; w.run(w.upTo(2 * gap)) {
		w.tradeOnChain()
	}
	inEveryShard((*world).heal)(w)
	for _, shard := range w.shards {
		shard.every(500*time.Millisecond, func() { shard.liftAll(false) })
	}
	v.limitRuns(order.DefaultMaxRuns)
	w.run(max(v.unwantedUntil-w.now, 0) + v.chain.BlockTime)
	w.awaitArmed(recoveryLimit + w.reopenedDelay() + w.drainTime())
	w.counts["trades of watches"] += len(v.tradesBy(v.chain.head))
	w.closeVenue()
	w.settle()
	v.auditTrades()
}

func TestWatchedSeeds(t *testing.T) {
	sweep(t, *seedCount/8, func(w *world) { w.watchedStorm(pick(w, 1, 1, 1, 2)) }).logCounts(t)
}

func TestGuardedWatchedSeeds(t *testing.T) {
	sweep(t, *seedCount/8, withGuard(func(w *world) { w.watchedStorm(pick(w, 1, 1, 1, 2)) })).logCounts(t)
}

// Here a subject's tries stay open while it changes, and some revert.
func TestGuardedWatchedSeedsFarFromFinality(t *testing.T) {
	sweep(t, *seedCount/20, withGuard(func(w *world) { w.confirmations = 24; w.watchedStorm(1) })).logCounts(t)
}

// A storm seldom draws all of these by chance.
func TestEveryFaultOfWatchesTogetherSeeds(t *testing.T) {
	storm := func(w *world) {
		w.watchedStorm(2, "reorg", "reorged traders", "false logs", "paused follower", "restore", "changed resolver", "flood of dust")
	}
	t.Run("plain", func(t *testing.T) { sweep(t, *seedCount/40, storm).logCounts(t) })
	t.Run("guarded", func(t *testing.T) { sweep(t, *seedCount/40, withGuard(storm)).logCounts(t) })
}

func sprintSubject(id uint64, state order.SubjectState, o owed, runs []*record) string {
	text := fmt.Sprintf("stop %d, which is shown as %q and is owed %+v,", id, state, o)
	for _, r := range runs {
		text += fmt.Sprintf("\n%s is %s %v: %q", r.key, r.order().State, r.order().Failure, r.order().Spec.Call.Data)
	}
	return text
}

// watchedScenario has two nodes and a watch, once plain and once guarded.
func watchedScenario(t *testing.T, script func(w *world, v *venue)) {
	t.Helper()
	bothRoutes(t, func(w *world, c *modelChain) {
		c.addNode()
		v := w.startWatch()
		w.awaitArmed(5 * time.Second)
		script(w, v)
		w.closeVenue()
	})
}

// putStop changes a stop, and waits for a block that has it.
func (w *world) putStop(id uint64, s stop) {
	w.venue.set(id, s)
	w.run(w.venue.chain.BlockTime)
}

func TestAReorgedCancellationOrUpdateLeavesTheStopOnItsTerms(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		for id := range uint64(2) {
			w.putStop(id, stop{opening: 1, trades: 1, below: -5})
		}
		w.run(3 * time.Second)
		v.set(0, stop{opening: 1})
		w.putStop(1, stop{opening: 1, edits: 1, trades: 1, below: -9})
		w.awaitArmed(blockTime)
		v.undo(finalityBlocks, true)
		w.awaitArmed(time.Second)
		v.chain.price = -5
		w.await("both trades", func() bool { return len(v.tradesBy(v.chain.head)) == 2 })
	})
}

func TestASuspendedWatchKeepsItsSubjectsArmed(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		w.suspend(order.Suspension{Name: "a", ChainID: v.chain.ID, Prefix: "{kestrel-watch:stops:"})
		for id := range uint64(3) {
			w.putStop(id, stop{opening: 1, trades: 1, below: -5})
		}
		v.chain.price = -5
		w.run(20 * time.Second)
		v.set(1, stop{opening: 1})
		w.putStop(2, stop{opening: 1, edits: 1, trades: 1, below: -9})
		require(len(v.callsMade()) == 0, "the trades are %v", v.callsMade())
		w.liftAll(false)
		w.run(3 * blockTime)
		trades := v.tradesBy(v.chain.head)
		require(len(trades) == 1 && trades[tradeName(0, versionsPerOpening)] == 1, "the trades are %v", trades)
	})
}

func TestALoanIsLiquidatedInTurnsThoughNoTradeIsLogged(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		w.putStop(0, stop{opening: 1, trades: 3, dueAtOnce: true})
		require(w.until(7*blockTime, func() bool { return len(v.tradesBy(v.chain.head)) == 3 }), "it has had the trades %v", v.tradesBy(v.chain.head))
	})
}

func TestAStopWhoseTermsChangeInEveryBlockTrades(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		w.putStop(0, stop{opening: 1, trades: 1, below: -5, accrues: true})
		w.run(3 * time.Second)
		v.chain.price = -5
		require(w.until(4*blockTime, func() bool { return len(v.tradesBy(v.chain.head)) == 1 }), "it has not traded:%s", lazy(w.describe))
	})
}

// Bug 724.
func TestAStopWhoseDeadlineMovesKeepsItsOneRun(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		w.putStop(0, stop{opening: 1, trades: 1, below: -5, lasts: 20})
		w.run(25 * time.Second)
		w.leader().powerOff()
		w.run(45 * time.Second)
		w.startAll()
		v.chain.price = -5
		require(w.until(4*blockTime, func() bool { return len(v.tradesBy(v.chain.head)) == 1 }), "it has not traded:%s", lazy(w.describe))
		runs := slices.DeleteFunc(slices.Clone(w.checker.records), (*record).isClients)
		require(len(runs) == 1 && runs[0].order().Spec.Revision < 10, "it has had %d runs, and the first %d revisions", len(runs), runs[0].order().Spec.Revision)
	})
}

func TestARemovedWatchTradesNothingUntilItIsBack(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true, oblivious: true})
		w.putStop(1, stop{opening: 1, trades: 1, below: -5})
		w.run(3 * time.Second)
		v.unwantedUntil = w.now + 20*time.Second
		w.run(time.Second)
		v.chain.price = -5
		w.run(18 * time.Second)
		require(len(v.tradesBy(v.chain.head)) == 1, "the trades are %v", v.tradesBy(v.chain.head))
		w.await("the second stop's trade", func() bool { return len(v.tradesBy(v.chain.head)) == 2 })
	})
}

func TestACrowdedSubjectGetsThePlaceOfOneThatHasClosed(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		v.limitRuns(1)
		w.run(time.Second)
		w.putStop(0, stop{opening: 1, trades: 1, below: -5})
		w.putStop(1, stop{opening: 1, trades: 1, dueAtOnce: true})
		w.run(15 * time.Second)
		require(len(v.tradesBy(v.chain.head)) == 0 && w.unarmed() == "", "the limit does not hold, or %s", w.unarmed())
		w.putStop(0, stop{opening: 1})
		require(w.until(10*time.Second, func() bool { return len(v.tradesBy(v.chain.head)) == 1 }), "it has not traded:%s", lazy(w.describe))
	})
}

func TestOnlyARunThatIsStillOwedIsBumpedIntoABlock(t *testing.T) {
	for name, then := range map[string]stop{"owed": {opening: 1, trades: 1, dueAtOnce: true}, "closed": {opening: 1}, "moved": {opening: 1, edits: 1, trades: 1, below: -5}} {
		t.Run(name, func(t *testing.T) {
			watchedScenario(t, func(w *world, v *venue) {
				v.chain.tipFloor = 5 * usualTip
				w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true})
				w.await("its signature", func() bool { return len(w.checker.slots) > 0 })
				w.putStop(0, then)
				w.run(30 * time.Second)
				require((len(v.tradesBy(v.chain.head)) == 1) == (name == "owed"), "the trades are %v", v.tradesBy(v.chain.head))
				w.awaitArmed(10 * time.Second)
			})
		})
	}
}

// Bug 640.
func TestARunWhoseDataMovesIsBumpedWhileItsIntentStands(t *testing.T) {
	accruing := stop{opening: 1, trades: 1, dueAtOnce: true, accrues: true, intent: wholeIntent}
	for name, change := range map[string]func(*venue){
		"owed":   func(*venue) {},
		"closed": func(v *venue) { v.set(0, stop{opening: 1}) },
		"moved": func(v *venue) {
			v.set(0, stop{opening: 1, edits: 1, trades: 1, below: -5, accrues: true, intent: wholeIntent})
		},
		"moved, with no intent":    func(v *venue) { v.set(0, stop{opening: 1, edits: 1, trades: 1, below: -5, accrues: true}) },
		"owed by another resolver": func(v *venue) { v.changeResolver() },
	} {
		t.Run(name, func(t *testing.T) {
			watchedScenario(t, func(w *world, v *venue) {
				v.chain.tipFloor = 50 * usualTip
				w.putStop(0, accruing)
				w.await("its signature", func() bool { return len(w.checker.slots) > 0 })
				first := w.checker.records[0].order().Spec.Call
				change(v)
				w.run(40 * time.Second)
				made := v.callsMade()
				require((len(made) == 1) == strings.HasPrefix(name, "owed") && slices.ContainsFunc(made, first.Equal) == (name == "owed"), "after %q, the trades are %v", first.Data, made)
				w.awaitArmed(10 * time.Second)
			})
		})
	}
}

func TestARunThatIsNoLongerOwedIsNotMinedBehindAStuckCall(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		v.chain.shunned = everything
		for id := range uint64(4) {
			v.set(id, stop{opening: 1, trades: 1, dueAtOnce: true})
		}
		w.await("their signatures", func() bool { return w.leader().running.ledger.Counts()[order.Sent] == 4 })
		v.set(1, stop{opening: 1})
		w.putStop(2, stop{opening: 1, edits: 1, trades: 1, below: -5})
		w.run(4 * blockTime)
		v.chain.shunned = nil
		w.run(20 * time.Second)
		trades := v.tradesBy(v.chain.head)
		require(len(trades) == 2 && trades[tradeName(0, versionsPerOpening)]+trades[tradeName(3, versionsPerOpening)] == 2, "the trades are %v", trades)
		w.awaitArmed(10 * time.Second)
	})
}

func TestADisputedSubjectIsAskedAboutAgainByTheNextFollower(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		v.chain.nodes[0].tell(contractReverts)
		w.putStop(0, stop{opening: 1, trades: 1, below: -5})
		w.run(30 * time.Second)
		require(strings.Contains(w.unarmed(), "unresolved"), "one endpoint's word has decided something: %s", w.unarmed())
		w.restartExecutors()
		v.chain.nodes[0].tell("")
		w.awaitArmed(10 * time.Second)
	})
}

func TestTheRulesOfWatchesCatchPlantedViolations(t *testing.T) {
	for want, plant := range map[string]func(w *world, v *venue){
		"trades twice": func(w *world, v *venue) {
			w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true})
			w.await("the trade", func() bool { return len(v.tradesBy(v.chain.head)) == 1 })
			v.chain.meddle(0, owed{version: versionsPerOpening}.call())
			w.run(time.Second)
		},
		"was not signed to follow": func(w *world, v *venue) {
			w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true})
			w.await("the trade", func() bool { return len(v.tradesBy(v.chain.head)) == 1 })
			v.chain.meddle(0, owed{version: 2 * versionsPerOpening}.call())
			w.run(time.Second)
		},
		"is not armed": func(w *world, v *venue) {
			v.faults[v.chain.nodes[0]] = logFaults{drops: true}
			w.putStop(0, stop{opening: 1, trades: 1, below: -5})
			w.awaitArmed(10 * time.Second)
		},
		"terms that the resolver has long stopped giving": func(w *world, v *venue) {
			w.heal()
			v.chain.shunned = everything
			w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true, accrues: true, intent: falseIntent})
			w.await("its signature", func() bool { return len(w.checker.slots) > 0 })
			w.putStop(0, stop{opening: 1, edits: 1, trades: 1, below: -5, accrues: true, intent: falseIntent})
			w.run(time.Minute)
		},
		"terms that the resolver did not give": func(w *world, v *venue) {
			v.chain.nodes[0].tell(wrongPrice)
			w.putStop(0, stop{opening: 1, trades: 1, below: -5})
			w.run(5 * time.Second)
		},
	} {
		w := tracedWorld(*firstSeed)
		failure := w.play(func() {
			w.addChain(publicPool, blockTime, 1, true)
			w.found()
			v := w.startWatch()
			w.awaitArmed(5 * time.Second)
			plant(w, v)
		})
		if !strings.Contains(failure, want) {
			t.Errorf("got %q, want %q", failure, want)
		}
	}
}

func TestOldLogsAreNotPassedOnTheWordOfAQuickEndpointThatDropsThem(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		v.faults[v.chain.nodes[0]], v.faults[v.chain.nodes[1]] = logFaults{drops: true}, logFaults{span: 1}
		for _, e := range w.executors {
			e.kill()
		}
		v.chain.nodes[1].slowBy(150 * time.Millisecond)
		w.run(20 * time.Second)
		w.putStop(0, stop{opening: 1, trades: 1, below: -5})
		w.run(5 * time.Second)
		w.startAll()
		w.awaitArmed(30 * time.Second)
	})
}

func TestAStopOfANewBranchIsArmedBeforeItIsFinal(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		v.set(0, stop{opening: 1, trades: 1, below: -5})
		v.chain.reorg(2, true)
		w.awaitArmed(2 * blockTime)
	})
}

// Nobody asks a removed watch's resolver, so only a cancellation is safe for a signed run, and frees its lane.
func TestARemovedWatchsSignedRunNeitherTradesNorBlocksItsLane(t *testing.T) {
	watchedScenario(t, func(w *world, v *venue) {
		v.chain.tipFloor = 50 * usualTip
		w.putStop(0, stop{opening: 1, trades: 1, dueAtOnce: true})
		w.await("its signature", func() bool { return len(w.checker.slots) > 0 })
		v.unwantedUntil = w.now + time.Hour
		w.await("the removal", func() bool { return !w.leader().running.ledger.HasWatches() })
		w.putStop(0, stop{opening: 1})
		removedAt := w.now
		w.await("its nonce's use", func() bool { return w.leader().running.ledger.Counts()[order.Sent] == 0 })
		require(len(v.callsMade()) == 0, "a stop has traded after its trader cancelled it")
		require(w.now-removedAt < 10*time.Second, "its call has blocked its lane for %s", w.now-removedAt)
	})
}
