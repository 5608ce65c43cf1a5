package endpoint

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// rememberedHeads is how many blocks' first sightings are kept.
	rememberedHeads = 64
	// absurdLead is a lead in blocks that no stalled head can have over a live chain.
	absurdLead = 10_000
	// unprovedLead is the most blocks by which a head may lead all others before its endpoint has served one so high.
	unprovedLead = 64
	// abandonedAfter is how long an endpoint must not have shown a block that all have left. In a missed slot, it is polled more often than that.
	abandonedAfter = 5 * time.Second
	// maxSilence is how long a head lasts unconfirmed on a chain that may make no empty blocks.
	maxSilence = 5 * time.Second
)

// Header is a head as an endpoint gave it.
type Header struct {
	chain.Head
	// Hashes is whether its fields give its hash.
	Hashes Test
	// Legacy means that it has no base fee, not even zero.
	Legacy bool
}

// sighting is a block and when we first saw it, on any endpoint.
type sighting struct {
	chain.Head
	seen time.Time
	// shownAt is seen by the wall clock.
	shownAt time.Time
	// born is seen, or earlier if the block's timestamp shows that it was already old. A process
	// that has just started or woken sees old blocks for the first time.
	born time.Time
	// proved means that its fields have given its hash.
	proved bool
}

// view is what one endpoint has shown of the chain.
type view struct {
	// highest does not fall when a load balancer's next node is behind. last is the latest report.
	highest, last sighting
	// advanced is when it first showed highest, and confirmed when it last did. A node that was reset answers, but confirms nothing.
	advanced, confirmed time.Time
	// lags are how long after their first sighting it showed its heads.
	lags times
	// behindSince is zero unless another endpoint has a higher head. It starts again whenever this one advances.
	// From headDue on, unless that is zero, its next head is late.
	behindSince, headDue time.Time
	// intact means that the fields of last give its hash, and garbled that they fail to where they should.
	intact, garbled bool
	// shown are its latest heads and their parents, since the last reorg that it showed.
	shown []order.BlockRef
	// disowned are lower endpoints' heads that were not on its chain when it was last asked.
	disowned []order.BlockRef
	// served is the highest block that it has served when no other endpoint had reached it.
	served uint64
	// forkedSince is zero unless it is on another fork than some endpoint.
	forkedSince   time.Time
	minesOnDemand bool
}

// Head returns the number of the block that the endpoint last reported.
func (v *view) Head() uint64 { return v.last.Number }

// Has reports whether the endpoint has shown a block, or a higher one.
func (v *view) Has(block order.BlockRef) bool {
	return v.highest.Number > block.Number || v.highest.BlockRef == block
}

// contradicts reports whether v has shown another block at a block's height.
func (v *view) contradicts(block order.BlockRef) bool {
	return slices.ContainsFunc(v.shown, func(own order.BlockRef) bool { return own.Number == block.Number && own != block })
}

func (v *view) showsAny() bool { return v.highest.Hash != common.Hash{} }

// heads is which block is the chain's head.
type heads struct {
	recent []sighting
	// sawEmpty is set once a block has used no gas, which shows that the chain does not wait for transactions.
	sawEmpty bool
	// firstAnswer is when any endpoint first gave a head.
	firstAnswer time.Time
	// head is the newest block, unless expires is zero. It is too old to be current from then on.
	head    chain.Head
	expires time.Time
}

// Newest returns the highest block on a reachable endpoint, and when it stops being current. That is zero if
// there is none, or if a higher one has been seen.
func (s *Set) Newest() (head chain.Head, expires time.Time) { return s.head, s.expires }

// Headers returns those from a number up to a block, if all have been seen and their hashes prove that they lead to it.
func (s *Set) Headers(from uint64, last order.BlockRef) []chain.Head {
	if last.Number >= from+chain.MaxBlocks {
		return nil
	}
	return s.lineage(from, last)
}

func (s *Set) lineage(from uint64, last order.BlockRef) (headers []chain.Head) {
	for at := last; at.Number+1 > from; {
		i := slices.IndexFunc(s.recent, func(seen sighting) bool { return seen.BlockRef == at && seen.proved })
		if i < 0 {
			return nil
		}
		headers, at = append(headers, s.recent[i].Head), order.BlockRef{Number: at.Number - 1, Hash: s.recent[i].Parent}
	}
	slices.Reverse(headers)
	return headers
}

// Shown returns the Headers from a number up to the head that e last reported, however many they are.
func (s *Set) Shown(e *Endpoint, from uint64) []chain.Head { return s.lineage(from, e.last.BlockRef) }

// report records an endpoint's head, and returns whether the endpoint had not just shown it.
func (s *Set) report(e *Endpoint, header Header, now, wall time.Time) bool {
	block := s.sight(header, now, wall)
	news := block.Hash != e.last.Hash
	e.last, e.intact, e.garbled = block, header.Hashes.Passed, e.fails(header.Hashes)
	if header.Legacy {
		e.Refute("its blocks have no base fee, and Kestrel signs only EIP-1559 transactions", now)
	}
	if block.GasUsed == 0 && block.Number > 0 && (s.all.alone(e, Heads, now) || s.seconded(e)) {
		s.sawEmpty = true
	}
	if parent := (order.BlockRef{Number: block.Number - 1, Hash: block.Parent}); news {
		if e.contradicts(block.BlockRef) || e.contradicts(parent) {
			e.shown = nil
		}
		e.shown = append(e.shown[max(len(e.shown)-rememberedHeads, 0):], parent, block.BlockRef)
	}
	if block.Number > e.highest.Number && e.showsAny() {
		lag := now.Sub(block.seen)
		if lag > e.lags.high()+grace/2 {
			s.poll(e) // Its round trip may have grown by twice as much.
		}
		e.lags.push(lag)
	}
	if block.Number > e.highest.Number {
		e.advanced, e.behindSince = now, time.Time{}
	}
	if block.Number >= e.highest.Number {
		e.highest, e.confirmed = block, now
	}
	return news
}

// seconded reports whether another endpoint has shown e's head.
func (s *Set) seconded(e *Endpoint) bool {
	return slices.ContainsFunc(s.all, func(w *Endpoint) bool { return w != e && slices.Contains(w.shown, e.last.BlockRef) })
}

func (h *heads) sight(header Header, now, wall time.Time) sighting {
	block := header.Head
	if i := slices.IndexFunc(h.recent, func(s sighting) bool { return s.Head == block }); i >= 0 {
		return h.recent[i]
	}
	age := wall.Sub(endOfSecond(block.Time)) // The timestamps of test nodes may run ahead.
	s := sighting{Head: block, seen: now, shownAt: wall.Round(0), born: now.Add(-max(age, 0)), proved: header.Hashes.Passed}
	if len(h.recent) == rememberedHeads {
		h.recent = slices.Delete(h.recent, 0, 1)
	}
	h.recent = append(h.recent, s)
	return s
}

func (s *Set) chooseHead(now time.Time) {
	var best *Endpoint
	var highest uint64
	for _, e := range s.all {
		s.forgetLoneHead(e, now)
		distrusted := e.wrong() || s.garbledAlone(e, now)
		if distrusted || s.retracted(e, now) {
			e.highest = e.last
		}
		if distrusted || !e.showsAny() || s.retracted(e, now) {
			continue
		}
		highest = max(highest, e.highest.Number)
		if e.reachable && (best == nil || s.outranks(e, best)) {
			best = e
		}
	}
	// The first endpoint to answer a fresh process may be behind.
	gathering := now.Sub(s.firstAnswer) < unknownTime && slices.ContainsFunc(s.all, func(e *Endpoint) bool { return !e.polled })
	if best == nil || best.highest.Number < highest || s.unproved(best, unprovedLead) || gathering {
		s.head, s.expires = chain.Head{}, time.Time{}
		return
	}
	s.head, s.expires = best.highest.Head, s.born(&best.highest).Add(s.profile.MaxHeadAge)
	s.head.Backed = s.backedInstead(best)
	if unconfirmed := best.confirmed.Add(maxSilence); !s.profile.EmptyBlocks && (unconfirmed.Before(s.expires) || s.showsIdle(best, now)) {
		s.expires = unconfirmed
	}
}

// mayIdle reports whether the chain may go without blocks, for all that e and the profile show.
func (s *Set) mayIdle(e *Endpoint) bool {
	return !s.profile.EmptyBlocks && (s.profile.Idling == chain.Idles || e.minesOnDemand || s.profile.Idling == chain.MayIdle && !s.sawEmpty)
}

// showsIdle reports whether e's head, however old, shows an idle chain rather than a stalled node. On a
// chain of which nothing is known, that takes the agreement of two endpoints.
func (s *Set) showsIdle(e *Endpoint, now time.Time) bool {
	said := s.profile.Idling == chain.Idles || e.minesOnDemand
	return s.mayIdle(e) && (said || len(s.all) > 1 && (s.all.alone(e, Heads, now) || s.seconded(e)))
}

// highestBut returns the highest number that another endpoint than e shows, if any does.
func (s *Set) highestBut(e *Endpoint) (number uint64, found bool) {
	for _, w := range s.all {
		if w != e && w.counts() && w.showsAny() {
			number, found = max(number, w.highest.Number), true
		}
	}
	return number, found
}

// unproved reports whether e's head is over lead blocks above any that another shows, or that e has served.
func (s *Set) unproved(e *Endpoint, lead uint64) bool {
	rival, found := s.highestBut(e)
	known := max(rival, e.served)
	return found && e.highest.Number > known && e.highest.Number-known > lead
}

// noteLag sets when e's next head is due. An endpoint that keeps making progress is never late, however
// far ahead another claims to be. Where no block need come, only a poll that hangs makes it late.
func (s *Set) noteLag(e *Endpoint, now time.Time) {
	if rival, _ := s.highestBut(e); rival <= e.highest.Number {
		e.behindSince, e.headDue = time.Time{}, time.Time{}
		return
	}
	if e.behindSince.IsZero() {
		e.behindSince = now
		s.wake(e)
	}
	switch {
	case !e.polled:
		e.headDue = s.firstAnswer.Add(unknownTime)
	case !s.mayIdle(e):
		lag := e.lags.high()
		if !e.subscribed || e.lags.none() {
			lag = max(lag, 2*e.usual(Heads)) // The poll that is on its way may just miss the block.
		}
		e.headDue = later(e.behindSince.Add(lag), e.advanced.Add(s.profile.BlockTime)).Add(grace)
	case e.polling:
		e.headDue = later(e.behindSince, e.lastPoll).Add(e.usual(Heads) + grace)
	default:
		e.headDue = time.Time{}
	}
}

// leftBehind reports whether e's head is too old to be current, while another endpoint has a higher one.
func (s *Set) leftBehind(e *Endpoint, now time.Time) bool {
	return !e.behindSince.IsZero() && !s.mayIdle(e) && now.Sub(s.born(&e.highest)) > s.profile.MaxHeadAge
}

// outranks prefers, at one height, the block that more endpoints have.
func (s *Set) outranks(e, w *Endpoint) bool {
	lead := 0
	for _, other := range s.all {
		if other.counts() && e.highest.Number == w.highest.Number {
			lead += falseFirst(other.highest.BlockRef == e.highest.BlockRef, other.highest.BlockRef == w.highest.BlockRef)
		}
	}
	return lead > 0 || lead == 0 && e.supersedes(&w.view)
}

// supersedes prefers, at one height, the block that appeared later: it is the one that reorged
// the other away.
func (v *view) supersedes(w *view) bool {
	switch {
	case v.highest.Number != w.highest.Number:
		return v.highest.Number > w.highest.Number
	case v.highest.Hash != w.highest.Hash:
		return v.highest.seen.After(w.highest.seen)
	case v.highest.BaseFee != w.highest.BaseFee:
		return v.highest.BaseFee < w.highest.BaseFee // One is false. Too low a fee costs a bump, and too high a one can cost the order.
	}
	return v.confirmed.After(w.confirmed)
}

// retracted reports whether e's highest block has stood still while a lower head shows that it is
// not the chain's: it was a false report, or the chain reorged to a shorter one. An endpoint that
// is merely behind shows nothing, because its blocks are older.
func (s *Set) retracted(e *Endpoint, now time.Time) bool {
	top := &e.highest
	stoodStill, abandoned := now.Sub(top.seen) >= max(4*s.profile.BlockTime, time.Second), now.Sub(e.confirmed) >= abandonedAfter
	if (stoodStill || abandoned) && s.allLeft(top) {
		return true
	}
	return stoodStill && slices.ContainsFunc(s.all, func(w *Endpoint) bool {
		if !w.counts() || w.last.Number >= top.Number {
			return false
		}
		// Where blocks need transactions a true head stands still too, so only its source can retract it.
		absurd := top.Number-w.last.Number > absurdLead && (s.profile.EmptyBlocks || w == e)
		return absurd || w.last.Time > top.Time
	})
}

// forgetLoneHead drops e's highest block if no other endpoint has come as far, e has long ceased to show it, and a quorum agrees without it.
// Where blocks need transactions, the chain would otherwise never be as high again.
func (s *Set) forgetLoneHead(e *Endpoint, now time.Time) {
	top, answers := e.highest.Number, e.reachable && e.pollEnd == Answered
	if now.Sub(e.confirmed) < abandonedAfter || answers && e.last.Number >= top {
		return
	}
	others := s.all.those(func(w *Endpoint) bool { return w != e })
	agreed := func(w *Endpoint) bool {
		with := s.all.those(func(x *Endpoint) bool {
			return x.counts() && x.last.Number < top && slices.Contains(x.shown, w.last.BlockRef)
		})
		return w.counts() && w.confirmed.Sub(e.confirmed) >= abandonedAfter && len(with) >= s.quorum()
	}
	if slices.ContainsFunc(others, func(w *Endpoint) bool { return w.highest.Number >= top }) || !slices.ContainsFunc(others, agreed) {
		return
	}
	if e.last.Number >= top {
		e.last, e.shown = sighting{}, nil
	}
	e.highest = e.last
}

// allLeft reports whether every endpoint that counts has gone from a block to a lower one, which is new and has replaced another.
// A shorter branch need not have later timestamps.
func (s *Set) allLeft(top *sighting) bool {
	stays := func(w *Endpoint) bool {
		replaced := func(old sighting) bool { return old.Number == w.last.Number && old.Hash != w.last.Hash }
		return w.counts() && (w.last.Number >= top.Number || !w.last.seen.After(top.seen) || !slices.ContainsFunc(s.recent, replaced))
	}
	return slices.ContainsFunc(s.all, (*Endpoint).counts) && !slices.ContainsFunc(s.all, stays)
}
