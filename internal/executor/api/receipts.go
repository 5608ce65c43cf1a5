package api

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// receiptsLast is how long a carrier's agreed logs serve its other members.
	receiptsLast = 10 * time.Second
	// maxSharedReceipts bounds their memory. Beyond it each member reads its own.
	maxSharedReceipts = 128
)

// sharedReceipts lets the members of a carrier share one read of its receipt, which holds the logs of them all.
type sharedReceipts struct {
	mu    sync.Mutex
	reads map[minedTx]*receiptRead
}

// minedTx names logs that cannot change, since a reorg gives another block.
type minedTx struct {
	chainID   uint64
	block, tx common.Hash
}

type receiptRead struct {
	done chan struct{}
	logs []chain.Log
	err  error
}

// receiptLogs returns all the logs of a mined transaction. The caller must not change them.
func (s *server) receiptLogs(ctx context.Context, chainID uint64, mined *order.Inclusion) ([]chain.Log, error) {
	fetch := func(ctx context.Context) ([]chain.Log, error) {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		return s.Logs(ctx, chainID, mined)
	}
	if mined.Record == nil {
		return fetch(ctx)
	}
	return s.receipts.share(ctx, minedTx{chainID, mined.Block.Hash, mined.Hash}, fetch)
}

// share calls fetch, unless another call for tx is under way or has lately succeeded.
func (r *sharedReceipts) share(ctx context.Context, tx minedTx, fetch func(context.Context) ([]chain.Log, error)) ([]chain.Log, error) {
	shared, first := r.join(tx)
	if shared == nil {
		return fetch(ctx)
	}
	if first {
		shared.logs, shared.err = fetch(context.WithoutCancel(ctx)) // The others need it even if this client leaves.
		if shared.err != nil {
			r.forget(tx)
		} else {
			time.AfterFunc(receiptsLast, func() { r.forget(tx) })
		}
		close(shared.done)
	}
	<-shared.done
	return shared.logs, shared.err
}

// join returns nil if there is no room for another read.
func (r *sharedReceipts) join(tx minedTx) (shared *receiptRead, first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reads[tx] != nil || len(r.reads) >= maxSharedReceipts {
		return r.reads[tx], false
	}
	if r.reads == nil {
		r.reads = map[minedTx]*receiptRead{}
	}
	r.reads[tx] = &receiptRead{done: make(chan struct{})}
	return r.reads[tx], true
}

func (r *sharedReceipts) forget(tx minedTx) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.reads, tx)
}
