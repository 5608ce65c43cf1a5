package ledger_test

import (
	"fmt"
	"iter"
	"math"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) submitMany(count int, build func(i int) *order.Spec) {
	submissions := make([]ledger.Submission, count)
	for i := range submissions {
		submissions[i].Spec = build(i)
	}
	r.do(ledger.Op{Submit: submissions})
}

func TestALargeSetIsSupersededOverSeveralCommands(t *testing.T) {
	run(t, func(r *rig) {
		const members = 20_000
		r.submitMany(members, func(i int) *order.Spec { return spec(fmt.Sprint("{t}", i), inSet("all")) })
		r.mine(r.sign(laneA, "{t}0", order.Original))
		r.finalize()
		if failed := r.Counts()[order.Failed]; failed == 0 || failed > members/2 {
			r.Fatalf("one command has ended %d", failed)
		}
		r.journal(r.write(laneA, "{t}19998", order.Original), ledger.ErrGroup)
		r.submit(spec("{t}19999", revisedOnce), wire.TooLate)
		for r.HasWork(r.now) {
			r.pass(0)
		}
		if failed := r.Counts()[order.Failed]; failed != members-1 {
			r.Fatalf("%d have ended", failed)
		}
	})
}

// countingDisk counts the keys that scans visit.
type countingDisk struct {
	ledger.Disk
	visited int
}

func (d *countingDisk) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range d.Disk.Scan(lo, hi) {
			if d.visited++; !yield(key, value) {
				return
			}
		}
	}
}

func TestAPageOfALargeTagDoesNotReadItsWholeHistory(t *testing.T) {
	const ended = 30_000
	r := newRig(t, ledger.Format, false)
	var keys []string
	for i := range ended {
		keys = append(keys, fmt.Sprint("{t}", i), fmt.Sprint("{other}", i%100))
	}
	r.do(ledger.Op{Cancel: keys})
	r.save()
	list, found := &wire.List{State: order.Failed, Prefix: "{t}", Before: math.MaxUint64, Limit: ledger.MaxPage}, 0
	for more := true; more; {
		disk := &countingDisk{Disk: r.disk}
		page := ledger.Scan(disk, &wire.Request{List: list})
		if disk.visited > ended/2 {
			t.Fatalf("a page has visited %d keys", disk.visited)
		}
		found, more, list.Before = found+len(page.Orders), page.More, order.ID(page.Cursor)
	}
	if found != ended {
		t.Fatalf("it lists %d", found)
	}
}

func TestAStopRestsAgainThoughOthersHaveTakenItsTriggersPlace(t *testing.T) {
	run(t, func(r *rig) {
		watching := func(i int) func(*order.Spec) {
			return func(s *order.Spec) {
				s.Trigger = &order.Condition{Probe: order.Probe{Data: fmt.Append(nil, i)}, Op: order.Eq}
			}
		}
		stop := spec("stop", rearms(1), watching(-1))
		r.submit(stop, wire.Saved)
		r.observe(wire.Observation{At: r.Chain(1).Cursor, Readings: []wire.Reading{{Probe: stop.Trigger.Probe.Digest()}}})
		_, noop := r.giveUp("stop", order.PreconditionFailed)
		r.submitMany(120_000, func(i int) *order.Spec { return spec(fmt.Sprint(i), watching(i)) })
		r.mine(noop)
		r.finalize()
		r.expect("stop", order.Waiting, "")
		r.submit(spec("one more", watching(-2)), wire.Overloaded)
	})
}

func TestARevisionKeepsTheDefaultDeadline(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("plain"), wire.Saved)
		r.submit(spec("timed", func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Hour) }), wire.Saved)
		r.pass(59 * time.Minute)
		r.submit(spec("plain", revisedOnce), wire.Saved)
		r.submit(spec("timed", revisedOnce), wire.Saved)
		r.pass(2 * time.Minute)
		r.expect("plain", order.Failed, order.Expired)
		r.expect("timed", order.Queued, "")
	})
}
