package schedule

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A stop that fails is not lost, so it is looked into only to learn of its source. Of those that revert with the same feeds' bytes, one at
// a time does that. The others rest at once, or wait for the source if that scout has found fault with it.

const noNewBytes = "its check fails, but its source has given no new bytes since"

// post is what a scout stands for. lane, if set, is the only one that may send those stops, and may have an adapter of its own.
type post struct {
	sources, ids string
	to           common.Address
	lane         *Lane
}

// scout holds its post until a time, unless it fails again.
type scout struct {
	*Ticket
	until time.Duration
}

// scoutFor returns the scout of a stop that has just reverted with a source's bytes. That is the stop itself if there is no other.
func (s *Scheduler) scoutFor(t *Ticket, item *wire.Item, verdict *wire.Verdict) *Ticket {
	c, spec, now := t.chain, t.order.Spec, s.now.Monotonic
	at := post{sourcesOf(spec), idsOf(spec), spec.Call.To, c.tiedTo(spec, item)}
	if held, ok := c.scouts[at]; ok && held.Ticket != t && now < held.until {
		return held.Ticket
	}
	t.leavePost()
	t.post, c.scouts[at] = &at, scout{t, now + evidence.InquirySpan(verdict.BlockTime) + maxSourceNap}
	return t
}

func (t *Ticket) leavePost() {
	if t.post != nil && t.chain.scouts[*t.post].Ticket == t {
		delete(t.chain.scouts, *t.post)
	}
}

// sourceFault returns what its checks have shown to be wrong with its source, or "".
func (t *Ticket) sourceFault(now time.Duration) string {
	if t.blame == "" && t.failures.Strength == evidence.Frozen && now-t.unfedAt >= adapterPatience {
		return noNewBytes
	}
	return t.blame
}
