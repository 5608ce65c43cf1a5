package ledger

import (
	"maps"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/ledger/memdisk"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestSlotsAreReadBackFromAnyNonce(t *testing.T) {
	const last, skipped = 3 * slotsPerPage, 700
	var disk memdisk.Disk
	saved := map[order.Nonce]order.ID{}
	for _, checkpoint := range [][2]order.Nonce{{5, 5}, {6, 2*slotsPerPage + 100}, {2*slotsPerPage + 101, last}} {
		slots := newSlots{}
		for nonce := checkpoint[1]; nonce >= checkpoint[0]; nonce-- {
			for signer := byte(1); signer <= 3 && nonce != skipped; signer++ {
				slots.add(&order.Order{ID: order.ID(nonce)*99 + order.ID(signer), Spec: &order.Spec{ChainID: 1}, Signer: common.Address{signer}, Nonce: nonce})
				saved[nonce] = order.ID(nonce)*99 + 2
			}
		}
		writeSorted(&disk, slots.pages())
	}
	for _, from := range []order.Nonce{0, 5, 6, skipped, slotsPerPage + 6, slotsPerPage + 7, last, last + 1} {
		maps.DeleteFunc(saved, func(nonce order.Nonce, _ order.ID) bool { return nonce < from })
		got := maps.Collect(scanSlots(&disk, order.Slot{Lane: order.LaneID{ChainID: 1, Signer: common.Address{2}}, Nonce: from}))
		if !maps.Equal(got, saved) {
			t.Errorf("from nonce %d, the %d slots that were read are not the %d that were saved", from, len(got), len(saved))
		}
	}
}
