package contracts_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	ran, reverted, notReached = contracts.Succeeded, contracts.Reverted, contracts.NotReached
	anything                  = contracts.Less | contracts.Equal | contracts.Greater
)

func (r *rig) cellIs(cell int, accepts contracts.Accepts, bound uint64) []contracts.Condition {
	return []contracts.Condition{{Call: r.call("cells", cell), Accepts: accepts, Bound: *uint256.NewInt(bound)}}
}

// bothWays gives a call as a plain member, and as one whose postcondition puts it in a frame of its own.
func (r *rig) bothWays(call contracts.Call) []contracts.Member {
	undoable := r.member(call)
	undoable.Postconditions = r.cellIs(0, anything, 0)
	return []contracts.Member{r.member(call), undoable}
}

// framed is what the guard sends itself to make a call in a frame of its own.
func framed(m contracts.Member) []byte {
	carrier := must.Get(carrierOf(m).Encode())
	const head, value, call = 10, 1, 32
	return slices.Concat(crypto.Keccak256([]byte("callOrUndo()"))[:4], carrier[4:head], carrier[len(carrier)-value-call-len(m.Call.Data):])
}

func TestAMemberRunsOnceHoweverOftenItIsCarried(t *testing.T) {
	onEachNode(t, func(r *rig) {
		m := r.member(r.call("trade", 1, 5))
		reports := r.expect(carrierOf(m, m), ran, contracts.TicketUsed)
		ticketless := m
		ticketless.Ticket = contracts.Ticket{}
		r.expect(carrierOf(m, ticketless), contracts.TicketUsed, contracts.Refused)
		if r.cell(1) != 5 || !r.used(m.Ticket) || len(reports[0].Logs) != 1 || len(reports[1].Logs) != 0 {
			r.Errorf("the cell holds %d, and the reports are %+v", r.cell(1), reports)
		}
	})
}

func TestAMemberRunsUpToItsLastSecond(t *testing.T) {
	r := onGeth(false)(t)
	last, late := r.member(r.call("idle")), r.member(r.call("idle"))
	last.Until = must.Get(r.node.HeaderByNumber(t.Context(), nil)).Time
	late.Until = last.Until - 1
	if got := must.Get(r.simulate(carrierOf(last, late), ample)); got[0].Outcome != ran || got[1].Outcome != contracts.TimePassed {
		t.Errorf("got %+v", got)
	}
}

func TestACarrierThatRunsOutOfGasAmongSkipsKeepsWhatHasRun(t *testing.T) {
	onEachNode(t, func(r *rig) {
		c := carrierOf(r.member(r.call("trade", 1, 1)))
		for i := range uint64(250) {
			m := r.member(r.call("idle"))
			m.Ticket.Series, m.Set, m.Prerequisite = 3*i+1, contracts.Ticket{Series: 3*i + 2}, contracts.Ticket{Series: 3*i + 3}
			c.Members = append(c.Members, m)
		}
		all, _ := r.carry(c, 2_600_000)
		if reports := must.Get(c.MemberReports(all)); reports[1].Outcome != contracts.PrerequisiteUnmet || reports[250].Outcome != notReached || r.cell(1) != 1 {
			r.Errorf("%d were reached, and the cell holds %d", len(all)-1, r.cell(1))
		}
	})
}

func TestAMemberThatMisbehavesHarmsNoOther(t *testing.T) {
	onEachNode(t, func(r *rig) {
		const megabyte = 1 << 20
		huge := func(call contracts.Call) contracts.Call { call.Gas = 3_000_000; return call }
		for name, c := range map[string]struct {
			call contracts.Call
			want contracts.Outcome
			kept int
		}{
			"burns its gas":          {r.call("burn"), reverted, 0},
			"reverts with megabytes": {huge(r.call("fail", 2, megabyte)), reverted, contracts.MaxCopy},
			"returns megabytes":      {huge(r.call("spew", megabyte)), ran, 0},
			"has no code":            {contracts.Call{To: stranger.address, Gas: allowance, Data: []byte{1, 2, 3, 4}}, contracts.NoCode, 0},
			"addresses the guard":    {contracts.Call{To: r.guard, Gas: allowance, Data: framed(r.member(r.call("trade", 2, 1)))}, contracts.Refused, 0},
		} {
			before, bad := r.cell(1), r.bothWays(c.call)
			reports := r.expect(carrierOf(r.member(r.call("trade", 1, 1)), bad[0], bad[1], r.member(r.call("trade", 1, 1))), ran, c.want, c.want, ran)
			for i, m := range bad {
				if report := reports[1+i]; len(report.Data) != c.kept || r.used(m.Ticket) != (c.want == ran) || report.GasUsed > c.call.Gas+200_000 {
					r.Errorf("one that %s is reported as %+v", name, report)
				}
			}
			if r.cell(1) != before+2 || r.cell(2) != 0 {
				r.Errorf("beside one that %s, the cells went from %d to %d and %d", name, before, r.cell(1), r.cell(2))
			}
		}
	})
}

func TestAConditionThatMisbehavesSkipsOnlyItsMember(t *testing.T) {
	onEachNode(t, func(r *rig) {
		for name, call := range map[string]contracts.Call{
			"burns its gas": r.call("burn"), "writes": r.call("trade", 2, 1), "returns too little": r.call("spew", 31), "has no code": {To: stranger.address},
		} {
			pre, post := r.member(r.call("trade", 2, 1)), r.member(r.call("trade", 2, 1))
			pre.Conditions = append(r.cellIs(0, anything, 0), contracts.Condition{Call: call, Accepts: anything})
			post.Postconditions = pre.Conditions
			reports := r.expect(carrierOf(pre, post, r.member(r.call("idle"))), contracts.ConditionUnread, contracts.PostconditionUnread, ran)
			if r.cell(2) != 0 || reports[0].Index != 1 || reports[1].Index != 1 || len(reports[1].Logs) != 0 {
				r.Errorf("with one that %s, the cell holds %d and the reports are %+v", name, r.cell(2), reports)
			}
		}
	})
}

func TestAMemberCannotEnterTheGuard(t *testing.T) {
	onEachNode(t, func(r *rig) {
		inner := r.member(r.call("trade", 1, 1))
		attempts := [][]byte{
			must.Get(carrierOf(inner).Encode()), framed(inner), contracts.SetKeeper(stranger.address, true),
			contracts.CallAsGuard(r.puppet, new(big.Int), inner.Call.Data), contracts.OfferOwnership(stranger.address),
		}
		tryAll := func(role string) {
			for i, data := range attempts {
				call := r.call("relay", r.guard, data)
				call.Gas = 2_000_000
				for _, report := range r.expect(carrierOf(r.bothWays(call)...), ran, ran) {
					if entered := report.Logs[len(report.Logs)-1].Data[0] != 0; entered || r.cell(1) != 0 {
						r.Errorf("as %s, a member got in with call %d", role, i)
					}
				}
			}
		}
		tryAll("a stranger")
		r.allowed(owner, contracts.SetKeeper(r.puppet, true))
		tryAll("a keeper")
		if !r.allowed(owner, contracts.CallAsGuard(r.puppet, new(big.Int), r.call("relay", r.guard, attempts[0]).Data)) || r.cell(1) != 0 {
			r.Error("the owner's call failed, or let a carrier in")
		}
		r.allowed(owner, contracts.SetKeeper(r.puppet, false))
		r.allowed(owner, contracts.OfferOwnership(r.puppet))
		r.send(stranger, &r.puppet, 0, ample, r.call("relay", r.guard, contracts.AcceptOwnership()).Data)
		if r.allowed(owner, contracts.SetKeeper(keeper.address, true)) {
			r.Fatal("the puppet has not become the owner")
		}
		tryAll("the owner")
	})
}

func TestAnImitatedRecordIsOnlyAMembersOwnLog(t *testing.T) {
	onEachNode(t, func(r *rig) {
		victim := r.member(r.call("burn"))
		forged := slices.Concat([]byte{byte(ran), 0, 0, 0, 0, 0, 0, byte(len(victim.Mark))}, victim.Mark[:])
		reports := r.expect(carrierOf(r.member(r.call("imitate", forged)), victim), ran, reverted)
		if logs := reports[0].Logs; len(logs) != 1 || !bytes.Equal(logs[0].Data, forged) {
			r.Errorf("the imitator's logs are %+v", logs)
		}
	})
}

func TestACarrierSpendsOnlyTheValueThatItBrought(t *testing.T) {
	onEachNode(t, func(r *rig) {
		r.send(stranger, &r.guard, 1_000_000, ample, nil)
		members := []contracts.Member{r.member(r.call("trade", 1, 1)), r.member(r.call("burn")), r.member(r.call("idle")), r.member(r.call("idle")), r.member(r.call("payBack"))}
		members[2].Until, members[3].Postconditions = 1, r.cellIs(1, contracts.Equal, 0)
		for i := range members {
			members[i].Value.SetUint64(1 << i)
		}
		before := r.balance(keeper.address)
		_, receipt := r.carry(carrierOf(members...), ample)
		paid := before.Sub(before, r.balance(keeper.address))
		paid.Sub(paid, new(big.Int).Mul(receipt.EffectiveGasPrice, new(big.Int).SetUint64(receipt.GasUsed)))
		if paid.Int64() != 1+16 || r.balance(r.puppet).Int64() != 1 || r.balance(r.guard).Int64() != 1_000_000+16 {
			r.Errorf("the keeper paid %v, the venue has %v and the guard %v", paid, r.balance(r.puppet), r.balance(r.guard))
		}
		for _, m := range r.bothWays(r.call("idle")) {
			m.Value.SetUint64(1)
			if r.allowed(keeper, must.Get(carrierOf(m).Encode())) {
				r.Error("a carrier without value spent the guard's")
			}
		}
	})
}

// The venue here skips its work in silence if it is short of gas, which a sender would take for a trade.
func TestACallGetsItsWholeLimitOrIsNotReached(t *testing.T) {
	onEachNode(t, func(r *rig) {
		needy := r.call("tradeWithGas", 1, allowance-2_000)
		members := slices.Concat(r.bothWays(r.call("burn")), r.bothWays(needy), r.bothWays(needy))
		for i := range members {
			m := &members[i]
			m.Ticket.Series, m.Set = uint64(2*i+1), contracts.Ticket{Series: uint64(2*i + 2)} // Two new slots each.
			m.Conditions = r.cellIs(0, anything, 0)
			m.Value.SetUint64(1)
			if i >= 2 {
				m.Postconditions = slices.Repeat(r.cellIs(1, contracts.Greater, uint64(i-2)), len(m.Postconditions))
			}
		}
		c, reachedAt := carrierOf(members...), map[int]uint64{}
		for gas := uint64(250_000); reachedAt[len(members)] == 0; gas += 4_999 {
			all, err := r.simulate(c, gas)
			if err != nil || gas > ample {
				r.Fatalf("with %d gas: %v", gas, err)
			}
			reports := must.Get(c.MemberReports(all))
			reached := len(slices.DeleteFunc(slices.Clone(reports), func(r contracts.Report) bool { return r.Outcome == notReached }))
			for i, report := range reports[:reached] {
				burntAll := report.Outcome == reverted && report.GasUsed >= allowance
				if i < 2 && !burntAll || i >= 2 && report.Outcome != ran {
					r.Fatalf("with %d gas, member %d is reported as %+v", gas, i, report)
				}
			}
			if reachedAt[reached] == 0 {
				reachedAt[reached] = gas
			}
		}
		all, _ := r.carry(c, reachedAt[3])
		if reports := must.Get(c.MemberReports(all)); reports[2].Outcome != ran || reports[3].Outcome != notReached || r.cell(1) != 1 || r.balance(r.guard).Sign() != 0 {
			r.Errorf("with the least gas for three, the cell holds %d and the reports are %+v", r.cell(1), reports)
		}
	})
}

func TestAnUpdateRunsOnceAndOnlyForAMemberThatMayRun(t *testing.T) {
	onEachNode(t, func(r *rig) {
		price := slices.Concat(word(100), bytes.Repeat([]byte{0xab}, 1000))
		store := contracts.Update{Call: r.call("trade", 9, 0), Value: *uint256.NewInt(3)}
		store.Tail = price
		trade := r.call("trade", 1, 0)
		trade.Tail = price
		c := carrierOf(append(r.bothWays(trade), r.member(trade), r.member(trade))...)
		c.Updates = []contracts.Update{{Call: r.call("trade", 8, 1)}, store, {Call: r.call("fail", 8, 4)}}
		for i, needs := range []uint32{0b010, 0b010, 0b110, 0b100} {
			c.Members[i].Needs, c.Members[i].Conditions = needs, r.cellIs(9, contracts.Equal, 100)
		}
		if copies := bytes.Count(must.Get(c.Encode()), price); copies != 1 {
			r.Errorf("the price travels %d times", copies)
		}
		reports := r.expect(c, ran, ran, contracts.UpdateFailed, contracts.UpdateFailed)
		c.Members = c.Members[:2]
		r.expect(c, contracts.TicketUsed, contracts.TicketUsed)
		traded := slices.DeleteFunc(reports[0].Logs, func(log *types.Log) bool { return log.Address != r.puppet })
		if r.cell(9) != 100 || r.cell(1) != 200 || r.cell(8) != 0 || r.balance(r.puppet).Int64() != 3 || len(traded) != 1 {
			r.Errorf("the cells hold %d, %d and %d, and the first member has %d logs", r.cell(9), r.cell(1), r.cell(8), len(traded))
		}
		c.Updates[1].To, c.Members[0].Ticket = r.guard, r.ticket()
		r.expect(c, contracts.UpdateFailed, contracts.TicketUsed)
	})
}

func TestOnlyKeepersCarryAndOnlyTheOwnerRules(t *testing.T) {
	onEachNode(t, func(r *rig) {
		carrier := func() []byte { return must.Get(carrierOf(r.member(r.call("trade", 1, 1))).Encode()) }
		r.send(stranger, &r.guard, 50, ample, nil)
		withdraw := contracts.CallAsGuard(r.puppet, big.NewInt(50), r.call("idle").Data)
		heir := common.Address{1}
		for i, step := range []struct {
			from    account
			data    []byte
			allowed bool
		}{
			{stranger, carrier(), false}, {owner, carrier(), false}, {keeper, carrier(), true},
			{keeper, framed(r.member(r.call("trade", 1, 1))), false},
			{keeper, contracts.SetKeeper(heir, true), false}, {keeper, withdraw, false}, {keeper, contracts.OfferOwnership(heir), false},
			{owner, contracts.SetKeeper(owner.address, true), false}, {owner, contracts.SetKeeper(r.guard, true), false},
			{owner, contracts.CallAsGuard(r.guard, new(big.Int), nil), false}, {owner, contracts.CallAsGuard(r.puppet, new(big.Int), r.call("fail", 1, 4).Data), false},
			{owner, contracts.OfferOwnership(keeper.address), true}, {stranger, contracts.AcceptOwnership(), false}, {keeper, contracts.AcceptOwnership(), false},
			{owner, contracts.SetKeeper(keeper.address, false), true}, {keeper, carrier(), false},
			{keeper, contracts.AcceptOwnership(), true}, {owner, withdraw, false}, {keeper, withdraw, true},
		} {
			if got := r.allowed(step.from, step.data); got != step.allowed {
				r.Fatalf("step %d is allowed: %v", i, got)
			}
		}
		if r.cell(1) != 1 || r.balance(r.puppet).Int64() != 50 || r.view(r.guard, contracts.IsKeeper(keeper.address)).Sign() != 0 {
			r.Errorf("the cell holds %d, and the venue %v", r.cell(1), r.balance(r.puppet))
		}
	})
}

func TestConditionsShareAnAnswerOnlyWithinAMemberAndBeforeItsCall(t *testing.T) {
	onEachNode(t, func(r *rig) {
		underTwo := slices.Concat(r.cellIs(1, anything, 0), r.cellIs(1, contracts.Less, 2))
		c := carrierOf()
		for range 3 {
			m := r.member(r.call("trade", 1, 1))
			m.Conditions = underTwo
			c.Members = append(c.Members, m)
		}
		c.Members[0].Postconditions = r.cellIs(1, contracts.Equal, 1)
		if last := r.expect(c, ran, ran, contracts.ConditionFalse)[2]; last.Index != 1 || !bytes.Equal(last.Data, word(2)) {
			r.Errorf("the last member is reported as %+v", last)
		}

		starved, beyond := r.member(r.call("idle")), r.member(r.call("idle"))
		starved.Conditions, beyond.Conditions = slices.Repeat(underTwo[:1], 2), slices.Repeat(underTwo[:1], 2)
		starved.Conditions[1].Gas, beyond.Conditions[1].Word = 10, 1
		r.expect(carrierOf(starved, beyond), contracts.ConditionUnread, contracts.ConditionUnread)
	})
}

func TestACarrierThatIsCutShortDoesNothing(t *testing.T) {
	onEachNode(t, func(r *rig) {
		data := must.Get(carrierOf(r.member(r.call("trade", 1, 1)), r.member(r.call("trade", 1, 1))).Encode())
		if r.allowed(keeper, data[:len(data)-1]) || r.allowed(keeper, append(data, 0, 0, 0)) || r.cell(1) != 0 {
			r.Errorf("the cell holds %d", r.cell(1))
		}
	})
}

func TestWhatDoesNotFitTheFormatIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*contracts.Carrier, *contracts.Member){
		"gas":        func(_ *contracts.Carrier, m *contracts.Member) { m.Call.Gas = 1 << 32 },
		"time":       func(_ *contracts.Carrier, m *contracts.Member) { m.Until = 1 << 40 },
		"value":      func(_ *contracts.Carrier, m *contracts.Member) { m.Value.Lsh(uint256.NewInt(1), 128) },
		"tail":       func(_ *contracts.Carrier, m *contracts.Member) { m.Call.Tail = make([]byte, 1<<16) },
		"data":       func(_ *contracts.Carrier, m *contracts.Member) { m.Call.Data = make([]byte, contracts.MaxInput+1) },
		"word":       func(_ *contracts.Carrier, m *contracts.Member) { m.Conditions = []contracts.Condition{{Word: 1 << 16}} },
		"conditions": func(_ *contracts.Carrier, m *contracts.Member) { m.Postconditions = make([]contracts.Condition, 129) },
		"needs":      func(_ *contracts.Carrier, m *contracts.Member) { m.Needs = 1 },
		"updates":    func(c *contracts.Carrier, _ *contracts.Member) { c.Updates = make([]contracts.Update, 33) },
	} {
		c := carrierOf(contracts.Member{})
		spoil(c, &c.Members[0])
		if _, err := c.Encode(); err == nil {
			t.Errorf("too much %s is encoded", name)
		}
	}
}

func TestTheGuardsCodeCannotChangeOrRunAnothers(t *testing.T) {
	code := contracts.GuardCode()
	for at := 0; at < len(code); at++ {
		switch op := vm.OpCode(code[at]); {
		case op.IsPush():
			at += int(op - vm.PUSH0)
		case slices.Contains([]vm.OpCode{vm.DELEGATECALL, vm.CALLCODE, vm.SELFDESTRUCT, vm.CREATE, vm.CREATE2}, op):
			t.Errorf("it has %v at %d", op, at)
		}
	}
}

// Gas is counted, not timed, so this is the same on every machine.
func TestTheGuardsOwnGas(t *testing.T) {
	r := onGeth(false)(t)
	idle := r.call("idle")
	plain := r.send(keeper, &r.puppet, 0, ample, idle.Data).GasUsed
	r.carry(carrierOf(r.member(idle)), ample) // The tickets' slot is filled once in 256.
	for _, size := range []int{1, 10, 40, 120} {
		c := carrierOf()
		for range size {
			c.Members = append(c.Members, r.member(idle))
		}
		_, receipt := r.carry(c, ample)
		const intrinsic = 21_000
		each := (receipt.GasUsed-intrinsic)/uint64(size) - (plain - intrinsic)
		t.Logf("%3d members: %d gas each", size, each)
		if size == 40 && each > 6_000 {
			t.Errorf("the guard costs %d gas a member in a batch of 40", each)
		}
	}
}
