package lane

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// carryHeld is carry at a version that holds carriers to max_gas, with as many checks as a lone member can need.
func (r *guardRig) carryHeld(maxGas uint64, specs ...*order.Spec) (signed []order.ID) {
	r.cfg.Policy.MaxGas = maxGas
	var kept wire.Verdict
	for range 5 {
		if signed = r.hand(&wire.Work{Carriers: []int{len(specs)}}, specs); len(signed) > 0 {
			break
		}
		v := r.verdicts[1]
		v.Gas, v.Unread = cmp.Or(v.Gas, kept.Gas), cmp.Or(v.Unread, kept.Unread) // As the leader does.
		kept, r.verdicts[1] = v, v
	}
	return signed
}

// dearView is a condition that holds, and uses about so much gas.
func (r *guardRig) dearView(gas int) *order.Condition {
	const gasPerRound = 26
	view := common.Address{0xde}
	r.evm.SetCode(view, common.FromHex(fmt.Sprintf("62%06x5b600190038060045760205ff3", gas/gasPerRound)), tracing.CodeChangeUnspecified)
	return &order.Condition{Probe: order.Probe{To: view, Data: []byte("view")}, Op: order.Eq}
}

// Bug 245. The rig holds each carrier to the policy, and runs it with the gas that was signed.
func TestNoCarrierHasMoreThanMaxGas(t *testing.T) {
	for name, c := range map[string]struct {
		maxGas, limit     uint64
		needs, view, post int
	}{
		"a gas_limit of all of it":      {maxGas: 2_000_000, limit: 2_000_000},
		"the same behind a dear view":   {maxGas: 2_000_000, limit: 2_000_000, view: 900_000},
		"a view of over an eighth":      {maxGas: 2_000_000, view: 300_000},
		"a view of over half":           {maxGas: 600_000, view: 320_000},
		"a call that wants most of it":  {maxGas: 2_000_000, needs: 1_600_000, view: 20_000},
		"the same with a postcondition": {maxGas: 2_000_000, needs: 1_500_000, post: 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			r := newGuardRig(t)
			spec := r.spec(c.limit, "tradeWithGas", 1, int64(c.needs))
			if c.view != 0 {
				spec.Trigger = r.dearView(c.view)
			} else if c.post != 0 {
				spec.Postconditions = []order.Condition{*r.dearView(c.post)}
			}
			r.expectSigned(r.carryHeld(c.maxGas, spec), 1)
			if tx := r.signed[0]; tx.Fees.Limit() > c.maxGas || tx.Manifest.Members[0].Gas < uint64(c.needs) {
				t.Errorf("it is signed with %d gas, of which %d are for its call", tx.Fees.Limit(), tx.Manifest.Members[0].Gas)
			}
		})
	}
}

func TestABatchIsCutToMaxGas(t *testing.T) {
	r := newGuardRig(t)
	var specs []*order.Spec
	for cell := range int64(60) {
		specs = append(specs, with(r.spec(100_000, "trade", 2+cell, 1), func(s *order.Spec) { s.Trigger = new(r.cellIs(0)) }))
	}
	if signed := r.carryHeld(1_000_000, specs...); len(signed) < 5 || len(signed) == len(specs) {
		t.Errorf("%d are signed", len(signed))
	}
}

func TestAMemberThatWouldSkipItsWorkWithinMaxGasWaitsAndSaysWhy(t *testing.T) {
	r := newGuardRig(t)
	r.expectSigned(r.carryHeld(2_000_000, r.spec(2_000_000, "tradeWithGas", 1, 1_990_000)))
	r.expect(1, order.Undecided, wire.Confirmed, "no carrier within max_gas")
}

func TestBehindANodesCapASqueezedCallGetsAllThatItsConditionsLeave(t *testing.T) {
	for view, needs := range map[int]uint64{2_000: 3_500_000, 300_000: 3_000_000, 900_000: 2_200_000} {
		r := newGuardRig(t)
		r.gasCap = 2_500_000
		spec := r.spec(0, "tradeWithGas", 1, int64(needs))
		spec.Trigger = r.dearView(view)
		if r.expectSigned(r.carryHeld(4_000_000, spec), 1); r.signed[0].Manifest.Members[0].Gas < needs {
			t.Errorf("behind a view of %d gas, its call has %d", view, r.signed[0].Manifest.Members[0].Gas)
		}
	}
}

func TestBehindANodesCapASqueezedCallLeavesWhatAllItsConditionsUse(t *testing.T) {
	for name, c := range map[string]struct {
		views, each int
		viewGas     uint32
		limit       uint64
	}{
		"four":                     {views: 4, each: 150_000},
		"four and a gas_limit":     {views: 4, each: 150_000, limit: 4_000_000},
		"one that states view_gas": {views: 1, each: 500_000, viewGas: 700_000},
	} {
		t.Run(name, func(t *testing.T) {
			const needs = 3_000_000
			r := newGuardRig(t)
			r.gasCap = 2_500_000
			spec := r.spec(c.limit, "tradeWithGas", 1, needs)
			for i := range c.views {
				view := r.dearView(c.each)
				view.Probe.Data, view.Probe.ViewGas = fmt.Append(nil, "view", i), c.viewGas // The guard would make equal calls only once.
				spec.Preconditions = append(spec.Preconditions, *view)
			}
			if r.expectSigned(r.carryHeld(4_000_000, spec), 1); r.signed[0].Manifest.Members[0].Gas < needs {
				t.Errorf("its call has %d", r.signed[0].Manifest.Members[0].Gas)
			}
		})
	}
}

// Bug 222.
func TestAMemberWhoseOwnLimitIsAboveTheNodesCapIsJudged(t *testing.T) {
	r := newGuardRig(t)
	r.gasCap = 2_500_000
	sound, hopeless := r.spec(3_000_000, "idle"), r.spec(3_000_000, "fail", 3, 4)
	sound.Trigger = r.dearView(300_000)
	r.expectSigned(r.carry(sound))
	if r.expectSigned(r.carry(sound), 1); r.signed[0].Manifest.Members[0].Gas != sound.GasLimit {
		t.Errorf("it is signed as %+v", r.signed[0].Manifest.Members[0])
	}
	for range 3 {
		r.expectSigned(r.carry(hopeless))
	}
	r.expect(1, order.SimulationReverted, wire.OneView, "0xffffffff")
}
