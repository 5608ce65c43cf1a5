package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALeaderWhoseStateIsDisputedServesNothingUntilThatEnds(t *testing.T) {
	s := startedShard(t)
	s.submit("before", 1)
	work := s.work()
	s.Dispute(true)
	s.sign(work)
	s.submit("during", 1)
	if signed := s.journaled(t); signed != 0 || s.ledger.Order("during0") != nil {
		t.Fatalf("%d signatures were logged, and the counts are %v", signed, s.ledger.Counts())
	}
	before := s.ledger.Applied()
	s.Dispute(true)
	if s.pass(t, 10*time.Millisecond); s.ledger.Applied() == before {
		t.Error("it gives the stores no new entry to compare")
	}
	s.Dispute(false)
	s.sign(work)
	s.request(wire.Request{Overview: true})
	if signed := s.journaled(t); signed != 1 || s.ledger.Order("during0").State != order.Queued {
		t.Errorf("afterwards %d signatures were logged, and the counts are %v", signed, s.ledger.Counts())
	}
}
