package follow

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A trigger may be true when a client gives it. So the leader announces it, the follower fetches it with an empty observation,
// and reads it at the block that it has. See journal/bug-511-a-true-trigger-is-late.md.

const (
	// maxSubmitted bounds those that one pass reads beside the near ones. The sweep hurries the rest, as it does a book that is being loaded.
	maxSubmitted = maxFollowedCalls
	// pollPeriod is how often a follower looks again when no head has come, or a read has failed.
	pollPeriod = 100 * time.Millisecond
)

// Announce takes the leader's word that it has new triggers.
func (f *Follower) Announce() { f.announced = true }

// Pause returns how long to wait for a head or an announcement, before Due is asked again.
func (f *Follower) Pause() time.Duration {
	if len(f.probes.submitted) > 0 && !f.failed && !f.stateless {
		return wire.NewTriggersPeriod
	}
	return pollPeriod
}

// fetchesFirst reports whether to ask for new triggers before anything is read. A new block goes first, and so does the read
// after each fetch, since the answer to those brings them too.
func (f *Follower) fetchesFirst(head chain.Head) bool {
	return f.announced && !f.fetching && f.hasSeen(head)
}
