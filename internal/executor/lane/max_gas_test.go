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
