package follow

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// A follower is most often replaced just after a move, when the checks have used up the quotas. The next would have to read the whole book
// to learn which calls are worth reading, so the leader keeps a shortlist for it. See journal/bug-198-a-move-outlasts-its-follower.md.

const (
	// A shortlist names the shared calls that are near, so many that hold, and so many of the nearest others.
	shortlistCrossed, shortlistNearest = 750, 2500
	shortlistPeriod                    = 2 * time.Second
)

// shortlist returns wire.BookReport's, if one is due. A book whose calls are all near needs none.
func (p *probes) shortlist() (digests []common.Hash) {
	allNear := len(p.byDigest) <= maxNearest
	if allNear || p.listing || p.now < p.shortlistAt {
		return nil
	}
	p.shortlistAt = p.now + shortlistPeriod
	p.shared.Scan(func(one *probe) bool {
		digests = append(digests, one.digest)
		return len(digests) < maxShared
	})
	add := func(from, below float64, most int) {
		p.nearest.Ascend(&probe{distance: from}, func(one *probe) bool {
			if most == 0 || one.distance >= below {
				return false
			}
			digests = append(digests, one.digest)
			most--
			return true
		})
	}
	add(crossed, 0, shortlistCrossed)
	add(0, farthest, shortlistNearest)
	return digests
}

// takeShortlist has its calls count as nearest until they are read. They then go in the order in which the leader lists them.
func (p *probes) takeShortlist(digests []common.Hash) {
	p.shortlisted = make(map[common.Hash]bool, len(digests))
	for _, digest := range digests {
		p.shortlisted[digest] = true
	}
}
