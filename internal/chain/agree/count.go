package agree

import (
	"cmp"
	"slices"
	"time"
)

// Vote is one endpoint's answer to one question.
type Vote[T any] struct {
	By    *Record
	Value T
	// Untested means that no canary came with it. It can second another vote, but not stand alone.
	Untested bool
	// Flaw, unless empty, says how the answer contradicts itself. Some chains are odd, so it counts
	// only against a contradicting answer that has none.
	Flaw string
}

// Relation is how two answers to one question compare.
type Relation uint8

// The relations.
const (
	Same Relation = iota
	// Apart answers differ, though both may be honest, as on two sides of a reorg.
	Apart
	// Contradictory answers cannot both be honest.
	Contradictory
)

// Outcome is how far a question is decided.
type Outcome uint8

// The outcomes.
const (
	// Unanswered means that no vote counts.
	Unanswered Outcome = iota
	// Disputed means that votes differ, and none prevails.
	Disputed
	// Doubtful is one vote, while the endpoints are in dispute.
	Doubtful
	// Tentative is one vote, with another still expected. What can be undone may rest on it.
	Tentative
	// Agreed is two votes, or one with no other expected. Anything may rest on it.
	Agreed
)

// Count decides one question, and enters what the votes prove in their records. The value is that of
// the first vote that prevails, and is zero unless the outcome is Tentative or Agreed.
func Count[T any](p Panel, subject Subject, votes []Vote[T], compare func(a, b T) Relation, now time.Time) (value T, outcome Outcome) {
	refuteFlawed(votes, compare, now)
	var leader *Vote[T]
	counted, most, tied := 0, 0, false
	for i := range votes {
		v := &votes[i]
		if v.By.Wrong() {
			continue
		}
		counted++
		switch n := backers(v, votes, compare); {
		case n > most:
			leader, most, tied = v, n, false
		case n == most && compare(leader.Value, v.Value) != Same:
			tied = true
		}
	}
	switch {
	case counted == 0, counted == 1 && leader.Untested:
		return value, Unanswered
	case tied:
		dispute(subject, votes, compare, now)
		return value, Disputed
	case most >= 2 || p.Alone(leader.By, subject):
		for i := range votes {
			if v := &votes[i]; v != leader && compare(leader.Value, v.Value) == Contradictory {
				v.By.Refute(cmp.Or(v.By.evidence, "the other endpoints contradict its "+subject.String()), now)
			}
		}
		return leader.Value, Agreed
	case p.InDispute(now):
		return value, Doubtful
	}
	return leader.Value, Tentative
}

// backers counts the votes that say what v does, v included.
func backers[T any](v *Vote[T], votes []Vote[T], compare func(a, b T) Relation) (n int) {
	for i := range votes {
		if other := &votes[i]; other == v || !other.By.Wrong() && compare(v.Value, other.Value) == Same {
			n++
		}
	}
	return n
}

func refuteFlawed[T any](votes []Vote[T], compare func(a, b T) Relation, now time.Time) {
	for _, v := range votes {
		if v.Flaw != "" && slices.ContainsFunc(votes, func(other Vote[T]) bool {
			return other.Flaw == "" && !other.By.Wrong() && compare(v.Value, other.Value) == Contradictory
		}) {
			v.By.Refute(v.Flaw, now)
		}
	}
}

func dispute[T any](subject Subject, votes []Vote[T], compare func(a, b T) Relation, now time.Time) {
	for i, a := range votes {
		for _, b := range votes[:i] {
			if !a.By.Wrong() && !b.By.Wrong() && compare(a.Value, b.Value) == Contradictory {
				a.By.Dispute(subject, now)
				b.By.Dispute(subject, now)
			}
		}
	}
}
