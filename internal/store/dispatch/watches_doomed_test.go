package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 971.
func TestADoomedRunsSubjectIsAskedAbout(t *testing.T) {
	for _, elects := range []bool{false, true} {
		s, second := newWatchedShard(t), order.RunKey(stops.Name, trader, 2)
		s.resolve(owed(trader, "", nil))
		s.expectHanded(itsRun)
		signed := original(secret, s.batch.Items[0].Order, s.batch.Items[0].Spec, 0)
		s.Receive(s.signer, &wire.Message{Journal: &wire.Journal{Lane: lane, Epoch: 1, Write: 1, Stamp: s.batch.Stamp, Checked: block(2).Ref, Txs: []wire.Signed{signed}}}, s.now)
		s.wait(100 * time.Millisecond)
		ready := func(verdicts ...wire.Verdict) {
			s.Receive(s.executor, &wire.Message{Ready: &wire.Ready{Lane: lane, Epoch: 1, Batch: s.batch.Batch, Room: 256, Verdicts: verdicts}}, s.now)
		}
		ready()
		s.show(block(3, wire.Receipt{Signer: lane.Signer, Hash: signed.Hash}), 1, false)
		s.resolve(nextVersion())
		s.expectHanded(itsRun, second)
		failed := wire.Verdict{Order: s.batch.Items[0].Order, Block: 3, Support: wire.Confirmed, Failure: order.Failure{Reason: order.PreconditionFailed}}
		ready(failed)
		s.expectDue(100*time.Millisecond, true)
		if elects {
			s.save()
			s.restart(t)
			s.expectDue(time.Second, false)
		}
		s.resolve(nextVersion())
		if s.wait(100 * time.Millisecond); s.ledger.Order(second).Spec.Revision != 1 {
			t.Fatalf("the run is %+v", s.ledger.Order(second))
		}
	}
}
