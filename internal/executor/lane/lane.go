// Package lane is the work of one lane's holder: which orders to check, what to have signed, and
// what to broadcast. Package slot sets the prices, and decides how to clear a nonce that is stuck.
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
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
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
	// Read is answered through Lane.Answered, within Config.MaxCheckAge. It first fetches what the queries append.
	Read(id uint64, at order.BlockRef, queries []chain.Query)
	// AskServed asks for the newest block that enough endpoints serve. It is answered through Lane.Served, within
	// Config.MaxCheckAge, once Head knows of that block.
	AskServed(id uint64)
	// RoundTrip returns how long that usually takes.
	RoundTrip() time.Duration
	// Since returns the oldest block that enough endpoints have shown, and that no other had followed by a time.
	Since(at time.Time) (number uint64, found bool)
	// Confirm is Read from two endpoints that agree, and may take much longer.
	Confirm(id uint64, kind quota.Kind, at order.BlockRef, queries []chain.Query)
	// Addresses returns the cluster's signer addresses, in a slice of the caller's own.
	Addresses() []common.Address
	// Signers returns how many signer processes are configured.
	Signers() int
	// Sign sends a request to a signer that except does not name, and reports whether it reaches one.
	// If again is set, the last was slow.
	Sign(request *wire.Sign, again bool, except []string) bool
	// PassOver says that a signer was too slow, so that the next requests prefer another.
	PassOver(signer string)
	// SendRoom returns how many calls the endpoints' rate limits would let the lane send.
	SendRoom() int
	// AwaitQuota says that those limits have just kept back a signed transaction, or its check.
	AwaitQuota()
	// IsQuotaAwaited reports whether any lane of the chain has just said so, on any executor.
	IsQuotaAwaited() bool
	// CheckRoom returns how many new orders those limits would let the lane check. ReserveChecks keeps some of that for a Read that follows.
	CheckRoom() int
	ReserveChecks(id uint64, count int, urgent bool)
	// OrderTime is as in wire.Ready.
	OrderTime() time.Duration
	// Send is answered through Lane.Sent, unless it hangs. again means that an earlier one does.
	Send(id uint64, raws [][]byte, again bool)
	// Missed says that a transaction is to be repeated because a node may have lost it, or has refused it for another cause than its price.
	Missed()
	Relays
}

// Lane is one lease on one lane.
type Lane struct {
	cfg   Config
	world World
	now   time.Duration
	// lastID numbers reads, writes and sends.
	lastID uint64

	state   order.Lane
	chain   order.Chain
	head    chain.Head
	lineage lineage
	// headAt is when the lane learnt of head.
	headAt time.Duration
	// historyAt is when the chain is next asked for a link, after it gave none.
	historyAt time.Duration
	// current means that head is current, and not behind a block that the store has seen.
	current bool
	floor   uint64
	// abreast means that head is at most one block below floor. The store's news of each block may always come first.
	abreast bool
	// final is the newest block that the store is known to hold final.
	final uint64
	// stamp is the leader's latest, and stamped means that it is recent.
	stamp   wire.Stamp
	stamped bool
	// slots holds the unmined slots, and reserved the balance that they may need.
	slots    map[order.Nonce]*openSlot
	reserved uint256.Int
	// view and line are what package slot decides by. following means that line has been given the slots found open.
	view      slot.View
	line      slot.Line
	jam       slot.Jam
	following bool
	// stall is what earlier holders counted.
	stall wire.Stall

	gasFacts
	reads                        silence
	signing                      signing
	marking                      marking
	guarding                     guarding
	intake                       intake
	repair                       repair
	broadcast                    broadcast
	crossChecks, slotCrossChecks crossChecks
	fence                        fence
	// sendPing and checkPing tell an outage from a call's own trouble.
	sendPing, checkPing ping
	// agreement tells endpoints that are slow from ones that do not agree.
	agreement ping
	// repeat is the last of repeatNoops.
	repeat ping
	// testLimitsUntil is how long given gas limits are tested before they are signed.
	testLimitsUntil time.Duration
}

// openSlot is an unmined slot. Only State makes one, from the journal's stream.
type openSlot struct {
	slot.Slot
	cost uint256.Int
	// offeredAt is when its attempt last went out, and takenAt when a node last took it.
	offeredAt, takenAt time.Duration
	// checkedAt is when this holder began the last check, or ended a patient one, if the order passed it, or zero. checkedOn is the block of such a check by any holder.
	checkedAt time.Duration
	checkedOn order.BlockRef
	// newestAlone means that only one endpoint had that block, so another check of it may find more.
	newestAlone bool
	seconded    seconded
	// failures follows its failed rechecks, and starved means that the last may have failed for want of gas.
	failures evidence.Failures
	starved  bool
	// failedLimit, unless zero, is the gas limit with which its last answered trial failed.
	failedLimit uint64
	// lapse is a failed check that counts, on the block lapsedAt, which the store has yet to follow.
	lapse    *order.Failure
	lapsedAt uint64
	// noopAt puts off a no-op that signers have refused, and restUntil the next check. waitsPast does that until
	// another block, or until wasBehind is out of date.
	noopAt, restUntil time.Duration
	waitsPast         order.BlockRef
	wasBehind         bool
	displacement      displacement
	// vetted means that a relay has answered for its no-op, or for the attempt that this replaces.
	vetted bool
}

// New takes over a lane. State must be called next.
func New(cfg Config, world World) *Lane {
	l := &Lane{
		cfg: cfg, world: world, slots: map[order.Nonce]*openSlot{}, repair: repair{most: maxBatch},
		signing: newSigning(cfg.MaxCheckAge), broadcast: newBroadcast(&cfg.Profile),
		crossChecks: newCrossChecks(quota.Sweep), slotCrossChecks: newCrossChecks(quota.Send),
	}
	l.view = slot.View{Profile: &l.cfg.Profile, NoopGas: plainGas}
	return l
}

// SetPolicy puts reloaded rules in force.
func (l *Lane) SetPolicy(rules *policy.Rules) { l.cfg.Policy = rules }

// Step does whatever has become possible. Call it after any other method, when the head changes,
// and again after the delay that it returns.
func (l *Lane) Step(now time.Duration) time.Duration {
	l.now = now
	head, known := l.world.Head()
	if head.BlockRef != l.head.BlockRef {
		l.repair.hurry(now)
		l.noteHead(&head)
		l.headAt = now
	}
	l.head, l.current = head, known && head.Number >= l.floor
	l.abreast = known && head.Number+1 >= l.floor
	l.stamp, l.stamped = l.world.Stamp()
	l.notePrivacy()
	l.look()
	l.stepSendPing()
	l.followLine()
	l.repeatNoops()
	l.stepAgreement()
	l.stepBroadcast()
	l.stepSigning()
	l.stepRepair()
	l.fence.step(l)
	l.stepGuard()
	l.stepIntake()
	l.stepCrossChecks(&l.slotCrossChecks)
	l.stepCrossChecks(&l.crossChecks)
	switch {
	case len(l.intake.batches) > 0 || l.repair.job != nil || l.fence.job != nil || l.broadcast.active():
		return busyPeriod
	case len(l.slots) > 0:
		return min(max(l.repair.nextAt-now, busyPeriod), waitingPeriod)
	case l.fenceRoom() > 0 || l.intake.told.Room == 0:
		return waitingPeriod
	}
	return idlePeriod
}

// look brings the view up to date.
func (l *Lane) look() {
	v, b, rules := &l.view, &l.broadcast, l.cfg.Policy
	v.Now, v.Wall, v.Head, v.Mined, v.Next = l.now, l.stamp.Wall, l.head, l.state.Mined, l.state.Next
	v.Ceilings, v.Configured, v.MaxGas = rules.Ceilings.Lower(l.chain.Ceilings).Lower(l.state.Ceilings), rules.Ceilings, rules.MaxGas
	v.Answering, v.Pending, v.ShowsPool = b.answering && l.abreast && l.stamped, b.pending, b.showsPool
	v.TxGasCap, v.Consumed = rules.TxGasCap, l.consumed()
	v.Balance, v.Spare = saturated(&l.state.Balance), saturated(new(l.spare()))
	v.Overdrawn = l.reserved.Gt(&l.state.Balance)
	v.Share, v.Private, v.OnlySlow = l.share(), b.private, l.isOnlySlow()
	v.NoSigner, v.QuotaTime = l.signing.silence.lasts(l.now), l.quotaTime()
	v.Paused = l.state.ModeOn(&l.chain) == order.Paused
}

// window returns the most slots that may be unmined.
func (l *Lane) window() int { return cmp.Or(int(l.chain.Window), l.cfg.Profile.MaxInFlightPerSigner) }

// followLine has the line judge each block, and looks for a dropped transaction when one leaves the first slot out.
func (l *Lane) followLine() {
	if !l.following {
		if len(l.slots) < l.state.Unmined() || len(l.slots) > 0 && !l.stamped {
			return
		}
		l.following, l.repair.recheckedAt = true, l.now
		l.line.Resume(slices.Collect(l.openSlots), l.stall, &l.view)
	}
	var first *slot.Slot
	if s := l.slots[l.state.Mined]; s != nil {
		first = &s.Slot
	}
	if leftOut, slow := l.line.Follow(first, &l.view); leftOut {
		l.suspectDrop(slow)
		l.repair.hurry(l.now)
	}
	l.jam.Follow(&l.line, &l.view)
}

// State takes the next message of the journal's stream.
func (l *Lane) State(m *wire.LaneState, now time.Duration) {
	for nonce := l.state.Mined; nonce < min(m.Lane.Mined, l.state.Next); nonce++ {
		if s := l.slots[nonce]; s != nil {
			l.line.Mined(s.Order)
			l.reserved.Sub(&l.reserved, &s.cost)
			delete(l.slots, nonce)
			l.broadcast.silence, l.broadcast.setbacks = silence{}, 0 // Only the replies are lost.
		}
	}
	if m.Lane.Mined < l.state.Mined { // The pending nonce may count what a reorg has removed.
		l.broadcast.probeAt, l.broadcast.furthest = 0, m.Lane.Mined
	}
	l.now, l.state, l.chain, l.floor = now, m.Lane, m.Chain, m.Chain.Cursor.Number
	l.final = m.Chain.Final
	l.broadcast.mined(m.Lane.Mined)
	if l.view.Cursor != l.floor {
		l.repair.hurry(now)
	}
	l.view.Now, l.view.Cursor = now, l.floor
	l.noteSecret(m.MarkSecret)
	l.notePrices(m.Prices)
	if m.Progress != nil {
		l.forgetDisplacements(m.Progress.Stranded)
		l.view.Progress = *m.Progress
		if m.Progress.Previous != nil {
			l.line.Mined(m.Progress.Previous)
		}
		if m.Progress.Stall != nil {
			l.stall = *m.Progress.Stall
		}
	}
	for _, o := range m.Orders {
		l.learn(o)
	}
	if m.Probe {
		l.fence.probeUntil = now + probePatience
	}
	if m.Write != 0 {
		l.signing.silence.note(true, now)
		l.written(m.Write, m.Stale)
	}
}

func (l *Lane) notePrices(prices wire.Prices) {
	if prices != (wire.Prices{}) {
		l.view.Prices = prices
	}
}

// learn takes a slot that is new or has changed. It keeps one openSlot for as long as the nonce is unmined.
func (l *Lane) learn(o *order.Order) {
	if o.Failure != nil {
		l.repair.nextAt = 0
	}
	s := l.slots[o.Nonce]
	if s == nil {
		l.resendBehind(o.Nonce)
		s = &openSlot{}
		l.slots[o.Nonce] = s
		l.view.Ends[o.Spec.Priority] = max(l.view.Ends[o.Spec.Priority], o.Nonce+1)
	}
	refused, vetted := s.Complaint == chain.Cheap || s.Unanswered(), s.isVetted()
	if l.cfg.Profile.Replacement && s.Order != nil && s.Attempt.Kind != order.Noop {
		s.displacement = displacement{} // Nodes cannot have ignored a no-op that it did not have.
	}
	if !l.line.Take(&s.Slot, o, &l.view) {
		return
	}
	if refused {
		// The refusals were of the old attempt, so the new one does not wait out their back-off.
		l.broadcast.setbacks, l.broadcast.nextAt = 0, 0
	}
	l.reserved.Sub(&l.reserved, &s.cost)
	*s = openSlot{Slot: s.Slot, checkedAt: l.signing.checkedAt(s.Attempt), checkedOn: s.Attempt.Checked, displacement: s.displacement, vetted: vetted}
	s.newestAlone = s.Attempt.RestsOn() != s.Attempt.Checked
	s.cost = l.cost(order.NewTx(o.Slot(), s.Attempt.Kind, o.Call(), s.Attempt.Fees))
	l.reserved.Add(&l.reserved, &s.cost)
	l.broadcast.offer(o.Nonce)
}

// unmined visits the slots from a nonce on, in order.
func (l *Lane) unmined(from order.Nonce) func(yield func(*openSlot) bool) {
	return func(yield func(*openSlot) bool) {
		for nonce := max(from, l.state.Mined); nonce < l.state.Next; nonce++ {
			if s := l.slots[nonce]; s != nil && !yield(s) {
				return
			}
		}
	}
}

// openSlots visits them all, as package slot sees them.
func (l *Lane) openSlots(yield func(*slot.Slot) bool) {
	l.unmined(l.state.Mined)(func(s *openSlot) bool { return yield(&s.Slot) })
}

// Answered takes the answers to a Read or a Confirm.
func (l *Lane) Answered(id uint64, answers []chain.Answer, now time.Duration) {
	l.now = now
	if l.intake.fetched(id, answers, now) || l.noteGuard(id, answers) {
		return
	}
	if id == l.agreement.id {
		l.agreed(answers)
		return
	}
	l.noteMarkPrice(id, answers)
	l.noteSurcharge(id, answers)
	if id != l.crossChecks.id && id != l.slotCrossChecks.id {
		l.reads.heard(answers, now)
	}
	if j := l.intake.job; j != nil && j.id == id && j.carrying != nil {
		j.carrying.checked(answers)
	} else if j != nil && j.id == id {
		j.onceServed(func() { l.checked(j, answers) })
	} else if j := l.repair.job; j != nil && j.id == id {
		l.noteLink(j, answers)
		j.onceServed(func() { l.rechecked(j, answers) })
	} else if j := l.fence.job; j != nil && j.id == id {
		l.fence.priced(l, answers)
	}
	switch id {
	case l.crossChecks.id:
		l.heard(&l.crossChecks, answers)
	case l.slotCrossChecks.id:
		l.heard(&l.slotCrossChecks, answers)
	case l.checkPing.id:
		l.checkPinged(answers)
	}
}

// nextID keeps up with the clock. After an election the holder makes a new Lane in the same epoch, and
// a signer's refusal of an earlier Lane's write must match none of this one's.
func (l *Lane) nextID() uint64 {
	l.lastID = max(l.lastID+1, uint64(l.now))
	return l.lastID
}
