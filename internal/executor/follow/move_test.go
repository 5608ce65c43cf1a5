package follow_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// moveRig has a book at rest. After its move the checks take the quotas, so reads in the background get no budget.
type moveRig struct {
	*bookRig
	moved, refusesBlocks bool
	whole                []wire.Watch
	shortlist            []common.Hash
}

func newMoveRig(t *testing.T, positions int) *moveRig {
	r := &moveRig{bookRig: newBookRig(t, 1, positions)}
	r.whole = r.untold.Watches
	r.replaceFollower()
	for range 10 * time.Second / passTime {
		if r.run(passTime); len(r.seen.Book.Shortlist) > 0 {
			r.shortlist = r.seen.Book.Shortlist
		}
	}
	return r
}

func (r *moveRig) move() { r.price, r.moved = 850_000, true }

func (r *moveRig) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	if !r.moved {
		return r.bookRig.Try(at, queries)
	}
	answers := make(chan []chain.Answer, 1)
	answers <- slices.Repeat([]chain.Answer{{Rationed: true}}, len(queries))
	return answers
}

func (r *moveRig) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(r)
	}
}

func (r *moveRig) BlocksSoFar(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, int, error) {
	if r.refusesBlocks {
		return nil, 0, errors.New("rate limit")
	}
	return r.bookRig.BlocksSoFar(ctx, from, count, signers)
}

func (r *moveRig) replaceFollower() {
	r.Follower, r.untold = follow.New(chain.Profile{ViewGas: 100_000}, r, follow.PartSize), wire.BookChanges{Shortlist: r.shortlist}
	digests, unlisted := slices.Clone(r.shortlist), map[common.Hash]wire.Watch{}
	for _, w := range r.whole {
		digest := w.Probe.Digest()
		digests, unlisted[digest] = append(digests, digest), w
	}
	for _, digest := range digests {
		if w, found := unlisted[digest]; found && !r.byDigest[digest].fired {
			r.untold.Watches = append(r.untold.Watches, w)
		}
		delete(unlisted, digest)
	}
}

func TestAMoveFiresALargeBookInThreePassesWhileTheSweepHasNoBudget(t *testing.T) {
	r := newMoveRig(t, 100_000)
	r.move()
	r.allFireWithin(3 * passTime)
}

func TestAFollowerThatTakesOverDuringAMoveReadsTheNearestFirst(t *testing.T) {
	r := newMoveRig(t, 80_000)
	r.move()
	r.run(passTime)
	r.replaceFollower()
	r.allFireWithin(2 * passTime)
}

func TestTriggersThatLoseTheirNearPlacesUnreadAreHurried(t *testing.T) {
	r := newMoveRig(t, 60_000)
	nearest := slices.SortedFunc(slices.Values(r.positions), func(a, b *position) int { return cmp.Compare(b.level, a.level) })
	for _, p := range slices.Concat(nearest[:250], nearest[500:600]) {
		p.loss = r.price
	}
	r.run(passTime)
	r.mayRead = func() bool { return false }
	r.run(passTime)
	r.mayRead = nil
	r.allFireWithin(3 * passTime) // One endpoint reads them, and then two.
}

func TestShortlistedCallsThatRevertKeepNoNearPlace(t *testing.T) {
	r := newMoveRig(t, 10_000)
	r.spoil = func(_ int, q *chain.Query, a *chain.Answer) {
		if numberOf(q) < 10_000 {
			a.Status = chain.Reverted
		}
	}
	r.replaceFollower()
	near := r.rest(firstPrice-1, 1)
	r.run(5 * time.Second)
	near.loss = 1
	r.allFireWithin(passTime)
}

// The checks of a move's first orders have used up the quotas, so blocks are refused for a while. The lens is still answered.
func TestCrossedTriggersWaitForNoBlocks(t *testing.T) {
	r := newMoveRig(t, 1000)
	r.move()
	r.refusesBlocks = true
	for range 2 * time.Second / passTime {
		r.head, r.now = r.head+1, r.now+passTime
		if seen, _ := r.Observe(t.Context(), chain.Head{BlockRef: ref(r.head)}, r.now); seen != nil && len(seen.Readings) > 0 {
			return
		}
	}
	t.Error("no trigger has been reported in 2 s")
}

// Bug 562. Each pass that saw a near call cross was taken for a move's first, to which the sweep yields.
func TestTheSweepGoesOnWhilePassesTakeASecond(t *testing.T) {
	r := newBookRig(t, 1, 8000)
	r.run(8 * time.Second)
	r.price = 1
	for range 12 {
		r.now += time.Second - passTime
		r.run(passTime)
	}
	r.allFireWithin(0)
}
