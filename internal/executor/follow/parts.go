package follow

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// PartSize is how many receipts a store applies in about a millisecond. No order moves meanwhile.
	PartSize = 256
	// inOrderSize takes its place while a block must not be sorted. So many still fit in a log entry, with their transactions.
	inOrderSize = partStretch * PartSize
	// partStretch is how many times its size a part may grow, to keep a signer's receipts together.
	partStretch = 4
	// maxReceipts is the count past which an observation takes no more parts.
	maxReceipts = 16_000
	// explainedWeight is how many receipts one counts as that comes with the start of its call.
	explainedWeight = 8
	// memberWeight is how many a member of a carrier counts as, since each may come with a revert's bytes and words.
	memberWeight = 4
)

// inParts cuts each block that has more than size receipts into parts, between signers where it can.
func inParts(blocks []wire.Block, size int) (parts []wire.Block) {
	for _, b := range blocks {
		if b.Load != nil {
			b.Time = b.Load.Time
		}
		all := b.Receipts
		if fitting(all, size) < len(all) {
			all = slices.SortedStableFunc(slices.Values(all), func(a, b wire.Receipt) int { return a.Signer.Cmp(b.Signer) })
		}
		start := 0
		for b.More = true; b.More; b.Part++ {
			end, stretched := start+fitting(all[start:], size), start+fitting(all[start:], size*partStretch)
			for end < stretched && all[end].Signer == all[end-1].Signer {
				end++
			}
			if start > 0 {
				first, _ := slices.BinarySearchFunc(all, all[start].Signer, func(r wire.Receipt, signer common.Address) int { return r.Signer.Cmp(signer) })
				b.Skipped = start - first
			}
			b.Receipts, b.More, start = all[start:end], end < len(all), end
			parts = append(parts, b)
		}
	}
	return parts
}

// fitting returns how many of the first receipts fill a part. A carrier counts once more for each member.
func fitting(receipts []wire.Receipt, size int) (count int) {
	for ; count < len(receipts) && size > 0; count++ {
		size -= 1 + len(receipts[count].Members)
	}
	return count
}

// oneObservation returns the parts that fit in one message, and the rest.
func oneObservation(parts []wire.Block) (taken, rest []wire.Block) {
	count := 0
	for receipts := 0; count < len(parts) && receipts < maxReceipts; count++ {
		if all := parts[count].Receipts; len(all) > 0 && all[0].Tx != nil {
			receipts += explainedWeight * len(all)
		} else {
			receipts += len(all)
		}
		for i := range parts[count].Receipts {
			receipts += memberWeight * len(parts[count].Receipts[i].Members)
		}
	}
	return parts[:count:count], parts[count:]
}

// digest names all that orders' ends are made of in a block's receipts.
func digest(receipts []wire.Receipt) (sum common.Hash) {
	if len(receipts) == 0 {
		return sum
	}
	h := sha256.New()
	for i := range receipts {
		h.Write(receipts[i].Signer[:])
		h.Write(receipts[i].Hash[:])
		h.Write(binary.BigEndian.AppendUint64(receipts[i].Fee.PaddedBytes(32), receipts[i].GasUsed))
		if receipts[i].Reverted {
			h.Write([]byte{0})
		} else {
			h.Write([]byte{1})
		}
		for _, m := range receipts[i].Members {
			m.Revert = ""                   // Builds may word it differently.
			encoded, _ := m.MarshalMsg(nil) // Encoding to memory cannot fail.
			h.Write(encoded)
		}
		for _, u := range receipts[i].Updates {
			encoded, _ := u.MarshalMsg(nil) // Encoding to memory cannot fail.
			h.Write(encoded)
		}
	}
	h.Sum(sum[:0])
	return sum
}
