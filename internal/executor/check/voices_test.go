package check

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestEachEndpointsTwoRunsAreHeldAgainstEachOther(t *testing.T) {
	const most, tried = 1_000_000, 200_000
	answer := func(used []uint64) chain.Answer {
		a := chain.Answer{Status: chain.Answered, Runs: []chain.Run{{Succeeded: true, GasUsed: slices.Max(used)}}}
		for source, gas := range used {
			a.Voices = append(a.Voices, chain.Voice{Source: source, Run: chain.Run{Succeeded: true, GasUsed: gas}})
		}
		return a
	}
	for name, tc := range map[string]struct {
		ample, limited []uint64
		want           string
	}{
		"clients differ a little":         {[]uint64{100_000, 101_000}, []uint64{100_000, 101_000}, "signed"},
		"one hides a skip":                {[]uint64{100_000, 100_000}, []uint64{100_000, 30_000}, "raised"},
		"one swaps its runs":              {[]uint64{30_000, 100_000}, []uint64{100_000, 30_000}, "raised"},
		"only the liar makes the second":  {[]uint64{100_000, 100_000}, []uint64{100_000}, "raised"},
		"one says that all gas is used":   {[]uint64{most, 100_000}, []uint64{tried, 100_000}, "raised"},
		"the chain charges for all of it": {[]uint64{most, most}, []uint64{tried, tried}, "held"},
	} {
		sizing := Sizing{Gas: Gas{Head: &chain.Head{GasLimit: most}, Most: most}}
		place := sizing.Add(new(Plan), common.Address{1}, &wire.Item{Spec: &order.Spec{}, Gas: tried})
		trial := Trial{Estimate: 100_000, Tried: tried, Own: true}
		sizing.Fill(&trial, place, &Check{}, []chain.Answer{answer(tc.ample), answer(tc.limited)})
		got := "held"
		if sizing.Obstacle(trial) == "" {
			limit, sign := sizing.Limit(trial)
			got = map[bool]string{true: "signed", false: "raised"}[sign && limit <= tried]
		}
		if got != tc.want {
			t.Errorf("%s: the limit is %s", name, got)
		}
	}
}
