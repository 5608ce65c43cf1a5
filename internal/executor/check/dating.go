package check

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A signed price names the time at which it was made. A call that reverts now, and passes on the same state at that time,
// has a price that is too old or too new. The times are only guesses, so nothing follows unless a call passes at one.

const (
	// A time counts if it is between nearSeconds and farSeconds from the block's. The nearest maxTimes are tried.
	nearSeconds, farSeconds, maxTimes = 2, 7 * 24 * 60 * 60, 4
	// datingTries is how often they are tried while some get no answer, as on a node that cannot change a call's time.
	datingTries = 3
)

// dating is an inquiry's experiment with those times.
type dating struct {
	// now is the timestamp of the block on which the check failed.
	now   uint64
	times []uint64
	tries int
	// nextAt is when the next try is due, and out has the reads of the last.
	nextAt time.Duration
	out    []datedRun
}

// datedRun has the indexes of a call's answers at its block's time, and at another.
type datedRun struct {
	now, then int
	time      uint64
}

// namedTimes returns what some bytes may hold as big-endian Unix time, in seconds, milliseconds or microseconds.
func namedTimes(data []byte, now uint64) (times []uint64) {
	distance := func(at uint64) uint64 { return max(at, now) - min(at, now) }
	padded := slices.Concat(make([]byte, 4), data)
	for end := 8; end <= len(padded); end++ {
		number := binary.BigEndian.Uint64(padded[end-8:])
		for _, at := range []uint64{number % (1 << 32), number % (1 << 48) / 1e3, number / 1e6} {
			if at != 0 && distance(at) <= farSeconds {
				times = append(times, at)
			}
		}
	}
	// Beside a time that has come, a later one is an expiry. An order that is only too early for its own terms would pass then.
	come := slices.ContainsFunc(times, func(at uint64) bool { return at <= now+nearSeconds })
	times = slices.DeleteFunc(times, func(at uint64) bool { return distance(at) <= nearSeconds || come && at > now })
	slices.SortFunc(times, func(a, b uint64) int { return cmp.Compare(distance(a), distance(b)) })
	times = slices.Compact(times)
	return times[:min(len(times), maxTimes)]
}

// AskDated is Ask for the runs at other times. They need a plan of their own, since a gateway may refuse a whole request for one.
func (q *Inquiry) AskDated(p *Plan, now time.Duration) bool {
	d := &q.dating
	if len(d.times) == 0 || d.tries == datingTries || now < d.nextAt {
		return false
	}
	d.tries, d.nextAt = d.tries+1, now+rerunPeriod
	for _, query := range q.suspectCalls() {
		plain := p.Add(query)
		for _, query.Time = range d.times {
			d.out = append(d.out, datedRun{plain, p.Add(query), query.Time})
		}
	}
	return len(d.out) > 0
}

// suspectCalls returns those of the order's calls that may have given its revert, with the bytes that they had.
func (q *Inquiry) suspectCalls() (calls []chain.Query) {
	spec, whole := q.item.Spec, withBytes(q.item.Spec, q.fetched)
	if q.Finding.Failure.Reason == order.SimulationReverted {
		return []chain.Query{{Kind: chain.Call, From: q.signer, Call: whole.Call, Gas: spec.GasLimit}}
	}
	add := func(given, pinned *order.Condition) {
		if given != nil && given.Probe.Append != nil && *given.Probe.Append == q.feed {
			calls = append(calls, ProbeQuery(&pinned.Probe))
		}
	}
	for i := range spec.Preconditions {
		add(&spec.Preconditions[i], &whole.Preconditions[i])
	}
	add(spec.Trigger, whole.Trigger)
	return calls
}

// heard returns what the answers show to be wrong with the source, or "".
func (d *dating) heard(answers []chain.Answer) (fault string) {
	settled := true
	for _, run := range d.out {
		now, then := &answers[run.now], &answers[run.then]
		switch {
		case now.Status != chain.Reverted || then.Status != chain.Answered:
			settled = settled && (now.Status == chain.Answered || then.Limit == chain.FailsThen)
		case run.time < d.now:
			fault = fmt.Sprintf("gives bytes that the contract took %d s ago, and no longer does", d.now-run.time)
		default:
			fault = fmt.Sprintf("gives bytes that the contract takes only %d s later", run.time-d.now)
		}
	}
	if d.out = nil; settled {
		d.times = nil
	}
	return fault
}
