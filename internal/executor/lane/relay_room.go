package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// On a public chain, checks spend the same quota as sends, so little is signed that cannot be sent. Nothing but sends spends a relay's.
// See journal/bug-983-signed-beyond-a-relays-quota.md.

const (
	// relayQueueSeconds is how much of the relays' quota all lanes together may have signed and waiting for it.
	relayQueueSeconds = 10
	// assumedRelayPace stands in for a quota that has been neither stated nor met.
	assumedRelayPace = 12
	// relayGrowth is how many times as much as a relay has taken at once may wait for the next sends.
	relayGrowth = 4
	// relayTookLasts is how long that holds. The next burst may meet another relay, or a quota.
	relayTookLasts = time.Second
)

// relayRoom returns how many more slots may be opened before a relay has taken some of those that none has had.
func (l *Lane) relayRoom() int {
	b := &l.broadcast
	if !b.private {
		return math.MaxInt32
	}
	share := cmp.Or(l.world.RelayPace(), assumedRelayPace) * relayQueueSeconds / float64(max(len(l.world.Addresses()), 1))
	waiting := int(l.state.Next - min(max(b.reached, l.state.Mined), l.state.Next))
	return max(int(min(share, math.MaxInt32)), relayGrowth*b.tookLately(l.now), 1) - waiting
}

// noteRelayed takes a relay's answers for a send that its quota has let through whole.
func (b *broadcast) noteRelayed(result *chain.Sent, now time.Duration) {
	if result.Withheld == 0 && !slices.Contains(result.Classes, chain.Unanswered) && len(result.Classes) >= b.tookLately(now) {
		b.relayTook, b.relayTookAt = len(result.Classes), now
	}
}

func (b *broadcast) tookLately(now time.Duration) int {
	if now-b.relayTookAt > relayTookLasts {
		return 0
	}
	return b.relayTook
}
