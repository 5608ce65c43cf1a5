package lane

import (
	"bytes"
	"cmp"
	"math/big"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var puppetABI = must.Get(abi.JSON(bytes.NewReader(must.Get(os.ReadFile("../../contracts/testdata/puppet.abi.json")))))

// guardRig is a lane whose calls run on go-ethereum's EVM, with the real guard. Its writes are kept, and never journaled.
type guardRig struct {
	*rig
	t                     *testing.T
	evm                   *state.StateDB
	keeper, guard, puppet common.Address
	signed                []wire.Unsigned
	verdicts              map[order.ID]wire.Verdict
	// carried counts the simulations of carriers.
	carried int
	// gasCap, unless zero, is the most that the node gives a simulation.
	gasCap uint64
	// sparesTrial is for the orders' items.
	sparesTrial map[*order.Spec]bool
}

func newGuardRig(t *testing.T) *guardRig {
	r := &guardRig{rig: newRig(ethereumID), t: t, keeper: common.Address{0xee}, evm: must.Get(state.New(types.EmptyRootHash, state.NewDatabaseForTesting()))}
	r.evm.SetBalance(r.keeper, uint256.NewInt(params.Ether), tracing.BalanceChangeUnspecified)
	r.puppet = r.deploy(common.FromHex(strings.TrimSpace(string(must.Get(os.ReadFile("../../contracts/testdata/puppet.hex"))))))
	r.world, r.alter, r.confirms, r.head.Time = r, r.answer, true, 1_800_000_000
	r.state.Lane.ID.Signer, r.state.Lane.NextTicket, r.state.MarkSecret = r.keeper, order.Ticket{Series: 9}, &order.MarkSecret{1}
	r.tell()
	r.useGuard(r.deploy(guards.DeployGuard(common.Address{1}, []common.Address{r.keeper})))
	return r
}

func (r *guardRig) deploy(code []byte) common.Address {
	_, address, _, err := runtime.Create(code, &runtime.Config{State: r.evm})
	must.Do(r.t, err)
	return address
}

func (r *guardRig) useGuard(guard common.Address) {
	r.guard = guard
	r.SetPolicy(&policy.Rules{Ceilings: r.cfg.Policy.Ceilings, MaxGas: params.MaxTxGas, TxGasCap: params.MaxTxGas, Guard: guard, Allow: []policy.Allow{
		{To: r.puppet, Guarded: true, MaxValue: uint256.Int{0, 1}}, {To: nowhere, Guarded: true},
	}})
	r.run(3 * tick)
}

// call runs a transaction on a copy of the state.
func (r *guardRig) call(from common.Address, call order.Call, gas uint64) ([]byte, error) {
	cfg := &runtime.Config{State: r.evm.Copy(), Origin: from, Value: call.Value.ToBig(), Time: r.head.Time}
	if zeros := bytes.Count(call.Data, []byte{0}); gas != 0 {
		cfg.GasLimit = gas - uint64(21_000+4*zeros+16*(len(call.Data)-zeros))
	}
	if call.To == chain.Creation {
		returned, _, _, err := runtime.Create(call.Data, cfg)
		return returned, err
	}
	returned, _, err := runtime.Call(call.To, call.Data, cfg)
	return returned, err
}

func (r *guardRig) answer(q *chain.Query, a *chain.Answer) {
	if code := r.evm.GetCode(q.Call.To); q.Kind == chain.Codeless {
		if a.Data = crypto.Keccak256(code); len(code) == 0 {
			a.Number.SetOne()
		}
	}
	if a.Agreed = true; q.Kind != chain.Call {
		return
	}
	if q.Carrier {
		r.carried++
	}
	var err error
	if a.Data, err = r.call(q.From, q.Call, min(q.Gas, cmp.Or(r.gasCap, q.Gas))); err != nil {
		*a = chain.Answer{Status: chain.Reverted, Detail: err.Error(), RevertData: string(a.Data), Agreed: true}
	}
}

func (r *guardRig) Sign(request *wire.Sign, _ bool, _ []string) bool {
	r.signed = append(r.signed, request.Txs...)
	r.replies = append(r.replies, func() { r.written(request.Write, false) })
	return true
}

func (r *guardRig) Ready(ready *wire.Ready) {
	for _, verdict := range slices.Concat(ready.Verdicts, ready.Findings) {
		r.verdicts[verdict.Order] = verdict
	}
	if len(ready.Findings) == 0 {
		r.rig.Ready(ready)
	}
}

func (r *guardRig) data(method string, arguments ...int64) []byte {
	var words []any
	for _, argument := range arguments {
		words = append(words, big.NewInt(argument))
	}
	return must.Get(puppetABI.Pack(method, words...))
}

func (r *guardRig) spec(gas uint64, method string, arguments ...int64) *order.Spec {
	return &order.Spec{Call: order.Call{To: r.puppet, Data: r.data(method, arguments...)}, GasLimit: gas, Guarded: true}
}

func (r *guardRig) trade() *order.Spec { return r.spec(100_000, "trade", 1, 1) }

// cellIs is a condition on the cell that trade adds to.
func (r *guardRig) cellIs(value uint64) order.Condition {
	return order.Condition{Probe: order.Probe{To: r.puppet, Data: r.data("cells", 1)}, Op: order.Eq, Value: uint256.Int{value}}
}

func with(spec *order.Spec, change func(*order.Spec)) *order.Spec {
	change(spec)
	return spec
}

// carry hands the lane one carrier of the orders from 1, with what their last verdicts asked for, and returns those that it signs.
func (r *guardRig) carry(specs ...*order.Spec) []order.ID {
	return r.hand(&wire.Work{Carriers: []int{len(specs)}}, specs)
}

func (r *guardRig) hand(work *wire.Work, specs []*order.Spec) (members []order.ID) {
	r.t.Helper()
	work.Batch, work.Guard, work.Version = r.ready.Batch+1, r.guard, cmp.Or(work.Version, guards.OpenedFrom)
	for i, spec := range specs {
		id := order.ID(i + 1)
		spec.Key, work.Aside = strconv.Itoa(i), work.Aside || spec.Fetches()
		work.Items = append(work.Items, wire.Item{Order: id, Spec: spec, Gas: r.verdicts[id].Gas, OwnGas: r.verdicts[id].Gas != 0, Unread: r.verdicts[id].Unread})
		work.Items[i].SparesTrial = r.sparesTrial[spec]
	}
	r.signed, r.verdicts, r.carried = nil, map[order.ID]wire.Verdict{}, 0
	r.Work(work, r.clock)
	r.run(10 * tick)
	for _, tx := range r.signed {
		must.Do(r.t, r.cfg.Policy.Tx(tx.Kind, tx.Call, tx.Fees))
		reports := must.Get(guards.ReportsOfCall(must.Get(r.call(r.keeper, tx.Call, tx.Fees.Gas))))
		for i, member := range tx.Manifest.Members {
			if members = append(members, member.Order); reports[i].Outcome != guards.Succeeded {
				r.t.Fatalf("with the %d gas that were signed, order %d has outcome %d", tx.Fees.Gas, member.Order, reports[i].Outcome)
			}
		}
	}
	return members
}

func (r *guardRig) expect(id order.ID, reason order.Reason, support wire.Support, detail string) {
	r.t.Helper()
	if v := r.verdicts[id]; v.Failure.Reason != reason || v.Support != support || !strings.Contains(v.Failure.Detail, detail) {
		r.t.Errorf("order %d has the verdict %+v, want %q with support %d: %s", id, v, reason, support, detail)
	}
}

func (r *guardRig) expectDisplaced(ids ...order.ID) {
	r.t.Helper()
	for _, id := range ids {
		if !r.verdicts[id].Displaced {
			r.t.Errorf("order %d has the verdict %+v, and is not to be checked again at once", id, r.verdicts[id])
		}
	}
}

func (r *guardRig) expectSigned(signed []order.ID, want ...order.ID) {
	r.t.Helper()
	if !slices.Equal(signed, want) {
		r.t.Fatalf("it signed %v, want %v; the verdicts are %+v", signed, want, r.verdicts)
	}
}

func TestCarriersTakeOneSimulationEachAndConsecutiveNoncesAndTickets(t *testing.T) {
	r := newGuardRig(t)
	var specs []*order.Spec
	for i := range 100 {
		specs = append(specs, r.spec(100_000, "trade", int64(i), 1))
	}
	if signed := r.hand(&wire.Work{Carriers: []int{60, 40}}, specs); len(signed) != 100 || r.carried != 2 {
		t.Fatalf("it signed %d after %d simulations", len(signed), r.carried)
	}
	if second := r.signed[1]; second.Nonce != 1 || second.Manifest.Members[0].Tickets.Own != (order.Ticket{Series: 9, Number: 60}) {
		t.Errorf("the second carrier has nonce %d and %+v", second.Nonce, second.Manifest.Members[0])
	}
	if limit := r.signed[0].Fees.Gas; limit > 60*100_000/2 {
		t.Errorf("a carrier's limit of %d follows its members' limits, and not their use", limit)
	}
}

func TestMembersThatFailGetVerdictsAndTheRestAreSigned(t *testing.T) {
	r := newGuardRig(t)
	unread := r.cellIs(0)
	unread.Probe.Data = r.data("trade", 2, 1)
	r.expectSigned(r.carry(
		with(r.trade(), func(s *order.Spec) {
			s.Trigger, s.Preconditions = new(r.cellIs(0)), []order.Condition{r.cellIs(0), r.cellIs(7)}
		}),
		r.trade(),
		with(r.trade(), func(s *order.Spec) { s.Preconditions = []order.Condition{r.cellIs(0)} }),
		with(r.trade(), func(s *order.Spec) { s.Trigger = new(r.cellIs(7)) }),
		with(r.trade(), func(s *order.Spec) { s.Preconditions = []order.Condition{unread} }),
		r.spec(100_000, "fail", 3, 4),
		r.spec(100_000, "burn"),
		with(r.trade(), func(s *order.Spec) { s.Call.To = nowhere }),
		with(r.trade(), func(s *order.Spec) { s.Postconditions = []order.Condition{r.cellIs(7)} }),
		with(r.trade(), func(s *order.Spec) { s.Postconditions = []order.Condition{r.cellIs(2)} }),
		with(r.trade(), func(s *order.Spec) { s.Call.To = r.guard }),
	), 2, 10)
	r.expect(1, order.PreconditionFailed, wire.Confirmed, "preconditions[1]: read 0, which is not eq 7")
	r.expect(3, order.PreconditionFailed, wire.OneView, "preconditions[0]: read 1") // Only another member has made it false.
	r.expect(4, order.PreconditionFailed, wire.OneView, "trigger: read 1")
	r.expect(5, order.Undecided, wire.OneView, "preconditions[0] cannot be read")
	r.expect(6, order.SimulationReverted, wire.OneView, "0xffffffff")
	r.expect(7, order.SimulationReverted, wire.OneView, "out of gas")
	r.expect(8, order.Undecided, wire.OneView, "no code")
	r.expect(9, order.PreconditionFailed, wire.OneView, "postconditions[0]: read 2")
	r.expect(11, order.Undecided, wire.Confirmed, "guard")
	if r.verdicts[1].TriggerFalse || !r.verdicts[4].TriggerFalse {
		t.Error("a trigger is taken for a precondition, or the reverse")
	}
}

func TestACrossCheckRunsEachMemberAloneFromTheGuard(t *testing.T) {
	r := newGuardRig(t)
	r.hand(&wire.Work{CrossCheck: true}, []*order.Spec{
		r.trade(), with(r.trade(), func(s *order.Spec) { s.Preconditions = []order.Condition{r.cellIs(0)} }), r.spec(0, "fail", 3, 4),
	})
	if r.expect(3, order.SimulationReverted, wire.Confirmed, "0xffffffff"); len(r.verdicts) != 1 || r.carried != 3 {
		t.Errorf("%d simulations have found %+v", r.carried, r.verdicts)
	}
}

func TestAMemberThatCannotFitStopsNoOther(t *testing.T) {
	r := newGuardRig(t)
	specs := []*order.Spec{
		r.spec(params.MaxTxGas, "idle"),
		with(r.trade(), func(s *order.Spec) { s.Call.Data = append(s.Call.Data, make([]byte, 128<<10)...) }),
		with(r.trade(), func(s *order.Spec) { s.Call.Value = uint256.Int{2 * params.Ether} }),
		with(r.trade(), func(s *order.Spec) { s.MaxFee = uint256.Int{params.GWei} }),
		with(r.trade(), func(s *order.Spec) {
			s.Call.Value, s.MaxFee = uint256.Int{params.Ether / 2}, uint256.Int{params.Ether / 10_000}
		}),
		r.spec(16_000_000, "idle"),
		r.trade(),
	}
	r.expectSigned(r.carry(specs...))
	r.expect(1, order.Undecided, wire.Confirmed, "gas")
	r.expect(2, order.Undecided, wire.Confirmed, "bytes")
	r.expect(3, order.Undecided, wire.OneView, wire.Unaffordable)
	if r.verdicts[4].Needs == 0 {
		t.Errorf("the order that is priced out has the verdict %+v", r.verdicts[4])
	}
	r.expectDisplaced(5, 6, 7)
	r.expectSigned(r.carry(specs[4:]...), 1, 2, 3)
}

func TestAMemberIsSignedOnlyWithAGasLimitThatDoesWhatAllTheGasDoes(t *testing.T) {
	r := newGuardRig(t)
	const least = 3_000_000
	specs := []*order.Spec{r.spec(0, "trade", 1, 1), r.spec(0, "tradeWithGas", 2, least)}
	if r.expectSigned(r.carry(specs...), 1); r.carried != 4 {
		t.Errorf("its two trials took %d simulations", r.carried)
	}
	for checks := 1; len(r.carry(specs...)) < 2; checks++ {
		if checks == 3 {
			t.Fatalf("no limit is found: %+v", r.verdicts)
		}
	}
	if limit := r.signed[0].Manifest.Members[1].Gas; limit < least || limit > 3*least {
		t.Errorf("it is signed with %d gas", limit)
	}
}

func TestAMemberThatBurnsAllTheGasInATrialLeavesTheOthersInLine(t *testing.T) {
	r := newGuardRig(t)
	r.expectSigned(r.carry(r.spec(0, "idle"), r.spec(0, "burn"), r.spec(0, "burn"), r.spec(0, "idle"), r.trade()), 1)
	r.expectDisplaced(5)
	if r.expect(2, order.SimulationReverted, wire.OneView, "out of gas"); r.verdicts[4] != (wire.Verdict{}) {
		t.Errorf("one that was not reached has the verdict %+v", r.verdicts[4])
	}
}

func TestASoundGuardIsOnlyProbedUntilThatFails(t *testing.T) {
	r, codeReads := newGuardRig(t), 0
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if r.answer(q, a); q.Kind == chain.Codeless && q.Call.To == r.guard {
			codeReads++
		}
	}
	if r.run(2 * relearnAfter); codeReads != 0 || r.ready.Guard != r.guard {
		t.Fatalf("it has read the code %d times, and says %+v", codeReads, r.ready)
	}
	r.evm.SetState(r.guard, guards.KeeperSlot(r.keeper), common.Hash{})
	if r.run(relearnAfter + time.Second); !strings.Contains(r.ready.GuardTrouble, "no keeper") {
		t.Errorf("off the list, it says %+v", r.ready)
	}
}

func TestNothingGoesToAGuardThatIsNotVerified(t *testing.T) {
	r := newGuardRig(t)
	sound := r.guard
	for detail, guard := range map[string]common.Address{
		"no code": {0xab}, "not the guard's": r.puppet, "no keeper": r.deploy(guards.DeployGuard(common.Address{1}, nil)),
	} {
		if r.useGuard(guard); len(r.carry(r.trade())) > 0 || r.ready.Guard != (common.Address{}) || !strings.Contains(r.ready.GuardTrouble, detail) {
			t.Errorf("%s: it signed %d, and says %+v", detail, len(r.signed), r.ready)
		}
	}
	r.useGuard(sound)
	if r.expectSigned(r.carry(r.trade()), 1); r.ready.GuardTrouble != "" || r.ready.Guard != sound {
		t.Fatalf("it says %+v", r.ready)
	}
	list := func(listed bool) {
		_, _, err := runtime.Call(sound, guards.SetKeeper(r.keeper, listed), &runtime.Config{State: r.evm, Origin: common.Address{1}})
		must.Do(t, err)
	}
	list(false)
	if r.expectSigned(r.carry(r.trade())); r.ready.GuardTrouble == "" || r.verdicts[1].Failure.Reason != order.Undecided {
		t.Fatalf("off the list, it says %+v, and %+v", r.ready, r.verdicts)
	}
	list(true)
	r.run(10 * time.Second)
	r.expectSigned(r.carry(r.trade()), 1)
}
