package chain

import "time"

// Series is calls to run one after another, each alone in a block that is not yet made.
type Series struct {
	Calls []Query
	// Start is the next block's timestamp. Each later one is a second on.
	Start uint64
	// BlockGas is the most that a block holds.
	BlockGas uint64
	// BaseFee is that of each block, and at most any call's price. A state override lets each sender pay.
	BaseFee uint64
	// Ample means that its calls must have at least their gas, where others must have at most that.
	Ample bool
	// AllGas is that of its trial's ample run. A node that would give a call less makes neither run.
	AllGas uint64
	// Capped means that no run may have more gas than a transaction can, so nothing is added to measure it.
	Capped bool
}

// Run is what one call of a Series did.
type Run struct {
	Succeeded bool
	GasUsed   uint64
	// Floored means that it may have been charged for its data alone, so its gas does not show what it did.
	Floored bool
}

// Voice is one endpoint's run of a series' first call. Source tells the endpoints apart, and one endpoint's blocks.
type Voice struct {
	Source int
	Run
	// Records stand in place of Run for a carrier.
	Records string
}

// NextTime returns the timestamp to expect of the block after one with this timestamp.
func (p *Profile) NextTime(timestamp uint64) uint64 {
	return timestamp + uint64(max(p.BlockTime/time.Second, 1))
}

// ComingTime is NextTime for a transaction that is sent now, after any slots that were missed.
// A head that is current though it looks older than MaxHeadAge shows nothing of those.
func (p *Profile) ComingTime(timestamp uint64, now time.Time) uint64 {
	next := p.NextTime(timestamp)
	if now.Sub(time.Unix(int64(timestamp), 0)) > p.MaxHeadAge {
		return next
	}
	for int64(next) < now.Unix() {
		next = p.NextTime(next)
	}
	return next
}

// TimeOverride names what an endpoint needs for a Query with a Time.
const TimeOverride = "a block override of the time in eth_call"

// Limit is what kept one node from answering. Another node may not have it.
type Limit uint8

// The limits.
const (
	// OutOfGas means that the call needs more gas than it had. A node may silently give it less than was asked.
	OutOfGas Limit = iota + 1
	// NoMethod means that the node does not serve such queries.
	NoMethod
	// BadSeries means that the node would not run a series, whether for a fault of its own or an invalid call.
	BadSeries
	// LowCap means that the node gives a simulation less gas than a carrier's NeedsCap.
	LowCap
)
