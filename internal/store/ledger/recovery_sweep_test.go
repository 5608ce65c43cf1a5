package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) rest(count int) {
	for from := 0; from < count; from += 1000 {
		batch := make([]ledger.Submission, 1000)
		for i := range batch {
			batch[i].Spec = spec(fmt.Sprint("resting-", from+i), func(s *order.Spec) {
				s.NotBefore, s.ExpiresAt, s.Call.Data = r.now.Add(time.Hour), r.now.Add(100*time.Hour), fmt.Appendf(nil, "%164d", from+i)
			})
		}
		r.do(ledger.Op{Submit: batch})
	}
}

// spread applies an operation and the work that it leaves, and returns the most orders that one command changed.
func (r *rig) spread(op ledger.Op) (most int, longest time.Duration) {
	for ops := []ledger.Op{op}; ops != nil || r.HasWork(r.now); ops = nil {
		began := time.Now()
		_, changes := r.Apply(r.Applied()+1, &ledger.Command{Time: r.now, Ops: ops})
		most, longest = max(most, len(changes)), max(longest, time.Since(began))
	}
	return most, longest
}

func recoverOp(step wire.Recover) ledger.Op {
	step.Lanes = fencedLanes
	return ledger.Op{Recover: &step}
}

func TestNoStepOfARecoveryChangesEveryOrderAtOnce(t *testing.T) {
	const count, bound = 20_000, 10_000
	run(t, func(r *rig) {
		if r.restarts {
			return
		}
		r.rest(count)
		for i, op := range []ledger.Op{ledger.BeginRecovery("restored", r.now, 0), recoverOp(wire.Recover{Resume: true}), recoverOp(wire.Recover{Release: new("")})} {
			if i == 1 {
				r.fence()
			}
			if most, _ := r.spread(op); most == 0 || most > bound || r.Recovery(fencedLanes).Held != []int{count, count, 0}[i] {
				r.Fatalf("step %d changed %d orders at once, and leaves %+v", i, most, r.Recovery(fencedLanes))
			}
		}
	})
}

func TestAnOrderThatTheRecoveryHasYetToHoldCannotEndOrBeFreed(t *testing.T) {
	run(t, func(r *rig) {
		r.rest(17_000)
		keys := []string{"cancelled", "expired", "checked", "replayed"}
		for _, key := range keys {
			r.submit(spec(key), wire.Saved)
		}
		r.now = r.now.Add(time.Hour + time.Second)
		ruling := ledger.Ruling{Order: r.Order("checked").ID, Failure: order.Failure{Reason: order.PreconditionFailed}}
		outcomes, _ := r.Apply(r.Applied()+1, &ledger.Command{Time: r.now, Ops: []ledger.Op{
			ledger.BeginRecovery("restored", r.now, 0), {Rulings: []ledger.Ruling{ruling}}, {Cancel: []string{"cancelled"}},
		}})
		if status := outcomes[2].Results[0].Status; status != wire.MayExecute || r.Recovery(fencedLanes).Held != 17_003 {
			r.Fatalf("the cancellation gets %d, and it stands at %+v", status, r.Recovery(fencedLanes))
		}
		r.submit(spec("replayed"), wire.Overloaded)
		r.fence()
		r.submit(spec("replayed"), wire.AlreadySaved)
		r.expect("cancelled", order.Waiting, order.Cancelled)
		for _, key := range keys[1:] {
			r.expect(key, order.Waiting, "")
		}
		r.endRecovery("")
		r.spread(ledger.Op{})
		r.expect("cancelled", order.Failed, order.Cancelled)
	})
}

func TestAFencesNoopsAreNoFailedOrders(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		if r.fence(); r.Counts() != [order.Failed + 1]uint64{} {
			r.Errorf("it counts %v", r.Counts())
		}
	})
}

// BenchmarkRecoveryOfAMillion reports how long each step keeps the state machine from other work.
func BenchmarkRecoveryOfAMillion(b *testing.B) {
	for b.Loop() {
		r := newRig(b, ledger.Format, false)
		r.rest(1_000_000)
		report := func(name string, op ledger.Op) {
			_, longest := r.spread(op)
			b.ReportMetric(longest.Seconds()*1000, name+"-ms")
		}
		report("begin", ledger.BeginRecovery("restored", r.now, 0))
		hash := r.ranOutside(spec("lost"))
		r.fence()
		began := time.Now()
		r.ListOutside(&wire.ListOutside{})
		b.ReportMetric(time.Since(began).Seconds()*1000, "page-ms")
		r.adopt("lost", hash, "")
		report("resume", recoverOp(wire.Recover{Resume: true}))
		report("release", recoverOp(wire.Recover{Release: new("")}))
	}
}
