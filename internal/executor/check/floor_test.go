package check

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The first endpoint's two runs use the same gas, and so do the second's.
func TestRunsAtTheCalldataFloorLowerNoLimit(t *testing.T) {
	const ample, tried = 10_000_000, 200_000
	data := bytes.Repeat([]byte{0, 1, 2, 3}, 300)
	for _, rules := range []params.Rules{{}, {IsAmsterdam: true}} {
		for value := range uint64(2) {
			floor := must.Get(core.FloorDataGas(rules, common.Address{1}, &common.Address{2}, uint256.NewInt(value), data, nil))
			for used, want := range map[[2]uint64]uint64{{floor, floor}: ample, {floor, floor + 7}: ample, {floor + 7, floor + 7}: tried} {
				runs := chain.Answer{Status: chain.Answered, Runs: []chain.Run{{Succeeded: true, GasUsed: used[1]}}}
				for source, gas := range used {
					runs.Voices = append(runs.Voices, chain.Voice{Source: source, Run: chain.Run{Succeeded: true, GasUsed: gas}})
				}
				var plan Plan
				sizing, item := Sizing{Gas: Gas{Head: &chain.Head{GasLimit: ample}, Most: ample}}, &wire.Item{Spec: &order.Spec{}, Gas: tried}
				check, trial := plan.Order(item.Spec, common.Address{1}, 0, nil), Trial{Data: data, Estimate: floor, Tried: tried}
				sizing.Fill(&trial, sizing.Add(&plan, common.Address{1}, item, 0), &check, []chain.Answer{{}, runs, runs})
				if limit, sign := sizing.Limit(trial); limit != want || !sign {
					t.Errorf("the floor is %d and the runs use %v: the limit is %d and %v, want %d", floor, used, limit, sign, want)
				}
			}
		}
	}
}
