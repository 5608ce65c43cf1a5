package dst

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// pasts is what the checker knows of the histories that the stores have lost.
type pasts struct {
	rollbacks int
	// unaware means that the stores have gone back and have not noticed, and recovering that they have.
	unaware, recovering bool
	// restarted are the chains that have yet to clear a restart of every store, and fencing those that had before the last command.
	restarted, fencing map[uint64]bool
	// commits are the signatures of the present history, and lost those of the others.
	commits []*signature
	lost    map[*signature]bool
	// eventFloor is the number that this generation's first event follows.
	eventFloor uint64
	// generation is the ledger's, or the greatest number from a rollback until its recovery begins.
	generation uint64
	// replays, unless zero, says when clients replay.
	replays replayTime
	// awaitsReplay keeps every operator from making a chain active until the clients have replayed their cancellations.
	awaitsReplay bool
	// staysPaused keeps the operator from making the chains active after a recovery.
	staysPaused bool
	// equalCalls are those that several keys make, whose effects only their signatures tell apart.
	equalCalls map[string]bool
}

// moment is a point in the stores' history to which they can go back.
type moment struct {
	checker checker
	records map[*record]record
	disks   []storage
}

// mark copies the checker's view of the stores, and their disks as a snapshot would.
func (w *world) mark() *moment {
	k := w.checker
	m := &moment{checker: *k, records: map[*record]record{}}
	then := &m.checker
	then.byID, then.slots, then.turns, then.lanes = maps.Clone(k.byID), maps.Clone(k.slots), maps.Clone(k.turns), map[order.LaneID]*laneRecord{}
	then.lifts, then.hindrances.lulls = k.lifts.clone(), k.hindrances.savedLulls()
	for id, lane := range k.lanes {
		then.lanes[id] = new(*lane)
	}
	for _, r := range k.records {
		m.records[r] = *r
	}
	for _, s := range w.stores {
		m.disks = append(m.disks, s.storage)
	}
	return m
}

// goBack destroys every store. With announced they are restored from a backup, which starts a
// recovery. Otherwise their disks are rolled back, and they are not told.
func (w *world) goBack(m *moment, announced bool) {
	k := w.checker
	w.logf("the stores go back from index %d to %d", len(k.log)-1, len(m.checker.log)-1)
	w.counts["rollbacks"]++
	for _, s := range w.stores {
		pick(w, s.kill, s.powerOff)()
	}
	w.endTwins()
	k.rewind(m)
	k.unaware = !announced
	for i, s := range w.stores {
		s.storage, s.backups, s.damagedUntil = m.disks[i], nil, uint64(len(k.log))
		if announced {
			s.storage = storage{}
		}
		w.after(w.outage(), s.start)
	}
	if announced {
		pick(w, w.stores...).storage = w.restored()
	}
	w.replayAndRecover()
}

// restored returns the disk that a restore makes of the checker's log.
func (w *world) restored() (s storage) {
	log, saved := w.checker.log, new(memdisk.Disk)
	state := w.openLedger(saved)
	for _, entry := range log[1:] {
		state.Apply(entry.Index, must.Get(ledger.Decode(entry.Data)))
	}
	state.Checkpoint().Write(saved.Table())
	var members []consensus.Member
	for _, h := range w.stores {
		members = append(members, consensus.Member{Name: h.Name})
	}
	last := log[len(log)-1]
	begin := ledger.Encode(&ledger.Command{Time: w.wall(), Margin: order.Margin{Disputed: true}, Ops: []ledger.Op{ledger.BeginRecovery("restored", w.wall(), 0)}})
	s.flushed = disk{saved, last.Index}
	first := consensus.Refound(members, consensus.Position{Term: last.Term, Index: last.Index}, uint64(w.wall().Std().UnixMilli()), begin)
	first.Reset = true
	s.log.Write(first)
	return s
}

// rewind forgets what the stores did after a moment. What clients sent, what cancellations were
// promised and what the chains saw all stay.
func (k *checker) rewind(m *moment) {
	then := &m.checker
	if k.lost == nil {
		k.lost = map[*signature]bool{}
	}
	for _, signed := range k.commits[len(then.commits):] {
		k.setLost(signed, true)
	}
	// A lost call that never runs may be signed again in another slot.
	maps.DeleteFunc(k.slotOf, func(_ string, slot order.Slot) bool { return then.slots[slot] == nil })
	k.log, k.commits, k.open, k.events = slices.Clip(then.log), slices.Clip(then.commits), then.open, then.events
	k.byID, k.slots, k.turns, k.lanes = then.byID, then.slots, then.turns, then.lanes
	k.rollbacks, k.generation, k.suspensions, k.suspenders = k.rollbacks+1, math.MaxUint64, then.suspensions, then.suspenders
	k.lifts, k.hindrances.lulls = then.lifts.clone(), then.hindrances.savedLulls()
	for _, r := range k.records {
		was := m.records[r]
		r.versions, r.saved, r.ruledAt, r.eventsFrom = slices.Clip(was.versions), slices.Clip(was.saved), was.ruledAt, was.eventsFrom
		r.abandoned, r.refused = append(r.abandoned, r.refused...), slices.Clip(was.refused)
		r.unreplayed = was.unreplayed
	}
}

// setLost makes a signature's transaction an outside one, or ours again.
func (k *checker) setLost(signed *signature, lost bool) {
	if k.lost[signed] = lost; signed.tx != nil {
		signed.tx.outside = lost
	}
}

// auditRecovery follows the recovery through one command, before its changes are audited.
func (k *checker) auditRecovery(state *ledger.Ledger, command *ledger.Command, outcomes []ledger.Outcome) {
	for i, op := range command.Ops {
		k.noteReplays(&op)
		for j := 0; op.Journal != nil && j < outcomes[i].Committed; j++ {
			tx := &op.Journal.Txs[j]
			signed := k.w.signatureAt(tx.Signature[:])
			if k.commits = append(k.commits, signed); k.lost[signed] { // A disk held it before it was committed.
				k.setLost(signed, false)
			}
			require(tx.Tx.Kind == order.Noop || !k.recovering || !state.Recovering(), "a call is signed during a recovery")
			if r := k.byID[tx.Tx.Order]; r != nil && tx.Tx.Kind == order.Original {
				require(!k.first(r).unreplayed, "%s is signed, though nobody has replayed it", r.key)
			}
		}
	}
	if slices.ContainsFunc(command.Ops, func(op ledger.Op) bool { return op.Recover != nil && op.Recover.Begin != nil }) {
		require(k.rollbacks > 0, "a recovery begins, though the stores have lost nothing")
		require(state.EventFloor() != k.eventFloor, "two generations number their events alike")
		k.eventFloor, k.generation, k.unaware, k.events = state.EventFloor(), state.Generation(), false, 0
		for _, r := range k.records {
			r.eventsFrom = len(r.versions)
		}
	}
	if k.recovering && !state.Recovering() {
		for _, c := range k.w.chains {
			k.lane(order.WholeChain(c.ID)).mode = order.Paused
		}
	}
	k.recovering = state.Recovering()
	k.fencing, k.restarted = k.restarted, map[uint64]bool{}
	for _, c := range k.w.chains {
		k.restarted[c.ID] = state.Chain(c.ID) != nil && state.Restarted(c.ID)
	}
}

// noteReplays follows which orders a recovery must hold until their clients submit them again.
func (k *checker) noteReplays(op *ledger.Op) {
	for _, submission := range op.Submit {
		k.first(k.record(submission.Spec.Key)).unreplayed = false
	}
	if op.Recover == nil || op.Recover.Begin == nil {
		return
	}
	for _, r := range k.records {
		if o := r.order(); o != nil && !o.Ended() {
			k.first(r).unreplayed = true
		}
	}
}

// doubting reports whether a lost history explains any halt.
func (k *checker) doubting() bool { return k.unaware || k.recovering }

// auditRecovered audits the changes that only a recovery makes, and reports whether this was one.
func (k *checker) auditRecovered(r *record, old *order.Order) bool {
	o := r.order()
	switch {
	case o.Adoption != nil && (old.Adoption == nil || old.Adoption.Bare):
		if old.Adoption == nil {
			k.w.counts["ended: adopted"]++
		}
		c := k.w.chain(o.Spec.ChainID)
		mined := r.narrow(c.final.receipt(o.Adoption.Slot.Lane.Signer, o.Adoption.Slot.Nonce))
		own := func(spec *order.Spec) bool { return makes(spec, mined.call) && (o.Adoption.Bare || spec.Equal(o.Spec)) }
		require(mined != nil && mined.hash == o.Inclusion.Hash && slices.ContainsFunc(r.sent, own), "%s adopts what is not its call in a final block", r.key)
		require(o.Ended() && (o.State == order.Failed) == mined.reverted, "%s is adopted against the chain", r.key)
		if !old.Ended() {
			k.open--
		}
		if signed := k.signedAs(r.key, mined.hash); signed != nil {
			require(signed.Key == r.key && signed.Revision == o.Spec.Revision, "%s, revision %d, has the transaction of %s, revision %d", r.key, o.Spec.Revision, signed.Key, signed.Revision)
		}
		if ran := k.ranAs(o); ran.OCO != "" && !slices.Contains(k.turns[setOf(ran)], r) {
			k.turns[setOf(ran)] = append(k.turns[setOf(ran)], r)
		}
	case o.HasSlot() && o.Attempts[0].Kind == order.Noop:
		before := k.at(order.Slot{Lane: o.Slot().Lane, Nonce: o.Nonce - 1})
		behindCall := old.HasSlot() || before != nil && !before.FillsFence() && before.Inclusion == nil
		witness := k.w.chain(o.Spec.ChainID).refuses != nil
		vacated := k.w.chain(o.Spec.ChainID).undidOutside(o.Slot()) || k.isGapBelowFence(o.Slot())
		require((k.rollbacks > 0 || k.fencing[o.Spec.ChainID] || !k.w.chain(o.Spec.ChainID).emptyBlocks || behindCall || vacated || witness || k.triesTip(o)) && len(r.sent) == 0 && o.Newest().Kind == order.Noop && o.State != order.Confirmed, "%s is neither a no-op of a fence nor a probe", r.key)
		require(k.slots[o.Slot()] == nil || k.slots[o.Slot()] == r, "slot %v has two orders", o.Slot())
		if k.slots[o.Slot()] = r; o.Ended() && !old.Ended() {
			k.w.counts["ended: no-op of a fence"]++
			k.open--
			c := k.w.chain(o.Spec.ChainID)
			agrees := slices.ContainsFunc(c.finals(), func(final *block) bool { return faultOfEnd(o, final) == "" })
			require(agrees, "%s ends %s", r.key, faultOfEnd(o, c.final))
		}
	default:
		return false
	}
	return true
}

// answeredByRecovery audits the answers to a submission that only a recovery gives, and reports whether this was one.
func (k *checker) answeredByRecovery(spec *order.Spec, result wire.Result) bool {
	if o := result.Order.Order(); o != nil && o.Adoption != nil && k.signedFor(o.Inclusion.Hash) != nil {
		// Of two submissions that conflict in one revision, only the call and the set show which ran.
		ran := k.ranAs(o)
		alike := func(s *order.Spec) bool {
			return s.Revision == ran.Revision && s.OCO == ran.OCO && s.ChainID == ran.ChainID && sameCall(s, ran)
		}
		repeats := result.Status == wire.AlreadySaved
		require(repeats == spec.Equal(o.Spec) && (repeats == alike(spec) || alike(o.Spec)), "%s ran in revision %d, and %d is answered with status %d", spec.Key, ran.Revision, spec.Revision, result.Status)
		return true
	} else if o != nil && o.Adoption != nil {
		require((result.Status == wire.AlreadySaved) == (sameCall(spec, o.Spec) && spec.ChainID == o.Spec.ChainID), "adopted %s is answered with status %d", spec.Key, result.Status)
		return true
	}
	require(result.Status != wire.Recovering || k.rollbacks > 0, "%s is refused for a recovery, though the stores have lost nothing", spec.Key)
	return result.Status == wire.Recovering
}

// lostReverts returns the final reverts of an order's calls that a lost history signed, in other slots than it has had in this one.
// A try that ends during a recovery is from the kept state, and so came before them all.
func (k *checker) lostReverts(o *order.Order) (reverts []*receipt) {
	if k.recovering {
		return nil
	}
	for _, s := range k.w.signatures {
		if !k.lost[s] || s.tx == nil || s.order.Spec.Key != o.Spec.Key {
			continue
		}
		mined := k.w.chain(s.order.Spec.ChainID).final.receipt(s.tx.from, s.tx.nonce)
		if mined != nil && mined.hash == s.tx.hash && mined.reverted && !slices.Contains(slotsOf(o), s.order.Slot()) {
			reverts = append(reverts, mined)
		}
	}
	return reverts
}

// signedFor returns the spec for which Kestrel signed a transaction that a chain has seen, or nil.
func (k *checker) signedFor(hash common.Hash) *order.Spec {
	for _, s := range k.w.signatures {
		if s.tx != nil && s.tx.hash == hash {
			return s.order.Spec
		}
	}
	return nil
}

// ranAs returns the spec that an order's call was signed for. An adopted order shows none until that is submitted.
func (k *checker) ranAs(o *order.Order) *order.Spec {
	if o.Adoption == nil {
		return o.Spec
	}
	return cmp.Or(k.signedAs(o.Spec.Key, o.Inclusion.Hash), o.Spec)
}

// void reports whether a cursor may be of another generation. After a wrong clock, that may have had higher numbers.
func (k *checker) void(cursor uint64) bool {
	return k.rollbacks > 0 && (k.unaware || cursor < k.eventFloor || cursor > k.eventFloor+uint64(k.events))
}
