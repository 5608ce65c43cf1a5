package ideal

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

var alone = market.Spec{Shape: market.Empty, Lead: 1}

// atOnce returns orders of one tag that are due in time for slot 0.
func atOnce(rules market.Rules, count int) []Order {
	return slices.Repeat([]Order{{Due: -rules.BlockTime, Gas: rules.OrderGas, Tag: "flood"}}, count)
}

func perSlot(landings []Landing) (counts []int) {
	for _, l := range landings {
		for len(counts) <= l.Slot {
			counts = append(counts, 0)
		}
		counts[l.Slot]++
	}
	return counts
}

func TestItFillsBlocksUntilTheLiftAndThenHoldsTheFee(t *testing.T) {
	rules := market.Cut9001
	landings := Sender{Rules: rules, Spec: alone, Lift: 4}.Send(Without, atOnce(rules, 5000))
	// A full block holds 125 and raises the fee by an eighth, so eleven fit under a lift of 4. The target holds 62.5.
	for slot, count := range perSlot(landings)[:60] {
		if slot < 11 && count != 125 || slot > 11 && count != 62 && count != 63 {
			t.Errorf("slot %d has %d orders", slot, count)
		}
	}
	for _, l := range landings {
		if l.Price < rules.Floor+rules.MinTip || l.Price > 4*rules.Floor+rules.MinTip {
			t.Fatalf("slot %d paid %d", l.Slot, l.Price)
		}
	}
}

func TestUrgentOrdersAndOtherTagsPassAFlood(t *testing.T) {
	rules := market.Cut9001
	late := Order{Due: 20*rules.BlockTime - time.Millisecond, Gas: rules.OrderGas, Tag: "other"}
	urgent := late
	urgent.Tag, urgent.Urgent = "flood", true
	orders := slices.Concat([]Order{late}, slices.Repeat([]Order{urgent}, 100), atOnce(rules, 5000))
	landings := Sender{Rules: rules, Spec: alone, Lift: 4}.Send(Without, orders)
	if landings[0].Slot != 21 || landings[1].Slot != 20 || landings[100].Slot != 20 {
		t.Errorf("the other tag landed in slot %d, and urgent orders from %d to %d", landings[0].Slot, landings[1].Slot, landings[100].Slot)
	}
}

func TestItKeepsItsShareWhenOthersLiftTheFee(t *testing.T) {
	rules := market.Base
	sender := Sender{Rules: rules, Spec: market.Spec{Seed: 1, Shape: market.Rival, Lead: 1}, Lift: 1}
	if counts := perSlot(sender.Send(Before, atOnce(rules, 1000))); counts[50] != 5 {
		t.Errorf("a quarter of the target is 5 orders, and it landed %v", counts)
	}
}

func TestItWaitsOutASpikeAndLosesNothing(t *testing.T) {
	for _, rules := range []market.Rules{market.Ethereum, market.Base, market.Arbitrum} {
		sender := Sender{Rules: rules, Spec: market.Spec{Seed: 1, Spike: true, Lead: 1}, Lift: 16}
		landings := sender.Send(Without, atOnce(rules, rules.Stops))
		if !slices.Contains(perSlot(landings), 0) || slices.ContainsFunc(landings, func(l Landing) bool { return l.Price == 0 || l.Price > rules.Ceiling }) {
			t.Errorf("%s: it landed %v", rules.Name, perSlot(landings))
		}
	}
}

func TestAQuotaAndAFalseTriggerHoldItBack(t *testing.T) {
	rules := market.Base
	sender := Sender{Rules: rules, Spec: alone, Lift: 64, PerSecond: 250, Barred: func(slot int) bool { return slot == 1 }}
	if got, want := perSlot(sender.Send(Without, atOnce(rules, 200))), []int{50, 0, 100, 50}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPackedOrdersFillEveryBlockToItsEnd(t *testing.T) {
	rules := market.Ethereum
	rules.Missed = 0
	sender := Sender{Rules: rules, Spec: alone, Lift: 64, Packed: true}
	// A block holds 342.86 of them, which is more than 16 keys could send alone.
	orders := slices.Repeat([]Order{{Due: -rules.BlockTime, Gas: 175_000}}, 2400)
	if got, want := perSlot(sender.Send(Without, orders)), []int{342, 343, 343, 343, 343, 343, 343}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
