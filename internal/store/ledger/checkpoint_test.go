package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// The keys are of few bytes, among them zero, so they share long starts and many are the start of another.
func TestWritesAreSortedAsTheirKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	writes := make([]write, 5000)
	for i := range writes {
		key := make([]byte, random.IntN(30))
		for j := range key {
			key[j] = []byte{0, 0, 0, 0, 0, 0, 8, 255}[random.IntN(8)]
		}
		writes[i].key = key
	}
	sortFrom(writes, 0)
	if !slices.IsSortedFunc(writes, func(a, b write) int { return bytes.Compare(a.key, b.key) }) {
		t.Fatal("they are not")
	}
}
