package endpoint

import (
	"cmp"
	"slices"
	"time"
)

// vote is one endpoint's answer to one question.
type vote[T any] struct {
	by    *Endpoint
	value T
	// untested means that no canary came with it. It can second another vote, but not stand alone.
	untested bool
	// flaw, unless empty, says how the answer contradicts itself. It only breaks a tie.
	flaw string
}

// relation is how two answers to one question compare.
type relation uint8

const (
	same relation = iota
	// apart answers differ, though both may be honest, as on two sides of a reorg.
	apart
	// contradictory answers cannot both be honest.
	contradictory
)

// outcome is how far a question is decided.
type outcome uint8

const (
	// unanswered means that no vote counts.
	unanswered outcome = iota
	// disputed means that votes differ, and none prevails.
	disputed
	// unbacked is one vote, while the endpoints are in dispute.
	unbacked
	// tentative is one vote, where the quorum is two or another is still expected. What can be undone may rest on it.
	tentative
	// unopposed is one vote that is a quorum, with no other expected, and seconded is two. Anything may rest on them.
	unopposed
	seconded
)

func (o outcome) agreed() bool { return o >= unopposed }

// count decides one question, and notes what the votes prove of their endpoints. The value is that of
// the first vote that prevails, and is zero unless the outcome is tentative or better.
func count[T any](p panel, quorum int, subject Subject, votes []vote[T], compare func(a, b T) relation, now time.Time) (value T, _ outcome) {
	leader, most, tied := leading(votes, compare)
	if (tied || most == 1) && allHaveVoted(p, subject, votes, now) {
		refuteFlawed(votes, compare, now)
		leader, most, tied = leading(votes, compare)
	}
	lacking := most == 1 && (quorum > 1 || !p.alone(leader.by, subject, now))
	switch {
	case leader == nil, most == 1 && !tied && leader.untested:
		return value, unanswered
	case tied:
		dispute(subject, votes, compare, now)
		return value, disputed
	case lacking && p.inDispute(now):
		return value, unbacked
	case lacking:
		return leader.value, tentative
	}
	for i := range votes {
		if v := &votes[i]; v != leader && compare(leader.value, v.value) == contradictory {
			v.by.Refute(cmp.Or(v.by.evidence, "the other endpoints contradict its "+subject.String()), now)
		}
	}
	if most == 1 {
		return leader.value, unopposed
	}
	return leader.value, seconded
}

// leading returns the first vote that has the most backers, and whether another that differs has as many.
func leading[T any](votes []vote[T], compare func(a, b T) relation) (leader *vote[T], most int, tied bool) {
	for i := range votes {
		v := &votes[i]
		if v.by.wrong() {
			continue
		}
		switch n := backers(v, votes, compare); {
		case n > most:
			leader, most, tied = v, n, false
		case n == most && compare(leader.value, v.value) != same:
			tied = true
		}
	}
	return leader, most, tied
}

// backers counts the votes that say what v does, v included.
func backers[T any](v *vote[T], votes []vote[T], compare func(a, b T) relation) (n int) {
	for i := range votes {
		if other := &votes[i]; other == v || !other.by.wrong() && compare(v.value, other.value) == same {
			n++
		}
	}
	return n
}

// allHaveVoted reports whether no vote is still expected that could make a majority.
func allHaveVoted[T any](p panel, subject Subject, votes []vote[T], now time.Time) bool {
	return !slices.ContainsFunc(p, func(e *Endpoint) bool {
		return !e.absent(subject, now) && !slices.ContainsFunc(votes, func(v vote[T]) bool { return v.by == e })
	})
}

func refuteFlawed[T any](votes []vote[T], compare func(a, b T) relation, now time.Time) {
	for i := range votes {
		v := &votes[i]
		if v.flaw != "" && backers(v, votes, compare) == 1 && slices.ContainsFunc(votes, func(other vote[T]) bool {
			return other.flaw == "" && !other.by.wrong() && compare(v.value, other.value) == contradictory
		}) {
			v.by.Refute(v.flaw, now)
		}
	}
}

func dispute[T any](subject Subject, votes []vote[T], compare func(a, b T) relation, now time.Time) {
	for i, a := range votes {
		for _, b := range votes[:i] {
			if !a.by.wrong() && !b.by.wrong() && compare(a.value, b.value) == contradictory {
				a.by.dispute(subject, now)
				b.by.dispute(subject, now)
			}
		}
	}
}
