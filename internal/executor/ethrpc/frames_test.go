package ethrpc

import (
	"bytes"
	"context"
	"math"
	"math/big"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// nosyVenue counts its calls in storage and in transient storage. With data it reverts with all that it can see, so that its record has that.
func nosyVenue() []byte {
	p := program.New()
	p.Push(0).Op(vm.SLOAD).Push(1).Op(vm.ADD).Push(0).Op(vm.SSTORE)
	p.Push(0).Op(vm.TLOAD).Push(1).Op(vm.ADD).Push(0).Op(vm.TSTORE)
	p.Op(vm.CALLDATASIZE).Push(p.Size()+4).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST)
	sights := [][]vm.OpCode{{vm.CALLER}, {vm.ORIGIN}, {vm.ORIGIN, vm.EXTCODESIZE}, {vm.GASPRICE}, {vm.BASEFEE}, {vm.GAS}, {vm.PUSH0, vm.SLOAD}, {vm.PUSH0, vm.TLOAD}}
	for i, sight := range sights {
		p.Op(sight...).Push(i * common.HashLength).Op(vm.MSTORE)
	}
	return p.Push(len(sights) * common.HashLength).Push(0).Op(vm.REVERT).Bytes()
}

func TestARunThatWarmsSparesTheNextOnesNoMoreThanItUses(t *testing.T) {
	guard, keeper, view := common.Address{0x9d}, common.Address{0xee}, common.Address{0x7e}
	reads := program.New()
	for slot := range 20 {
		reads.Push(slot).Op(vm.SLOAD, vm.POP)
	}
	client := start(t, profileOf(gethtest.ChainID), gethtest.Start(t, gethtest.Options{Funded: []common.Address{keeper}, Contracts: types.GenesisAlloc{
		guard: {Code: contracts.GuardCode(), Storage: map[common.Hash]common.Hash{contracts.KeeperSlot(keeper): {31: 1}}}, view: {Code: reads.Return(0, 32).Bytes()},
	}}).URL)
	var queries []chain.Query
	for i, ticket := range []uint32{1, 2, 1, 1} {
		m := contracts.Member{Mark: contracts.Mark{1}, Ticket: contracts.Ticket{Number: ticket}, Until: math.MaxUint32, Call: contracts.Call{To: view, Gas: 100_000}}
		if ticket == 2 {
			m.Conditions, m.Call.To = []contracts.Condition{{Call: m.Call, Accepts: contracts.Equal}}, contracts.LensAddress
		}
		data := must.Get((&contracts.Carrier{Opened: true, Members: []contracts.Member{m}}).Encode())
		queries = append(queries, chain.Query{Kind: chain.Call, Carrier: true, From: keeper, Call: order.Call{To: guard, Data: data}, Gas: params.MaxTxGas, Joins: i > 0, Warms: ticket == 2})
	}
	var used []uint64
	for _, answer := range client.Read(t.Context(), client.headAt(t, 0).BlockRef, queries) {
		if report := must.Get(contracts.ReportsOfCall(answer.Data))[0]; report.Outcome == contracts.Succeeded {
			used = append(used, report.GasUsed)
		}
	}
	if len(used) != 4 || used[2] != used[3] || used[2] > used[0]/4 || used[2]+used[1] < used[0] {
		t.Errorf("cold, to warm and twice warm, they use %v", used)
	}
}

func TestRunsThatShareACallGiveTheRecordsThatEachDoesApart(t *testing.T) {
	guard, keeper, poor, venue, burner := common.Address{0x9d}, common.Address{0xee}, common.Address{0xef}, common.Address{0x7e}, common.Address{0x7f}
	type scene struct {
		cap, value uint64
		from, last common.Address
		// most is the millions of gas with which runs share a call afterwards, and calls is how many they then take.
		most, calls int
	}
	run := func(s scene, limit, gas uint64, data ...[]byte) chain.Query {
		c := contracts.Carrier{Opened: true}
		for i := range data {
			call := contracts.Call{To: venue, Gas: limit, Data: data[i]}
			if len(data) == 1 {
				call.To = s.last
			}
			c.Members = append(c.Members, contracts.Member{
				Mark: contracts.Mark{1}, Ticket: contracts.Ticket{Number: uint32(i + 1)}, Until: math.MaxUint32, Call: call, Value: uint256.Int{s.value},
			})
		}
		call := order.Call{To: guard, Value: c.Value(), Data: must.Get(c.Encode())}
		return chain.Query{Kind: chain.Call, Carrier: true, From: s.from, Call: call, Gas: gas, Price: 10 * params.GWei, Likely: 200_000, Funds: &uint256.Int{params.Ether / 2}}
	}
	for name, s := range map[string]scene{
		"the usual cap":            {0, 0, keeper, venue, 50, 1},
		"values":                   {0, 7, keeper, venue, 50, 1},
		"a key that pays for 40M":  {0, 0, poor, venue, 50, 1},
		"runs that burn their gas": {0, 0, keeper, burner, 50, 1},
		"a cap of 25M":             {25_000_000, 0, keeper, venue, 25, 2},
		"a cap of a whole carrier": {params.MaxTxGas, 0, keeper, venue, 13, 8},
		"no keeper":                {0, 0, venue, venue, 13, 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepers := map[common.Hash]common.Hash{contracts.KeeperSlot(keeper): {31: 1}, contracts.KeeperSlot(poor): {31: 1}}
			options := gethtest.Options{GasCap: s.cap, Funded: []common.Address{keeper}, Contracts: types.GenesisAlloc{
				guard: {Code: contracts.GuardCode(), Storage: keepers}, venue: {Code: nosyVenue()}, burner: {Code: []byte{byte(vm.INVALID)}},
				poor: {Balance: big.NewInt(40_000_000 * 10 * params.GWei)},
			}}
			client := start(t, profileOf(gethtest.ChainID), gethtest.Start(t, options).URL)
			at := client.headAt(t, 0).BlockRef
			queries := []chain.Query{run(s, 1_000_000, params.MaxTxGas, nil, nil, []byte{1}), run(s, 16_300_000, 2*params.MaxTxGas, nil, nil, []byte{1})}
			for i := range uint64(6) {
				queries = append(queries, run(s, 16_300_000-i, params.MaxTxGas, []byte{1}))
			}
			apart, joined, places := client.Read(t.Context(), at, queries), []*chain.Query(nil), []int(nil)
			for i := range queries {
				queries[i].Twin = i > 1 && i%2 == 1
				queries[i].Joins, joined, places = i > 0, append(joined, &queries[i]), append(places, i)
			}
			for i, got := range client.Read(t.Context(), at, queries) {
				if want := apart[i]; got.Status != want.Status || !bytes.Equal(got.Data, want.Data) || (len(got.Data) > 0) != (s.from != venue) {
					t.Errorf("run %d gives %+v, and apart %+v", i, got, want)
				}
			}
			var most int
			client.locked(func(time.Time) { most = min(client.remotes[0].Budget.Frames.Most(time.Time{}), framesGas/framesUnit) }) // It has not grown back by then.
			if calls := len(sharing(joined, places, uint64(most)*framesUnit)); most != s.most || calls != s.calls {
				t.Errorf("they now take %d calls of up to %dM gas", calls, most)
			}
		})
	}
}

func TestALateCallHalvesTheSharedOnesOnlyWhereNoneWasServedLately(t *testing.T) {
	for served, most := range map[time.Duration]int{framesTrusted / 2: 50, 2 * framesTrusted: 25} {
		client, now := startScripted(t, &script{reply: func(scriptedCall) string { return `"result":"0x"` }}), time.Now()
		e, run := client.remotes[0], chain.Query{Kind: chain.Call, Carrier: true, Joins: true, Gas: params.MaxTxGas}
		client.locked(func(time.Time) { e.Budget.Frames.Passed(framesGas/framesUnit, now.Add(-served)) })
		late, cancel := context.WithDeadline(t.Context(), now)
		_, err := client.queryInFrames(late, e, genesis, []*chain.Query{&run, &run, &run}, nil)
		cancel()
		client.locked(func(time.Time) {
			if got := min(e.Budget.Frames.Most(now), framesGas/framesUnit); err == nil || got != most {
				t.Errorf("%s after one was served, they have %dM gas, and the error is %v", served, got, err)
			}
		})
	}
}

func TestTwinsShareACallAndEachCallIsWarmed(t *testing.T) {
	for most := uint64(20_000_000); most <= framesGas; most += framesUnit {
		queries, places := []*chain.Query{{Carrier: true, Warms: true, Gas: params.MaxTxGas}}, []int{0}
		for i := 1; i <= 120; i++ {
			queries, places = append(queries, &chain.Query{Carrier: true, Joins: true, Twin: i%2 == 0, Gas: params.MaxTxGas, Likely: 300_000}), append(places, i)
		}
		for _, call := range sharing(queries, places, most) {
			if call[0] != 0 || queries[call[1]].Twin || !queries[call[len(call)-1]].Twin {
				t.Fatalf("with %d gas, a call has the runs %v", most, call)
			}
		}
	}
}

// The venue's view reads slot 0, so the gas that its call then sees shows whether that is warm, as it is on chain.
func TestTwinsThatReadTheirConditionsOnceGiveTheRecordsThatEachDoesApart(t *testing.T) {
	guard, keeper, venue := common.Address{0x9d}, common.Address{0xee}, common.Address{0x7e}
	view := program.New().Push(0).Op(vm.SLOAD, vm.PUSH0, vm.MSTORE).Return(0, 32).Bytes()
	code := program.New().Push(common.HashLength).Op(vm.CALLDATASIZE, vm.EQ, vm.ISZERO).Push(len(view) + 8).Op(vm.JUMPI).Append(view).Op(vm.JUMPDEST)
	code.Push(0).Op(vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE)
	code.Op(vm.GAS).Push(32).Op(vm.MSTORE, vm.CALLER).Push(64).Op(vm.MSTORE, vm.CALLVALUE).Push(96).Op(vm.MSTORE)
	code.Op(vm.CALLDATASIZE).Push(code.Size()+5).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST).Push(128).Push(0).Op(vm.REVERT)
	client := start(t, profileOf(gethtest.ChainID), gethtest.Start(t, gethtest.Options{Funded: []common.Address{keeper}, Contracts: types.GenesisAlloc{
		guard: {Code: contracts.GuardCode(), Storage: map[common.Hash]common.Hash{contracts.KeeperSlot(keeper): {31: 1}}}, venue: {Code: code.Bytes()},
	}}).URL)
	is := func(value uint64) []contracts.Condition {
		return []contracts.Condition{{Call: contracts.Call{To: venue, Gas: 50_000, Data: make([]byte, common.HashLength)}, Accepts: contracts.Equal, Bound: uint256.Int{value}}}
	}
	members := []struct {
		contracts.Member
		want contracts.Outcome
	}{
		{contracts.Member{Conditions: is(0)}, contracts.Succeeded},
		{contracts.Member{Conditions: slices.Concat(is(0), is(1))}, contracts.ConditionFalse},
		{contracts.Member{Conditions: is(0), Call: contracts.Call{Data: []byte{1}}, Value: uint256.Int{7}}, contracts.Reverted},
		{contracts.Member{Conditions: is(0), Postconditions: slices.Concat(is(1), is(0))}, contracts.PostconditionFalse},
		{contracts.Member{Conditions: is(0), Prerequisite: contracts.Ticket{Number: 9}}, contracts.PrerequisiteUnmet},
		{contracts.Member{Conditions: is(0), Postconditions: is(1)}, contracts.Succeeded},
	}
	var apart, joined []chain.Query
	for _, m := range members {
		for twin, limit := range []uint64{16_000_000, 100_000} {
			m.Mark, m.Ticket, m.Until, m.Call.To, m.Call.Gas = contracts.Mark{1}, contracts.Ticket{Number: 1}, math.MaxUint32, venue, limit
			c := contracts.Carrier{Opened: true, Members: []contracts.Member{m.Member}}
			q := chain.Query{Kind: chain.Call, Carrier: true, From: keeper, Call: order.Call{To: guard, Value: c.Value(), Data: must.Get(c.Encode())}, Gas: params.MaxTxGas}
			apart, q.Joins, q.Twin = append(apart, q), len(joined) > 0, twin == 1
			q.Conditions, q.Rest = c.Parted(guard)
			joined = append(joined, q)
		}
	}
	at := client.headAt(t, 0).BlockRef
	wanted := client.Read(t.Context(), at, apart)
	for i, answer := range client.Read(t.Context(), at, joined) {
		got, want := must.Get(contracts.ReportsOfCall(answer.Data))[0], must.Get(contracts.ReportsOfCall(wanted[i].Data))[0]
		more, called := int(got.GasUsed)-int(want.GasUsed), want.Outcome != contracts.ConditionFalse && want.Outcome != contracts.PrerequisiteUnmet
		if called && (more <= 0 || more > 4000) || len(answer.Data) >= len(wanted[i].Data) { // Only an answer in parts lacks the opener's record.
			t.Errorf("run %d takes %d more gas than apart, and has %d bytes for %d", i, more, len(answer.Data), len(wanted[i].Data))
		}
		if got.GasUsed = want.GasUsed; !reflect.DeepEqual(got, want) || got.Outcome != members[i/2].want {
			t.Errorf("run %d gives %+v, and apart %+v", i, got, want)
		}
	}
}
