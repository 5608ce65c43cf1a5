package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Its members' wide limits make even a lone carrier's gas limit large, and a chain may mind that. They are only a precaution, so they
// give way as soon as blocks ignore a carrier, without the proof that a smaller company needs. See journal/bug-751-other-mixes-of-members.md.

// NoteIgnored takes a carrier of any company, which so many blocks that had room for it have left out.
func (c *Chain) NoteIgnored(carrier *order.Order, blocks int, now time.Duration) {
	c.carrying.sizes.width.Halve(widthOf(carrier), now-time.Duration(blocks)*c.profile.BlockTime, now)
}

// widest returns the most gas that wide limits may give a carrier now.
func (c *Chain) widest(now time.Duration) uint64 { return uint64(c.carrying.sizes.width.Most(now)) }

func widthOf(carrier *order.Order) int { return int(carrier.Spec.GasLimit) }
