package executor

import (
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// sharerPatience is how long a shard's leader may be silent before the next shard's divides the endpoints' budgets.
	sharerPatience = time.Second
	// roomPoll is how often a lane that has no credit for checks looks again.
	roomPoll = 50 * time.Millisecond
)

// sharer is the shard whose shares are in use. Every leader hears every executor, so any could divide the budgets. All
// executors must listen to the same one, which is the first that answers.
type sharer struct {
	mu      sync.Mutex
	shard   int
	heardAt time.Duration
}

func (s *sharer) hears(shard int, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shard > s.shard && now-s.heardAt < sharerPatience {
		return false
	}
	s.shard, s.heardAt = shard, now
	return true
}

func (e *executor) shared(shard int, shares *wire.Shares) {
	if e.sharer.hears(shard, e.now()) {
		for _, link := range e.chains {
			link.Shared(shares.Each)
		}
	}
}

// budgeting is what a lane has said of its reads. It is guarded by the lane's lock.
type budgeting struct {
	// check is the ID of the last check of new orders, and checkKind its kind.
	check     uint64
	checkKind quota.Kind
	// waits means that the last step found no room for one.
	waits bool
}

// kindOf takes any other read for a repair.
func (b *budgeting) kindOf(id uint64) quota.Kind {
	if id == b.check {
		return b.checkKind
	}
	return quota.Send
}

// sooner shortens the time until a lane's next step, while it waits for credit.
func (b *budgeting) sooner(next time.Duration) time.Duration {
	if b.waits {
		next = min(next, roomPoll)
	}
	b.waits = false
	return next
}

func (h *heldLane) CheckRoom() int {
	room := h.chain.CheckRoom(h.id.Signer)
	h.waits = room == 0
	return room
}

func (h *heldLane) ReserveChecks(id uint64, count int, urgent bool) {
	h.check, h.checkKind = id, quota.Check
	if urgent {
		h.checkKind = quota.Urgent
	}
	h.chain.Reserve(h.id.Signer, count, urgent)
}

func (h *heldLane) OrderTime() time.Duration { return h.chain.OrderTime() }

func (h *heldLane) SendRoom() int { return h.chain.RepairRoom() }

func (h *heldLane) AwaitQuota() { h.chain.AwaitQuota() }

func (h *heldLane) IsQuotaAwaited() bool { return h.chain.IsQuotaAwaited() }
