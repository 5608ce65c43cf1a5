package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A guarded order may have several open tries, since its ticket lets only one succeed. Whenever one changes, the order's state is
// derived anew from all of them. The first of these that applies decides:
//
//  1. One has succeeded. The order shows it, and confirms once it is final.
//  2. One is unmined, and has not been given up. The order shows it, and waits.
//  3. The order may have no further try. It fails once all are final.
//  4. It is unsigned, and goes on.

const (
	// maxSkipsListed bounds the final skips that an order's Tries hold.
	maxSkipsListed = 32
	// freeSkips is how many recent skips an order may have before it rests. The rest is skipRest times the square of the excess.
	// So an order that passes every check and is always skipped pays for few carriers.
	freeSkips = 2
	skipRest  = 200 * time.Millisecond
	// A skip is recent until it is final, and for skipMemory after that.
	skipMemory = 10 * time.Minute
	// Before keepsVerdictsFrom, a try that held part of a max_fee ended its order only once it was final. See journal/bug-561-a-lost-verdict.md.
	keepsVerdictsFrom = 8
)

var (
	carrierUnmined   = &order.Failure{Reason: order.Delayed, Detail: "its carrier has not been mined, and may still be"}
	companionStopped = &order.Failure{Reason: order.Delayed, Detail: "its carrier got a no-op, since a member was stopped"}
)

// changeTry edits an order's try in a carrier, and derives the order's state.
func (l *Ledger) changeTry(old, carrier *order.Order, edit func(*order.Try)) {
	o := l.update(old, func(o *order.Order) {
		l.listAllTries(o)
		i := tryIn(o, carrier.ID)
		if i >= 0 { // It may have been forgotten, before the reorg of its final block.
			edit(&o.Tries[i])
			l.judgeTry(o, i, carrier)
		}
		l.derive(old, o)
		if !old.Ended() && l.ticketStolen(o, carrier) {
			l.haltForTicket(o, carrier)
		}
		forgetSkips(o, old)
	})
	if o.State != order.Confirmed || old.Ended() {
		return
	}
	l.returnShares(old, o)
	if o.Spec.OCO != "" {
		l.winOCO(o)
	}
}

// listAllTries edits an order, so that Tries is a copy that has the current try too, and Spec is the newest revision.
func (l *Ledger) listAllTries(o *order.Order) {
	if !o.IsMember() {
		o.Tries = slices.Clone(o.Tries)
		return
	}
	failure := o.Failure
	why := l.asKnown(*carrierUnmined)
	if isMiss(o.Inclusion) {
		why, _ = l.outcomeInCarrier(o, l.order(o.Seat.Carrier))
	}
	shelveTry(o, why, l.now)
	last := len(o.Tries) - 1
	o.Failure, o.Tries[last].Open = failure, !o.Ended()
	if o.Revised != nil {
		o.Tries[last].Terms = o.Terms()
		o.ShowTerms(o.Revised)
		o.Revised = nil
	}
	for i := last; i > 0 && o.Tries[i-1].Seat != nil && o.Tries[i-1].Seat.Carrier > o.Tries[i].Seat.Carrier; i-- {
		o.Tries[i-1], o.Tries[i] = o.Tries[i], o.Tries[i-1]
	}
}

// showTry edits an order that has no current try, so that one of its Tries is that.
func showTry(o *order.Order, i int) {
	try := &o.Tries[i]
	if try.Seat.Reserved != nil {
		reseat(try).Reserved = nil
	}
	o.Signer, o.Nonce, o.Attempts, o.Inclusion, o.SignedIn, o.Seat = try.Slot.Lane.Signer, try.Slot.Nonce, try.Attempts, nil, try.SignedIn, try.Seat
	o.State, o.Scheduled, o.Hold, o.Appended = order.Sent, false, 0, try.Appended
	if minedAs(try) != nil {
		o.Inclusion = new(try.Inclusion)
	}
	if o.Inclusion != nil && o.Inclusion.Outcome != order.TakenByOutsideTx {
		o.State = order.Included
	}
	if try.Terms != nil {
		o.Revised = o.Terms()
		o.ShowTerms(try.Terms)
	}
	o.Tries = append(append([]order.Try{}, o.Tries[:i]...), o.Tries[i+1:]...)
}

// judgeTry records why one of an order's listed tries has taken no effect, and whether that leaves the order another.
func (l *Ledger) judgeTry(o *order.Order, i int, carrier *order.Order) {
	try := &o.Tries[i]
	try.EndedAt = l.now
	seat := reseat(try)
	if seat.Lapsed {
		seat.Excused = !blamesItsCall(carrier)
		seat.Ends = try.Terms == nil && o.Spec.Once
		return
	}
	seat.Excused = try.Inclusion.Outcome == order.NoopMined && carrier.Failure != nil && carrier.Failure.Reason == order.Cancelled
	try.Failure, seat.Ends = *l.asKnown(*carrierUnmined), false
	if isMiss(minedAs(try)) {
		shown := *o
		shown.Tries = l.triesUpTo(o, i)
		showTry(&shown, i)
		why, owed := l.outcomeInCarrier(&shown, carrier)
		if l.version >= keepsVerdictsFrom { // showTry may have given the try a new seat.
			seat = try.Seat
		}
		try.Failure, seat.Ends = *why, !owed && try.Terms == nil // The fate of an earlier revision does not end a later one.
	}
}

// triesUpTo returns a listed try, at its index, and those that count against it: the earlier ones, and later calls that were mined first.
func (l *Ledger) triesUpTo(o *order.Order, i int) []order.Try {
	tries, block := slices.Clip(o.Tries[:i+1]), o.Tries[i].Inclusion.Block.Number
	for j := i + 1; j < len(o.Tries) && l.version >= sumsTriesFrom; j++ {
		if in := &o.Tries[j].Inclusion; in.Record != nil && in.Block.Number <= block {
			tries = append(tries, o.Tries[j])
		}
	}
	return tries
}

// outcomeInCarrier is outcomeOfTry for a member. The reason for a no-op is its carrier's, unless the member has one of its own.
func (l *Ledger) outcomeInCarrier(o, carrier *order.Order) (why *order.Failure, owed bool) {
	member, own := *o, o.Failure
	if own != nil && isTheChainsVerdict(own.Reason) { // That befell another try.
		own = nil
	}
	member.Failure = cmp.Or(own, carrier.Failure)
	if own == nil && o.Seat.Excused {
		member.Failure = l.asKnown(*companionStopped)
	}
	return l.outcomeOfTry(&member)
}

// isTheChainsVerdict reports whether a reason says what a block did with a try. That says more than why the order was being stopped.
func isTheChainsVerdict(reason order.Reason) bool {
	return reason == order.Reverted || reason == order.NonceTaken
}

// derive edits an order whose tries are all listed. old is the order before the change.
func (l *Ledger) derive(old, o *order.Order) {
	wasShown := func(t *order.Try) bool { return old.IsMember() && inCarrier(t, old.Seat.Carrier) }
	won := findTry(o, ranInCarrier)
	awaited := findTry(o, func(t *order.Try) bool { return t.Open && minedAs(t) == nil && !t.Seat.GivenUp })
	switch {
	case old.Ended() && old.IsMember():
		showTry(o, findTry(o, wasShown))
		o.State, o.Inclusion = old.State, old.Inclusion
	case old.Ended() || old.OwnsSlot():
	case won >= 0:
		l.showSuccess(o, won)
	case awaited >= 0:
		showTry(o, awaited)
	default:
		l.goOnOrFail(old, o, findTry(o, wasShown))
	}
}

func (l *Ledger) showSuccess(o *order.Order, won int) {
	final := !o.Tries[won].Open
	showTry(o, won)
	// A check may have failed only because this try had run.
	if final || o.Failure != nil && !o.Failure.Reason.EndsOrder() {
		o.Failure = nil
	}
	if final {
		keepTerms(o, o.Revised)
		o.State, o.Revised = order.Confirmed, nil
		l.closeOtherTries(o)
	}
}

// goOnOrFail derives the state of an order that has no success, and waits for no try. shown is the one that it showed, or -1.
func (l *Ledger) goOnOrFail(old, o *order.Order, shown int) {
	last := decidingTry(o)
	// A lost history may have carried the order again, and with success, whatever became of these tries.
	mayHaveRun := l.Recovering() || heldInDoubt(old) || l.successOf(o.Spec.Key) != nil
	bar, held := o.Failure, old.Hold
	if shown >= 0 {
		bar, held = cmp.Or(bar, l.barToTry(o, &o.Tries[shown].Failure)), l.holdAfterTry(old)
		if s := l.liftAfter(o, o.Tries[shown].Slot); s != nil && o.CancelledBy == "" && (last < 0 || mayHaveRun || o.Tries[last].Failure.Reason == order.Reverted) {
			o.CancelledBy, o.Disarmed, bar = s.LiftedBy, order.Cancelled, dueDuring(s)
		}
	}
	verdict := bar
	if last >= 0 {
		verdict = reasonToFail(new(o.Tries[last].Failure), bar)
	}
	switch {
	case verdict != nil && !mayHaveRun:
		failOnceFinal(o, bar, verdict, shown, last)
	case shown >= 0 && last >= 0 && o.Tries[last].Open: // A reorg can still take its verdict back.
		l.goOn(o, &o.Tries[shown], held, bar)
	case shown >= 0:
		l.goOn(o, &o.Tries[shown], held, verdict)
	case last >= 0 && !o.Tries[last].Open:
		o.Failure = verdict
	}
}

// decidingTry returns the try that leaves an order no other, or -1. Of several, it is the one whose reason the order already has.
func decidingTry(o *order.Order) int {
	ends := func(t *order.Try) bool { return t.Seat != nil && t.Seat.Ends && t.Revision == o.Spec.Revision }
	if i := findTry(o, func(t *order.Try) bool { return ends(t) && o.Failure != nil && t.Failure == *o.Failure }); i >= 0 {
		return i
	}
	return findTry(o, ends)
}

// failOnceFinal edits an order that may have no further try. It shows the try that decided that, or else the one that it showed.
// A reorg can still take a try's verdict back, so until its block is final only the order's own bar, which may be nil, is recorded.
func failOnceFinal(o *order.Order, bar, verdict *order.Failure, shown, last int) {
	anyOpen := o.HasOpenTry()
	if last >= 0 {
		shown = last
	}
	o.State, o.Scheduled, o.Failure = order.Waiting, true, verdict
	if shown >= 0 && o.Tries[shown].Terms == nil && o.Tries[shown].Open == anyOpen && !lapsed(&o.Tries[shown]) {
		showTry(o, shown)
		o.Failure = bar
	}
	if !anyOpen {
		o.State, o.Scheduled, o.Hold, o.Failure = order.Failed, false, 0, verdict
	}
}

// goOn edits an order that leaves a try, so that it is where an unsigned one would be.
func (l *Ledger) goOn(o *order.Order, left *order.Try, held order.Hold, bar *order.Failure) {
	for i := range o.Tries {
		if try := &o.Tries[i]; try.Open {
			reseat(try).GivenUp = true
		}
	}
	o.LastCheck, o.Failure = nil, nil
	o.MinBlock = max(o.MinBlock, left.Inclusion.Block.Number)
	if o.TriesBefore() == 1 && l.Orphaned(left.Slot.Lane.ChainID, left.Attempts[0].Checked) {
		l.listForerunners(o, left.Attempts[0].Checked.Number)
	}
	l.startAgain(o, held, bar)
	if left.Inclusion.Record != nil || minedAs(left) == nil { // A slow carrier is left first, and skips it later.
		l.restAfterSkips(o)
	}
}

// restAfterSkips edits an order that goes on, so that it first rests if it has had many lately.
func (l *Ledger) restAfterSkips(o *order.Order) {
	var newest *order.Try
	excess := -freeSkips
	for i := range o.Tries {
		try := &o.Tries[i]
		if isRecent := try.Open || l.now < try.EndedAt.Add(skipMemory); isRecent && try.Inclusion.Record != nil {
			newest, excess = try, excess+1
		}
	}
	if excess > 0 {
		o.State, o.Scheduled = order.Waiting, true
		o.LastCheck = &order.LastCheck{Block: newest.Inclusion.Block.Number, At: l.now, Failure: newest.Failure, RestUntil: l.now.Add(time.Duration(excess*excess) * skipRest)}
	}
}

func lacksRest(o *order.Order) bool {
	return o.LastCheck == nil || o.Ticket.IsZero() && o.LastCheck.Failure.Reason != order.Delayed
}

// startsAt returns when a scheduled order goes on.
func startsAt(o *order.Order) order.Time {
	if lacksRest(o) {
		return o.Spec.NotBefore
	}
	rested := o.LastCheck.RestUntil
	if o.ExpiredAt(rested) {
		rested = o.Deadline + 1
	}
	return max(o.Spec.NotBefore, rested)
}

// ticketStolen reports whether a final block has shown an order's ticket used, and no success of the order is known.
// Every earlier block has been applied by then, so any success of ours would be.
func (l *Ledger) ticketStolen(o, carrier *order.Order) bool {
	in := o.Inclusion
	if i := findTry(o, func(t *order.Try) bool { return inCarrier(t, carrier.ID) && !t.Open }); i >= 0 {
		in = &o.Tries[i].Inclusion
	} else if !endedIn(o, carrier) {
		return false
	}
	used := in.Record != nil && in.Record.Outcome == contracts.TicketUsed
	return used && !succeeded(o) && !l.Recovering() && l.successOf(o.Spec.Key) == nil
}

// haltForTicket halts the chain of such an order, and edits that so that it neither fails nor goes on.
func (l *Ledger) haltForTicket(o, carrier *order.Order) {
	l.chains[carrier.Spec.ChainID].Halts.prove(cause{Kind: ticketUsed, Hash: carrier.Inclusion.Hash, Words: o.Spec.Key})
	l.showHalts()
	if o.HasSlot() && !o.Ended() { // It waits for a later try.
		return
	}
	l.listAllTries(o)
	hold(o, order.Suspect)
}

// forgetSkips edits an order, so that it lists a bounded number of tries that count against no limit. It keeps the one that old showed.
func forgetSkips(o, old *order.Order) {
	free := func(t *order.Try) bool {
		wasShown := old.IsMember() && inCarrier(t, old.Seat.Carrier)
		return t.Seat != nil && !t.Open && !t.Seat.Ends && !t.CountsAsNoop() && !t.CountsAsRevert() && !wasShown
	}
	for i := range o.Tries {
		if try := &o.Tries[i]; !try.Open && !o.Ended() && !lapsed(try) { // Otherwise its groups may still wait for its slot.
			try.Terms = nil
		}
	}
	if o.Ended() || countTries(o, free) <= maxSkipsListed {
		return
	}
	oldest, sum := findTry(o, free), *cmp.Or(o.Forgotten, &order.Forgotten{})
	sum.Tries++
	sum.Spent.Add(&sum.Spent, o.Tries[oldest].Spent())
	sum.Fees.Add(&sum.Fees, &o.Tries[oldest].Inclusion.Fee)
	sum.UpdateFees.Add(&sum.UpdateFees, cmp.Or(o.Tries[oldest].Inclusion.UpdateFee, new(uint256.Int)))
	o.Forgotten, o.Tries = &sum, slices.Delete(o.Tries, oldest, oldest+1)
}

// keepOpenTries edits any new version of an order that has been carried. Whatever rule has made it, it keeps its ticket, and the terms
// of each try that can still run. While there is one, it waits where it would have failed.
func keepOpenTries(old, fresh *order.Order) {
	fresh.Ticket, fresh.Forgotten = cmp.Or(fresh.Ticket, old.Ticket), cmp.Or(fresh.Forgotten, old.Forgotten)
	if !old.HasSlot() && !fresh.HasSlot() && fresh.Spec.Revision != old.Spec.Revision {
		keepTerms(fresh, old.Terms())
	}
	if awaitsItsTries(fresh) {
		fresh.State, fresh.Scheduled = order.Waiting, true
	}
}

// keepTerms edits an order that drops a revision, so that the open tries of that revision keep it.
func keepTerms(o *order.Order, dropped *order.Terms) {
	o.Tries = slices.Clone(o.Tries)
	for i := range o.Tries {
		if try := &o.Tries[i]; try.Open {
			try.Terms = cmp.Or(try.Terms, dropped)
		}
	}
}

// awaitsItsTries reports whether an unsigned order has been stopped, and fails unless an earlier try still runs.
func awaitsItsTries(o *order.Order) bool { return o.Failure != nil && !o.HasSlot() && o.HasOpenTry() }

// hasItsVerdict reports whether an order that has been carried is to fail for what its revision did, though a recovery may put that off.
func hasItsVerdict(o *order.Order) bool {
	return !o.Ticket.IsZero() && o.Failure != nil && !o.Failure.Reason.EndsOrder()
}

// keepsItsFailure reports whether an unsigned order that is yet to fail takes no revision. At version 6 none did while it was held.
func (l *Ledger) keepsItsFailure(o *order.Order) bool {
	if !awaitsItsTries(o) && !hasItsVerdict(o) {
		return false
	}
	if l.version < sumsTriesFrom {
		return isCancelled(o) || o.Hold != 0 || l.Recovering()
	}
	return !l.revisionDropsFailure(o)
}

// revisionDropsFailure reports whether a later revision would replace an unsigned order that has been carried, and with it whatever has stopped it.
func (l *Ledger) revisionDropsFailure(o *order.Order) bool {
	return l.version >= sumsTriesFrom && !o.Ticket.IsZero() && o.Failure != nil && !isCancelled(o) && !o.HasUndoneTry()
}

// isCancelled takes a carried order that has a Failure.
func isCancelled(o *order.Order) bool {
	return o.Failure.Reason == order.Cancelled || o.Disarmed == order.Cancelled
}

// hadItsOnlyTry reports whether an order with Once has been carried. A recovery lists that try, where it would otherwise be shown.
func hadItsOnlyTry(o *order.Order) bool {
	return o.Spec.Once && findTry(o, func(t *order.Try) bool { return t.Seat != nil && t.Revision == o.Spec.Revision }) >= 0
}

// changesCarrier reports whether an order shows another try than it did.
func changesCarrier(old, fresh *order.Order) bool {
	return old.IsMember() && fresh.IsMember() && old.Seat.Carrier != fresh.Seat.Carrier
}
