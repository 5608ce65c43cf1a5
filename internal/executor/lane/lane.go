// Package lane decides what the holder of one lane does: which orders to check, what to have
// signed, what to broadcast, and how to clear a nonce that is stuck.
//
// Its view of the lane comes only from the journal's stream, and so do all the signatures that it
// ever sees. It judges progress by the chain's nonce, never by the reply to a send. It never frees
// a nonce or ends an order; the ledger does that when a block is final.
//
// Four activities run side by side, each with at most one request in flight: intake (new orders),
// repair (rechecks, fee bumps and no-ops), cross-checks (which confirm failed checks) and broadcast.
//
// A Lane has no goroutines, sockets or clocks, and is not safe for concurrent use. Every time is a
// reading of the caller's monotonic clock, and is above zero.
package lane

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// How soon Step wants to be called again.
const (
	busyPeriod    = 10 * time.Millisecond
	waitingPeriod = 100 * time.Millisecond
	idlePeriod    = time.Second
)

// Config describes a lane's chain.
type Config struct {
	Profile     chain.Profile
	Policy      *policy.Rules
	MaxCheckAge time.Duration
}

// World is what a lane can see and do. None of its methods may block or call back.
type World interface {
	// Head returns the chain's head, if it is current.
	Head() (chain.Head, bool)
	// Stamp returns the leader's latest stamp, if it is recent.
	Stamp() (wire.Stamp, bool)
	Ready(*wire.Ready)
	// Read is answered through Lane.Answered, within Config.MaxCheckAge.
	Read(id uint64, at order.BlockRef, queries []chain.Query)
	// Confirm is Read from two endpoints that agree, and may take much longer.
	Confirm(id uint64, at order.BlockRef, queries []chain.Query)
	// Addresses returns the cluster's signer addresses, in a slice of the caller's own.
	Addresses() []common.Address
	// Signers returns how many signer processes are configured.
	Signers() int
	// Sign sends a request to a signer that except does not name, and reports whether it reaches one.
	// If again is set, the last was slow.
	Sign(request *wire.Sign, again bool, except []string) bool
	// Send is answered through Lane.Sent, unless it hangs. again means that an earlier one does.
	Send(id uint64, raws [][]byte, again bool)
}

// Lane is one lease on one lane.
type Lane struct {
	cfg   Config
	world World
	now   time.Duration
	// lastID numbers reads, writes and sends.
	lastID uint64

	state order.Lane
	chain order.Chain
	head  chain.Head
	// current means that head is current, and not behind a block that the store has seen.
	current bool
	floor   uint64
	// slots holds the unmined slots, and reserved the balance that they may need.
	slots    map[order.Nonce]*slot
	reserved uint256.Int
	// batchLimit is the most orders to check at once.
	batchLimit int
	// simulateAt is when to ask again of endpoints that could not simulate coming blocks.
	simulateAt time.Duration
	// policySince is the first step under the present policy.
	policySince time.Duration

	market      market
	signing     signing
	intake      intake
	repair      repair
	broadcast   broadcast
	blocking    blocking
	crossChecks crossChecks
	fence       fence
}

// slot is an unmined slot. Only State makes one, from the journal's stream.
type slot struct {
	order *order.Order
	// attempt is the one to broadcast.
	attempt *order.Attempt
	cost    uint256.Int
	// checkedAt is when this holder last began a check that the order passed, or zero.
	checkedAt time.Duration
	// due means that attempt has to be sent. Otherwise a node took it at takenAt.
	due     bool
	takenAt time.Duration
	// seenBlock is the head when this holder learnt of attempt, at learntAt.
	seenBlock uint64
	learntAt  time.Duration
	// complaint is what a node last said against attempt.
	complaint chain.Class
	// doubt follows its failed rechecks, and reverted means that the last simulation was among them.
	doubt    evidence.Doubt
	reverted bool
	// restUntil puts off its next recheck.
	restUntil time.Duration
	// hinderedAt is since when it has had a hindrance, or zero.
	hinderedAt time.Duration
	// doom is why this holder wants a no-op, if the ledger does not know of a reason.
	doom *order.Failure
}

// New takes over a lane. State must be called next.
func New(cfg Config, world World) *Lane {
	return &Lane{
		cfg: cfg, world: world, slots: map[order.Nonce]*slot{}, batchLimit: maxBatch,
		market: market{noopGas: plainGas}, broadcast: broadcast{window: maxWindow}, crossChecks: crossChecks{listed: map[order.ID]bool{}},
	}
}

// Step does whatever has become possible. Call it after any other method, when the head changes,
// and again after the delay that it returns.
func (l *Lane) Step(now time.Duration) time.Duration {
	elapsed := now - l.now
	l.now, l.policySince = now, cmp.Or(l.policySince, now)
	var known bool
	l.head, known = l.world.Head()
	if l.current = known && l.head.Number >= l.floor; l.current {
		l.market.see(l.head)
	}
	l.watchBlocking(elapsed)
	l.stepBroadcast()
	l.stepSigning()
	l.stepRepair()
	l.fence.step(l)
	l.stepIntake()
	l.stepCrossChecks()
	switch {
	case l.intake.work != nil || l.repair.job != nil || l.fence.job != nil || l.broadcast.active():
		return busyPeriod
	case len(l.slots) > 0 || l.fenceRoom() > 0 || l.intake.told.Room == 0:
		return waitingPeriod
	}
	return idlePeriod
}

// State takes the next message of the journal's stream.
func (l *Lane) State(m *wire.LaneState) {
	for nonce := l.state.Mined; nonce < min(m.Lane.Mined, l.state.Next); nonce++ {
		l.drop(nonce)
	}
	l.state, l.chain, l.floor = m.Lane, m.Chain, m.Chain.Cursor.Number
	for _, o := range m.Orders {
		l.learn(o)
	}
	if m.Write != 0 {
		l.written(m.Write, m.Stale)
	}
}

func (l *Lane) drop(nonce order.Nonce) {
	if s := l.slots[nonce]; s != nil {
		l.reserved.Sub(&l.reserved, &s.cost)
		delete(l.slots, nonce)
	}
}

func (l *Lane) learn(o *order.Order) {
	attempt := attemptToSend(o)
	if o.Failure != nil {
		l.repair.nextAt = 0
	}
	if s := l.slots[o.Nonce]; s != nil && s.attempt.Hash == attempt.Hash {
		s.order = o
		return
	} else if s != nil && s.complaint == chain.Cheap {
		// The refusals were of the old attempt, so the new one does not wait out their back-off.
		l.broadcast.setbacks, l.broadcast.nextAt = 0, 0
	}
	l.drop(o.Nonce)
	s := &slot{order: o, attempt: attempt, due: true, seenBlock: max(l.head.Number, l.floor), learntAt: l.now, checkedAt: l.signing.checkedAt(attempt)}
	s.cost = l.cost(order.NewTx(o.Slot(), attempt.Kind, o.Spec.Call, attempt.Fees))
	l.reserved.Add(&l.reserved, &s.cost)
	l.slots[o.Nonce] = s
	l.broadcast.offer(o.Nonce)
}

// attemptToSend returns the newest attempt, which outbids the others. If a reorg of a final block
// has reopened a confirmed order's slot, it returns the one that the order ended with, so that the
// answer already given comes true again. A failed order's call is stopped, for the same reason.
func attemptToSend(o *order.Order) *order.Attempt {
	if o.State == order.Confirmed && o.Newest().At <= o.EndedAt {
		for i := range o.Attempts {
			if o.Attempts[i].Hash == o.Inclusion.Hash {
				return &o.Attempts[i]
			}
		}
	}
	return o.Newest()
}

// unmined visits the slots from a nonce on, in order.
func (l *Lane) unmined(from order.Nonce) func(yield func(*slot) bool) {
	return func(yield func(*slot) bool) {
		for nonce := max(from, l.state.Mined); nonce < l.state.Next; nonce++ {
			if s := l.slots[nonce]; s != nil && !yield(s) {
				return
			}
		}
	}
}

// Answered takes the answers to a Read or a Confirm.
func (l *Lane) Answered(id uint64, answers []chain.Answer, now time.Duration) {
	l.now = now
	if j := l.intake.job; j != nil && j.id == id {
		l.checked(j, answers)
	} else if j := l.repair.job; j != nil && j.id == id {
		l.rechecked(j, answers)
	} else if j := l.fence.job; j != nil && j.id == id {
		l.fence.priced(l, answers)
	} else if l.crossChecks.id == id {
		l.heard(answers)
	}
}

// nextID keeps up with the clock. After an election the holder makes a new Lane in the same epoch, and
// a signer's refusal of an earlier Lane's write must match none of this one's.
func (l *Lane) nextID() uint64 {
	l.lastID = max(l.lastID+1, uint64(l.now))
	return l.lastID
}
