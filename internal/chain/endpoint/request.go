package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// sampleGap is how often an endpoint is asked what nobody waits for, on each subject.
	sampleGap = 250 * time.Millisecond
	// An endpoint that lacks a block that it should have is asked again after retryGap, which doubles maxRetries times.
	retryGap, maxRetries = 25 * time.Millisecond, 5
	// repeatGap is when what needs two is asked again. One lost request must not make an endpoint Silent.
	repeatGap = 3 * time.Second
)

// need is which endpoints a request waits for, once it has one answer.
type need uint8

const (
	// needOne asks only one at a time.
	needOne need = iota
	// needNear waits for the Sound ones that are about as quick as the quickest.
	needNear
	// needSound waits for the Sound ones, and for any that may yet make up a quorum of two.
	needSound
	// needAgreed waits for the Late ones too.
	needAgreed
)

// Result is how a request to one endpoint ended.
type Result uint8

// The results.
const (
	// Answered means that the reply holds something of use.
	Answered Result = iota
	// Declined means that the endpoint replied with errors, which may be the question's fault.
	Declined
	// Lacks means that it does not know the block.
	Lacks
	// Limited means that its rate limit kept the question out.
	Limited
	// Failed means that no proper reply came.
	Failed
	// Abandoned means that the caller gave up, which says nothing of the endpoint.
	Abandoned
	// OtherChain means that it serves another chain. Only a poll finds that.
	OtherChain
)

// progress is how far a request's replies go.
type progress struct {
	// open means that some answer is missing, which another endpoint should be asked for in full.
	open bool
	// wanting means that some answer lacks a second. It is useless without one if contested.
	wanting, contested bool
}

// Request is one question on its way to the endpoints. The best endpoint leads, and the next whenever that
// fails or is slow. Unless one answer is enough, the others are asked to second it.
//
// Its owner calls Step at the time that Step last gave, after each End, and after each Review. Tries that
// are still out when it is done run to their End, since a late contradiction is worth knowing.
type Request struct {
	set     *Set
	subject Subject
	need    need
	units   int
	// block is one that an endpoint must have. If its hash is zero, only its height matters.
	block order.BlockRef
	// whole means that those who second are asked the same as those who lead.
	whole bool
	// limit is zero except for a check. It is the longest usual time for which an endpoint is waited for.
	limit time.Duration
	// spared are asked only once the others have failed, disagreed or taken sparedFor.
	spared    panel
	sparedFor time.Duration
	// heavy means that it is slow for its own gas, or for that of others like it at the same providers. More tries would only lengthen
	// their queues. So it has no repeat or hedge. A third try has canaries, so that any two are enough. See journal/provider-gas.md.
	heavy bool
	// inTurn, if set, leads. Such a request is large and in no hurry, so it is not hedged, and its time says nothing of an endpoint.
	inTurn *Endpoint
	// until, unless zero, is when it is done, whatever is missing.
	until time.Time
	tally func(now time.Time) progress
	// keepsSilence says whether a try's end may change its endpoint's silence. Nil means yes.
	keepsSilence func(*Try) bool
	// onEnd, if set, is told of each try's end.
	onEnd func(*Try)

	began time.Time
	tries []*Try
	// led is the first try that led and was answered.
	led *Try
	// ran is as in chain.Answer.
	ran time.Duration
	// contested means that one answer is of no use, whatever need says.
	contested bool
	// starting and wake are the results of the Step that is running.
	starting []*Try
	wake     time.Time
}

// Try is a request to one endpoint.
type Try struct {
	*Endpoint
	// Leads means that it asks for everything that is missing, with canaries.
	Leads bool
	// Hedges means that it repeats one that is slow.
	Hedges bool

	began, ended time.Time
	running      bool
	result       Result
	// sample means that nobody waits for it, and early that the endpoint had not shown the block.
	sample, early bool
	// timed means that its endpoint's silence has been counted for as long as somebody waited for it.
	timed bool
	// deferred is how long it has been kept back, as work that can wait.
	deferred time.Duration
}

// Defer notes that a try is about to wait for the budget of its kind of work. A sweep does so at every endpoint while checks take
// the quotas, which says nothing of any. Following that cannot be paid for does show an endpoint to be of no use.
func (t *Try) Defer(kind quota.Kind, wait time.Duration) {
	if kind == quota.Sweep {
		t.deferred += wait
	}
}

// timedFrom returns since when its endpoint is taken to have had it.
func (t *Try) timedFrom() time.Time { return t.began.Add(t.deferred) }

func (s *Set) newRequest(subject Subject, need need, tally func(time.Time) progress, now time.Time) Request {
	return Request{set: s, subject: subject, need: need, units: 1, whole: true, tally: tally, began: now}
}

// Step returns the tries to start, and whether the replies are as good as they will get in good time.
func (r *Request) Step(now time.Time) (start []*Try, wake time.Time, done bool) {
	p := r.tally(now)
	if !p.open && !p.wanting || !r.until.IsZero() && !now.Before(r.until) || r.orphaned() {
		return nil, now, true
	}
	r.starting, r.wake = nil, now.Add(time.Second)
	r.wakeAt(r.until, now)
	need := r.need
	r.contested = p.contested
	if p.contested {
		need = needAgreed
	}
	// In a dispute every first answer is contested. A heavy request still needs a third only if the second differs or is overdue.
	if p.contested && !r.heavy || r.subject == Queries && r.meetsRefusal() {
		r.spared = nil
	}
	if r.noteOverdue(need, now) {
		p = r.tally(now)
	}
	if p.open {
		r.lead(now)
	}
	if r.need > needOne {
		r.second(need, now)
	}
	if r.limit != 0 && !r.heavy {
		r.repeatSlow(now)
	}
	done = true
	for _, e := range r.set.all {
		if p.open && r.awaitsLead(e, now) || p.wanting && r.waitsFor(e, need, now) && r.mayYetAnswer(e, false) {
			done = false
			r.wakeAt(e.headDue, now)
		}
	}
	return r.starting, r.wake, done
}

// meetsRefusal reports whether an endpoint that the request was left to has since refused calls, and has yet to answer it.
// A try does not end for that, but waits and goes again.
func (r *Request) meetsRefusal() bool {
	return len(r.spared) > 0 && slices.ContainsFunc(r.set.all, func(e *Endpoint) bool {
		last, _ := r.asked(e, false)
		return e.Budget.refused.After(r.began) && !slices.Contains(r.spared, e) && (last == nil || last.running)
	})
}

// orphaned reports whether nobody has answered, and most endpoints have said that they have left the block behind on another branch.
func (r *Request) orphaned() bool {
	if r.led != nil || r.subject != Queries || r.block.Hash == (order.BlockRef{}).Hash {
		return false
	}
	left := 0
	for _, e := range r.set.all {
		last, count := r.asked(e, false)
		if last == nil || last.result != Lacks || e.wrong() {
			continue
		}
		passedUnshown := !last.early && !r.mayRetry(last, count)
		if e.contradicts(r.block) || passedUnshown {
			left++
		}
	}
	return left > 1 && 2*left > len(r.set.all)
}

// Answered reports whether an endpoint that led has answered.
func (r *Request) Answered() bool { return r.led != nil }

// Seconding reports whether the request has an answer, and only waits for a Sound endpoint's that is on its way.
func (r *Request) Seconding(now time.Time) bool {
	return r.led != nil && r.need == needSound &&
		slices.ContainsFunc(r.tries, func(t *Try) bool {
			return t.running && t.State(r.subject, now) == Sound && r.waitsFor(t.Endpoint, r.need, now)
		})
}

// Running reports whether any try is still out.
func (r *Request) Running() bool {
	return slices.ContainsFunc(r.tries, func(t *Try) bool { return t.running })
}

// Tried reports whether any endpoint has been asked.
func (r *Request) Tried() bool { return len(r.tries) > 0 }

func (r *Request) wakeAt(at, now time.Time) {
	if at.After(now) {
		r.wake = earlier(r.wake, at)
	}
}

// due returns when a try becomes late. The first answer shows how much more work than usual the question is.
func (r *Request) due(t *Try) time.Time {
	work := max(r.led.ended.Sub(r.led.timedFrom())-r.led.usual(r.subject), 0)
	return t.timedFrom().Add(t.usual(r.subject) + work + grace)
}

func (r *Request) noteOverdue(need need, now time.Time) (found bool) {
	for _, t := range r.tries {
		if last, _ := r.asked(t.Endpoint, false); !t.running || !last.running || r.led == nil {
			continue
		}
		record := &t.records[r.subject]
		if due := r.due(t); now.Before(due) {
			r.wakeAt(due, now)
			continue
		}
		if !record.late {
			r.set.poll(t.Endpoint)
		}
		record.late, found = true, true
		if need == needAgreed {
			r.miss(t, !t.timed, now)
			t.timed = true
		}
	}
	return found
}

// miss counts a try as silence. fresh means that it was asked only just now.
func (r *Request) miss(t *Try, fresh bool, now time.Time) {
	record := &t.records[r.subject]
	record.missedBlock = r.block.Number
	if fresh {
		record.provedAt = now
	}
	// Blocks that are wanted are asked for again at once, so in a longer gap nobody wanted any.
	record.owing = record.owing && (r.subject != Blocks || t.began.Sub(record.until) <= repeatGap)
	record.missed(t.began, now)
}

// lead starts a try that leads if none is running, or if the last is slow and a hedge can be afforded.
func (r *Request) lead(now time.Time) {
	var last *Try
	for _, t := range r.tries {
		if t.Leads && t.running && !t.sample {
			last = t
		}
	}
	if last != nil && (r.inTurn != nil || r.heavy) {
		return
	}
	e := r.set.all.best(func(e *Endpoint) bool { return r.mayAsk(e, true, now) }, func(a, b *Endpoint) int {
		return cmp.Or(falseFirst(a != r.inTurn, b != r.inTurn), cmp.Compare(a.State(r.subject, now), b.State(r.subject, now)),
			falseFirst(a.Budget.refuses(now), b.Budget.refuses(now)), falseFirst(r.set.erratic(a), r.set.erratic(b)),
			falseFirst(a.overtaken, b.overtaken), cmp.Compare(a.pace(r.subject), b.pace(r.subject)))
	})
	if e == nil {
		return
	}
	// A try that meets a rate limit is repeated for as long as a check may take.
	relieves := last != nil && last.Budget.refuses(now) && !e.Budget.refuses(now)
	if last != nil && !relieves && last.Budget.strained(now) && e.Budget.strained(now) { // They may share the quota.
		return
	}
	// Leaving a bad endpoint for a good one is not overload.
	good := func(e *Endpoint) bool { return e.State(r.subject, now) == Sound && !e.overtaken }
	if policy := &r.set.hedges[r.subject]; last != nil && !relieves && (good(last.Endpoint) || !good(e)) {
		delay := r.hedgeDelay(last)
		if slow := last.began.Add(delay); now.Before(slow) {
			r.wakeAt(slow, now)
			return
		}
		if !policy.Spend() {
			r.wakeAt(now.Add(delay), now)
			return
		}
	}
	r.start(e, true, false, now)
	r.starting[0].Hedges = last != nil
	if last != nil {
		r.set.doubt(now)
	}
	r.wakeAt(now.Add(r.hedgeDelay(r.starting[0])), now)
}

// hedgeDelay returns how long a try that leads may take. Other endpoints may have taught the policy, or none, so that is never less
// than its own needs for a poll. But one that a seconder has passed is slow at once: only a canary is missing then.
func (r *Request) hedgeDelay(lead *Try) time.Duration {
	delay := max(r.set.hedges[r.subject].Delay(r.units), 2*lead.records[Heads].times.least())
	for _, t := range r.tries {
		if !t.running && t.result == Answered && !t.Leads && !t.began.Before(lead.began) {
			delay = min(delay, t.ended.Sub(t.began)+near)
		}
	}
	return delay
}

// second asks the endpoints that are waited for, and the others now and then, so that they can show themselves mended.
func (r *Request) second(need need, now time.Time) {
	for _, e := range r.set.all {
		record := &e.records[r.subject]
		switch {
		case !r.mayAsk(e, false, now):
		case r.waitsFor(e, need, now):
			r.start(e, r.whole || r.heavy && len(r.tries) > 1, false, now)
		case r.subject == Blocks && e.State(Blocks, now) == Sound: // They are dear, and will be asked for again.
		case !record.sampling && now.Sub(record.sampled) >= sampleGap:
			record.sampling, record.sampled = true, now
			r.start(e, r.whole, true, now)
		}
	}
}

func (r *Request) start(e *Endpoint, leads, sample bool, now time.Time) {
	t := &Try{Endpoint: e, Leads: leads, began: now, running: true, sample: sample, early: !r.has(e)}
	r.tries, r.starting = append(r.tries, t), append(r.starting, t)
}

func (r *Request) has(e *Endpoint) bool {
	if r.block.Hash == (order.BlockRef{}).Hash {
		return e.highest.Number >= r.block.Number
	}
	return e.Has(r.block)
}

// asked returns e's last try, of those that lead if leads is set, and how many such there are.
func (r *Request) asked(e *Endpoint, leads bool) (last *Try, count int) {
	for _, t := range r.tries {
		if t.Endpoint == e && (t.Leads || !leads) {
			last, count = t, count+1
		}
	}
	return last, count
}

// turn returns how long the request must wait for e's budget.
func (r *Request) turn(e *Endpoint, now time.Time) time.Duration {
	if slices.Contains(r.spared, e) {
		return max(r.began.Add(r.sparedFor).Sub(now), e.Budget.Rest(now))
	}
	return e.Budget.Rest(now)
}

// mayAsk reports whether e may be sent a try now.
func (r *Request) mayAsk(e *Endpoint, leads bool, now time.Time) bool {
	last, count := r.asked(e, leads)
	switch {
	case !e.reachable || r.turn(e, now) > 0:
		r.wakeAt(now.Add(r.turn(e, now)), now)
		return false
	case last == nil:
		return r.has(e) || r.subject == Queries && r.set.mayHaveUnshown(e, r.block, now)
	case last.running && (r.need == needAgreed || r.contested):
		return r.led != nil && now.Sub(last.began) >= max(repeatGap, 2*e.usual(r.subject))
	case !r.mayRetry(last, count) || !r.has(e):
		return false
	}
	again := last.ended.Add(retryGap << (count - 1))
	r.wakeAt(again, now)
	return !now.Before(again)
}

// mayRetry reports whether a try may have failed only because it came a moment too soon.
func (r *Request) mayRetry(t *Try, count int) bool {
	return !t.running && t.result == Lacks && count <= maxRetries && r.subject == Queries &&
		(slices.Contains(t.shown, r.block) || t.highest.Number < r.block.Number)
}

// mayHaveUnshown reports whether e is so far away that it will have a block by the time that it is asked,
// although its news of it is still on the way.
func (s *Set) mayHaveUnshown(e *Endpoint, block order.BlockRef, now time.Time) bool {
	trip := e.roundTrip()
	return trip > near && e.lags.least() <= trip+near && !now.Before(e.timidUntil) &&
		block.Number > e.highest.Number && block.Number <= e.highest.Number+s.blocksIn(2*trip)
}

// mayYetAnswer reports whether e has a try running, or may still be sent one.
func (r *Request) mayYetAnswer(e *Endpoint, leads bool) bool {
	last, count := r.asked(e, leads)
	if last == nil {
		return !e.contradicts(r.block) || r.has(e)
	}
	return last.running || r.mayRetry(last, count)
}

// awaitsLead reports whether what is missing is worth waiting on e for.
func (r *Request) awaitsLead(e *Endpoint, now time.Time) bool {
	last, _ := r.asked(e, true)
	switch {
	case e.wrong():
		return false
	case r.led != nil:
		return last != nil && r.waitsFor(e, max(r.need, needSound), now) && r.mayYetAnswer(e, true)
	case last != nil:
		return r.mayYetAnswer(e, true)
	}
	r.wakeAt(r.began.Add(grace), now)
	rationed := e.reachable && r.turn(e, now) > 0 && r.turn(e, now) <= cmp.Or(r.limit, maxRest)
	return (rationed || e.State(r.subject, now) == Sound && now.Sub(r.began) < grace) && r.mayYetAnswer(e, true)
}

// waitsFor reports whether e's answer is worth waiting for, once there is another.
func (r *Request) waitsFor(e *Endpoint, need need, now time.Time) bool {
	switch state := e.State(r.subject, now); {
	case need == needAgreed:
		return !e.absent(r.subject, now)
	case r.set.leftBehind(e, now): // A prompt answer may have made it Sound, but its head is too old for anything to rest on.
		return false
	case need == needSound && r.set.quorum() > 1:
		keepsUp := state == Sound || state == Late && e.reachable && (r.has(e) || e.State(Heads, now) == Sound)
		return keepsUp && !r.set.stranded(e, now) && !e.alwaysTooSlow(r.limit) && r.turn(e, now) <= cmp.Or(r.limit, maxRest)
	case need == needOne || state != Sound:
		return false
	case need == needSound:
		return !e.tooSlow(r.limit) && r.turn(e, now) <= cmp.Or(r.limit, maxRest)
	}
	return e.reachable && (r.has(e) || r.set.soonHas(e, r.block, near, now)) && !slices.ContainsFunc(r.set.all, func(quick *Endpoint) bool {
		return quick.reachable && quick.State(r.subject, now) == Sound &&
			(e.roundTrip() > quick.roundTrip()+near || e.pace(r.subject) > quick.pace(r.subject)+grace)
	})
}

func (e *Endpoint) tooSlow(limit time.Duration) bool {
	return limit != 0 && max(e.pace(Queries), e.roundTrip()) > limit
}

// soonHas reports whether e, which lacks a block, may be expected to show it within a time.
func (s *Set) soonHas(e *Endpoint, block order.BlockRef, within time.Duration, now time.Time) bool {
	return e.lags.high() <= within && block.Number <= e.highest.Number+s.blocksIn(within) && now.Sub(e.behindSince) <= within
}

// owed reports whether an endpoint that is waited for has not had its say.
func (r *Request) owed(now time.Time) bool {
	return slices.ContainsFunc(r.set.all, func(e *Endpoint) bool {
		return r.waitsFor(e, r.need, now) && !slices.ContainsFunc(r.tries, func(t *Try) bool {
			return t.Endpoint == e && !t.running && t.result <= Declined
		})
	})
}

// End takes the end of a try, once its reply has been entered.
func (r *Request) End(t *Try, result Result, now time.Time) {
	s, e, record := r.set, t.Endpoint, &t.records[r.subject]
	t.running, t.result, t.ended = false, result, now
	record.sampling = record.sampling && !t.sample
	if result <= Lacks {
		e.answered, e.overtaken = now, false
	}
	if result != Answered {
		r.spared, r.heavy = nil, false
	}
	if result == Answered {
		r.ran = max(now.Sub(t.began)-t.roundTrip(), 0)
	}
	if r.onEnd != nil {
		r.onEnd(t)
	}
	counts := r.keepsSilence == nil || r.keepsSilence(t)
	switch {
	case result == Answered:
		r.learn(t)
		record.late = r.led != nil && now.After(r.due(t))
		if counts {
			record.heard(now)
		}
	case result == Abandoned:
		s.poll(e)
	case result == Lacks && t.early:
		e.timidUntil = now.Add(disputeLasts)
	case result <= Lacks && r.subject == Queries:
		if result == Lacks {
			s.poll(e)
		}
		s.examine(e) // A test at its own head will show whose fault it is.
	default:
		record.late = true
		if counts && (!t.timed || record.long()) {
			r.miss(t, !t.timed && now.Sub(t.began) < repeatGap, now)
		}
		if result != Limited {
			s.poll(e)
		}
	}
	r.tally(now) // It may contradict an answer that has been used.
}

// learn takes a try that was answered.
func (r *Request) learn(t *Try) {
	if r.inTurn != nil {
		r.led = t
		return
	}
	t.records[r.subject].times.add(t.timedFrom(), t.ended)
	if !t.Leads || r.led != nil || t.wrong() {
		return
	}
	r.led = t
	r.set.hedges[r.subject].Took(t.ended.Sub(t.timedFrom()), r.units)
	for _, slower := range r.tries {
		if slower.running && slower.Leads && slower.began.Before(t.began) {
			slower.overtaken = true
			if t.Hedges { // Two that are asked together often end in the other order.
				r.set.poll(slower.Endpoint)
			}
		}
	}
}

// Unsettled reports whether an End has left something for Review to act on.
func (s *Set) Unsettled(now time.Time) bool {
	return slices.ContainsFunc(s.all, func(e *Endpoint) bool { return e.exam == examRests && s.suspect(e, now) })
}
