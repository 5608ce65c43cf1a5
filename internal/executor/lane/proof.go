package lane

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Nodes pass new transactions on if enoughPassed have got through while a call was refused: attempts of the lane's probe that
// a pool took, or other lanes' transactions that were mined in a row. Where neither can be had, the leader lets one lane
// of the chain find out with its call's own no-op.

// enoughPassed is more than one because sends may get through by luck, and a pool then says "already known" for ever.
const enoughPassed = 5

// steadyGaps is how often in a row nodes must have said that the probe's nonce is ahead, for that to be no luck either.
const steadyGaps = 3

// proof is what shows that to a lane. It holds for the slots below a nonce, until a call that was refused gets through after all.
type proof struct {
	below   order.Nonce
	refused *openSlot
	// taken counts the probe's attempts, of which lastTaken was the last.
	taken     int
	lastTaken common.Hash
	// witnesses counts other lanes' transactions. The next must be signed on the block from or later, and be mined soon after fromAt.
	witnesses int
	from      uint64
	fromAt    time.Duration
	// tested is the call whose no-op is the test.
	tested *openSlot
}

func (l *Lane) proven() bool {
	p := &l.comparison.proof
	return p.taken >= enoughPassed || p.witnesses >= min(enoughPassed, l.view.BlocksToSpare()) || p.tested != nil && p.tested.Order.Nonce < l.state.Mined
}

// followProof drops a proof that is out of date, and counts witnesses.
func (l *Lane) followProof() {
	p := &l.comparison.proof
	if s := p.refused; l.state.Mined >= p.below || s != nil && s.Attempt.Kind != order.Noop && (s.Sent || s.Order.Nonce < l.state.Mined) {
		*p = proof{}
	}
	first := l.refusedCall()
	if first == nil || l.proven() {
		return
	}
	if p.below = l.state.Next; first.Ignored && p.tested == nil { // An earlier holder had the proof.
		p.taken = enoughPassed
		return
	}
	switch {
	case !first.Suspect || !l.line.TriedHolders(&l.view) || l.now-p.fromAt > slot.ProbePeriod+2*l.cfg.Profile.BlockTime:
		p.witnesses = 0
	case slices.Max(l.view.Progress.Served[:]) >= p.from:
		p.witnesses++
	default:
		return
	}
	p.from, p.fromAt = max(l.head.Number, slices.Max(l.view.Progress.Served[:])+1), l.now
}

// probeTaken counts an attempt once, and asks for another if more are needed. Without replacement it can have no other, and each send counts.
func (l *Lane) probeTaken(probe sentTx) {
	p := &l.comparison.proof
	replaces := l.cfg.Profile.Replacement
	if p.lastTaken != probe.offered.Hash || !replaces {
		p.lastTaken, p.taken = probe.offered.Hash, p.taken+1
	}
	if replaces && probe.Attempt == probe.offered && !l.proven() {
		probe.Renew = true
		l.repair.hurry(l.now)
	}
}

// lacksProof reports whether the first call is a suspect, and nothing has shown that this holder's nodes pass anything on.
func (l *Lane) lacksProof() bool {
	s := l.refusedCall()
	return s != nil && s.Suspect && !s.Ignored && !l.proven() && l.comparison.probeSaid != chain.Acknowledged
}

// wantsOtherHolder comes before wantsWitness, since other lanes may have other nodes.
func (l *Lane) wantsOtherHolder() bool { return l.lacksProof() && !l.line.TriedHolders(&l.view) }

func (l *Lane) wantsWitness() bool { return l.lacksProof() && l.line.TriedHolders(&l.view) }

// wantsOwnTest reports whether only its own no-op can still clear the first call in time. If nodes refuse a probe, they would refuse that too.
func (l *Lane) wantsOwnTest() bool {
	return l.wantsWitness() && l.line.LongSuspect(&l.view) && (l.lastProbe() == nil || l.comparison.gaps >= steadyGaps)
}

// askForProof asks the leader for another lane's transaction, or for leave to do without.
func (l *Lane) askForProof() {
	if c := &l.comparison; l.now >= c.askAt && len(l.intake.batches) == 0 && len(l.intake.done) == 0 && l.wantsWitness() {
		told := l.intake.told
		c.askAt, told.Verdicts, told.Stall, told.WantsBlock, told.WantsOwnTest = l.now+comparePeriod, nil, nil, true, l.wantsOwnTest()
		l.world.Ready(&told)
	}
}

// ownTest takes that leave.
func (l *Lane) ownTest() {
	if s := l.refusedCall(); l.wantsOwnTest() {
		l.comparison.proof.tested, s.Ignored = s, true
	}
}
