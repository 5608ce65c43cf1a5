package blocked

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A venue may take calls from only some keys, and nothing tells its refusal of a key from any other revert. So one of a function's
// plain stops is now and then rehearsed from every address. If it ends in several ways, its like are rehearsed from an address for each.

const (
	// AnySender leaves the choice of a stop's address to whoever asks for the sift.
	AnySender = -1
	// A function is polled again after pollLasts, or when it reverts in a new manner. Polls are at least pollGap apart, and take one part in pollPart of the sifts' quota.
	pollLasts, pollGap, pollPart = time.Minute, time.Second, 4
)

// senders is what the last poll has shown of a function.
type senders struct {
	// groups has the places of the addresses from which it ended alike, the smallest first. It is nil if there is only one.
	groups [][]int
	// known are the manners that polls have seen.
	known    manners
	polledAt time.Duration
}

func hasChoiceOfSender(spec *order.Spec) bool { return !spec.Guarded && spec.Signer == nil }

// noteRevert has a stop polled, if its function is due for that.
func (b *Book) noteRevert(s *stop, failure *order.Failure, now time.Duration) {
	last := &s.cause.called.senders
	if hasChoiceOfSender(s.order.Spec) && b.toPoll == nil && (!slices.Contains(last.known, failure.Manner()) || now-last.polledAt >= pollLasts) {
		b.toPoll = s
		last.known.add(failure.Manner())
	}
}

func (b *Book) fillPoll(f *Sift, pace Pace) {
	s := b.toPoll
	if b.toPoll = nil; s == nil || !b.has(s) || pace.Senders < 2 {
		return
	}
	for from := range pace.Senders {
		f.addOrder(s, s.order.Spec, from)
	}
}

// takePoll makes all of a function's stops due if they need other senders than they have had.
func (b *Book) takePoll(s *stop, found []wire.Sifting, now time.Duration) {
	if !b.has(s) {
		return
	}
	type ending struct {
		outcome wire.SiftOutcome
		manner  string
	}
	last, places, groups := &s.cause.called.senders, map[ending]int{}, [][]int{}
	for from := range found {
		end := ending{found[from].Outcome, found[from].Failure.Manner()}
		if end.outcome == wire.SiftUnknown || end.outcome == wire.SiftUntrue {
			last.known = nil
			return
		}
		if _, met := places[end]; !met {
			places[end], groups = len(groups), append(groups, nil)
			last.known.add(end.manner)
		}
		groups[places[end]] = append(groups[places[end]], from)
	}
	slices.SortStableFunc(groups, func(a, b []int) int { return len(a) - len(b) })
	if last.polledAt = now; len(groups) == 1 {
		last.groups = nil
	} else if !slices.EqualFunc(groups, last.groups, slices.Equal) {
		last.groups = groups
		b.oweWhere(func(c *cause) bool { return c.called == s.cause.called })
	}
}

// sendersOf returns those from which a stop is rehearsed in a turn.
func (s *stop) sendersOf(turn int) (places []int) {
	groups := s.cause.called.senders.groups
	if groups == nil || !hasChoiceOfSender(s.order.Spec) {
		return anySender
	}
	for _, group := range groups {
		places = append(places, group[turn%len(group)])
	}
	return places
}

var anySender = []int{AnySender}

// bestOf returns the one of a stop's rehearsals that is to count.
func bestOf(found []wire.Sifting) *wire.Sifting {
	for _, outcome := range [...]wire.SiftOutcome{wire.SiftPasses, wire.SiftUnknown, wire.SiftUnfit} {
		if at := slices.IndexFunc(found, func(f wire.Sifting) bool { return f.Outcome == outcome }); at >= 0 {
			return &found[at]
		}
	}
	return &found[0]
}
