package lane

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/core/vm/runtime"

	"github.com/kestrel-perps/kestrel/internal/chain"
	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func (r *guardRig) rehearse(s *chain.Series, a *chain.Answer) {
	r.rehearsed++
	state := r.evm.Copy()
	*a = chain.Answer{Status: chain.Answered}
	for _, q := range s.Calls {
		before := len(state.Logs())
		_, _, err := runtime.Call(q.Call.To, q.Call.Data, &runtime.Config{State: state, Origin: q.From, Value: q.Call.Value.ToBig(), Time: s.Start, GasLimit: q.Gas})
		must.Do(r.t, err)
		a.Data = guards.AppendRehearsed(a.Data, must.Get(guards.ReportsOfLogs(r.guard, q.From, state.Logs()[before:])))
	}
}

// useVenue replaces the puppet. A call's first word after its selector names a transient flag. Only the first call that names it trades.
// Every call takes a re-entrancy lock, and so writes.
func (r *guardRig) useVenue(trades, ignores *program.Program) {
	const lock = 0xff
	code := program.New().Sstore(lock, 1).Sstore(lock, 0).Push(4).Op(vm.CALLDATALOAD, vm.TLOAD).Push(1).Push(4).Op(vm.CALLDATALOAD, vm.TSTORE)
	code.Push(code.Size()+trades.Size()+4).Op(vm.JUMPI).Append(trades.Bytes()).Op(vm.STOP, vm.JUMPDEST).Append(ignores.Bytes())
	r.evm.SetCode(r.puppet, code.Bytes(), tracing.CodeChangeUnspecified)
}

func logging(word int) *program.Program {
	return program.New().Push(word).Push0().Op(vm.MSTORE).Push(common.HashLength).Push0().Op(vm.LOG0)
}

func (r *guardRig) inMarkets(markets ...int64) (specs []*order.Spec) {
	for _, market := range markets {
		specs = append(specs, r.spec(100_000, "trade", market, 1))
	}
	return specs
}

func (r *guardRig) expectAlone(want ...order.ID) {
	r.t.Helper()
	for _, id := range want {
		if !r.verdicts[id].RidesAlone || len(r.verdicts) != len(want) {
			r.t.Fatalf("the verdicts are %+v, want %v to ride alone", r.verdicts, want)
		}
	}
}

func TestACallThatCompanyWouldSilenceRidesAlone(t *testing.T) {
	for name, ignores := range map[string]*program.Program{"in silence": program.New(), "with another word in its log": logging(0)} {
		t.Run(name, func(t *testing.T) {
			r := newGuardRig(t)
			r.useVenue(logging(1).Sstore(1, 1), ignores)
			r.expectSigned(r.carry(r.inMarkets(1, 2, 3)...), 1, 2, 3)
			if r.expectSigned(r.carry(r.inMarkets(4, 5, 6, 7)...), 1, 2, 3, 4); r.rehearsed != 0 {
				t.Error("calls like those that were rehearsed are rehearsed again")
			}
			r.expectSigned(r.carry(r.inMarkets(1, 2, 1, 3, 2)...), 1, 2)
			r.expectAlone(3, 5)
			r.expectSigned(r.carry(r.spec(100_000, "spew", 1), r.trade()), 1) // Another function has set the flag.
			r.expectAlone(2)
			if r.expectSigned(r.carry(r.inMarkets(1, 2)...), 1, 2); r.rehearsed == 0 {
				t.Error("gas still vouches for a venue that has ignored a call")
			}
		})
	}
}

func TestASampleVouchesOnlyForCallsLikeItsOwn(t *testing.T) {
	r := newGuardRig(t)
	r.useVenue(logging(1), program.New())
	if signed := r.carry(r.inMarkets(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 1)...); len(signed) != 11 || r.rehearsed != 4 {
		t.Errorf("it signed %v after %d runs", signed, r.rehearsed)
	}
	r.expectAlone(12)
}

func TestACallThatLogsNothingRidesAlone(t *testing.T) {
	r := newGuardRig(t)
	r.useVenue(program.New().Sstore(1, 1), program.New())
	r.expectSigned(r.carry(r.inMarkets(1, 1)...), 1)
	r.expectAlone(2)
}

func TestWithoutARehearsalNoMemberHasCompany(t *testing.T) {
	for name, spoil := range map[string]func(*chain.Answer){
		"no method":    func(a *chain.Answer) { *a = chain.Answer{Limit: chain.NoMethod} },
		"silence":      func(a *chain.Answer) { *a = chain.Answer{} },
		"no logs":      func(a *chain.Answer) { a.Data = nil },
		"one endpoint": func(a *chain.Answer) { a.Alone = true },
	} {
		t.Run(name, func(t *testing.T) {
			r := newGuardRig(t)
			r.alter = func(q *chain.Query, a *chain.Answer) {
				if r.answer(q, a); q.Kind == chain.Simulate {
					spoil(a)
				}
			}
			r.expectSigned(r.carry(r.trade(), r.trade()), 1)
			if v, mayPass := r.verdicts[2], name == "silence"; v.RidesAlone == mayPass || v.Shared != mayPass {
				t.Errorf("the verdict is %+v", v)
			}
		})
	}
}

// logEveryCall puts the puppet behind a proxy that logs each success, so that its silent functions may have company.
func (r *guardRig) logEveryCall() {
	behind := common.Address{0xbe}
	r.evm.SetCode(behind, r.evm.GetCode(r.puppet), tracing.CodeChangeUnspecified)
	proxy := program.New().Op(vm.CALLDATASIZE).Push0().Push0().Op(vm.CALLDATACOPY)
	proxy.Push0().Push0().Op(vm.CALLDATASIZE).Push0().Push(behind).Op(vm.GAS, vm.DELEGATECALL)
	proxy.Push(proxy.Size()+4).Op(vm.JUMPI, vm.INVALID, vm.JUMPDEST).Append(logging(1).Bytes())
	r.evm.SetCode(r.puppet, proxy.Bytes(), tracing.CodeChangeUnspecified)
}
