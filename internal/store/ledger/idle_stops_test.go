package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 964. The letters are what befalls a signed stop: its Revert, a Suspension, the Lift that cancels, Finality, a Price that fires it,
// a reorg that Undoes the revert, and a lift that lets it Go.
func TestALiftTakesAStopThatRevertedOnlyIfItHasBeenDueSince(t *testing.T) {
	for steps, spared := range map[string]bool{
		"RSFL": true, "RSLF": true, "RPSFL": true, "RPSLF": true, "RSLPF": true, "RSLSLF": true, "RSLSPGF": true,
		"RSPFL": false, "RSPLF": false, "RSFPL": false, "RSLPSPLF": false, "RSPLSPGF": false,
		"SRFL": false, "SRLF": false, "SLRF": false, "RSURFL": false, "RSLURF": false,
		"SRGSLF": true, "SRGSFL": true, "RSPGSLF": true, "SRGSLPF": true, "SRGSPLF": false, "SRGSPGSPLF": false, "SRLSLF": false, "RSPLSGF": false,
	} {
		t.Run(steps, func(t *testing.T) {
			run(t, func(r *rig) {
				r.submit(spec("stop", stopAtFive, func(s *order.Spec) { s.RetryReverts = 1 }), wire.Saved)
				r.fall()
				call := r.sign(laneA, "stop", order.Original)
				call.Reverted = true
				var lift *wire.Lift
				for _, step := range steps {
					switch step {
					case 'R':
						r.mine(call)
					case 'S':
						lift = r.suspend(order.Suspension{Name: "all"})
					case 'L':
						r.liftAndCancel(lift, "")
					case 'G':
						r.operate(ledger.Op{Lift: lift}, "")
					case 'F':
						r.finalize()
					case 'P':
						r.fall()
					case 'U':
						r.mineAt(r.Chain(1).Cursor.Number)
					}
				}
				if o := r.Order("stop"); o.Ended() == spared || (o.CancelledBy == "") != spared {
					r.Fatalf("it is %s, and cancelled by %q", o.State, o.CancelledBy)
				}
				if r.fall(); spared {
					r.expect("stop", order.Queued, "")
				}
				if probes := r.ListProbes(1, func(*order.Probe) bool { return true }); len(probes) != 0 {
					r.Error("its trigger is still read")
				}
			})
		})
	}
}

func TestOpenBug964ALiftSparesEveryStopThatRevertedBeforeItsSuspension(t *testing.T) {
	knownbug.Expect(t, 964, "the lift has taken it")
	r := newRig(t, ledger.Format, false)
	const stops = 10_001
	var submissions []ledger.Submission
	for i := range stops {
		submissions = append(submissions, ledger.Submission{Spec: spec(fmt.Sprint(i), stopAtFive, func(s *order.Spec) { s.RetryReverts = 1 })})
	}
	r.do(ledger.Op{Submit: submissions})
	for r.fall(); r.Order(fmt.Sprint(stops-1)).State != order.Queued; {
		r.fall()
	}
	var calls []wire.Receipt
	for i := range stops {
		calls = append(calls, r.sign(laneA, fmt.Sprint(i), order.Original))
		calls[i].Reverted = true
	}
	r.mine(calls...)
	r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
	for r.finalize(); r.Order(fmt.Sprint(stops-1)).State == order.Included; {
		r.pass(0)
	}
	for i := range stops {
		if r.Order(fmt.Sprint(i)).Ended() {
			t.Fatal("the lift has taken it")
		}
	}
}

func TestOpenBug964ALiftSparesAStopThatRevertsAgainAfterAReorg(t *testing.T) {
	knownbug.Expect(t, 964, "the lift has taken it")
	r := newRig(t, ledger.Format, false)
	r.submit(spec("stop", stopAtFive, func(s *order.Spec) { s.RetryReverts = 1 }), wire.Saved)
	r.fall()
	call := r.sign(laneA, "stop", order.Original)
	call.Reverted = true
	r.mine(call)
	r.liftAndCancel(r.suspend(order.Suspension{Name: "all"}), "")
	r.mineAt(r.Chain(1).Cursor.Number)
	r.mine(call)
	if r.finalize(); r.Order("stop").Ended() {
		t.Error("the lift has taken it")
	}
}
