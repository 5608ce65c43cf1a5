package schedule

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAnOrderThatWaitedForAKeeperGoesFirstOnceOneIsBack(t *testing.T) {
	r := newGuardedRig(2)
	keeper, urgent := r.queue.lanes[0], guarded
	r.queue.lanes[1].Treasury, urgent.Priority = true, order.Urgent
	r.Ready(keeper, &wire.Ready{Guard: guard, Health: wire.ChainUnreachable}, r.clock)
	r.flood("urgent", 1, urgent)
	if keys := keysOf(r.sign()); len(keys) > 0 {
		t.Fatalf("with no keeper it signed %v", keys)
	}
	r.tell(keeper, wire.Ready{})
	r.flood("later", 1, guarded)
	if keys := keysOf(r.sign()); !slices.Equal(keys, []string{"{urgent}0", "{later}0"}) {
		t.Errorf("it signed %v", keys)
	}
}
