// Package slot decides what becomes of a signed nonce that is not mined yet: it waits, is sent again, is
// replaced at a higher price, or is cancelled by a no-op.
//
// Line follows a lane's blocks, and keeps the clock of its open nonces. Decide is a pure function of a slot,
// that line and the lane's view. The stores keep what a Line counts, so a new holder goes on
// where the last one stopped. Prices are in wei per gas.
package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// View is what a lane knows of its chain and of itself.
type View struct {
	Profile *chain.Profile
	Now     time.Duration
	// Wall is the earliest that the true time can be.
	Wall order.Time
	Head chain.Head
	// Cursor is the newest block that the store has followed. Only up to there is it known what was not mined.
	Cursor   uint64
	Prices   wire.Prices
	Progress wire.Progress
	// Hint is the endpoints' suggested tip. It is zero unless it has just been read.
	Hint uint64
	// Ceilings are those in force, which an operator may have set below the Configured ones.
	Ceilings, Configured order.Ceilings
	NoopGas, MaxGas      uint64
	Surcharge            Surcharge
	// TxGasCap is the policy's.
	TxGasCap uint64
	// MarkGas is what a mark costs. It is zero before version 6.
	MarkGas uint64

	// Mined is the lane's first open nonce, Next its next new one, and Ends one past its last slot of each priority.
	Mined, Next order.Nonce
	// Consumed is Mined, or higher if blocks that the follower has yet to report have used more. Nothing is done for a slot below it.
	Consumed order.Nonce
	Ends     [order.Priorities]order.Nonce
	// Answering means that nodes are answering sends.
	Answering bool
	// NoSigner means that every request for a signature has gone unanswered for some seconds.
	NoSigner bool
	// OnlySlow means that signers work and two endpoints agree, though perhaps too slowly for a check.
	OnlySlow bool
	// Pending is a node's pending nonce, if that is known to count the lane's sends, as ShowsPool says.
	Pending   order.Nonce
	ShowsPool bool
	// QuotaTime is how long the quota would take to pay for as many orders as the lane has open, if every lane had as many.
	QuotaTime time.Duration
	// Private means that calls go only to relays.
	Private bool
	// Paused keeps back every call that no node is known to hold.
	Paused bool
	// HoldsUpChain means that every lane waits for this one to get through a restart's fence.
	HoldsUpChain bool
	// RestartFence is where the last such fence ends. Its no-ops may outlast the wait.
	RestartFence order.Nonce
	// Balance is the lane's, of which Spare is not reserved, and Share falls to each slot of a full window. Each is in wei, and saturates.
	Balance, Spare, Share uint64
	// Overdrawn means that the open slots together reserve more than the balance on which two endpoints agree.
	Overdrawn bool
}

// Spend takes from Spare what an attempt reserves beyond the one that it replaces.
func (v *View) Spend(replaced, fees order.Fees) {
	v.Spare = above(v.Spare, above(times(fees.Limit(), fees.Cap), times(replaced.Limit(), replaced.Cap)))
}

// Slot is an unmined slot. Line.Take fills it.
type Slot struct {
	Order *order.Order
	// Attempt is the one to broadcast.
	Attempt *order.Attempt
	// Sent means that a node took Attempt, and is not known to have dropped it. Complaint is what a node last said of it.
	Sent      bool
	Complaint chain.Class
	// AnsweredAt is when a node last said anything of one of its attempts.
	AnsweredAt time.Duration
	// Ignored means that nodes keep giving no known answer for Attempt, and do answer other sends.
	Ignored bool
	// Withheld means that Attempt waits for quota, for its send or for the check before that. That is evidence of nothing.
	Withheld bool
	// OneOpinion means that only one endpoint answered its last check, where two are needed.
	OneOpinion bool
	// Gas is the limit that the call needs now.
	Gas uint64
	// Lapsed is a failed check that counts. Barred is why the call cannot be signed again for the present.
	Lapsed, Barred *order.Failure
	// GraceUntil is when its check will have failed for too long to be a passing matter.
	GraceUntil time.Duration
	// AwaitedTag means that its check has failed while an earlier call of its tag was not mined.
	AwaitedTag bool

	// verdictBy, unless zero, is when the failed checks that bar it will have counted against it, if they go on.
	verdictBy time.Duration
	// verdict is what Barred was when two endpoints last showed its trigger false.
	verdict    *order.Failure
	unanswered unanswered
	doubtful   doubtful
	witnesses  witnesses
	// droppedIn, unless zero, is the cursor at which a node last turned out to lack an attempt that it had acknowledged, or at which
	// this holder took over.
	droppedIn uint64
	// spurned means that Attempt is a no-op for which nodes have given no known answer either. outlasted means that a node has just
	// taken it after a long run of those.
	spurned, outlasted bool
	// clock is that of its line.
	clock *clock
	// raisedAt is lastRaise, as this holder found it.
	raisedAt time.Duration
	// signedAt is when the slot was opened, and LearntAt when this holder learnt of Attempt.
	signedAt, LearntAt time.Duration
	// passes is the line's count at the block on which Attempt was priced.
	passes int
	// tooLateFor is the newest block that says nothing against Attempt's tip, since it was made before that could be sent.
	// It may grow to mostLate, while the first send is on its way.
	tooLateFor, mostLate uint64
}

// State is how far a slot's attempt has come.
type State uint8

// The states.
const (
	// Suspended is a call that a pause keeps from going out.
	Suspended State = iota + 1
	// Unsent has not been sent, or has been refused or dropped.
	Unsent
	// Taken was acknowledged, which a node may also do as it drops a transaction.
	Taken
	// Pooled is counted by a node's pending nonce.
	Pooled
)

// State returns the slot's state.
func (s *Slot) State(v *View) State {
	switch {
	case !s.Sent && v.Paused && s.isLive() && !s.Order.Ended():
		return Suspended
	case !s.Sent:
		return Unsent
	case v.ShowsPool && s.Order.Nonce < v.Pending:
		return Pooled
	}
	return Taken
}

// Stopping reports whether the slot holds a call that must not go out again.
func (s *Slot) Stopping() bool { return s.isCall() && (s.Lapsed != nil || s.Order.Failure != nil) }

// isLive reports whether the slot holds a call that is still meant to run.
func (s *Slot) isLive() bool { return s.isCall() && !s.Stopping() }

func (s *Slot) isCall() bool { return s.Attempt.Kind != order.Noop }

// Call returns the slot's newest attempt that is a call, or else the one to broadcast.
func (s *Slot) Call() *order.Attempt {
	for i := len(s.Order.Attempts) - 1; i >= 0 && !s.isCall(); i-- {
		if call := &s.Order.Attempts[i]; call.Kind != order.Noop {
			return call
		}
	}
	return s.Attempt
}

// attemptToSend returns the newest attempt. If a reorg of a final block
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
