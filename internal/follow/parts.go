package follow

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// PartSize is how many receipts a store applies in about a millisecond. No order moves meanwhile.
const PartSize = 256

// inParts cuts each block that has more than size receipts into parts of whole signers.
func inParts(blocks []wire.Block, size int) (parts []wire.Block) {
	for _, b := range blocks {
		rest := b.Receipts
		if len(rest) > size {
			rest = slices.SortedStableFunc(slices.Values(rest), func(a, b wire.Receipt) int { return a.Signer.Cmp(b.Signer) })
		}
		for b.More = true; b.More; b.Part++ {
			end := min(size, len(rest))
			for end < len(rest) && rest[end].Signer == rest[end-1].Signer {
				end++
			}
			b.Receipts, rest, b.More = rest[:end], rest[end:], end < len(rest)
			parts = append(parts, b)
		}
	}
	return parts
}
