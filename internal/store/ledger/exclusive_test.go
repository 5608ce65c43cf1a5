package ledger_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Until the first one's block is final, a reorg can make it a trade that the second's check has not seen.
func TestAnExclusiveOrderWaitsUntilANoopOrRevertBeforeItIsFinal(t *testing.T) {
	for _, outcome := range []string{"revert", "no-op"} {
		r := newRig(t, ledger.Format, false)
		r.submit(spec("{p}1", exclusive), wire.Saved)
		r.submit(spec("{p}2", exclusive), wire.Saved)
		receipt := r.sign(laneA, "{p}1", order.Original)
		if receipt.Reverted = outcome == "revert"; !receipt.Reverted {
			r.cancel("{p}1", wire.MayExecute)
			receipt = r.sign(laneA, "{p}1", order.Noop)
		}
		r.mine(receipt)
		if _, blockedBy := r.Item(r.Order("{p}2")); blockedBy == "" {
			t.Errorf("the second may be signed behind a %s that is not final", outcome)
		}
		r.finalize()
		if _, blockedBy := r.Item(r.Order("{p}2")); blockedBy != "" {
			t.Errorf("the second still waits behind a %s that is final", outcome)
		}
	}
}

func TestAnExclusiveOrderWaitsIfAReorgSpoilsAnyEarlierOneOfItsTag(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	var receipts []wire.Receipt
	for _, key := range []string{"{p}1", "{p}2"} {
		r.submit(spec(key, exclusive), wire.Saved)
		receipts = append(receipts, r.sign(laneA, key, order.Original))
		r.mine(receipts[len(receipts)-1])
	}
	r.submit(spec("{p}3", exclusive), wire.Saved)
	receipts[0].Reverted = true
	r.mineAt(r.Order("{p}1").Inclusion.Block.Number, receipts...)
	if sibling, _ := r.Sibling(r.Order("{p}3"), noGuard); sibling == nil || sibling.Spec.Key != "{p}1" || r.Order("{p}2").State != order.Included {
		t.Errorf("the third waits for %v", sibling)
	}
	r.finalize()
	if _, blockedBy := r.Item(r.Order("{p}3")); blockedBy != "" {
		t.Error("the third still waits")
	}
}

func TestAnExclusiveOrderDoesNotFollowASuccessOnOneEndpointsWord(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	r.submit(spec("{p}1", exclusive), wire.Saved)
	r.submit(spec("{p}2", exclusive), wire.Saved)
	r.showAlone(r.block(r.Chain(1).Cursor.Number+1, r.sign(laneA, "{p}1", order.Original)), common.Hash{1})
	r.expect("{p}1", order.Included, "")
	r.journal(r.write(laneA, "{p}2", order.Original), ledger.ErrGroup)
}
