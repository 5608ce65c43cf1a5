package backup

import (
	"iter"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// PartSizes adds a state's parts to those that are known, and returns the compressed size of one copy of the new ones, and of all.
func PartSizes(rows iter.Seq[ledger.Row], known map[string]int) (added, whole, count int) {
	compressor := must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)))
	for p := range cut(rows) {
		id := idOf(nil, p.content)
		if known[string(id[:])] == 0 {
			known[string(id[:])] = len(compressor.EncodeAll(p.content, nil))
			added += known[string(id[:])]
		}
		whole, count = whole+known[string(id[:])], count+1
	}
	return added, whole, count
}
