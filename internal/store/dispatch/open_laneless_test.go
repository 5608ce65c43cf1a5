package dispatch_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The lost history ran at version 4, so its commits name no lanes. It added a key that no file lists any more.
func TestOpenBug114ARecoveryNamesAKeyThatNoWitnessWasToldOf(t *testing.T) {
	knownbug.Expect(t, 114)
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
	view := s.answer(t, wire.Request{Recover: &wire.Recover{}}).Recovery
	if !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane != lane && ln.Unwatched != "" }) {
		t.Errorf("its orders would run again, since the recovery is %+v", view)
	}
}
