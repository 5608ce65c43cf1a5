package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALaneGetsNoOrderUntilTheBackupHoldsItsStart(t *testing.T) {
	var saved uint64
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, backup: func() (uint64, bool) { return saved, true }}
	s.restart(t)
	saved = s.ledger.Applied() // It has the lane, and not its first nonce.
	s.receive(t, story()[0])
	s.submit("a", 1)
	s.receive(t, story()[2])
	handedOut := func() bool {
		return slices.ContainsFunc(s.executor.heard, func(m *wire.Message) bool { return m.Work != nil })
	}
	if handedOut() {
		t.Fatal("an order is handed out")
	}
	saved = s.ledger.Applied()
	s.receive(t, story()[2])
	if !handedOut() {
		t.Fatal("the order waits on")
	}
	saved = 0
	s.save()
	s.restart(t)
	if s.pass(t, time.Second); s.ledger.Lanes()[0].Key != order.Usable {
		t.Error("a backup that stops later takes the lane away")
	}
}
