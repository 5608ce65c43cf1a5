package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A call that gets no known answer may have met an outage, or a refusal in words that we do not know. One rule tells them apart:
// the less that nodes show of passing new transactions on, the longer the call is kept. With proof it has the usual patience.
// Without, its own no-op is the only test left, and since that ends the order it comes late, and on one lane first.

// finding is what nodes have shown while they refused a call.
type finding uint8

const (
	// outage means that they answer for nothing.
	outage finding = iota
	// erratic means that new transactions get through only now and then, so the call may too.
	erratic
	// knowMined means that they answer for a mined transaction, and refuse the probe as they do the call.
	knowMined
	// checkNonces means that they say that the probe's nonce is ahead, or, where there can be no probe, answer for another.
	checkNonces
	// takeProbe means that they have just taken the probe, so proof is on its way.
	takeProbe
	// passOn is that proof.
	passOn
)

// Step is what a lane does next about a refused call.
type Step uint8

// The steps.
const (
	// Compare only goes on with the Inquiry.
	Compare Step = iota
	// ChangeHolder comes before other lanes count, since those may have other nodes.
	ChangeHolder
	// AskWitness asks for another lane's transaction.
	AskWitness
	// AskTest also asks for leave to sign the call's no-op, should no lane be free.
	AskTest
	// AskLoneTest is that where no block comes. Any other lane that waits too then shows a halt.
	AskLoneTest
)

// tryHolders is how long the leader has for ChangeHolder.
const tryHolders = 12 * time.Second

// Step returns what to do about the first call, which nodes refuse.
func (q *Inquiry) Step(s *Slot, l *Line, v *View) Step {
	found, waited := q.finding(s, v), l.suspectFor(v)
	switch {
	case found == outage || found >= takeProbe:
		return Compare
	case waited < tryHolders:
		return ChangeHolder
	case found == erratic || !l.testIsDue(found, v):
		return AskWitness
	case l.blocksKeepComing(v):
		return AskTest
	case v.mayIdle() && !s.Hangs: // A sequencer that has halted may hold a call, and still answer for the rest.
		return AskLoneTest
	}
	return AskWitness
}

func (q *Inquiry) finding(s *Slot, v *View) finding {
	switch p := &q.evidence; {
	case s.Ignored || q.proven(v):
		return passOn
	case !s.Suspect:
		return outage
	case p.probeSaid == chain.Acknowledged:
		return takeProbe
	case !p.hasProbe || p.probeSaid == chain.NonceGap && p.alike >= steady:
		return checkNonces
	case p.alike >= steady && !p.lucky:
		return knowMined
	}
	return erratic
}

// testIsDue reports whether the first call has been kept for as long as leaves its no-op, and those of other lanes, two blocks
// within the promise. Nodes that check nonces get less, so that there is time for the calls behind it too.
func (l *Line) testIsDue(found finding, v *View) bool {
	const late, last = 45 * time.Second, 51 * time.Second
	moment, waited := late, l.suspectFor(v)
	if found == knowMined {
		moment = last
	}
	twoLeft := v.slowBlocks() && v.blockTimes(above(v.Cursor, l.since)+3) > promise
	return waited >= patience && (twoLeft || waited >= min(moment, promise-2*v.Profile.BlockTime))
}
