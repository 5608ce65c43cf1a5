package endpoint

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// An endpoint may answer nearly everything, and lack one thing that no silence shows. These records name it in a warning.

// receiptsExamGap is the least time between tests of receipts, which are dear.
const receiptsExamGap = 2 * time.Second

// lacks is what an endpoint has failed to give.
type lacks struct {
	// unread, unless zero, is a block that it has, and has not given with its receipts from unreadSince to unreadAt.
	// Beside two sound endpoints nobody asks again, and later blocks may be empty. So exams do.
	unread                uint64
	unreadSince, unreadAt time.Time
	// listed is the last block that it has given which was not empty.
	listed uint64
	// capped is for how long reads have lacked a quorum because they met a limit of its own.
	capped silence
	// overrides is for how long it has answered no request that holds a condition.
	overrides silence
	// timeOverride is for how long it has run no call at a later time.
	timeOverride silence
	// gas is its last test of the cap on a simulation's gas.
	gas gasTest
}

func (l *lacks) lacksReceipts() bool {
	return l.unread != 0 && l.unreadAt.Sub(l.unreadSince) >= chain.SilenceLimit
}

func (l *lacks) receiptsDue(now time.Time) bool {
	return l.unread != 0 && now.Sub(l.unreadAt) >= receiptsExamGap
}

// noteUnread takes the end of a try that gave a list of blocks, of those from one number to another.
func (e *Endpoint) noteUnread(list []Block, from, last uint64, result Result, now time.Time) {
	for i := range list {
		if b := &list[i]; len(b.Receipts) > 0 || b.Load != nil && b.Load.GasUsed > 0 {
			e.listed = b.Ref.Number
		}
	}
	switch next := from + uint64(len(list)); {
	case next > last && slices.ContainsFunc(list, func(b Block) bool { return len(b.Receipts) > 0 }):
		e.unread = 0
	case e.unread == 0 && next <= min(last, e.highest.Number) && result != Limited && result != Abandoned && !e.Budget.overdrawn(now):
		e.unread, e.unreadSince, e.unreadAt = next, now, now
	}
}

// noteReread takes the end of an exam that asked for a block with its receipts.
func (e *Endpoint) noteReread(number uint64, failed bool, now time.Time) {
	if number != e.unread {
		return
	}
	e.unreadAt = now
	if !failed || number > e.highest.Number {
		e.unread = 0
	}
}

// noteCapped counts the part against each endpoint whose own limit left a query with one answer, where two are needed.
func (p *Part) noteCapped(now time.Time) {
	for _, o := range p.responses {
		if slices.ContainsFunc(p.compared, func(i int) bool {
			if o.answers[i].Limit != chain.OutOfGas {
				return false
			}
			a, _ := p.count(i, now)
			return a.Short && a.Limit == 0
		}) {
			o.by.capped.missed(p.began, now)
		}
	}
}

const (
	// unsizedLasts outlasts the minute after which a lane tries runs again.
	unsizedLasts = 90 * time.Second
	// A call's limit is large if it is over one part of a block in largeShare.
	largeShare = 8
)

// noteRuns takes the answers to a reading. A call that gets no runs has all the gas there is.
func (s *Set) noteRuns(queries []chain.Query, answers []chain.Answer, now time.Time) {
	for i := range queries {
		series, a := queries[i].Series, &answers[i]
		lone := a.Status == chain.Answered && a.Alone && len(s.all) > 1
		switch {
		case series == nil || len(series.Calls) == 0:
		case a.Limit == chain.BadSeries && series.Calls[0].Call.Value.BitLen() >= 128: // Not even a simulation's sender has that much, so the call is at fault.
		case len(a.Runs) > 0 && a.Runs[0].Floored && a.Runs[0].Succeeded && series.Calls[0].Gas > series.BlockGas/largeShare:
			s.flooredUntil = now.Add(unsizedLasts)
		case a.Status == chain.Answered && !lone:
			s.unsizedUntil = time.Time{}
		case series.Calls[0].Gas > series.BlockGas/largeShare && (a.Limit != 0 || lone && s.quorum() > 1):
			s.unsizedUntil = now.Add(unsizedLasts)
		}
	}
}

// unreadPatience is how long something that orders wait for may go unread before that is shown.
const unreadPatience = 3 * time.Second

// gap is a run of reads that failed, from since, unless that is zero, to last.
type gap struct{ since, last time.Time }

func (u *gap) note(read bool, now time.Time) {
	if read {
		*u = gap{}
	} else {
		*u = gap{cmp.Or(u.run(now), now), now}
	}
}

// run returns since, unless the run is too old to matter.
func (u *gap) run(now time.Time) time.Time {
	if now.Sub(u.last) >= unsizedLasts {
		return time.Time{}
	}
	return u.since
}

func (u *gap) shows(now time.Time) bool {
	return !u.run(now).IsZero() && u.last.Sub(u.since) >= unreadPatience
}

// NoteOverrides takes the end of a request that tested state overrides. A refusal, a rate limit and silence all count against them.
func (e *Endpoint) NoteOverrides(obeyed bool, asked, now time.Time) {
	e.overrides.note(obeyed, asked, now)
}

// NoteTimeOverride takes the end of a request with a call at a later time.
func (e *Endpoint) NoteTimeOverride(obeyed bool, asked, now time.Time) {
	e.timeOverride.note(obeyed, asked, now)
}

func (s *silence) note(answered bool, asked, now time.Time) {
	if answered {
		s.heard(now)
	} else {
		s.missed(asked, now)
	}
}

// showsLack reports whether a silence is long, and recent enough for a warning.
func (s *silence) showsLack(now time.Time) bool { return s.long() && now.Sub(s.until) < unsizedLasts }

// noteCode takes the answers to a check.
func (s *Set) noteCode(queries []chain.Query, answers []chain.Answer, now time.Time) {
	for i := range queries {
		switch q, a := &queries[i], &answers[i]; {
		case q.Kind != chain.Codeless || a.Status != chain.Answered:
		case q.Guard != common.Address{}: // Its lanes report that, with the advice that fits.
		case a.Number.IsZero():
			delete(s.codeless, q.Call.To)
		case s.codeless == nil:
			s.codeless = map[common.Address]time.Time{q.Call.To: now}
		default:
			s.codeless[q.Call.To] = now
		}
	}
}

// lackingCode returns the contracts that checks have lately found to have no code.
func (s *Set) lackingCode(now time.Time) []common.Address {
	maps.DeleteFunc(s.codeless, func(_ common.Address, seen time.Time) bool { return now.Sub(seen) >= unsizedLasts })
	return slices.SortedFunc(maps.Keys(s.codeless), common.Address.Cmp)
}

// noteOracle takes the answers to a check. One that gave nothing at all is an outage, which is shown otherwise.
func (s *Set) noteOracle(queries []chain.Query, answers []chain.Answer, now time.Time) {
	given := func(a chain.Answer) bool { return a.Status != chain.Unknown && !a.Short }
	var asked, lacking bool
	for i := range queries {
		if queries[i].ReadsSurcharge() {
			asked, lacking = true, lacking || !given(answers[i])
		}
	}
	if asked && slices.ContainsFunc(answers, given) {
		s.oracle.note(!lacking, now)
	}
}
