package schedule

import "time"

const (
	// ranError is how far a round trip may be off. It keeps a small batch from showing a great speed.
	ranError = 5 * time.Millisecond
	// A best speed is forgotten over bestMemory batches. The usual one spans usualMemory, which between them reach each of three providers.
	bestMemory, usualMemory = 256, 3
)

// runs is how fast the providers have run the checks of carriers. Speeds are in gas a second.
type runs struct {
	best float64
	// gas and seconds are sums over the last batches, in which the older count less.
	gas, seconds float64
}

// add takes a batch that ran for so long, and returns how much of that it queued. Only the signed part of its gas is sure to have run.
func (r *runs) add(gas, signed float64, ran time.Duration) (queued time.Duration) {
	seconds := (ran + ranError).Seconds()
	r.best = max(r.best-r.best/bestMemory, gas*signed/seconds, 1)
	r.gas, r.seconds = r.gas-r.gas/usualMemory+gas*signed, r.seconds-r.seconds/usualMemory+seconds
	return time.Duration(max(seconds-gas/r.best, 0) * float64(time.Second))
}

// usualSpeed is slowed by queues. It is zero while unknown.
func (r *runs) usualSpeed() float64 { return r.gas / max(r.seconds, ranError.Seconds()) }
