package dispatch

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

func TestOnlyARunOfRevertsIsWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		ledger.Tally
		warns bool
	}{
		"a run":                   {ledger.Tally{Mined: 100, Reverted: 11}, true},
		"a trickle in a cascade":  {ledger.Tally{Mined: 10_000, Reverted: 500}, false},
		"a paused contract":       {ledger.Tally{Mined: 50, Refused: 300}, true},
		"limits that were missed": {ledger.Tally{Mined: 1000, Refused: 300}, false},
		"a few on a quiet day":    {ledger.Tally{Mined: 10, Reverted: 10}, false},
	} {
		if got := reverts(&ledger.Tallies{2: c.Tally}); (got != "") != c.warns {
			t.Errorf("%s: %q", name, got)
		}
	}
}
