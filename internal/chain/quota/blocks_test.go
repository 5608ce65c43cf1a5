package quota

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestReceiptsArePickedWhereAQuotaPaysLessForThat(t *testing.T) {
	const fast, slow = 200 * time.Millisecond, 12 * time.Second
	weighted := Plan{PerSecond: 1e6, Weights: map[string]float64{"eth_getblockreceipts": 500, OtherMethods: 20}}
	for name, c := range map[string]struct {
		plan           Plan
		limit          float64
		blockTime      time.Duration
		ours           int
		picks, starved bool
	}{
		"no limit is known":    {Plan{}, 0, fast, 0, false, false},
		"an ordinary provider": {Plan{}, 10_000, fast, 23, true, false},
		"many of ours":         {Plan{}, 10_000, fast, 24, false, false},
		"a tenth of its quota": {Plan{}, 1000, fast, 0, true, true},
		"slow blocks":          {Plan{}, 1000, slow, 0, false, false},
		"weights are given":    {weighted, 1e6, fast, 3, true, false},
		"calls weigh the same": {Plan{PerSecond: 300}, 300, fast, 0, false, false},
	} {
		a := Account{Plan: c.plan}
		a.Shared(wire.Share{Limit: c.limit, Rates: [Kinds]float64{Follow: c.limit / 4}}, time.Unix(1e9, 0))
		a.Followed(c.ours)
		if picks := a.ChoosePicking(c.blockTime); picks != c.picks || a.Starved(c.blockTime) != c.starved {
			t.Errorf("%s: picks is %t, and starved %t", name, picks, a.Starved(c.blockTime))
		}
		if time.Duration(min(a.MostBlocks(), 100))*c.blockTime < time.Second {
			t.Errorf("%s: following's floor pays for only %d blocks a second", name, a.MostBlocks())
		}
	}
}

func TestABlockIsLookedAtFirstWhereFullAndEmptyOnesTakeTurns(t *testing.T) {
	var a Account
	a.Shared(wire.Share{Limit: 10_000}, time.Unix(1e9, 0))
	picksAfter := func(ours ...int) bool {
		for range 5 * blockMemory {
			for _, count := range ours {
				a.Followed(count)
			}
		}
		return a.ChoosePicking(200 * time.Millisecond)
	}
	if !picksAfter(0, 30) || picksAfter(30) {
		t.Errorf("it would save %.0f units on a block", a.pickingSaves)
	}
}
