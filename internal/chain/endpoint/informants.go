package endpoint

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Informant is an endpoint that a watch may ask. Its questions are large, so it picks and counts for itself, and their times say nothing of an endpoint.
type Informant struct {
	*Endpoint
	// Highest is the highest block that it has shown.
	Highest order.BlockRef
	// Prompt means that it answers in its usual time, and that no rate limit holds it back.
	Prompt bool
}

// Shows reports whether it has shown a block, or a higher one.
func (w Informant) Shows(block order.BlockRef) bool {
	return w.Highest.Number > block.Number || w.Highest == block
}

// Informants returns the endpoints whose word counts, and how many of them must agree.
func (s *Set) Informants(now time.Time) (informants []Informant, quorum int) {
	sound := 0
	for _, e := range s.all {
		if !e.counts() {
			continue
		}
		isSound := e.State(Queries, now) == Sound
		if isSound {
			sound++
		}
		informants = append(informants, Informant{e, e.highest.BlockRef, isSound && !e.Budget.refuses(now)})
	}
	return informants, max(s.quorum(), min(sound, 2))
}
