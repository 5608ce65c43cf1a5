package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

const (
	// throttledRest is how long a call that was throttled keeps its place among those that run.
	throttledRest = 10 * time.Millisecond
	// The limit grows by an eighth with each round of calls. A refusal leaves a gap that wastes the signatures after it,
	// so it must not overshoot the quota by much.
	growth, cut = 1.0 / 8, 0.7
)

// queue spends one store's quota: by priority, and within one evenly among batches, so that every lane moves.
// The quota is not known, so the number of calls at once falls after a refusal and rises with each success.
type queue struct {
	mu          sync.Mutex
	running     int
	limit, most float64
	// cuts counts the times that limit was cut. Calls that began before the last say nothing new.
	cuts int
	// batches is oldest first.
	batches []*batch
}

// batch is one request's digests. Only signatures without a gap before them are of use, so they are made in order.
type batch struct {
	rank int
	sign func(int) (keys.Signature, error)
	// todo is sorted. started counts the calls that have run or are running, and were not throttled.
	todo             []int
	started, running int
	// closing means that only the first digest is still worth a new call, and over that not even that one is.
	// A gap before lastSigned always is.
	closing, over bool
	lastSigned    int
	signatures    []keys.Signature
	signed        []bool
	err           error
	done          chan struct{}
}

var ranks = [order.Priorities]int{order.Urgent: 0, order.Normal: 1, order.Low: 2}

// run returns the first signatures of count, or an error if it has none. It starts calls during open, and tries for as
// long again to get a first signature. A later try would spend quota on an answer that comes too late.
func (q *queue) run(ctx context.Context, priority order.Priority, count int, open time.Duration, sign func(int) (keys.Signature, error)) ([]keys.Signature, error) {
	b := &batch{
		rank: ranks[min(priority, order.Low)], sign: sign, todo: make([]int, count),
		signatures: make([]keys.Signature, count), signed: make([]bool, count), done: make(chan struct{}),
	}
	for i := range b.todo {
		b.todo[i] = i
	}
	q.change(func() { q.batches = append(q.batches, b) })
	defer time.AfterFunc(open, func() { q.change(func() { b.closing = true }) }).Stop()
	defer time.AfterFunc(2*open, func() { q.change(func() { b.over = true }) }).Stop()
	select {
	case <-b.done:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batches = slices.DeleteFunc(q.batches, func(other *batch) bool { return other == b })
	switch gap := slices.Index(b.signed, false); {
	case gap > 0:
		count = gap
	case gap == 0 && b.err == nil && b.started == 0 && q.limit < q.most: // It waited behind calls that were refused.
		return nil, keys.ErrThrottled
	case gap == 0:
		return nil, cmp.Or(b.err, errors.New("it did not sign within max_check_age"))
	}
	return slices.Clone(b.signatures[:count]), nil
}

func (b *batch) wants() bool {
	return len(b.todo) > 0 && (!b.closing || b.todo[0] == 0 && !b.over || b.todo[0] < b.lastSigned)
}

// change makes a change under the lock, and then ends the batches that are complete and starts the calls that may.
func (q *queue) change(change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	change()
	q.batches = slices.DeleteFunc(q.batches, func(b *batch) bool {
		complete := !b.wants() && b.running == 0
		if complete {
			close(b.done)
		}
		return complete
	})
	for q.running < int(q.limit) {
		var next *batch
		for _, b := range q.batches {
			if b.wants() && (next == nil || cmp.Or(cmp.Compare(b.rank, next.rank), cmp.Compare(b.started, next.started)) < 0) {
				next = b
			}
		}
		if next == nil {
			return
		}
		go q.call(next, next.todo[0], q.cuts)
		next.todo, next.started, next.running, q.running = next.todo[1:], next.started+1, next.running+1, q.running+1
	}
}

func (q *queue) call(b *batch, i, cuts int) {
	signature, err := b.sign(i)
	throttled := errors.Is(err, keys.ErrThrottled)
	q.change(func() {
		switch b.running--; {
		case throttled:
			place, _ := slices.BinarySearch(b.todo, i)
			b.todo, b.started, b.err = slices.Insert(b.todo, place, i), b.started-1, err
			if cuts == q.cuts {
				q.limit, q.cuts = max(q.limit*cut, 1), cuts+1
			}
			return
		case err != nil:
			b.todo, b.closing, b.err = slices.DeleteFunc(b.todo, func(later int) bool { return later > i }), true, err
		default:
			b.signatures[i], b.signed[i], b.lastSigned = signature, true, max(b.lastSigned, i)
			q.limit = min(q.limit+growth, q.most)
		}
		q.running--
	})
	if throttled {
		time.Sleep(throttledRest)
		q.change(func() { q.running-- })
	}
}
