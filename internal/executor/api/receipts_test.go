package api

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// slowReceipts is a server whose chain takes a moment to give a receipt. Its one log names the block and the transaction.
type slowReceipts struct {
	server
	t     *testing.T
	calls atomic.Int64
	err   error
}

func withSlowReceipts(t *testing.T, test func(*slowReceipts)) {
	synctest.Test(t, func(t *testing.T) {
		s := &slowReceipts{t: t}
		s.Logs = func(ctx context.Context, _ uint64, mined *order.Inclusion) ([]chain.Log, error) {
			s.calls.Add(1)
			time.Sleep(time.Millisecond)
			return []chain.Log{{Topics: []common.Hash{mined.Block.Hash, mined.Hash}}}, errors.Join(s.err, ctx.Err())
		}
		test(s)
	})
}

func (s *slowReceipts) member(ctx context.Context, block, tx byte) {
	mined := &order.Inclusion{Hash: common.Hash{tx}, Record: &order.Record{}}
	mined.Block.Hash = common.Hash{block}
	if logs, err := s.receiptLogs(ctx, 1, mined); !errors.Is(err, s.err) || logs[0].Topics[0] != mined.Block.Hash || logs[0].Topics[1] != mined.Hash {
		s.t.Errorf("transaction %d of block %d has the logs %v: %v", tx, block, logs, err)
	}
}

func (s *slowReceipts) expectCalls(want int64) {
	s.t.Helper()
	if got := s.calls.Swap(0); got != want {
		s.t.Errorf("the chain was asked %d times, not %d", got, want)
	}
}

func TestACarriersMembersShareItsReceiptForAWhileAndInOneBlock(t *testing.T) {
	withSlowReceipts(t, func(s *slowReceipts) {
		ctx := s.t.Context()
		left, leave := context.WithCancel(ctx)
		var members sync.WaitGroup
		members.Go(func() { s.member(left, 1, 1) })
		synctest.Wait()
		leave()
		for range 50 {
			members.Go(func() { s.member(ctx, 1, 1) })
		}
		members.Wait()
		s.member(ctx, 1, 1)
		s.expectCalls(1)

		s.member(ctx, 2, 1)
		s.member(ctx, 1, 2)
		s.expectCalls(2)

		time.Sleep(2 * receiptsLast)
		s.member(ctx, 1, 1)
		s.expectCalls(1)
	})
}

func TestAFailedReadOfAReceiptIsNotKept(t *testing.T) {
	withSlowReceipts(t, func(s *slowReceipts) {
		for _, s.err = range []error{chain.ErrNotFound, nil} {
			s.member(s.t.Context(), 1, 1)
			s.expectCalls(1)
		}
	})
}

func TestOnlySoManyReceiptsAreKept(t *testing.T) {
	withSlowReceipts(t, func(s *slowReceipts) {
		for _, calls := range []int64{maxSharedReceipts + 3, 3} {
			for tx := range byte(maxSharedReceipts + 3) {
				s.member(s.t.Context(), 1, tx)
			}
			s.expectCalls(calls)
		}
	})
}
