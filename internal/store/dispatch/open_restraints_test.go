package dispatch_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug14ALostPauseOfALaneThatIsNewerThanTheKeptStateComesBack(t *testing.T) {
	knownbug.Expect(t, 14)
	newer := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{0xee}}
	s := startedShard(t)
	s.save()
	s.witnesses = &witness.Panel{Expected: []string{"signer"}, Sign: func(*wire.Commit) {}}
	s.restart(t)
	lost := wire.Commit{TermID: 9, Index: 900, Restraints: []wire.Restraint{{Lane: lane, Mode: order.Paused}, {Lane: newer, Mode: order.Paused}}}
	s.witnesses.Hear(pki.Identity{Name: "signer", Role: pki.Signer}, lost, s.now.Monotonic)
	for range 3 {
		s.pass(t, time.Second)
	}
	// A leader proposes this once it has compared the nodes' files.
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Time: s.now.Wall, Ops: []ledger.Op{{AddLanes: []order.LaneID{newer}}}})
	for range 3 {
		s.pass(t, time.Second)
	}
	for _, ln := range s.ledger.Lanes() {
		if ln.Mode != order.Paused {
			t.Errorf("lane %s is %s", ln.ID, ln.Mode)
		}
	}
}
