package ethrpc

import (
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// rememberedHeads is how many blocks' first sightings are kept.
	rememberedHeads = 64
	// absurdLead is a lead in blocks that no stalled head can have over a live chain.
	absurdLead = 10_000
	// unprovedLead is the most blocks by which a head may lead all others before its endpoint has served one so high.
	unprovedLead = 64
	// maxSilence is how long a head lasts unconfirmed on a chain that may make no empty blocks.
	maxSilence = 5 * time.Second
)

const garbledHeader = "it gave a header that does not match its hash"

// sighting is a block and when we first saw it, on any endpoint.
type sighting struct {
	chain.Head
	seen time.Time
	// born is seen, or earlier if the block's timestamp shows that it was already old. A process
	// that has just started or woken sees old blocks for the first time.
	born time.Time
}

// view is what one endpoint has shown of the chain.
type view struct {
	reachable bool
	// highest does not fall when a load balancer's next node is behind. last is the latest report.
	highest, last sighting
	// heard is when it last showed highest. A node that was reset answers, but confirms nothing.
	heard time.Time
	// intact means that the fields of last give its hash, and wasIntact that those of some head have.
	intact, wasIntact bool
	// shown are its latest heads and their parents, since the last reorg that it showed.
	shown []order.BlockRef
	// disowned are lower endpoints' heads that were not on its chain when it was last asked.
	disowned []order.BlockRef
	// served is the highest block that it has served when no other endpoint had reached it.
	served uint64
	// forkedSince is zero unless it is on another fork than some endpoint.
	forkedSince   time.Time
	minesOnDemand bool
	record        agree.Record
}

func (v *view) counts() bool { return v.reachable && !v.record.Wrong() }

// contradicts reports whether v has shown another block at a block's height.
func (v *view) contradicts(block order.BlockRef) bool {
	return slices.ContainsFunc(v.shown, func(own order.BlockRef) bool { return own.Number == block.Number && own != block })
}

func (v *view) has(block order.BlockRef) bool {
	return v.highest.Number > block.Number || v.highest.BlockRef == block
}

// heads decides which block is the chain's head. It does no I/O and reads no clock.
type heads struct {
	profile chain.Profile
	views   []*view
	recent  []sighting
	// sawEmpty is set once a block has used no gas, which shows that the chain does not wait for transactions.
	sawEmpty bool
}

// report records an endpoint's head, and returns whether the endpoint had not just shown it.
func (h *heads) report(v *view, block chain.Head, now, wall time.Time) bool {
	s := h.sight(block, now, wall)
	news := s.Hash != v.last.Hash
	v.wasIntact = v.wasIntact || v.intact
	v.last, h.sawEmpty = s, h.sawEmpty || s.GasUsed == 0 && s.Number > 0
	if parent := (order.BlockRef{Number: s.Number - 1, Hash: s.Parent}); news {
		if v.contradicts(s.BlockRef) || v.contradicts(parent) {
			v.shown = nil
		}
		v.shown = append(v.shown[max(len(v.shown)-rememberedHeads, 0):], parent, s.BlockRef)
	}
	if s.Number >= v.highest.Number {
		v.highest, v.heard = s, now
	}
	return news
}

func (h *heads) sight(block chain.Head, now, wall time.Time) sighting {
	if i := slices.IndexFunc(h.recent, func(s sighting) bool { return s.Head == block }); i >= 0 {
		return h.recent[i]
	}
	// Timestamps are rounded down to a second. Those of test nodes may run ahead.
	age := wall.Sub(time.Unix(int64(min(block.Time, math.MaxUint32))+1, 0))
	s := sighting{Head: block, seen: now, born: now.Add(-max(age, 0))}
	if len(h.recent) == rememberedHeads {
		h.recent = slices.Delete(h.recent, 0, 1)
	}
	h.recent = append(h.recent, s)
	return s
}

// newest returns the highest block on a reachable endpoint, and when it stops being current.
// It returns false if there is none, or if a higher one has been seen.
func (h *heads) newest(now time.Time) (head chain.Head, expires time.Time, ok bool) {
	var best *view
	var highest uint64
	for _, v := range h.views {
		doubted := v.record.Wrong() || h.garbled(v)
		if doubted || h.refuted(v, now) {
			v.highest = v.last
		}
		if doubted || v.highest.Hash == (common.Hash{}) || h.refuted(v, now) {
			continue
		}
		highest = max(highest, v.highest.Number)
		if v.reachable && (best == nil || v.supersedes(best)) {
			best = v
		}
	}
	if best == nil || best.highest.Number < highest || h.unproved(best, unprovedLead) {
		return chain.Head{}, time.Time{}, false
	}
	aged, unconfirmed := best.highest.born.Add(h.profile.MaxHeadAge), best.heard.Add(maxSilence)
	if !h.profile.EmptyBlocks && (unconfirmed.Before(aged) || h.mayBeIdle(best)) {
		return best.highest.Head, unconfirmed, true
	}
	return best.highest.Head, aged, true
}

// garbled reports whether v's headers have stopped giving their hashes, while another endpoint's still do.
// A hard fork that adds a field looks like that until the others have its first block.
func (h *heads) garbled(v *view) bool {
	return v.wasIntact && !v.intact && slices.ContainsFunc(h.views, func(w *view) bool {
		return w.intact && w.reachable && w.record.Reputation(agree.Heads) == agree.Sound
	})
}

// mayBeIdle reports whether v's head, however old, shows an idle chain rather than a stalled node. On a
// chain of which nothing is known, that takes the agreement of two endpoints, and no empty block ever seen.
func (h *heads) mayBeIdle(v *view) bool {
	if h.profile.Idling == chain.Idles || v.minesOnDemand {
		return true
	}
	if h.profile.Idling == chain.NeverIdles || h.sawEmpty || len(h.views) == 1 {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(h.views), func(w *view) bool { return w == v || w.record.Reputation(agree.Heads) != agree.Sound })
	return len(others) == 0 || slices.ContainsFunc(others, func(w *view) bool { return w.highest.BlockRef == v.highest.BlockRef })
}

// highestBut returns the highest number that another endpoint than v shows, if any does.
func (h *heads) highestBut(v *view) (number uint64, found bool) {
	for _, w := range h.views {
		if w != v && w.counts() && w.highest.Hash != (common.Hash{}) {
			number, found = max(number, w.highest.Number), true
		}
	}
	return number, found
}

// unproved reports whether v's head is over lead blocks above any that another shows, or that v has served.
func (h *heads) unproved(v *view, lead uint64) bool {
	rival, found := h.highestBut(v)
	known := max(rival, v.served)
	return found && v.highest.Number > known && v.highest.Number-known > lead
}

// needsProof reports whether v should be asked for its head now, in good time before that stops counting.
func (h *heads) needsProof(v *view) bool { return h.unproved(v, unprovedLead/4) }

// headsBelow returns the recent heads of other endpoints that are lower than v's.
func (h *heads) headsBelow(v *view, now time.Time) (blocks []order.BlockRef) {
	for _, w := range h.views {
		if w.counts() && w.last.Number < v.last.Number && h.recentHead(w, now) {
			blocks = append(blocks, w.last.BlockRef)
		}
	}
	return blocks
}

func (h *heads) recentHead(v *view, now time.Time) bool {
	return now.Sub(v.last.born) <= h.profile.MaxHeadAge
}

// leftBehind reports whether v's head is too old to be current, while another endpoint has a higher one.
func (h *heads) leftBehind(v *view, now time.Time) bool {
	rival, _ := h.highestBut(v)
	return rival > v.highest.Number && now.Sub(v.highest.born) > h.profile.MaxHeadAge
}

// noteHeaders enters in the records the endpoints that give one block different fields.
func (h *heads) noteHeaders(panel agree.Panel, now time.Time) {
	var votes []agree.Vote[chain.Head]
	for _, v := range h.views {
		vote := agree.Vote[chain.Head]{By: &v.record, Value: v.last.Head}
		if !v.intact {
			vote.Flaw = garbledHeader
		}
		if v.reachable {
			votes = append(votes, vote)
		}
	}
	agree.Count(panel, agree.Heads, votes, func(a, b chain.Head) agree.Relation {
		switch {
		case a == b:
			return agree.Same
		case a.Hash == b.Hash:
			return agree.Contradictory
		}
		return agree.Apart
	}, now)
}

// noteForks enters in the records the endpoints that stay on different forks for longer than a reorg
// takes to reach them all. One that is at odds with two others, which are not with each other, is wrong.
func (h *heads) noteForks(now time.Time) {
	reorgTime := time.Second + 2*h.profile.BlockTime
	// An endpoint that has stopped on an orphan is only behind.
	below := func(low, high *view) bool {
		moving := low.last.Number == high.last.Number || now.Sub(low.last.seen) < reorgTime
		disowned := slices.ContainsFunc(high.disowned, func(block order.BlockRef) bool { return slices.Contains(low.shown, block) })
		return moving && high.contradicts(low.last.BlockRef) || disowned && h.recentHead(low, now)
	}
	atOdds := func(v, w *view) bool { return v != w && v.reachable && w.reachable && (below(v, w) || below(w, v)) }
	for _, v := range h.views {
		var rivals []*view
		for _, w := range h.views {
			if w.counts() && atOdds(v, w) {
				rivals = append(rivals, w)
			}
		}
		switch v.record.Forked = len(rivals) > 0; {
		case len(rivals) == 0:
			v.forkedSince = time.Time{}
		case h.garbled(v):
			v.record.Refute(garbledHeader, now)
		case v.forkedSince.IsZero():
			v.forkedSince = now
		case now.Sub(v.forkedSince) < reorgTime:
		case len(rivals) >= 2 && !atOdds(rivals[0], rivals[1]):
			v.record.Refute("it is on another fork than the other endpoints", now)
		default:
			v.record.Dispute(agree.Heads, now)
		}
	}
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
	return v.heard.After(w.heard)
}

// refuted reports whether v's highest block has stood still while a lower head shows that it is
// not the chain's: it was a false report, or the chain reorged to a shorter one. An endpoint that
// is merely behind refutes nothing, because its blocks are older.
func (h *heads) refuted(v *view, now time.Time) bool {
	claim := &v.highest
	if now.Sub(claim.seen) < max(4*h.profile.BlockTime, time.Second) {
		return false
	}
	return slices.ContainsFunc(h.views, func(w *view) bool {
		if !w.counts() || w.last.Number >= claim.Number {
			return false
		}
		// Where blocks need transactions a true head stands still too, so only its source can retract it.
		absurd := claim.Number-w.last.Number > absurdLead && (h.profile.EmptyBlocks || w == v)
		return absurd || w.last.Time > claim.Time
	})
}
