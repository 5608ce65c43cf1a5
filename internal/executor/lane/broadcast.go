package lane

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/hedge"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxWindow and maxSendBytes bound one send.
	maxWindow    = 256
	maxSendBytes = 1 << 20
	// gapWindow is the first send after a gap or a refusal. Nodes often hold the rest already, or would refuse it too.
	gapWindow = 8
	// undelayed is how many setbacks in a row may be chance.
	undelayed = 2
	// sendsRemembered is how many slow sends may still have their replies used.
	sendsRemembered = 4
	// poolDelay is how long a node may take to count a transaction that it has acknowledged.
	poolDelay = 30 * time.Millisecond
	// probePeriod is how often the pending nonce is read while it is ahead of the journal.
	probePeriod = 250 * time.Millisecond
	// unsentPatience is how long the first slot may stay out of the pool before the lane is stuck.
	unsentPatience = 150 * time.Millisecond
	// unluckyPeriod is how often a send is repeated while its lack of an answer may be only chance.
	unluckyPeriod = 200 * time.Millisecond
	// checkLifetime is how long after its last check a call may be sent again without another, once the head has changed.
	checkLifetime = time.Second
	// blindAfter is how often a pending nonce must have missed a transaction that is then mined, to show that it omits our sends.
	blindAfter = 3

	never = time.Duration(math.MaxInt64)
)

type broadcast struct {
	// sends are the latest without a reply. The last is waited for, unless overdue.
	sends   []*send
	overdue bool
	hedge   hedge.Policy
	// elsewhere means that the last send met a limit that another node may not have.
	elsewhere bool
	// firstDue is at or below the first slot that is unsent.
	firstDue order.Nonce
	window   int
	// setbacks counts the slow or refused sends in a row, and nextAt is when the next may go.
	setbacks int
	nextAt   time.Duration
	// answering means that the last send that came back had reached a node.
	answering bool
	silence   silence

	// pending is the chain's pending nonce, once probed. It is next read at probeAt, unless a send reads it first.
	probed  bool
	pending order.Nonce
	probeAt time.Duration
	// showsPool means that pending counts our sends. It has missed its own nonce so many times in a row.
	showsPool bool
	misses    int
	// furthest is the highest pending nonce since a reorg last reopened a slot.
	furthest order.Nonce
	// reached is the first nonce that no node is known ever to have had.
	reached order.Nonce
	// pooled is the first nonce not known to be in a pool, which it has been since pooledAt.
	pooled   order.Nonce
	pooledAt time.Duration

	// private means that calls go only to relays. withdrawals are the no-ops that those have yet to answer for, by their send.
	private     bool
	withdrawals map[uint64][]sentTx
	// beside, unless nil, has no reply yet. It left with one of sends, and holds that one's slots which go the other way.
	beside *send
	// relayTook is the most that a relay has lately taken in one send, unless its quota has kept anything back since.
	relayTook   int
	relayTookAt time.Duration
}

type send struct {
	id       uint64
	at       time.Duration
	patience time.Duration
	txs      []sentTx
	relayed  bool
}

type sentTx struct {
	*openSlot
	offered *order.Attempt
	// ahead marks a no-op that went before its turn, to displace its call. It goes again in its turn.
	ahead bool
}

// replaced reports whether its first transaction has a newer attempt. A sequencer may hold the answer until that one has come.
func (s *send) replaced() bool { return len(s.txs) > 0 && s.txs[0].Attempt != s.txs[0].offered }

func newBroadcast(profile *chain.Profile) broadcast {
	limits := hedge.Limits{Least: 25 * time.Millisecond, Most: time.Second, PerUnit: 200 * time.Microsecond, Cost: 4, Burst: 8}
	if profile.HoldsSends() {
		// A sequencer may answer only once the transaction is in a block.
		limits.Least = min(time.Duration(profile.InclusionBlocks)*profile.BlockTime, time.Second)
		limits.Most += limits.Least
	} else if profile.SlowBlocks() {
		// A repeat costs a call for each transaction, and so short a wait seldom costs a block.
		limits.Least = 200 * time.Millisecond
	}
	return broadcast{window: maxWindow, showsPool: profile.PendingNonce, hedge: hedge.Policy{Limits: limits}, withdrawals: map[uint64][]sentTx{}}
}

func (b *broadcast) active() bool { return len(b.sends) > 0 && !b.overdue || b.pooledAt != 0 }

func (b *broadcast) offer(nonce order.Nonce) { b.firstDue = min(b.firstDue, nonce) }

// reach returns how many slots are worth a check for the coming sends. A window that chance has cut soon grows again, and
// each small send would otherwise wait for a check of its own.
func (b *broadcast) reach() int {
	if b.setbacks <= undelayed {
		return maxWindow
	}
	return b.window
}

// backOff returns how long to wait after a setback. The first retries are at once, since most errors do not come twice.
// A first slot that gets no answer goes alone, and for a while often, since a few failures in a row do not yet show an outage.
func (l *Lane) backOff() time.Duration {
	const step = 25 * time.Millisecond
	most := time.Second
	if l.unlucky() {
		most = unluckyPeriod
	}
	return min(step<<min(max(l.broadcast.setbacks-undelayed, 0), 8)-step, most)
}

// unlucky reports whether sends, or the read that must come before them, get no answer, and that may be only chance.
func (l *Lane) unlucky() bool {
	first := l.slots[l.state.Mined]
	if first != nil && first.Unanswered() && first.Attempt.Kind != order.Noop {
		return first.IsFresh(l.now) || !first.Ignored && l.line.MayBeUnlucky(&l.view)
	}
	isSilent := !l.broadcast.answering || l.broadcast.silence.first != 0
	return first != nil && (first.Unanswered() || !l.broadcast.probed || isSilent && l.hasQuotaToSpare()) && l.line.MayBeUnlucky(&l.view)
}

func (l *Lane) hasQuotaToSpare() bool { return l.world.SendRoom()/repeatShare > len(l.slots) }

// sendable reports whether a slot may go out as it is. A call that has waited is checked again
// first, and one that is to be stopped waits for its no-op.
func (l *Lane) sendable(s *openSlot) bool {
	if s.Attempt.Kind == order.Noop || s.Order.State == order.Confirmed && !l.stranded(s) {
		return true
	}
	lifetime := l.cfg.MaxCheckAge // The leader has tested that age, but before the commit, which may be slow.
	if s.offeredAt != 0 {
		lifetime = max(lifetime, checkLifetime)
	}
	recent := s.checkedAt != 0 && l.now-s.checkedAt < lifetime
	unchanged := l.current && l.stamped && s.checkedOn == l.head.BlockRef && !s.newestAlone && s.Order.InTime(l.stamp.Interval())
	return !s.Stopping() && !l.stranded(s) && (recent || unchanged || l.skipsRecheck(s)) && l.stillOnBranch(s)
}

// skipsRecheck reports whether a slot that a reorg or a new lease has brought may go out at once. The guard reads all of such a carrier's
// conditions, so its recheck would only show whether the nonce is used, which the reply to a send does too.
func (l *Lane) skipsRecheck(s *openSlot) bool {
	o := s.Order
	return s.offeredAt == 0 && o.IsCarrier() && o.Manifest.EnforcedReading == nil && l.current && l.stamped && o.InTime(l.stamp.Interval())
}

// stepBroadcast keeps one send in flight, in nonce order, since nodes drop what arrives far ahead. On a private chain it may be in two parts.
func (l *Lane) stepBroadcast() {
	b := &l.broadcast
	l.trackPooled()
	if l.cfg.Profile.HoldsSends() && len(b.sends) > 0 && b.sends[len(b.sends)-1].replaced() {
		b.sends, b.overdue, b.nextAt = nil, false, 0
	}
	probing := b.awaitsProbe(l.now)
	if len(b.sends) > 0 && !b.overdue && !probing {
		last := b.sends[len(b.sends)-1]
		if l.now-last.at < last.patience {
			return
		}
		// One transaction can hang a whole request, so a smaller one is likelier to get through.
		b.overdue, b.window, b.probeAt = true, max(len(last.txs)/2, gapWindow), 0
		b.setbacks++
		if len(last.txs) > 0 {
			b.silence.missed(l.now)
			if s := last.txs[0]; s.Attempt == s.offered {
				s.Unheard(l.now)
			}
		}
	}
	if l.now < b.nextAt || !l.state.Started || b.beside != nil && l.now-b.beside.at < b.beside.patience {
		return
	}
	next := &send{at: l.now}
	var raws [][]byte
	insists := l.unlucky() && !l.cfg.Profile.HoldsSends() // It goes alone, so a read in its place would spare the node little.
	if b.probed && (insists && l.slots[l.state.Mined].Unanswered() || !b.probesInstead()) {
		next.txs, raws = l.dueSlots()
	}
	settled := b.probed && len(l.slots) == 0 && b.pending <= max(l.state.Next, l.state.Mined)
	if len(raws) == 0 && (settled || probing || l.now < b.probeAt) {
		return
	}
	next.id, next.patience = l.nextID(), min(l.sendPatience(len(raws))+l.backOff(), b.hedge.Most)
	if insists && l.hasQuotaToSpare() { // While sends hang, holders change, and each needs an answer to its read first.
		next.patience = min(next.patience, max(unluckyPeriod/2, 3*l.world.RoundTrip()))
	}
	again := b.overdue || b.elsewhere
	b.sends, b.overdue, b.elsewhere = append(b.sends[max(len(b.sends)+1-sendsRemembered, 0):], next), false, false
	l.dispatch(next, raws, again)
}

// awaitsProbe reports whether the send in flight only reads the pending nonce. No transaction waits for that.
func (b *broadcast) awaitsProbe(now time.Duration) bool {
	if len(b.sends) == 0 || b.overdue {
		return false
	}
	last := b.sends[len(b.sends)-1]
	standsInForRepeat := slices.ContainsFunc(b.sends, func(s *send) bool { return len(s.txs) > 0 })
	return !standsInForRepeat && now-last.at < last.patience
}

// sendPatience returns how long a send may take before it is repeated. A large one is dear to repeat, and may have gone to a more
// distant endpoint than the last. The first has no last to go by.
func (l *Lane) sendPatience(count int) time.Duration {
	patience := l.broadcast.hedge.Delay(count)
	if count > gapWindow || l.broadcast.hedge.RoundTrip() == 0 {
		patience = max(patience, 3*l.world.RoundTrip())
	}
	return patience
}

// probesInstead makes the repeat of a send that hangs a bare read of the pending nonce: every other time, when repeats have run out,
// and after a large send, most of which nodes usually have. A sequencer holds a send whose nonce is ahead, and with it the read that would show what it lacks.
func (b *broadcast) probesInstead() bool {
	hanging := b.overdue && len(b.sends) > 0 && len(b.sends[len(b.sends)-1].txs) > 0
	return hanging && (b.showsPool && (b.setbacks%2 == 0 || len(b.sends[len(b.sends)-1].txs) > gapWindow) || !b.hedge.Spend())
}

func (l *Lane) dueSlots() (txs []sentTx, raws [][]byte) {
	b, size := &l.broadcast, 0
	from := b.firstDue
	b.firstDue = l.state.Next
	var held heldNoops
	for s := range l.unmined(from) {
		if s.Sent {
			continue
		}
		b.offer(s.Order.Nonce)
		if s.Attempt.Kind == order.Noop && held == nil {
			held = l.heldNoops()
		}
		if held.has(s) {
			if len(txs) == 0 {
				return l.displacers(held)
			}
			break
		}
		if s.State(&l.view) == slot.Suspended {
			if l.cfg.Profile.Replacement { // A pool may still hold a later call, which its no-op must displace.
				continue
			}
			break
		}
		if !l.sendable(s) {
			l.repair.hurry(l.now)
			break
		}
		goesElsewhere := b.private && len(txs) > 0 && s.forRelay() != txs[0].forRelay() && !l.maySendBothWays()
		if len(txs) >= l.limitWith(s) || size > maxSendBytes || goesElsewhere {
			break
		}
		raw := s.Order.Raw(s.Attempt)
		s.offeredAt = l.now
		txs, raws, size = append(txs, sentTx{openSlot: s, offered: s.Attempt}), append(raws, raw), size+len(raw)
	}
	return txs, raws
}

// sendLimit has a first slot that gets no answer go alone, since one transaction can spoil a whole request.
func (l *Lane) sendLimit() int {
	if first := l.slots[l.state.Mined]; first != nil && first.Unanswered() {
		return 1
	}
	return min(l.broadcast.window, max(l.cfg.Profile.MaxBatch-1, 1))
}

// limitWith is sendLimit for a send that is to take a slot too. No-ops spoil no request, and a line of them has no time for many.
func (l *Lane) limitWith(s *openSlot) int {
	if first := l.slots[l.state.Mined]; s.Attempt.Kind == order.Noop && first != nil && first.Attempt.Kind == order.Noop && l.unlucky() && l.hasQuotaToSpare() {
		return max(min(maxWindow, l.cfg.Profile.MaxBatch-1), 1)
	}
	return l.sendLimit()
}

// Sent takes the reply to a Send.
func (l *Lane) Sent(id uint64, result chain.Sent, now time.Duration) {
	l.now = now
	if l.dropWithheld(id, &result) {
		return
	}
	if id == l.sendPing.id {
		l.sendPinged(result)
		return
	}
	if id == l.repeat.id {
		l.repeated(result)
		return
	}
	if beside := l.broadcast.beside; beside != nil && id == beside.id { // What it leaves unsent goes again in its turn.
		l.broadcast.beside = nil
		l.noteClasses(beside, &result)
		return
	}
	b, first := &l.broadcast, l.slots[l.state.Mined]
	heard := slices.ContainsFunc(result.Classes, func(c chain.Class) bool { return c != chain.Unanswered })
	ignored := first != nil && (first.Ignored || first.noopIsOut() && l.sendPing.served(now))
	if len(result.Classes) > 0 {
		// Any node can say that a nonce is ahead of one that it has not passed on.
		passed := slices.ContainsFunc(result.Classes, func(c chain.Class) bool { return c != chain.Unanswered && c != chain.NonceGap })
		b.silence.note(passed || result.Classes[0] == chain.NonceGap || ignored, now)
	}
	i := slices.IndexFunc(b.sends, func(s *send) bool { return s.id == id })
	if i < 0 {
		return
	}
	sent, newest := b.sends[i], i == len(b.sends)-1
	answered := heard || result.HasPending
	if !newest && !answered {
		b.sends = slices.Delete(b.sends, i, i+1)
		return
	}
	b.sends = b.sends[i+1:]
	if answered || l.cfg.Profile.PendingNonce || len(sent.txs) == 0 {
		b.answering = answered || ignored
	}
	refused := l.noteClasses(sent, &result)
	if answered {
		b.hedge.Took(now-sent.at, len(sent.txs))
	}
	if result.HasPending {
		refused = l.notePending(result.Pending, sent.at) || refused
	} else if b.showsPool {
		b.probeAt = 0
	}
	if !newest {
		return
	}
	if refused || !answered {
		b.nextAt = now + l.backOff()
		b.setbacks++
	} else if len(sent.txs) > 0 && b.misses == 0 || b.firstDue >= l.state.Next && b.pending >= l.state.Next {
		// After a miss, only a pending nonce that moves shows that a send has got through.
		b.setbacks, b.window = 0, min(2*b.window, maxWindow)
	}
}

// noteClasses reports whether a transaction has to be sent again.
func (l *Lane) noteClasses(sent *send, result *chain.Sent) (refused bool) {
	b := &l.broadcast
	if sent.relayed {
		b.noteRelayed(result, l.now)
	}
	for i, s := range sent.txs {
		if s.Attempt != s.offered {
			continue
		}
		if s.ahead {
			s.displacement.done = result.Classes[i] == chain.Acknowledged || result.Classes[i] == chain.NonceGap
			refused = refused || !l.takenOut(&s.displacement)
			continue
		}
		class := result.Classes[i]
		if sent.relayed {
			class = s.FromRelay(class)
		}
		if sent.relayed && s.Attempt.Kind == order.Noop {
			if l.vet(s.openSlot, class) {
				continue
			}
			class = chain.Unanswered
		}
		s.Witnessed(result.Witness(i), class)
		s.AnsweredWith(class, result.Pending)
		switch l.noteClass(s.openSlot, class); s.Complaint {
		case chain.Acknowledged, chain.Doubtful, chain.NonceLow, chain.SlotHeld:
			b.reached = max(b.reached, s.Order.Nonce+1)
			b.showsPool = b.showsPool || l.cfg.Profile.PendingNonce && !b.private && s.Complaint == chain.Acknowledged && s.Order.Nonce < result.Pending
		case chain.Cheap, chain.BadGas, chain.NodeLimit:
			l.repair.hurry(l.now)
			refused, b.elsewhere = true, b.elsewhere || s.Complaint != chain.Cheap
		default:
			refused = refused || !s.Sent
		}
		if s.Complaint == chain.Unanswered && slices.Contains(result.Classes[i:], chain.Acknowledged) {
			s.Passed()
		}
		if i == 0 && !s.Sent && s.Complaint != chain.Cheap {
			l.world.Missed()
		}
	}
	if len(sent.txs) > 0 && !sent.txs[0].Sent && b.setbacks > 1 {
		b.window = gapWindow
	}
	return refused
}

// noteClass takes what a node has just said of a slot's attempt.
func (l *Lane) noteClass(s *openSlot, class chain.Class) {
	if class == chain.Unanswered && s.Sent && s.Complaint == chain.Doubtful { // This is the refusal that was feared.
		return
	}
	s.OnItsWay(l.head.Number)
	s.Heard(class, l.now)
	switch class {
	case chain.Acknowledged, chain.Doubtful, chain.NonceLow, chain.SlotHeld:
		s.Sent, s.takenAt = true, l.now
	case chain.BadGas:
		l.noteBadGas(s)
	case chain.Unanswered:
		if s.Unanswered() { // Its no-op, or the call that outbids that, may have waited for this.
			l.repair.hurry(l.now)
		}
	default:
	}
}

// notePending finds out, from the pending nonce, what a node really holds: it may have dropped
// what it acknowledged, and kept what it did not answer. It reports whether it found a gap.
func (l *Lane) notePending(pending order.Nonce, askedAt time.Duration) (gap bool) {
	b := &l.broadcast
	if pending != b.pending {
		b.misses = 0
	}
	if b.showsPool && pending > b.furthest && pending <= l.state.Next { // Sends get through, whatever becomes of their replies.
		b.furthest, b.setbacks = pending, 0
	}
	b.probed, b.pending, b.probeAt = true, pending, never
	b.reached = max(b.reached, min(pending, l.state.Next))
	if pending > max(l.state.Next, l.state.Mined) || b.showsPool && pending < l.state.Mined {
		b.probeAt = l.now + probePeriod
	}
	if !b.showsPool || pending < l.state.Mined {
		return false
	}
	for s := range l.unmined(b.firstDue) {
		if s.Order.Nonce >= pending {
			break
		}
		// With several attempts, the pool may hold an older one.
		if !s.Sent && len(s.Order.Attempts) == 1 {
			s.Sent, s.takenAt = true, l.now
		}
	}
	first := l.slots[pending]
	switch {
	case first == nil || !first.Sent:
		return false
	case askedAt-first.takenAt < poolDelay:
		b.probeAt = first.takenAt + poolDelay
		return false
	}
	l.world.Missed()
	first.Dropped(&l.view)
	l.resendFrom(pending)
	b.window, b.misses = gapWindow, b.misses+1
	return true
}

// mined notices a pending nonce that omits our sends, as behind private routing. It would have each sent over and over.
func (b *broadcast) mined(nonce order.Nonce) {
	if nonce > b.pending && b.misses >= blindAfter {
		b.showsPool, b.misses = false, 0
	}
}

// suspectDrop follows a block that has left the first slot out. If it is slow, what nodes may have dropped unseen is sent again.
func (l *Lane) suspectDrop(slow bool) {
	b := &l.broadcast
	if b.showsPool || !b.answering {
		b.probeAt = 0
	}
	if !slow {
		return
	}
	if !b.showsPool && l.line.Unexplained(&l.view) {
		l.world.Missed()
	}
	// A pending nonce cannot show that a node has dropped a replacement and kept the attempt before.
	for s := range l.unmined(l.state.Mined) {
		if !b.showsPool || l.cfg.Profile.Replacement && len(s.Order.Attempts) > 1 {
			s.Sent = false
			b.offer(s.Order.Nonce)
		}
	}
}

func (l *Lane) resendFrom(nonce order.Nonce) {
	for s := range l.unmined(nonce) {
		s.Sent = false
	}
	l.broadcast.offer(nonce)
}

// trackPooled notes how long the first slot that is not known to be in a pool has been the first.
func (l *Lane) trackPooled() {
	b := &l.broadcast
	pooled := b.firstDue
	if b.showsPool {
		pooled = b.pending
	}
	if pooled = max(pooled, l.state.Mined); pooled >= l.state.Next {
		b.pooledAt = 0
	} else if b.pooledAt == 0 || pooled != b.pooled {
		b.pooledAt = l.now
	}
	b.pooled = pooled
}

// unsent reports whether a slot has stayed out of the pool for too long.
func (l *Lane) unsent() bool {
	b := &l.broadcast
	return b.pooledAt != 0 && l.now-b.pooledAt > max(unsentPatience, 2*b.hedge.Delay(0))
}
