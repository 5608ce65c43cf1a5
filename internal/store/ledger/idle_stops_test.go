package ledger_test

import (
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

func TestOpenBug964ALiftSparesAStopThatRevertedUnderAnEarlierSuspension(t *testing.T) {
	knownbug.Expect(t, 964, "the second lift has taken it")
	r := newRig(t, ledger.Format, false)
	r.submit(spec("stop", stopAtFive, func(s *order.Spec) { s.RetryReverts = 1 }), wire.Saved)
	r.fall()
	call := r.sign(laneA, "stop", order.Original)
	call.Reverted = true
	first := r.suspend(order.Suspension{Name: "first"})
	r.mine(call)
	r.operate(ledger.Op{Lift: first}, "")
	r.liftAndCancel(r.suspend(order.Suspension{Name: "second"}), "")
	if r.finalize(); r.Order("stop").Ended() {
		t.Error("the second lift has taken it")
	}
}
