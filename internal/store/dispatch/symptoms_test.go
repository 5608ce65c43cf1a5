package dispatch

import "testing"

func TestOnlyARunOfRevertsIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		tally
		warns bool
	}{
		"a run":                   {tally{mined: 100, reverted: 11}, true},
		"a trickle in a cascade":  {tally{mined: 10_000, reverted: 500}, false},
		"a paused contract":       {tally{mined: 50, refused: 300}, true},
		"limits that were missed": {tally{mined: 1000, refused: 300}, false},
		"a few on a quiet day":    {tally{mined: 10, reverted: 10}, false},
	} {
		if got := (&symptoms{tallies: [tallies]tally{2: c.tally}}).reverts(); (got != "") != c.warns {
			t.Errorf("%s: %q", name, got)
		}
	}
}
