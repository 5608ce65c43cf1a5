package lane

import (
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// noopAfter is how long a slot may block a live chain before a no-op takes its place. It
	// leaves time to have the no-op out within 30 s.
	noopAfter = 25 * time.Second
	// ceilingAfter is how long before that no-op goes straight to its ceiling. It leaves time to
	// have the gap filled within 60 s.
	ceilingAfter = 45 * time.Second
	// maxEscalations bounds how often a call's tip is doubled for no reason that the market shows.
	maxEscalations = 8
	// liveBlocks is how many block times may pass without a block before a chain counts as halted.
	liveBlocks = 3
)

// blocking watches the first unmined slot. Only it is ever bumped for being slow: the rest may
// just be waiting behind it.
type blocking struct {
	nonce order.Nonce
	// The present round of waiting began at this block and time.
	block uint64
	since time.Duration
	// rounds counts those that ended with the slot unmined. stalled means that one has.
	rounds  int
	stalled bool
	// raises counts the rounds in which it got a new attempt. It had so many attempts when this round began.
	raises, attempts int
	// escalate asks for a higher tip.
	escalate bool
	// climbed is the slot's tip if it has had to be raised. lastClimbed is that of the slot just before.
	climbed, lastClimbed uint64
	// blockedFor counts only time in which the slot could have been mined.
	blockedFor time.Duration
	// cursor has been the newest followed block since cursorAt.
	cursor   uint64
	cursorAt time.Duration
}

// blockedFor returns how long a slot has blocked the lane, which is zero for all but the first.
func (l *Lane) blockedFor(s *slot) time.Duration {
	if s.order.Nonce != l.blocking.nonce {
		return 0
	}
	return l.blocking.blockedFor
}

// needsLastOffer reports whether a no-op is running out of time, and price may be why. Fees cannot
// come down again, so the balance must cover them and the no-op must have had its chance.
func (l *Lane) needsLastOffer(s *slot) bool {
	chance := time.Duration(l.cfg.Profile.InclusionBlocks) * l.cfg.Profile.BlockTime
	funded := s.complaint != chain.NoFunds && !l.state.Balance.Lt(&l.reserved)
	return s.attempt.Kind == order.Noop && l.blockedFor(s) >= ceilingAfter && funded && l.now-max(s.learntAt, s.takenAt) >= chance
}

// watchBlocking counts the blocks that the store has followed, not those that this executor has
// seen, since only for those is it known that the slot was not mined.
func (l *Lane) watchBlocking(elapsed time.Duration) {
	b, profile, cursor := &l.blocking, &l.cfg.Profile, l.chain.Cursor.Number
	if cursor != b.cursor {
		b.cursor, b.cursorAt = cursor, l.now
		l.repair.hurry(l.now)
	}
	s := l.slots[l.state.Mined]
	if s == nil || l.held(s) || b.since == 0 || b.nonce != l.state.Mined {
		if l.state.Mined != b.nonce+1 {
			b.climbed = 0
		}
		*b = blocking{nonce: l.state.Mined, lastClimbed: b.climbed, cursor: cursor, cursorAt: b.cursorAt}
		if s != nil {
			b.block, b.since, b.attempts = max(cursor, s.seenBlock), l.now, len(s.order.Attempts)
		}
		return
	}
	if b.stalled && (s.attempt.Kind == order.FeeBump || l.bumpedFence(s)) {
		b.climbed = s.attempt.Fees.Tip
	}
	// A chain without empty blocks may be waiting for this very slot. That shows if nodes refuse it. The call of
	// an ended order, whose final block was undone, cannot be bumped, so only a no-op gets past a silent drop.
	awaited := l.broadcast.pooled == b.nonce || s.order.Ended()
	live := l.now-b.cursorAt < liveBlocks*profile.BlockTime || awaited && !profile.EmptyBlocks
	if l.current && l.broadcast.answering && live {
		b.blockedFor += min(elapsed, 2*waitingPeriod)
	}
	patience := max(profile.InclusionBlocks, 1) * uint64(1+min(b.rounds, maxEscalations)/2)
	// Some chains make no block until a transaction is good enough, so time has to count too.
	overdue := !profile.EmptyBlocks && l.now-b.since >= 2*time.Duration(patience)*profile.BlockTime
	if cursor < b.block+patience && !overdue {
		return
	}
	b.block, b.since, b.stalled = cursor, l.now, true
	b.rounds++
	// A round in which nothing could be checked or signed uses up no raise.
	if attempts := len(s.order.Attempts); attempts > b.attempts {
		b.raises, b.attempts = b.raises+1, attempts
	}
	if !profile.PendingNonce {
		l.resendFrom(b.nonce)
	}
	// A higher tip helps only a transaction that nodes have seen and could pay for.
	seen := !s.due && profile.PendingNonce || b.rounds > 1
	mayRaise := b.raises < maxEscalations || s.attempt.Kind == order.Noop
	b.escalate = seen && mayRaise && l.broadcast.answering && s.complaint != chain.NoFunds
	// One slot was mined only at a raised tip, and the next is passed over by blocks that have room:
	// miners want more than nodes suggest. In full blocks, lanes would only be outbidding each other.
	if b.escalate && b.lastClimbed > s.attempt.Fees.Tip && l.head.GasUsed < l.head.GasLimit/2 {
		l.market.proven, l.market.provenBelow = b.lastClimbed, l.state.Next
	}
	if profile.Replacement {
		l.resendReplacements()
	}
	l.repair.hurry(l.now)
}

// resendReplacements is for a node that has dropped them and kept older attempts, which its
// pending nonce cannot show.
func (l *Lane) resendReplacements() {
	for s := range l.unmined(l.state.Mined) {
		if len(s.order.Attempts) > 1 {
			s.due = true
			l.broadcast.offer(s.order.Nonce)
		}
	}
}

var complaints = map[chain.Class]string{
	chain.NonceGap:  "the node lacks an earlier nonce",
	chain.Cheap:     "the node says that it is underpriced or that the pool is full",
	chain.NoFunds:   "the node says that the balance is too low",
	chain.BadGas:    "the node refuses its gas limit",
	chain.NodeLimit: "the node's own cap on a transaction's fee or size refuses it",
	chain.Delegated: "the signer has an EIP-7702 delegation, so nodes take few of its transactions",
}

func (l *Lane) whyStuck() string {
	nonce, why := l.state.Mined, "it is not being mined"
	if !l.blocking.stalled {
		nonce, why = l.broadcast.pooled, "no node has taken it"
	}
	if s := l.slots[nonce]; s != nil && complaints[s.complaint] != "" {
		why = complaints[s.complaint]
	}
	return fmt.Sprintf("nonce %d: %s", nonce, why)
}
