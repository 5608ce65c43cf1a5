package quota

import (
	"math"
	"time"
)

// A block's receipts are read whole, or ours are picked: one call for its transactions, and one for each of our receipts.
// That takes a round trip more, so it is done only behind a quota. A backlog's batches leave some blocks full of ours and others
// without any. The first call then tells which, and is wasted on the full ones.

// blockMemory is how many blocks the saving of picking is averaged over.
const blockMemory = 16

func (p *Plan) wholeWeight() float64 { return p.Weight("eth_getBlockReceipts") }

func (p *Plan) pickedWeight(ours int) float64 {
	return p.Weight("eth_getBlockByHash") + float64(ours)*p.Weight("eth_getTransactionReceipt")
}

// WorthPicking reports whether so many receipts of a block cost less than all of them.
func (p *Plan) WorthPicking(ours int) bool { return p.pickedWeight(ours) < p.wholeWeight() }

// Followed notes how many receipts of ours a block had.
func (a *Account) Followed(ours int) {
	saving := -a.Plan.pickedWeight(0)
	if a.Plan.WorthPicking(ours) {
		saving = a.Plan.wholeWeight() - a.Plan.pickedWeight(ours)
	}
	a.ours, a.pickingSaves = ours, a.pickingSaves+(saving-a.pickingSaves)/blockMemory
}

// ChoosePicking reports whether the next blocks' receipts are to be picked. Without a plan the weights
// are a guess, which is relied on only where whole blocks would take over half of following's floor.
func (a *Account) ChoosePicking(blockTime time.Duration) bool {
	dear := a.Limited() && a.Plan.wholeWeight() > floors[Follow]*a.share.Limit*blockTime.Seconds()/2
	a.picks = (dear || a.Plan.PerSecond != 0) && (a.Plan.WorthPicking(a.ours) || a.pickingSaves > 0)
	return a.picks
}

// Starved reports whether all of the limit would not pay for each block's receipts.
func (a *Account) Starved(blockTime time.Duration) bool {
	return a.Limited() && a.Plan.wholeWeight() > a.share.Limit*blockTime.Seconds()
}

// MostBlocks returns of how many blocks following can pay for the receipts in a second, or one.
func (a *Account) MostBlocks() int {
	if !a.Limited() {
		return math.MaxInt
	}
	weight := a.Plan.wholeWeight()
	if a.picks {
		weight = min(a.Plan.pickedWeight(a.ours), weight)
	}
	return max(count(min(a.rate(Follow), a.share.Limit)/weight), 1)
}
