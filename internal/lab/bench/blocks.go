package bench

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// slotFacts is what became of one slot. Prices are in wei.
type slotFacts struct {
	block, baseFee, ours, others uint64
	tips                         []uint64
	// The transactions that first arrived for the slot: new nonces, replacements, and those of either that were not pooled.
	sent, replaced, refused int
	idealOrders             int
	idealPrice              uint64
}

// writeBlocks leaves a table for each chain of a contest, in which a missed target can be traced slot by slot.
func (r *run) writeBlocks() error {
	for _, c := range r.races {
		table, err := c.blockTable()
		if err == nil {
			err = os.WriteFile(filepath.Join(r.dir, c.name+".tsv"), table, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readSlots returns those from the market's lead until the load's end.
func (c *race) readSlots() ([]slotFacts, error) {
	slots := make([]slotFacts, c.spec.Lead+max(0, c.slotAt(c.run.end)))
	at := func(slot int) *slotFacts {
		if slot < -c.spec.Lead || slot+c.spec.Lead >= len(slots) {
			return new(slotFacts)
		}
		return &slots[slot+c.spec.Lead]
	}
	err := history.ReadBlocks(c.dir, func(b *history.Block) error {
		s := at(c.slotAt(time.Unix(0, b.Time)))
		s.block, s.baseFee = b.Number, b.BaseFee
		for i := range b.Txs {
			if tx := &b.Txs[i]; tx.Outside {
				s.others += tx.GasUsed
			} else {
				s.ours, s.tips = s.ours+tx.GasUsed, append(s.tips, tx.Price-b.BaseFee)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	hashes, nonces := map[any]bool{}, map[slot]bool{}
	err = history.ReadWitness(c.dir, func(a *history.Arrival) error {
		s, nonce := at(c.slotAt(time.Unix(0, a.At).Add(c.rules.BlockTime/2))), slot{nonce: a.Nonce}
		switch nonce.Signer = a.From; {
		case a.Verdict == history.Outside || hashes[a.Hash]:
			return nil
		case nonces[nonce]:
			s.replaced++
		default:
			s.sent++
		}
		if hashes[a.Hash], nonces[nonce] = true, true; a.Verdict != history.Pooled {
			s.refused++
		}
		return nil
	})
	for _, landing := range c.landings[ideal.Without] {
		if s := at(landing.Slot); landing.Price != 0 {
			s.idealOrders, s.idealPrice = s.idealOrders+1, landing.Price
		}
	}
	return slots, err
}

func (c *race) blockTable() ([]byte, error) {
	slots, err := c.readSlots()
	table := bytes.NewBufferString("slot\tblock\tbase_gwei\tothers_mgas\tours_mgas\tmined\ttip_gwei\tsent\treplaced\tunpooled\tideal_mined\tideal_gwei\n")
	for i, s := range slots {
		slices.Sort(s.tips)
		tip := append(s.tips, 0)[len(s.tips)/2]
		fmt.Fprintf(table, "%d\t%d\t%.4g\t%.1f\t%.1f\t%d\t%.4g\t%d\t%d\t%d\t%d\t%.4g\n", i-c.spec.Lead, s.block, float64(s.baseFee)/gwei,
			float64(s.others)/1e6, float64(s.ours)/1e6, len(s.tips), float64(tip)/gwei, s.sent, s.replaced, s.refused, s.idealOrders, float64(s.idealPrice)/gwei)
	}
	return table.Bytes(), err
}
