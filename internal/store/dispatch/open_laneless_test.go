package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The kept state is of version 4. The lost history was raised and added a key, as its witness knows. No file lists that key any more.
func TestOpenBug114ARecoveryAtVersion4NamesAKeyThatNoFileLists(t *testing.T) {
	knownbug.Expect(t, 114)
	newer := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{0xee}}
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}
	s.atVersion3()
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 4}}})
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900, Starts: []order.Slot{{Lane: newer}}})
	view := s.answer(t, wire.Request{Recover: &wire.Recover{}}).Recovery
	if !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane == newer && ln.Unwatched != "" }) {
		t.Errorf("its orders would run again, since the recovery is %+v", view)
	}
}
