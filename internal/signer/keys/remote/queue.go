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

// throttledRest is how long a call that was throttled keeps its place among those that run.
const throttledRest = 10 * time.Millisecond

// queue spends one store's quota: by priority, and within one evenly among batches, so that every lane moves.
// The quota is not known, so the number of calls at once falls with each refusal and rises with each success.
type queue struct {
	mu                   sync.Mutex
	running, limit, most int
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
	// closing means that only the digests up to needed are still worth a new call: the first, and those that leave a gap.
	closing    bool
	needed     int
	signatures []keys.Signature
	signed     []bool
	err        error
	done       chan struct{}
}

var ranks = [order.Priorities]int{order.Urgent: 0, order.Normal: 1, order.Low: 2}

// run returns the first signatures of count, or an error if it has none. It starts calls during open.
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
	select {
	case <-b.done:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batches = slices.DeleteFunc(q.batches, func(other *batch) bool { return other == b })
	if gap := slices.Index(b.signed, false); gap == 0 {
		return nil, cmp.Or(b.err, errors.New("it did not sign within max_check_age"))
	} else if gap > 0 {
		count = gap
	}
	return slices.Clone(b.signatures[:count]), nil
}

func (b *batch) wants() bool { return len(b.todo) > 0 && (!b.closing || b.todo[0] <= b.needed) }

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
	for q.running < q.limit {
		var next *batch
		for _, b := range q.batches {
			if b.wants() && (next == nil || cmp.Or(cmp.Compare(b.rank, next.rank), cmp.Compare(b.started, next.started)) < 0) {
				next = b
			}
		}
		if next == nil {
			return
		}
		go q.call(next, next.todo[0])
		next.todo, next.started, next.running, q.running = next.todo[1:], next.started+1, next.running+1, q.running+1
	}
}

func (q *queue) call(b *batch, i int) {
	signature, err := b.sign(i)
	throttled := errors.Is(err, keys.ErrThrottled)
	q.change(func() {
		switch b.running--; {
		case throttled:
			place, _ := slices.BinarySearch(b.todo, i)
			b.todo, b.started, b.err = slices.Insert(b.todo, place, i), b.started-1, err
			q.limit = max(q.limit/2, 1)
			return
		case err != nil:
			b.todo, b.closing, b.err = slices.DeleteFunc(b.todo, func(later int) bool { return later > i }), true, err
		default:
			b.signatures[i], b.signed[i], b.needed = signature, true, max(b.needed, i)
			q.limit = min(q.limit+1, q.most)
		}
		q.running--
	})
	if throttled {
		time.Sleep(throttledRest)
		q.change(func() { q.running-- })
	}
}
