package chain

import (
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// rememberedHeads is how many blocks' first sightings are kept.
	rememberedHeads = 64
	// absurdLead is a lead in blocks that no stalled head can have over a live chain.
	absurdLead = 10_000
	// maxSilence is how long a head lasts unconfirmed on a chain that makes no empty blocks.
	maxSilence = 5 * time.Second
)

// sighting is a block and when we first saw it, on any endpoint.
type sighting struct {
	header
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
}

func (v *view) has(block order.BlockRef) bool {
	return v.highest.Number > block.Number || v.highest.BlockRef == block
}

// heads decides which block is the chain's head. It does no I/O and reads no clock.
type heads struct {
	profile Profile
	views   []*view
	recent  []sighting
}

// report records an endpoint's head, and returns whether the endpoint had not just shown it.
func (h *heads) report(v *view, block header, now, wall time.Time) bool {
	s := h.sight(block, now, wall)
	news := s.Hash != v.last.Hash
	v.last = s
	if s.Number >= v.highest.Number {
		v.highest, v.heard = s, now
	}
	return news
}

func (h *heads) sight(block header, now, wall time.Time) sighting {
	if i := slices.IndexFunc(h.recent, func(s sighting) bool { return s.header == block }); i >= 0 {
		return h.recent[i]
	}
	// Timestamps are rounded down to a second. Those of test nodes may run ahead.
	age := wall.Sub(time.Unix(int64(min(block.timestamp, math.MaxUint32))+1, 0))
	s := sighting{header: block, seen: now, born: now.Add(-max(age, 0))}
	if len(h.recent) == rememberedHeads {
		h.recent = slices.Delete(h.recent, 0, 1)
	}
	h.recent = append(h.recent, s)
	return s
}

// newest returns the highest block on a reachable endpoint, and when it stops being current.
// It returns false if there is none, or if a higher one has been seen.
func (h *heads) newest(now time.Time) (head Head, expires time.Time, ok bool) {
	var best *view
	var highest uint64
	for _, v := range h.views {
		if h.refuted(v, now) {
			v.highest = v.last
		}
		if v.highest.Hash == (common.Hash{}) || h.refuted(v, now) {
			continue
		}
		highest = max(highest, v.highest.Number)
		if v.reachable && (best == nil || v.supersedes(best)) {
			best = v
		}
	}
	if best == nil || best.highest.Number < highest {
		return Head{}, time.Time{}, false
	}
	if h.profile.EmptyBlocks {
		return best.highest.Head, best.highest.born.Add(h.profile.MaxHeadAge), true
	}
	return best.highest.Head, best.heard.Add(maxSilence), true
}

// supersedes prefers, at one height, the block that appeared later: it is the one that reorged
// the other away.
func (v *view) supersedes(w *view) bool {
	switch {
	case v.highest.Number != w.highest.Number:
		return v.highest.Number > w.highest.Number
	case v.highest.Hash != w.highest.Hash:
		return v.highest.seen.After(w.highest.seen)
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
		if !w.reachable || w.last.Number >= claim.Number {
			return false
		}
		// Where blocks need transactions a true head stands still too, so only its source can retract it.
		absurd := claim.Number-w.last.Number > absurdLead && (h.profile.EmptyBlocks || w == v)
		return absurd || w.last.timestamp > claim.timestamp
	})
}
