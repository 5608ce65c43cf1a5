package simchain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
)

// These are geth's limits on eth_feeHistory.
const (
	maxFeeHistory  = 1024
	maxPercentiles = 100
)

// suggest returns a suggested price. Suggestions come from the head, so like a real node's they trail a spike.
func (x *exchange) suggest(price uint64) uint64 {
	return uint64(min(float64(price)*cmp.Or(x.faults.Load().SuggestedFeeFactor, 1), maxPrice))
}

func (x *exchange) tip() uint64 {
	return cmp.Or(x.fault.SuggestedTip, max(x.head().TipFloor, x.usualTip.Load()))
}

type feeHistory struct {
	OldestBlock  hexutil.Uint64     `json:"oldestBlock"`
	Reward       [][]hexutil.Uint64 `json:"reward,omitempty"`
	BaseFee      []hexutil.Uint64   `json:"baseFeePerGas,omitempty"`
	GasUsedRatio []float64          `json:"gasUsedRatio"`
}

func (x *exchange) feeHistory(p *ethjson.Params, out []byte) ([]byte, error) {
	var count math.HexOrDecimal64
	var percentiles []float64
	p.JSON(0, &count)
	p.JSON(2, &percentiles)
	id := p.Block(1)
	if err := p.Err(); err != nil {
		return nil, err
	}
	if n := len(percentiles); n > maxPercentiles || !slices.IsSorted(percentiles) || n > 0 && (percentiles[0] < 0 || percentiles[n-1] > 100) {
		return nil, errors.New("invalid reward percentile")
	}
	newest, err := x.find(id)
	if newest == nil {
		return nil, cmp.Or(err, fmt.Errorf("request beyond head block: requested %d, head %d", id.Number, x.head().Number))
	}

	oldest := newest.Number + 1 - min(uint64(count), maxFeeHistory, newest.Number+1)
	result := feeHistory{OldestBlock: hexutil.Uint64(oldest)}
	for number := oldest; number <= newest.Number; number++ {
		ref := x.blocks.ByNumber(number)
		result.BaseFee = append(result.BaseFee, hexutil.Uint64(ref.BaseFee))
		result.GasUsedRatio = append(result.GasUsedRatio, min(1, float64(ref.GasUsed)/float64(ref.GasLimit)))
		if len(percentiles) > 0 {
			tips, err := x.tipsAt(ref, percentiles)
			if err != nil {
				return nil, err
			}
			result.Reward = append(result.Reward, tips)
		}
	}
	next := x.terms.Load().BaseFee
	if child := x.blocks.ByNumber(newest.Number + 1); child != nil {
		next = child.BaseFee
	}
	result.BaseFee = append(result.BaseFee, hexutil.Uint64(next))
	return ethjson.AppendJSON(out, result)
}

// tipsAt returns the tips that a block's transactions paid, at percentiles of its gas. An empty block's are zero.
func (x *exchange) tipsAt(ref *archive.Ref, percentiles []float64) ([]hexutil.Uint64, error) {
	tips := make([]hexutil.Uint64, len(percentiles))
	if x.fault.SuggestedTip > 0 || ref.TxCount == 0 {
		return slices.Repeat([]hexutil.Uint64{hexutil.Uint64(x.fault.SuggestedTip)}, len(tips)), nil
	}
	block, err := x.blocks.Load(ref)
	if err != nil {
		return nil, err
	}
	type payment struct{ tip, gas uint64 }
	payments := make([]payment, len(block.Txs))
	for i := range block.Txs {
		payments[i] = payment{block.Txs[i].Price - block.BaseFee, block.Txs[i].GasUsed}
	}
	slices.SortFunc(payments, func(a, b payment) int { return cmp.Compare(a.tip, b.tip) })
	gas := payments[0].gas
	for i, percentile := range percentiles {
		for gas < uint64(float64(block.GasUsed)*percentile/100) && len(payments) > 1 {
			payments = payments[1:]
			gas += payments[0].gas
		}
		tips[i] = hexutil.Uint64(payments[0].tip)
	}
	return tips, nil
}
