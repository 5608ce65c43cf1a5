package watch

import (
	"errors"
	"math/bits"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/halving"
)

const (
	// maxSpan is the most blocks in one call.
	maxSpan = 1 << 16
	// failureRest follows a failure that a smaller question would not mend. It doubles up to longestRest while single blocks are refused.
	failureRest, longestRest = 500 * time.Millisecond, 30 * time.Second
	// failuresToHalve is how many in a row halve a range, if they do not look like refusals.
	failuresToHalve = 3
	// No endpoint limits a search to fewer results than leastCap, and each limit is a multiple of it or a power of two.
	leastCap = 50
	// After so many refusals of one block, an endpoint is taken to lack it.
	refusalsOfALack = 6
)

// pace is how one endpoint is asked for logs: for how many blocks, in which way, and how soon after a failure.
// A range that fails is halved down to one block, which is then asked for by its logs and by its receipts in turn.
type pace struct {
	stride stride
	// failures counts the calls in a row that have failed, and misses those for a single block.
	failures, misses int
	// refusals counts the single blocks that it has refused since it last gave logs that it had reason to.
	refusals int
	// cutSpan, unless zero, bounds the ranges that begin below cutEnd. A reply for those blocks may have been cut short.
	cutSpan int
	cutEnd  uint64
}

func newPace() pace { return pace{stride: newStride()} }

// span returns the most blocks to ask for from one on.
func (p *pace) span(from uint64, now time.Duration) int {
	switch {
	case p.misses > 0:
		return 1
	case from < p.cutEnd:
		return p.stride.size(p.cutSpan, now)
	}
	return p.stride.size(maxSpan, now)
}

func (p *pace) byReceipts() bool { return p.misses%2 == 1 }

func (p *pace) lacksBlock() bool { return p.refusals >= refusalsOfALack }

// failed returns how long to rest.
func (p *pace) failed(filter *chain.LogFilter, err error, now time.Duration) time.Duration {
	span, refused := int(filter.To-filter.From+1), errors.Is(err, chain.ErrRefused)
	if p.failures++; !refused && p.failures%failuresToHalve != 0 {
		return failureRest
	}
	smaller := p.stride.refused(span, now)
	if !smaller {
		p.misses++
	}
	switch {
	case !refused:
		return failureRest
	case smaller:
		return 0
	}
	p.refusals++
	return p.rest()
}

func isRound(logs int) bool {
	return logs >= leastCap && (logs%leastCap == 0 || bits.OnesCount(uint(logs)) == 1)
}

// takesOnTrust reports whether a search of one block may have been cut short, and counts as whole since its receipts have failed.
func (p *pace) takesOnTrust(filter *chain.LogFilter, logs int) bool {
	return !filter.ByReceipts && isRound(logs) && p.misses > 0
}

// answered reports whether a reply is whole, and how long to rest if it is. One that stops at a round number may not be.
// That teaches the stride nothing, since one whole reply in fifty does so too.
func (p *pace) answered(filter *chain.LogFilter, logs int, now time.Duration) (rest time.Duration, whole bool) {
	span, stands := int(filter.To-filter.From+1), p.takesOnTrust(filter, logs)
	if p.failures, p.misses = 0, 0; filter.ByReceipts && logs < leastCap {
		return p.rest(), true // Its size was not why the search failed, and a whole chain's receipts would be dear.
	}
	p.refusals = 0
	switch {
	case filter.ByReceipts, stands:
	case !isRound(logs):
		p.stride.took(span, now)
	case span == 1:
		p.misses = 1
		return 0, false
	default:
		p.cutSpan, p.cutEnd = halving.Half(span), max(p.cutEnd, filter.To+1)
		return 0, false
	}
	return 0, true
}

// rest is zero after the first refusal, so that receipts follow at once.
func (p *pace) rest() time.Duration {
	const doublings = 6
	if p.refusals < 2 {
		return 0
	}
	return min(failureRest<<min(p.refusals-2, doublings), longestRest)
}
