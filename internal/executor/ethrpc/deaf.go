package ethrpc

import (
	"context"
	"sync/atomic"
)

// A gateway may forget every connection and tell nobody. Each would then hold a request until it timed out. A poll that
// hangs while a later one is answered on a new connection shows that.

// era is the reads that began since a poll last hung. Ending it ends those that are still out.
type era struct {
	ended context.Context
	end   context.CancelFunc
}

type hearing struct {
	era   atomic.Pointer[era]
	polls atomic.Int32
}

// beginEra returns the last one.
func (h *hearing) beginEra() *era {
	ended, end := context.WithCancel(context.Background())
	return h.era.Swap(&era{ended, end})
}

// beginPoll returns what to call once the poll has ended.
func (t *transport) beginPoll(lastHangs bool) (settle func(answered bool)) {
	var doubted *era
	if lastHangs {
		t.closeIdle()
		doubted = t.beginEra()
	}
	t.polls.Add(1)
	return func(answered bool) {
		stillHangs := t.polls.Add(-1) > 0
		if doubted != nil && answered && stillHangs {
			doubted.end()
		}
	}
}
