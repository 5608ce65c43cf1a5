package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// Of the batches that read accounts, one is compared whole in each accountPeriod.
	accountPeriod = 20 * time.Second
	// triggerPatience is how long triggers wait for an endpoint to get their block.
	triggerPatience = 500 * time.Millisecond
)

// NotAgreed is the Detail of an answer that is Unknown for want of a second endpoint's word.
const NotAgreed = "no two RPC endpoints agree"

// Purpose is what a Reading's answers are for.
type Purpose uint8

// The purposes.
const (
	// Watch reads triggers and accounts. If the second endpoint is far behind, triggers are read at its head.
	// A trigger's answer is Unknown unless a quorum gives it.
	Watch Purpose = iota
	// Check reads what a signature rests on. If the second endpoint is behind, an answer comes with the
	// Earlier one that both give at its head. One that lacks a quorum is Short: a call may be sent again on it, but not signed.
	Check
	// Confirm reads what cannot be undone. An answer is Unknown unless it is agreed.
	Confirm
)

// Reading is a batch of queries about one block.
type Reading struct {
	// Parts run side by side. The first is at the block itself, and a second is at an earlier one.
	Parts []*Part

	purpose Purpose
	queries []chain.Query
	// compared indexes the queries that every endpoint is asked.
	compared []int
	// accounts means that the batch reads balances.
	accounts bool
	// behind means that its only part is at an earlier block.
	behind bool
	// third is as in chain.Answer.
	third bool
	// splits are the estimates that pass on one endpoint and revert on another. A sequel settles those of its original.
	splits, settles []split
	// passed index the answers of a check that may be read again at a later block. That sequel follows those of its original.
	passed, follows []int
}

type split struct {
	index   int
	passing chain.Answer
}

// Part is what is asked of one block.
type Part struct {
	Request
	// Strict means that a revert may be final, so an estimate needs proof that the endpoint can estimate anything.
	Strict bool

	reading *Reading
	// wanted and compared index the queries that are asked of one who leads, and of one who seconds.
	wanted, compared []int
	responses        []response
}

// response is an endpoint's answers, by query. Tested ones came with a canary.
type response struct {
	by      *Endpoint
	answers []chain.Answer
	tested  []bool
}

// Read plans a reading. Answers that decide an order's fate are compared, and so is a sample of the rest. One that
// decides it alone must come with a canary. maxAge is max_check_age, for a Check.
func (s *Set) Read(purpose Purpose, at order.BlockRef, queries []chain.Query, maxAge time.Duration, now time.Time) *Reading {
	r := &Reading{purpose: purpose, queries: queries}
	if len(queries) > 0 && queries[0].Turn != 0 && r.planTurn(s, at, now) {
		return r
	}
	need, disputed := r.chooseCompared(s, now), s.all.inDispute(now)
	if len(r.compared) > 0 {
		r.queries = slices.Clone(queries) // Late replies are judged after the caller has gone on.
	}
	all := make([]int, len(queries))
	for i := range all {
		all[i] = i
	}
	// The rest of the time is for the signature and the journal.
	s.checkLimit = cmp.Or(maxAge*3/4, s.checkLimit)
	first := r.addPart(s, at, need, all, r.compared, maxAge*3/4, now)
	if purpose == Check {
		first.spare(now)
		s.checks.note(now)
	}
	if need == needOne || need == needAgreed || disputed {
		return r
	}
	if block, behind := s.commonBlock(first, now); behind {
		r.addPart(s, block, need, r.compared, r.compared, first.limit, now)
		first.need, first.compared = needOne, nil
		if purpose == Watch && need == needSound {
			first.wanted = slices.DeleteFunc(all, func(i int) bool { return r.decides(i) })
		}
	} else if purpose == Watch {
		first.leaveToPair(now)
	}
	return r
}

// chooseCompared returns who must be waited for.
func (r *Reading) chooseCompared(s *Set, now time.Time) need {
	if r.purpose != Confirm && len(s.all) < 2 && s.quorum() < 2 {
		return needOne
	}
	r.accounts = slices.ContainsFunc(r.queries, func(q chain.Query) bool { return q.Kind == chain.Balance || q.Kind == chain.Fingerprint })
	sampled, whole, need := r.accounts && now.Sub(s.accountsSampled) >= accountPeriod, r.purpose == Confirm || s.all.inDispute(now), needOne
	for i := range r.queries {
		switch {
		case r.decides(i):
			need = needSound
		case whole || r.queries[i].Kind == chain.Tip || r.queries[i].Decisive:
			need = max(need, needNear)
		case sampled:
			s.accountsSampled, need = now, max(need, needNear)
		default:
			continue
		}
		r.compared = append(r.compared, i)
	}
	if r.purpose == Confirm {
		return needAgreed
	}
	return need
}

// decides reports whether a wrong answer could change an order's fate before anything confirms it. That
// leaves out the reading of accounts.
func (r *Reading) decides(i int) bool {
	switch r.queries[i].Kind {
	case chain.Nonce:
		return !r.accounts
	case chain.Balance, chain.Tip, chain.Fingerprint:
		return false
	default:
		return true
	}
}

func (r *Reading) addPart(s *Set, at order.BlockRef, need need, wanted, compared []int, limit time.Duration, now time.Time) *Part {
	p := &Part{reading: r, Strict: need == needAgreed, wanted: wanted, compared: compared}
	p.Request = s.newRequest(Queries, need, p.progress, now)
	p.block, p.units, p.whole, p.limit = at, len(wanted), p.Strict, limit
	r.Parts = append(r.Parts, p)
	return p
}

// commonBlock returns the newest block on which two endpoints can agree in good time, if a part's own is not that.
func (s *Set) commonBlock(p *Part, now time.Time) (block order.BlockRef, behind bool) {
	patience, ready := near, 0
	if p.reading.purpose == Watch && p.need == needSound {
		patience = triggerPatience
	}
	for _, e := range s.all {
		switch {
		case !e.reachable || !p.waitsFor(e, needSound, now):
		case e.highest.Number >= p.block.Number || s.soonHas(e, p.block, patience, now) || s.mayHaveUnshown(e, p.block, now):
			ready++
		case !behind || e.highest.Number > block.Number:
			block, behind = e.highest.BlockRef, true
		}
	}
	return block, behind && ready < 2
}

// Block returns the block to ask about.
func (p *Part) Block() order.BlockRef { return p.block }

// Asks returns a try's queries, and their indexes for Enter. It is called as the try starts.
// Canaries must go in the same request if the try leads.
func (p *Part) Asks(t *Try) (queries []*chain.Query, indexes []int) {
	if indexes = p.compared; t.Leads && !p.whole {
		// An endpoint's last try is taken for its say, so that must hold all that it has yet to second.
		indexes = slices.DeleteFunc(slices.Clone(p.wanted), func(i int) bool { return p.isAnswered(i) && !p.awaits(t.Endpoint, i) })
	}
	queries = make([]*chain.Query, len(indexes))
	for k, i := range indexes {
		queries[k] = &p.reading.queries[i]
	}
	return queries, indexes
}

// isAnswered reports whether there is a tested answer to a query.
func (p *Part) isAnswered(i int) bool {
	return slices.ContainsFunc(p.responses, func(o response) bool { return o.tested[i] && o.answers[i].Status != chain.Unknown && !o.by.wrong() })
}

// awaits reports whether a query is compared, and lacks an endpoint's answer.
func (p *Part) awaits(e *Endpoint, i int) bool {
	_, compared := slices.BinarySearch(p.compared, i)
	return compared && !slices.ContainsFunc(p.responses, func(o response) bool { return o.by == e && o.answers[i].Status != chain.Unknown })
}

// Enter takes a try's answers. End must follow.
func (p *Part) Enter(t *Try, indexes []int, answers []chain.Answer, now time.Time) {
	at := slices.IndexFunc(p.responses, func(o response) bool { return o.by == t.Endpoint })
	if size := len(p.reading.queries); at < 0 {
		at, p.responses = len(p.responses), append(p.responses, response{t.Endpoint, make([]chain.Answer, size), make([]bool, size)})
	}
	o := p.responses[at]
	for k, i := range indexes {
		if o.answers[i].Status == chain.Unknown || t.Leads && answers[k].Status != chain.Unknown {
			o.answers[i], o.tested[i] = answers[k], t.Leads
		}
		if p.reading.queries[i].Kind == chain.Tip && answers[k].Status == chain.Answered {
			t.tip = suggestion{answers[k].Number, now}
		}
	}
	leftOut := func(i int) bool {
		return p.reading.decides(i) && o.answers[i].Status == chain.Unknown && o.answers[i].Limit == 0
	}
	if slices.ContainsFunc(indexes, p.reading.decides) && !slices.ContainsFunc(indexes, leftOut) {
		t.unheard.heard(now)
	}
}

func (p *Part) count(i int, now time.Time) (chain.Answer, outcome) {
	var room [4]vote[*chain.Answer]
	votes := room[:0]
	for _, o := range p.responses {
		votes = append(votes, vote[*chain.Answer]{by: o.by, value: &o.answers[i], untested: !o.tested[i]})
	}
	return countAnswers(p.set.all, p.set.quorum(), &p.reading.queries[i], votes, now)
}

func (p *Part) progress(now time.Time) (so progress) {
	for _, i := range p.compared {
		_, outcome := p.count(i, now)
		so.wanting, so.contested = so.wanting || !outcome.agreed(), so.contested || outcome == unbacked
	}
	so.open = slices.ContainsFunc(p.wanted, func(i int) bool { return !p.isAnswered(i) })
	return so
}

// answer returns what may be believed of a query. owed means that an endpoint has not had its say.
func (p *Part) answer(i int, owed bool, now time.Time) chain.Answer {
	a, outcome := p.count(i, now)
	switch kind := p.reading.queries[i].Kind; {
	case kind == chain.Tip:
		if tip, known := p.set.tip(now); known {
			return chain.Answer{Status: chain.Answered, Number: tip}
		}
	case outcome == disputed, outcome == unbacked, outcome == tentative && p.Strict:
		return chain.Answer{Detail: NotAgreed, Disputed: outcome == disputed}
	case outcome == tentative && p.need > needOne && p.reading.decides(i) && !p.mayStandAlone(&a, kind, owed):
		return chain.Answer{Detail: NotAgreed, Runs: a.Runs} // They can still warn against a gas limit.
	case kind == chain.Estimate && a.Status == chain.Reverted && !p.Strict:
		a.Agreed = false // Only Confirm shows that the endpoint can estimate anything.
	}
	return a
}

// mayStandAlone reports whether one endpoint's answer is of use, where it would decide an order's fate.
func (p *Part) mayStandAlone(a *chain.Answer, kind chain.QueryKind, owed bool) bool {
	if a.Short {
		return p.reading.purpose == Check && kind != chain.Simulate
	}
	return !owed
}

// noteUnheard counts the part against each endpoint that has not answered all of it, if it is short of a quorum.
func (p *Part) noteUnheard(now time.Time) {
	isUnheard := func(e *Endpoint) bool { return e.unheard.heardAt.Before(p.began) }
	isShort := func(i int) bool { a, _ := p.count(i, now); return a.Short && p.reading.decides(i) }
	if p.need < needSound || !slices.ContainsFunc(p.set.all, isUnheard) || !slices.ContainsFunc(p.compared, isShort) {
		return
	}
	for _, e := range p.set.all {
		if isUnheard(e) {
			e.unheard.missed(p.began, now)
		}
	}
}

// Answers writes the answers, once every part is done or its time is up.
func (r *Reading) Answers(answers []chain.Answer, now time.Time) {
	if r.follows != nil {
		r.addLater(answers, now)
		return
	}
	calls := answers
	if r.settles != nil {
		calls = make([]chain.Answer, len(r.settles))
	}
	if r.conclude(calls, now); r.purpose == Check {
		first := r.Parts[0]
		first.set.noteRuns(r.queries, calls, now)
		first.set.noteOracle(r.queries, calls, now)
		first.set.noteCode(r.queries, calls, now)
		if r.settles == nil {
			r.noteCatchUp(calls)
		}
	}
	for k, s := range r.settles {
		if call := calls[k]; call.Agreed && call.Status == chain.Answered {
			answers[s.index] = s.passing
		} else if call.Agreed {
			answers[s.index] = call
		}
	}
}

// Sequel returns the reading that must follow Answers, or nil. It runs as calls the estimates that are split,
// since clients run those alike, or else catches up with a newer block. Its Answers writes to the same list.
func (r *Reading) Sequel(now time.Time) *Reading {
	if len(r.splits) == 0 {
		return r.catchUp(now)
	}
	calls := make([]chain.Query, len(r.splits))
	for k, s := range r.splits {
		calls[k] = r.queries[s.index]
		calls[k].Kind = chain.Call
	}
	first := r.Parts[0]
	sequel := first.set.Read(r.purpose, first.block, calls, first.limit*4/3, now)
	sequel.settles = r.splits
	return sequel
}

// passing returns an estimate that one endpoint gave where another saw a revert, if there is one.
func (p *Part) passing(i int) (passing chain.Answer, split bool) {
	var reverted bool
	for _, o := range p.responses {
		if a := o.answers[i]; !o.by.wrong() && a.Status == chain.Answered && !a.Number.Lt(&passing.Number) {
			passing = chain.Answer{Status: chain.Answered, Number: a.Number, Lowest: a.Number}
		}
		reverted = reverted || !o.by.wrong() && o.answers[i].Status == chain.Reverted
	}
	return passing, reverted && passing.Status == chain.Answered
}

func (r *Reading) conclude(answers []chain.Answer, now time.Time) {
	first := r.Parts[0]
	owed := first.owed(now)
	r.Parts[len(r.Parts)-1].noteUnheard(now)
	r.Parts[len(r.Parts)-1].noteCapped(now)
	for _, i := range first.wanted {
		if answers[i] = first.answer(i, owed, now); answers[i].Status == chain.Unknown && r.queries[i].Kind == chain.Estimate {
			if passing, isSplit := first.passing(i); isSplit {
				r.splits = append(r.splits, split{i, passing})
			}
		}
		answers[i].By = first.answeredBy(i)
		if r.queries[i].Carrier {
			answers[i].Ran = first.ran
		}
		if answers[i].Behind, answers[i].Third = r.behind, r.third; r.behind {
			answers[i].BehindAt = first.block.Number
		}
	}
	if len(r.Parts) == 1 {
		return
	}
	second := r.Parts[1]
	owed = second.owed(now)
	for _, i := range second.wanted {
		switch before := second.answer(i, owed, now); {
		case !r.decides(i):
		case r.purpose == Watch:
			answers[i] = before
			answers[i].Behind, answers[i].BehindAt = true, second.block.Number
		case r.queries[i].Kind == chain.Simulate && (before.Status == chain.Unknown || answers[i].Limit != 0):
			answers[i] = before
		default:
			takeWorse(&r.queries[i], &answers[i], &before)
			for _, voice := range before.Voices {
				voice.Source = ^voice.Source
				answers[i].Voices = append(answers[i].Voices, voice)
			}
			answers[i].Earlier, answers[i].Alone, answers[i].Short = &chain.Earlier{Block: second.block, Answer: before}, before.Alone, before.Short
		}
	}
}
