package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Two calls are signed just after block 2, and the first is mined in block 200. A minute has 240 blocks.
func TestTheMinuteIsCountedForAWholeLine(t *testing.T) {
	reopenedIn := func(number uint64) func(*history.Block) {
		return func(b *history.Block) {
			if next, changes := map[uint64]uint64{number - 1: 1, number: 0}[b.Number]; changes {
				b.Writes = append(b.Writes, history.Write{Address: testSigner, Field: history.Nonce, Value: numbered(0, next)})
			}
		}
	}
	blocking := func(forbids bool) []Fault {
		return []Fault{{Start: moment(100, 0), End: moment(110, 0), Blocking: true, Forbids: forbids}}
	}
	for name, c := range map[string]struct {
		world
		secondIn uint64
		long     int
	}{
		"in time":                        {world{}, 242, 0},
		"a block late":                   {world{}, 243, 1},
		"behind full blocks":             {world{change: full(150)}, 243, 1},
		"at a fee between the ceilings":  {world{change: baseFee(defaultCeiling * 3 / 2)}, 300, 1},
		"at a fee over both":             {world{change: baseFee(defaultCeiling * 2)}, 300, 0},
		"across an outage":               {world{faults: blocking(false)}, 300, 0},
		"while the policy forbids calls": {world{faults: blocking(true)}, 300, 1},
		"within a minute of a reorg":     {world{change: reopenedIn(90)}, 300, 0},
		"over a minute after one":        {world{change: reopenedIn(30)}, 300, 1},
	} {
		w := &c.world
		first, second := w.accept("first", 2, unguarded), w.accept("second", 2, unguarded)
		w.sign(first, original, 2)
		w.sign(second, original, 2)
		first.mine(200, client.Confirmed, "")
		second.mine(c.secondIn, client.Confirmed, "")
		if report := must.Get(Check(w.record(t))); report.ByRule[longGap.name] != c.long {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}
