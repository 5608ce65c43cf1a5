package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOnlyAShunnedCarrierOfSeveralMayBeGivenUpForItsSize(t *testing.T) {
	for name, tc := range map[string]struct {
		keys        []string
		givenUpIn   uint64
		unexplained int
	}{
		"two members, left out for 3 s":      {[]string{"a", "b"}, 22, 0},
		"two members, left out for 1 s":      {[]string{"a", "b"}, 14, 1},
		"two members, left out of one block": {[]string{"a", "b"}, 11, 1},
		"one member, left out for 3 s":       {[]string{"a"}, 22, 1},
	} {
		w := new(world)
		var members []*fakeOrder
		for _, key := range tc.keys {
			members = append(members, w.accept(key, 10, mayTryAgain))
		}
		whole := w.carry(10, members...)
		w.sign(whole.fakeOrder, noop, tc.givenUpIn)
		whole.mine(tc.givenUpIn+1, client.Failed, "delayed").events = nil
		for _, o := range members {
			o.final.Attempts, o.final.TxHash, o.final.BlockNumber = whole.final.Attempts, whole.final.TxHash, tc.givenUpIn+1
			o.leave().final.Tries[0].Failure.Reason = "delayed"
			w.carry(tc.givenUpIn+2, o).run(tc.givenUpIn+3, carried.Succeeded)
		}
		if report := must.Get(Check(w.record(t))); report.ByRule[falseReason.name] != tc.unexplained {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

// Bug 616.
func TestANoopForACarriersSizeMayLoseItsRace(t *testing.T) {
	for givenUpIn, unexplained := range map[uint64]int{22: 0, 14: 1, 11: 1} {
		w := new(world)
		members := []*fakeOrder{w.accept("a", 10, mayTryAgain), w.accept("b", 10, mayTryAgain)}
		whole := w.carry(10, members...)
		call := whole.tx
		w.sign(whole.fakeOrder, noop, givenUpIn)
		whole.tx = call
		for _, o := range members {
			o.final.Attempts = whole.final.Attempts
		}
		whole.run(givenUpIn+1, carried.Succeeded, carried.Succeeded)
		if report := must.Get(Check(w.record(t))); report.ByRule[falseReason.name] != unexplained {
			t.Errorf("given up in block %d:\n%s", givenUpIn, report)
		}
	}
}
