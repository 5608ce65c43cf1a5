package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 1013.
func TestAStoryKeepsItsBlockWhenTwoTriesShareIt(t *testing.T) {
	for _, reverted := range []order.LaneID{laneA, laneB} {
		runGuarded(t, func(r *guardRig) {
			r.accept(spec("a", r.lastsADay))
			must.Do(t, r.try(laneA, guardA, "a"))
			r.do(ledger.Op{Stuck: []order.ID{r.Order("a").Seat.Carrier}})
			must.Do(t, r.try(laneB, guardA, "a"))
			newest := func(txs []signedTx) signedTx { return txs[len(txs)-1] }
			r.fates(outcomes{"a": contracts.Reverted})
			receipts := r.grow(newest, reverted)
			r.fates(outcomes{})
			receipts = append(receipts, r.grow(newest, laneA, laneB)...)
			block := r.block(r.Chain(1).Cursor.Number+1, receipts...)
			block.Time = uint64(r.now.Std().Unix())
			r.observe(wire.Observation{Blocks: []wire.Block{block}})
			if o := r.Order("a"); o.Inclusion.Outcome != order.CallSucceeded || !o.Story.Included {
				r.Errorf("it is %s, with the story %+v", o.Inclusion.Outcome, o.Story)
			}
		})
	}
}
