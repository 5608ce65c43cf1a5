package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// Polls are at least minPollGap apart, and at most maxPollGap. One that failed is repeated after failedPollGap.
	minPollGap, failedPollGap, maxPollGap = 20 * time.Millisecond, 125 * time.Millisecond, time.Minute
	// dueGap is the most time between polls while a block is about due.
	dueGap = 250 * time.Millisecond
	// Two subscriptions that are quiet together most likely show a missed slot, which gets pollsPerMissedSlot.
	pollsPerMissedSlot = 3
	// maxMissedHeads is how many new heads polls may find before the subscription counts as silent.
	maxMissedHeads = 3
	// examGap is the least time between tests of an endpoint. A rate limit makes it late, and tests would add to the cause.
	examGap, strainedExamGap = 250 * time.Millisecond, 2 * time.Second
	// disputeExamGap is that for one whose answers have only differed from another's. Its tests seldom show why, and take four calls each.
	disputeExamGap = time.Second
	// Polls and tests wait for their budget, but no longer than these.
	rationedPollGap, rationedExamGap = time.Second, 4 * time.Second
	// minDenial outlasts a load balancer whose nodes are a little behind the one that announces heads.
	minDenial = 2 * time.Second
)

// watch is how an endpoint is polled and tested.
type watch struct {
	// reachable means that it answers, and serves the right chain. polled is set once the first poll has ended.
	reachable, polled bool
	// The last poll began at lastPoll. Another is wanted soon if nudged.
	lastPoll        time.Time
	polling, nudged bool
	// forCheck means that a check waits for the next, so that waits for no budget.
	forCheck bool
	// pollEnd is how the last that ended did.
	pollEnd Result
	// answered is when it last answered anything, and identified when it last gave its chain ID.
	answered, identified time.Time

	subscribed bool
	// pushed is when it last pushed a head, and pushedBlock which.
	pushed      time.Time
	pushedBlock order.BlockRef
	// missed counts the new heads that polls have found since the last push.
	missed int
	// silenced means that a subscription has gone silent, and none has pushed since.
	silenced bool
	// Until hintsUntil a push only causes a poll, because a poll has not found the block that was pushed. Requests may
	// reach a node that is behind the one that pushes, or its pushes may have wrong hashes.
	hintsUntil time.Time
	// orphan is the last pushed block that a poll found replaced, at orphanedAt.
	orphan     order.BlockRef
	orphanedAt time.Time
	// Until timidUntil it is not asked about a block before it has shown it.
	timidUntil time.Time

	exam     examState
	examined time.Time
	// named is set once it has been asked for its software's name.
	named bool
	// lone is a block number that it alone has reported, and has failed to serve since deniedSince.
	lone        uint64
	deniedSince time.Time
}

type examState uint8

const (
	examRests examState = iota
	examWanted
	examRuns
)

// Reachable reports whether the endpoint answers, and serves the right chain.
func (w *watch) Reachable() bool { return w.reachable }

// pushes reports whether its subscription has brought its last head.
func (w *watch) pushes() bool { return w.subscribed && w.missed == 0 }

func (e *Endpoint) counts() bool { return e.reachable && !e.wrong() }

func (s *Set) poll(e *Endpoint) {
	if !e.nudged {
		e.nudged = true
		s.wake(e)
	}
}

// doubt follows a request that is slow. If no endpoint has lately answered anything, it has them polled, for CutOff.
func (s *Set) doubt(now time.Time) {
	if !slices.ContainsFunc(s.all, func(e *Endpoint) bool { return now.Sub(e.answered) < minPollGap }) {
		for _, e := range s.all {
			s.poll(e)
		}
	}
}

// CutOff reports whether every endpoint is unreachable, or is late with a poll and has answered nothing since that began.
// It decides nothing about endpoints. It only lets another executor try the chain, a second before they would count as unreachable.
func (s *Set) CutOff(now time.Time) bool {
	return !slices.ContainsFunc(s.all, func(e *Endpoint) bool {
		return e.reachable && (!e.polling || e.answered.After(e.lastPoll) || now.Sub(e.lastPoll) <= 2*e.usual(Heads)+grace)
	})
}

func (s *Set) examine(e *Endpoint) {
	if e.exam != examWanted {
		e.exam = examWanted
		s.wake(e)
	}
}

// NextPoll returns when e should next be asked for its head. While its subscription brings blocks, that is seldom.
// A poll that hangs counts as failed when the next begins, but runs on: it may be lost, or only slow.
func (s *Set) NextPoll(e *Endpoint) time.Time {
	gap, quiet := min(s.profile.BlockTime/5, time.Second), s.profile.BlockTime+min(s.profile.BlockTime/2, grace)
	if s.profile.EmptyBlocks && (e.lastPoll.Sub(e.advanced)-s.profile.BlockTime).Abs() < gap+dueGap {
		gap = min(gap, dueGap)
	}
	if e.pushes() && !s.profile.EmptyBlocks {
		gap, quiet = time.Second, time.Second
	}
	if e.pushes() && s.profile.EmptyBlocks && slices.ContainsFunc(s.all, func(w *Endpoint) bool { return w != e && w.counts() && w.pushes() }) {
		gap = max(gap, s.profile.BlockTime/pollsPerMissedSlot)
	}
	next := e.lastPoll.Add(gap)
	switch {
	case e.polling:
		return e.lastPoll.Add(max(time.Second, 4*e.roundTrip(), 2*e.records[Heads].times.latest[0]))
	case e.pollEnd == OtherChain:
		return e.lastPoll.Add(time.Second)
	case e.nudged:
		next = e.lastPoll
	case e.pollEnd != Answered:
		next = e.lastPoll.Add(failedPollGap)
	case e.pushes():
		next = earlier(later(next, later(e.pushed, e.advanced).Add(quiet)), e.lastPoll.Add(maxPollGap))
		if e.lastPoll.Before(e.behindSince) && e.pushed.Before(e.behindSince) {
			next = earlier(next, e.behindSince.Add(e.lags.high()+grace/2))
		}
	case e.lastPoll.Before(e.behindSince):
		next = e.lastPoll
	}
	affordable := earlier(e.Budget.ClearAt(quota.Heads), e.lastPoll.Add(rationedPollGap))
	if e.forCheck {
		affordable = e.lastPoll
	}
	return later(later(next, e.lastPoll.Add(minPollGap)), later(affordable, e.Budget.restUntil))
}

// Poll is one request for an endpoint's head.
type Poll struct {
	// Identify means that it must ask for the chain ID too.
	Identify bool
	// Repeats means that the last poll hangs.
	Repeats bool
	began   time.Time
	// pushed is the head that had been pushed when it began.
	pushed order.BlockRef
}

// refutes reports whether the head that a poll found shows that requests would not find the block that had been pushed.
func (p Poll) refutes(found *Header) bool {
	switch {
	case p.pushed == order.BlockRef{}:
		return false
	case found.Number == p.pushed.Number:
		return found.Hash != p.pushed.Hash
	case found.Number == p.pushed.Number+1:
		return found.Parent != p.pushed.Hash
	}
	return found.Number < p.pushed.Number
}

// distrustPushes follows a poll that refutes a push. One block in a minute is taken to have been lost in a reorg. Otherwise each reorg would
// have every executor poll every endpoint at every block.
func (w *watch) distrustPushes(poll Poll, found *Header, now time.Time) {
	if found.Number >= poll.pushed.Number {
		reorg := poll.pushed == w.orphan || now.Sub(w.orphanedAt) >= maxPollGap
		w.orphan, w.orphanedAt = poll.pushed, now
		if reorg {
			return
		}
	}
	w.hintsUntil = now.Add(maxPollGap)
}

// BeginPoll must be followed by Polled, within chain.SilenceLimit.
func (s *Set) BeginPoll(e *Endpoint, now time.Time) Poll {
	repeats := e.polling
	if e.polling && e.polled {
		e.failPoll(Failed, now)
	}
	e.lastPoll, e.polling, e.nudged, e.forCheck = now, true, false, false
	s.Review(now)
	// A subscription checks the chain ID too, and one to another chain would soon contradict the polls.
	identify := e.pollEnd != Answered || !e.polled || now.Sub(e.identified) > chain.SilenceLimit && (!e.subscribed || e.missed > 0)
	return Poll{identify, repeats, now, e.pushedBlock}
}

func (e *Endpoint) failPoll(result Result, now time.Time) {
	// An endpoint that answers other requests is busy or rationed, not gone.
	busy := result == Limited || e.answered.After(e.lastPoll) || result != Failed && now.Sub(e.answered) < chain.SilenceLimit
	e.polled, e.pollEnd = true, result
	e.reachable = e.reachable && busy && result != OtherChain
}

// Polled takes the end of a poll, which alone decides whether an endpoint is reachable. It reports whether
// the subscription has gone silent, and should be made again.
func (s *Set) Polled(e *Endpoint, poll Poll, header Header, result Result, now, wall time.Time) (resubscribe bool) {
	defer s.Review(now)
	defer s.wake(e)
	latest := poll.began.Equal(e.lastPoll)
	e.polling = e.polling && !latest
	if result != Answered {
		if latest || !e.polled {
			e.failPoll(result, now)
		}
		return false
	}
	if !latest && e.answered.After(e.lastPoll) && e.reachable || e.pollEnd == OtherChain && !poll.Identify {
		return false // A later one has said more.
	}
	e.polled, e.pollEnd = true, Answered
	if !e.reachable {
		s.examine(e)
	}
	if !e.records[Heads].times.none() && (now.Sub(poll.began)-e.roundTrip()).Abs() > near {
		s.poll(e) // A second will show whether it has changed for good.
	}
	e.records[Heads].times.add(poll.began, now)
	e.reachable, e.answered, e.overtaken = true, now, false
	if poll.Identify {
		e.identified = now
	}
	if s.firstAnswer.IsZero() {
		s.firstAnswer = now
	}
	if poll.refutes(&header) && e.subscribed {
		e.distrustPushes(poll, &header, now)
	}
	hinted := now.Before(e.hintsUntil)
	if !hinted && e.pushed.After(poll.began) && header.Number <= e.last.Number {
		return false // The subscription's news is newer.
	}
	if s.report(e, header, now, wall) && e.subscribed && !hinted {
		e.missed++
	}
	e.silenced = e.silenced || e.missed >= maxMissedHeads
	return e.missed >= maxMissedHeads
}

// Subscribed notes that e's subscription to new heads has begun or ended.
func (s *Set) Subscribed(e *Endpoint, subscribed bool) {
	if e.subscribed != subscribed {
		e.subscribed, e.missed = subscribed, 0
		if e.silenced {
			e.missed = 1 // It may be as silent as the last, so polls go on until its first push.
		}
		s.poll(e) // A block may have come in between.
	}
}

// Pushed takes a head from e's subscription.
func (s *Set) Pushed(e *Endpoint, header Header, now, wall time.Time) {
	e.pushed, e.pushedBlock, e.missed, e.silenced = now, header.BlockRef, 0, false
	if now.Before(e.hintsUntil) {
		e.missed = 1
		s.poll(e)
		return
	}
	s.report(e, header, now, wall)
	s.Review(now)
}

// Exam is a test of an endpoint at its own head. That finds the evidence in a dispute, shows whether
// an endpoint that fails reads is silent or only lacks their block, and lets a wrong one mend.
type Exam struct {
	// Head is the block at which it is to be asked every canary.
	Head order.BlockRef
	// Numbers are blocks to ask it for: other endpoints' lower heads, and last of all its own if it leads them.
	Numbers []uint64
	// Name means that it is to be asked for its software's name.
	Name bool
	// Receipts, unless zero, is the number of a block to ask it for with its receipts.
	Receipts uint64

	began time.Time
	lower []order.BlockRef
}

// Findings are what an Exam found.
type Findings struct {
	Canaries Result
	// Blocks has one for each of the exam's Numbers, zero where it denied having one. It is short if a request failed.
	Blocks []order.BlockRef
	// Named means that it was asked its name, and MinesOnDemand that it is a development node.
	Named, MinesOnDemand bool
	// NoReceipts means that it did not give those that the exam asked for.
	NoReceipts bool
}

// suspect reports whether anything speaks against an endpoint.
func (s *Set) suspect(e *Endpoint, now time.Time) bool {
	return e.wrong() || e.disputing(now) || s.ailing(e, now)
}

// ailing reports whether anything does but what it has answered.
func (s *Set) ailing(e *Endpoint, now time.Time) bool {
	q := &e.records[Queries]
	leadsFar := s.unproved(e, s.blocksIn(time.Second)) || s.unproved(e, unprovedLead/4)
	return q.late || q.owing || leadsFar || len(e.disowned) > 0 || !e.deniedSince.IsZero() ||
		e.receiptsDue(now) || s.quorum() > 1 && e.alwaysTooSlow(s.checkLimit)
}

// NextExam returns when e should next be tested, and false while there is no reason to.
func (s *Set) NextExam(e *Endpoint) (time.Time, bool) {
	gap := examGap
	switch {
	case e.examined.Sub(e.Budget.refused) < strainLasts:
		gap = strainedExamGap
	case s.ailing(e, e.examined):
	case e.disputing(e.examined):
		gap = disputeExamGap
	case e.wrong():
		gap = min(max(e.probationEnd.Sub(e.examined), examGap), disputeExamGap)
	}
	affordable := earlier(e.Budget.ClearAt(quota.Heads), e.examined.Add(rationedExamGap))
	return later(e.examined.Add(gap), later(affordable, e.Budget.restUntil)), e.exam == examWanted && e.reachable
}

// BeginExam must be followed by Examined.
func (s *Set) BeginExam(e *Endpoint, now time.Time) *Exam {
	e.exam = examRuns
	x := &Exam{Head: e.last.BlockRef, Name: !e.named && !s.profile.EmptyBlocks && s.profile.Idling != chain.Idles, began: now}
	if e.receiptsDue(now) {
		x.Receipts = e.unread
	}
	rival, found := s.highestBut(e)
	if e.deniedSince.IsZero() || e.lone > e.highest.Number || e.lone <= rival {
		e.lone, e.deniedSince = e.highest.Number, time.Time{}
	}
	if !found || e.lone <= rival {
		return x
	}
	// If it is far ahead on a fork, nothing else shows that: the others would only look behind.
	for _, w := range s.all {
		if w.counts() && w.last.Number < e.last.Number && s.mayBeCurrent(w, now) {
			x.lower, x.Numbers = append(x.lower, w.last.BlockRef), append(x.Numbers, w.last.Number)
		}
	}
	x.Numbers = append(x.Numbers, e.lone)
	return x
}

// Examined takes the end of an exam.
func (s *Set) Examined(e *Endpoint, x *Exam, found Findings, now time.Time) {
	defer s.Review(now)
	e.examined = now
	if e.exam == examRuns {
		e.exam = examRests
	}
	if x.Receipts != 0 {
		e.noteReread(x.Receipts, found.NoReceipts, now)
	}
	if found.Named {
		e.named, e.minesOnDemand = true, found.MinesOnDemand
	}
	q := &e.records[Queries]
	if found.Canaries == Answered {
		if x.Receipts == 0 { // Those take longer than any query.
			q.times.add(x.began, now)
		}
		q.late, e.answered = false, now
		q.heard(now)
		if e.roundTrip() > now.Sub(x.began)+near {
			s.poll(e) // It has become quicker.
		}
	} else {
		q.late = q.late || q.owing || found.Canaries != Lacks // A reorg may have taken that head away.
		q.missed(x.began, now)
		s.poll(e)
	}
	served := len(found.Blocks) == len(x.Numbers) && s.noteAncestry(e, x, found.Blocks, now)
	if served && found.Canaries == Answered && !now.Before(e.probationEnd) {
		e.evidence = ""
	}
}

// noteAncestry reports whether e has served the block that it alone reports, and refutes it if it keeps denying that.
func (s *Set) noteAncestry(e *Endpoint, x *Exam, blocks []order.BlockRef, now time.Time) (served bool) {
	e.disowned = nil
	for i, theirs := range x.lower {
		if blocks[i] != (order.BlockRef{}) && blocks[i] != theirs {
			e.disowned = append(e.disowned, theirs)
		}
	}
	switch {
	case len(blocks) == 0:
	case blocks[len(blocks)-1] != order.BlockRef{}:
		e.served, e.deniedSince = e.lone, time.Time{}
	case e.deniedSince.IsZero():
		e.deniedSince = now
	case now.Sub(e.deniedSince) < max(minDenial, 2*s.profile.BlockTime):
	case e.last.Number < e.lone: // It reports that head no longer, as after a reorg to a shorter chain.
		e.highest, e.deniedSince = e.last, time.Time{}
	default:
		e.Refute("it reports a head that it does not have", now)
	}
	return e.deniedSince.IsZero()
}
