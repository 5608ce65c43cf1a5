package blocked

import (
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A venue may take calls from only some keys, and nothing tells its refusal of a key from any other revert. So one of a function's
// plain stops is now and then rehearsed from every address. If it ends in several ways, its like are rehearsed from an address for each.

const (
	// AnySender leaves the choice of a stop's address to whoever asks for the sift.
	AnySender = -1
	// A function is polled for each manner in which it reverts, and again after pollLasts. Polls are at least pollGap apart, and take one part in pollPart of the sifts' quota.
	pollLasts, pollGap, pollPart = time.Minute, time.Second, 4
)

// senders is what polls have shown of a function.
type senders struct {
	// groups has the places of the addresses from which it last ended alike, and is nil if there was only one. The first is the likeliest to have a right to call.
	groups [][]int
	// Since a time, stops that revert in the manners of common have done so from every address. Those of grouped tell the groups apart.
	common, grouped manners
	since           time.Duration
}

// poll is one that is under way, if it has a stop. It may take several sifts, and has found so much from the first addresses.
type poll struct {
	stop  *stop
	found []wire.Sifting
	from  []common.Address
	// senders is how many there are, and signer the place of the last that has signed for the function, or AnySender.
	senders, signer int
}

func hasChoiceOfSender(spec *order.Spec) bool { return !spec.Guarded && spec.Signer == nil }

// noteRevert has a stop polled, if no poll has lately explained its manner. A venue may look at the key last, so one manner says nothing of another.
func (b *Book) noteRevert(s *stop, failure *order.Failure, now time.Duration) {
	known := &s.cause.called.senders
	if now-known.since >= pollLasts {
		known.common, known.grouped, known.since = nil, nil, now
	}
	manner := failure.Manner()
	if hasChoiceOfSender(s.order.Spec) && b.poll.stop == nil && !slices.Contains(known.common, manner) && !slices.Contains(known.grouped, manner) {
		b.poll = poll{stop: s}
	}
}

// fillPoll leaves out the stop's conditions, which no sender changes.
func (b *Book) fillPoll(f *Sift, pace Pace) {
	p := &b.poll
	if p.stop == nil || !b.has(p.stop) || pace.Senders < max(len(p.found)+1, 2) {
		b.poll = poll{}
		return
	}
	call := new(*p.stop.order.Spec)
	call.Trigger, call.Preconditions = nil, nil
	p.senders, p.signer = pace.Senders, pace.LastSigner(call)
	for from := len(p.found); from < p.senders && f.load.HasRoom(); from++ {
		address, _ := pace.Sender(call, from)
		p.from = append(p.from[:from], address)
		f.addOrder(p.stop, call, from)
	}
}

// takePoll makes all of a function's stops due if they need other senders than they have had.
func (b *Book) takePoll(found []wire.Sifting) {
	b.poll.found = append(b.poll.found, found...)
	p := b.poll
	failed := p.stop == nil || !b.has(p.stop) || slices.ContainsFunc(found, func(f wire.Sifting) bool { return f.Outcome == wire.SiftUnknown })
	if !failed && len(p.found) < p.senders {
		return
	}
	if b.poll = (poll{}); failed {
		return
	}
	called := p.stop.cause.called
	known := &called.senders
	groups, seen := p.grouped()
	if len(groups) == 1 {
		known.groups, known.grouped = nil, nil
		known.common.add(seen[0])
		return
	}
	if !slices.EqualFunc(groups, known.groups, slices.Equal) {
		known.groups, known.grouped = groups, nil
		b.oweWhere(func(c *cause) bool { return c.called == called })
	}
	for _, manner := range seen {
		if !slices.Contains(known.grouped, manner) {
			known.grouped = append(known.grouped, manner)
		}
	}
}

// grouped returns the addresses that ended alike, and each one's manner. The last signer's come first, then the most, and last any that a revert names.
func (p *poll) grouped() (groups [][]int, seen []string) {
	type ending struct {
		outcome wire.SiftOutcome
		manner  string
	}
	places := map[ending]int{}
	for from := range p.found {
		manner := p.found[from].Failure.Manner()
		end := ending{p.found[from].Outcome, without(p.from[from], manner)}
		if _, met := places[end]; !met {
			places[end], groups = len(groups), append(groups, nil)
		}
		groups[places[end]], seen = append(groups[places[end]], from), append(seen, manner)
	}
	weight := func(group []int) int {
		if slices.Contains(group, p.signer) {
			return len(p.found)
		}
		if first := group[0]; without(p.from[first], seen[first]) != seen[first] {
			return 0
		}
		return len(group)
	}
	slices.SortStableFunc(groups, func(a, b []int) int { return weight(b) - weight(a) })
	return groups, seen
}

// without makes alike the refusals that spell out their sender, as OpenZeppelin's did.
func without(sender common.Address, manner string) string {
	digits := sender.Hex()[len("0x"):]
	return strings.NewReplacer(digits, "", strings.ToLower(digits), "").Replace(manner)
}

// sendersOf returns up to so many from which a stop is rehearsed in a turn. If that is too few, the groups take turns too.
func (s *stop) sendersOf(turn, most int) (places []int) {
	groups := s.cause.called.senders.groups
	if groups == nil || !hasChoiceOfSender(s.order.Spec) {
		return anySender
	}
	first := 0
	if most < len(groups) {
		first, turn = turn, turn/len(groups)
	}
	for i := range min(most, len(groups)) {
		group := groups[(first+i)%len(groups)]
		places = append(places, group[turn%len(group)])
	}
	return places
}

var anySender = []int{AnySender}

// bestOf returns the one of a stop's rehearsals that is to count. If all revert, that is the first.
func bestOf(found []wire.Sifting) *wire.Sifting {
	for _, outcome := range [...]wire.SiftOutcome{wire.SiftPasses, wire.SiftUnknown, wire.SiftUnfit} {
		if at := slices.IndexFunc(found, func(f wire.Sifting) bool { return f.Outcome == outcome }); at >= 0 {
			return &found[at]
		}
	}
	return &found[0]
}
