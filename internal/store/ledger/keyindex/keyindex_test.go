package keyindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The hashes are few and in one table, so they clash, crowd each other and wrap around its end.
func TestTheKeyIndexFindsExactlyWhatItHolds(t *testing.T) {
	const hashes = 40
	var index Index
	random, model := rand.New(rand.NewPCG(1, 2)), map[uint64][]order.ID{}
	for id := order.ID(1); id < 5000; id++ {
		hash := 1000 + random.Uint64N(hashes)
		if ids := model[hash]; len(ids) > 0 && random.IntN(3) > 0 {
			i := random.IntN(len(ids))
			index.Remove(hash, ids[i])
			model[hash] = slices.Delete(ids, i, i+1)
		} else {
			index.Add(hash, id)
			model[hash] = append(ids, id)
		}
		for hash, want := range model {
			if got := slices.Sorted(index.Find(hash)); !slices.Equal(got, want) {
				t.Fatalf("after step %d, hash %d has %v, want %v", id, hash, got, want)
			}
		}
	}
}
