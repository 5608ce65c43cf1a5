package ledger

import (
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A program that restarts replays again under a new name, so names alone would count it twice. Clients of one token
// therefore count as several only if they were all running at one moment. Each waiting client says how long a roll it
// has seen, and one that has seen another's entry has outlived that one's replay. No clock or late message can fake that.

// maxReplays bounds the clients that are counted.
const maxReplays = 10_000

// noteHeard takes a client's word that it has replayed everything, unless that was for an earlier rollback.
func (l *Ledger) noteHeard(step *wire.Recover) {
	r := &l.recovery
	if l.version < 5 || !r.Active || !slices.Contains(step.Heard, l.Generation()) {
		return
	}
	if !slices.Contains(r.Heard, step.By) {
		r.Heard = append(r.Heard, step.By)
	}
	client := step.By + " " + step.Client
	i := slices.Index(r.Replays, client)
	if i < 0 && len(r.Replays) < maxReplays {
		r.Replays = append(r.Replays, client)
	}
	r.Saw = append(r.Saw, make([]uint64, len(r.Replays)-len(r.Saw))...)
	if i >= 0 && l.shard < len(step.Roll) {
		r.Saw[i] = max(r.Saw[i], min(step.Roll[l.shard], uint64(len(r.Replays))))
	}
}

// clients returns how many are known to differ, of those that have replayed.
func (r *recovery) clients() (count int) {
	for _, token := range r.Heard {
		most, running, lastSeenBy := 1, 0, map[uint64]int{}
		for i, saw := range r.Saw {
			if running -= lastSeenBy[uint64(i)]; saw > uint64(i) && strings.HasPrefix(r.Replays[i], token+" ") {
				running++
				lastSeenBy[saw]++
			}
			most = max(most, running)
		}
		count += most
	}
	return count
}
