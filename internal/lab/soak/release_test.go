package soak

import "testing"

func TestNoBuildMayGiveAnUnfiredStopAnEarlyNoop(t *testing.T) {
	for name, c := range map[string]struct {
		upgraded, noop int
		orphaned, may  bool
	}{
		"during the upgrade":       {20, 11, true, false},
		"though it is still fired": {10, 30, false, false},
		"after the upgrade":        {10, 11, true, false},
		"after the usual wait":     {10, 30, true, true},
	} {
		call, checked := new(tx), new(block)
		log := &chainLog{blocks: map[uint64]*block{0: checked}, canonical: []*block{checked}}
		if c.orphaned {
			log.canonical[0] = new(block)
		}
		record := &Record{Faults: []Fault{{Span: Span{at(1), at(c.upgraded)}, Name: upgrading}}}
		judged := &court{Record: record, chainLog: log, signed: map[slot]int64{{}: at(5)}, noops: map[slot]int64{{}: at(c.noop)}}
		if got := judged.keptBack(&Order{Kind: stop}, call); got != c.may {
			t.Errorf("%s: the judge allows it: %t", name, got)
		}
	}
}
