package audit

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// listed is what a transaction's access list holds.
type listed struct {
	addresses, keys int
	// address and key are the last of each.
	address common.Address
	key     common.Hash
}

func listedIn(raw []byte) (l listed) {
	var tx types.Transaction
	if tx.UnmarshalBinary(raw) != nil {
		return l // The chain has called it malformed.
	}
	for _, entry := range tx.AccessList() {
		l.addresses, l.address = l.addresses+1, entry.Address
		for _, key := range entry.StorageKeys {
			l.keys, l.key = l.keys+1, key
		}
	}
	return l
}

// checkMarks checks what can be seen of a lane's marks without the secret. A mark is one address and one key, and names one slot.
// A lane that has begun to mark its slots marks them all, and every attempt that follows a marked one.
func (j *judge) checkMarks(lane Lane, claims []claim) {
	sent, slotOf := j.chains[lane.ChainID].lanes[lane.Signer].sent, map[listed]uint64{}
	begun := false
	for _, c := range claims {
		slot, owed := slotName(lane, c.nonce), begun
		for n, a := range c.attempts {
			i := slices.IndexFunc(sent[c.nonce], func(seen sighting) bool { return seen.hash == a.Hash })
			if i < 0 {
				continue
			}
			seen := sent[c.nonce][i]
			marked := seen.listed != listed{}
			former, repeated := slotOf[seen.listed]
			switch {
			case !marked && owed:
				j.violate(wrongMark, slot, "%s has no mark, though an earlier transaction had one", a.Hash)
			case !marked:
				continue
			case seen.listed.addresses != 1 || seen.listed.keys != 1:
				j.violate(wrongMark, slot, "%s lists %d addresses and %d keys", a.Hash, seen.listed.addresses, seen.listed.keys)
			case repeated && former != c.nonce:
				j.violate(wrongMark, slot, "%s has the mark of nonce %d", a.Hash, former)
			case seen.gas != a.GasLimit:
				j.violate(wrongMark, slot, "%s has a gas limit of %d with its mark, and the journal shows %d", a.Hash, seen.gas, a.GasLimit)
			}
			slotOf[seen.listed], owed, begun = c.nonce, true, begun || n == 0
		}
	}
}
