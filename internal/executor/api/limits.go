package api

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/ops"
)

// Limits on what one request holds, which docs/api.md states. Those on a single field of a body
// are in that field's tag in package client.
const (
	maxKey      = 256
	maxPage     = 1000
	defaultPage = 100

	maxHeaderBytes = 16 << 10
	maxOrderBody   = 1 << 20
	maxBatchBody   = 16 << 20
	// maxStoreRequest keeps a batch's part well inside one entry of the store's log.
	maxStoreRequest = 2 << 20
	// freeBody is how much of a body is not charged to limits.bodyBytes, so that large uploads
	// cannot crowd out ordinary orders.
	freeBody = 16 << 10
)

// Limits on time.
const (
	headerTimeout = 5 * time.Second
	readTimeout   = 20 * time.Second
	writeTimeout  = 20 * time.Second
	idleTimeout   = 2 * time.Minute
	storeTimeout  = 2 * time.Second
	shutdownGrace = storeTimeout + time.Second
	defaultWait   = "10s"
	maxWait       = 5 * time.Minute
	// retryAfter is in seconds, the header's smallest unit.
	retryAfter = "1"
)

// limits bounds what an executor serves at once. Each kind of request has its own quota, so a
// flood of one kind leaves room for the others, cancellations above all.
type limits struct {
	connections, bodyBytes quota
	// sweepStep is how long a stepwise cancellation goes on to further pages.
	sweepStep time.Duration
	// pauses bounds how long a change of settings may have waited to be read.
	pauses                                                                    pauses
	submits, batches, cancels, positions, reads, pages, waits, streams, admin quota
}

func newLimits() *limits {
	return &limits{
		sweepStep: time.Second,
		// A quarter of the descriptors is kept for the stores, the signers and the chains.
		connections: quota{max: int64(min(32_768, ops.Descriptors()/4*3))},
		bodyBytes:   quota{max: 256 << 20, of: "bytes of request bodies"},
		submits:     quota{max: 8192, of: "submissions"},
		batches:     quota{max: 512, of: "batches"},
		cancels:     quota{max: 4096, of: "cancellations"},
		positions:   quota{max: 4096, of: "positions"},
		reads:       quota{max: 4096, of: "reads"},
		pages:       quota{max: 160, each: 128, of: "listings"},
		waits:       quota{max: 10_000, of: "waits"},
		streams:     quota{max: 256, of: "event streams"},
		admin:       quota{max: 256, of: "operators' requests"},
	}
}

// quota is a counter with a limit. Nothing ever waits for one.
type quota struct {
	used atomic.Int64
	max  int64
	of   string
	// each, unless zero, is the most that one token may hold, so that it cannot keep the others out. held has a *atomic.Int64 for each name.
	each int64
	held sync.Map
}

// takeFor takes one for a token, and returns what gives it back.
func (q *quota) takeFor(token string) (give func(), _ *client.Problem) {
	if refusal := q.take(); refusal != nil {
		return nil, refusal
	}
	if q.each == 0 {
		return func() { q.give(1) }, nil
	}
	counter, _ := q.held.LoadOrStore(token, new(atomic.Int64))
	held, _ := counter.(*atomic.Int64)
	give = func() {
		held.Add(-1)
		q.give(1)
	}
	if held.Add(1) > q.each {
		give()
		return nil, problem(client.CodeOverloaded, "this executor is at its limit of %d %s at once for one token", q.each, q.of)
	}
	return give, nil
}

func (q *quota) take() *client.Problem { return q.takeLeaving(1, 0) }

// takeLeaving is take for a user who may not have the last of the quota.
func (q *quota) takeLeaving(n int, reserve int64) *client.Problem {
	if q.used.Add(int64(n)) > q.max-reserve {
		q.give(n)
		return problem(client.CodeOverloaded, "this executor is at its limit of %d %s at once", q.max-reserve, q.of)
	}
	return nil
}

func (q *quota) give(n int) { q.used.Add(-int64(n)) }
