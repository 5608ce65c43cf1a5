package ledger_test

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Each word is a token, a client, and how long a roll it has seen.
func TestClientsOfATokenCountAsSeveralOnlyIfTheyRanTogether(t *testing.T) {
	for words, want := range map[string]int{
		"ta0":                                 1,
		"ta0 ua0":                             2,
		"ta0 ta1 tb0 tb2":                     1, // b is a's restart.
		"ta0 ta1 tb0 tb2 ta1":                 1, // A network has held up a's answer,
		"tb0 tb1 ta0 tb2":                     1, // or its replay.
		"ta0 ta1 tb0 tb2 ta2":                 2,
		"ta0 tb0 ta2 tb2 tc0 tb3 tc3":         2, // c is a's restart.
		"ta0 tb0 ta2 tb2 tc0 tb3 tc3 ta3 ua0": 4,
	} {
		run(t, func(r *rig) {
			r.restore()
			for word := range strings.FieldsSeq(words) {
				r.do(ledger.Op{Recover: &wire.Recover{Heard: []uint64{r.Generation()}, By: word[:1], Client: word[1:2], Roll: []uint64{uint64(word[2] - '0')}}})
			}
			if got := r.Recovery(nil).Replays; got != want {
				r.Errorf("after %q it counts %d", words, got)
			}
		})
	}
}
