package ethrpc

import (
	"bytes"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// gate is the gas under which the witness gated skips its work.
const gate = 1_600_000

// limitFor checks an order until it may be signed, as a lane does, and returns its gas limit and all that it could have had.
func (n *witnessNode) limitFor(t *testing.T, contract int, data []byte, estimated bool) (limit, all uint64) {
	head := n.headAt(t, n.head.Number)
	item := &wire.Item{Spec: &order.Spec{Call: order.Call{To: witness(contract), Data: data}}}
	sizing := check.Sizing{Gas: check.Gas{Head: &head, Most: 1 << 24}, Start: head.Time + 1}
	for range 5 {
		var plan check.Plan
		checked, pair := plan.Order(item.Spec, testSigner, 0, nil), sizing.Add(&plan, testSigner, item, estimated)
		answers := n.Read(t.Context(), n.head, plan.Queries)
		trial := check.Trial{Data: data, Estimate: checked.Result(answers).Gas, Tried: item.Gas, Own: item.OwnGas, Estimated: estimated}
		if sizing.Fill(&trial, pair, &checked, answers); trial.Unanswered != nil && trial.Unanswered.Limit != chain.NoMethod {
			t.Fatalf("%+v", trial.Unanswered)
		}
		limit, sign := sizing.Limit(trial)
		if sign {
			return limit, min(sizing.Most, head.GasLimit)
		}
		item.Gas, item.OwnGas = limit, true
	}
	t.Fatal("no limit is ever chosen")
	return 0, 0
}

func TestAGasLimitIsSmallUnlessTheCallSkipsItsWorkWithThat(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		for name, data := range map[string][]byte{"little data": {1, 2, 3, 4}, "data that is charged the floor": bytes.Repeat([]byte{1}, 1300)} {
			for _, estimated := range []bool{false, true} {
				blind := estimated && strings.HasSuffix(t.Name(), "anvil") // It looks for the least gas that does not revert.
				if limit, all := n.limitFor(t, whoCalls, data, estimated); blind && limit != all || !blind && limit > gate {
					t.Errorf("%s, estimated %v: a plain call gets %d gas", name, estimated, limit)
				}
				if limit, all := n.limitFor(t, gated, data, estimated); limit < gate || !blind && limit == all {
					t.Errorf("%s, estimated %v: a call that works only with %d gas gets %d", name, estimated, gate, limit)
				}
			}
		}
	})
}

func TestARunShowsNothingIfItsNodeIgnoresTheBallast(t *testing.T) {
	const size, floor = 1300, 21_000 + 40*1300
	call, series := &chain.Query{Call: order.Call{Data: bytes.Repeat([]byte{1}, size)}, Gas: 1_000_000}, &chain.Series{BlockGas: 30_000_000}
	for used, want := range map[uint64]bool{floor: true, floor * 64 / 63: true, 15_000 + 64*size: true, 21_000 + 16*size + ballastFor(call, series).price(): false} {
		if run := runOf(call, series, true, used); run.Floored != want {
			t.Errorf("with %d gas used, the run is %+v", used, run)
		}
	}
}

func TestTheWorkProbeMatchesItsSource(t *testing.T) {
	const enough = 13
	want := program.New().Push(100_000).Op(vm.GAS, vm.GT).Push(enough).Op(vm.JUMPI).Push(0).Op(vm.DUP1, vm.REVERT, vm.JUMPDEST).
		Push(400_000).Op(vm.GAS, vm.GT).Push(0x1001).Op(vm.MUL, vm.MLOAD, vm.STOP).Bytes()
	if !bytes.Equal(workProbe(0x10).Call.Data, want) {
		t.Errorf("it should be %x", want)
	}
}
