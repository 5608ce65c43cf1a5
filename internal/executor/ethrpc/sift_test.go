package ethrpc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A venue's calldata is a selector, two words, and then any bytes of a source: a place and a price.
const venueSource = `
	0 CALLDATALOAD 248 SHR
	DUP1 1 EQ @store JUMPI DUP1 2 EQ @stored JUMPI DUP1 3 EQ @fetched JUMPI DUP1 4 EQ @byStored JUMPI DUP1 5 EQ @byFetched JUMPI DUP1 6 EQ @byValue JUMPI
	CALLER 4 CALLDATALOAD EQ @trade JUMPI 0 0 REVERT
	store: 100 CALLDATALOAD 68 CALLDATALOAD SSTORE STOP
	stored: 4 CALLDATALOAD SLOAD 0 MSTORE 36 CALLDATALOAD 32 MSTORE 64 0 RETURN
	fetched: 100 CALLDATALOAD 0 MSTORE 36 CALLDATALOAD 32 MSTORE 64 0 RETURN
	byStored: 4 CALLDATALOAD SLOAD @limit JUMP
	byFetched: 100 CALLDATALOAD @limit JUMP
	byValue: CALLVALUE
	limit: 36 CALLDATALOAD GT ISZERO @trade JUMPI 0 0 REVERT
	trade: 0 SLOAD 1 ADD 0 SSTORE`

const (
	storePrice byte = iota + 1
	readStored
	readFetched
	tradeByStored
	tradeByFetched
	tradeByValue
	tradeByCaller

	// Each of the venue's places holds oldPrice.
	venuePlaces, oldPrice = 3, 2
)

var siftedVenue, siftedGuard = common.Address{2, 1}, common.Address{2, 2}

func venueCall(function byte, first, second int) []byte {
	return slices.Concat([]byte{function, 0, 0, 0}, wordOf(first), wordOf(second))
}

// stopMaker draws stops with every field that a check reads.
type stopMaker struct{ *rand.Rand }

func (m stopMaker) feed(chance int) *order.Feed {
	if m.IntN(chance) > 0 {
		return nil
	}
	return &order.Feed{Source: []string{"updated", "updated", "bare"}[m.IntN(3)], ID: fmt.Sprint(m.IntN(venuePlaces))}
}

func (m stopMaker) condition() order.Condition {
	c := order.Condition{Op: []order.Op{order.Eq, order.Ne, order.Ne, order.Lt, order.Lte, order.Gt, order.Gte, order.Gte}[m.IntN(8)], Value: uint256.Int{m.Uint64N(5)}}
	c.Signed, c.Enforced = c.Op >= order.Lt && m.IntN(2) == 0, m.IntN(5) == 0
	c.Probe = order.Probe{To: siftedVenue, Data: venueCall(readStored+byte(m.IntN(4)/3), m.IntN(venuePlaces), m.IntN(5)), Word: m.Uint32N(5) / 4, Append: m.feed(3), ViewGas: m.Uint32N(2) * 50_000}
	return c
}

func (m stopMaker) stop() *order.Spec {
	spec := &order.Spec{Guarded: m.IntN(3) > 0, Trigger: new(m.condition()), Append: m.feed(4)}
	spec.Call = order.Call{To: siftedVenue, Value: uint256.Int{m.Uint64N(3)}, Data: venueCall([]byte{tradeByStored, tradeByStored, tradeByFetched, tradeByValue}[m.IntN(4)], m.IntN(venuePlaces), m.IntN(4))}
	if m.IntN(8) == 0 {
		caller := []common.Address{testSigner, siftedGuard}[m.IntN(2)]
		spec.Call.Data = slices.Concat([]byte{tradeByCaller, 0, 0, 0}, common.LeftPadBytes(caller[:], common.HashLength), wordOf(0))
	}
	for range m.IntN(3) {
		spec.Preconditions = append(spec.Preconditions, m.condition())
	}
	if spec.Guarded && m.IntN(4) == 0 {
		spec.Postconditions = []order.Condition{m.condition()}
		spec.Postconditions[0].Enforced = false
	}
	spec.GasLimit = []uint64{0, 0, 200_000, 21_000 + m.Uint64N(12_000)}[m.IntN(4)]
	spec.SkipSimulate = spec.GasLimit != 0 && !spec.Guarded && m.IntN(4) == 0
	return spec
}

// fedNode is a node with the sources of a chain.
type fedNode struct {
	follow.Source
	*running
	rules   *policy.Rules
	fetched map[order.Feed]chain.Fetched
}

func (n fedNode) Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	follow.AddUpdates(queries, n.rules)
	whole, merge := chain.Complete(queries, n.fetched)
	return merge(n.running.Read(ctx, at, whole))
}

func (n fedNode) termsFor(head *chain.Head, spec *order.Spec) *check.Carriage {
	terms := &check.Carriage{Gas: check.Gas{Head: head, Most: n.rules.MaxGas}, Cap: n.rules.MaxGas, Signable: n.rules.MaxGas, Bytes: 1 << 16, Update: n.rules.UpdateWith}
	terms.Manifest = order.Manifest{Guard: siftedGuard, Reserve: contracts.ReserveFor(params.SstoreSetGas + params.ColdSloadCostEIP2929), Until: head.Time + 60, ViewGas: 100_000, EnforcedGas: 100_000}
	for _, feed := range spec.UpdatedFeeds() {
		terms.Manifest.Supplies = append(terms.Manifest.Supplies, order.Supply{Feed: feed, Data: n.fetched[feed].Data, Update: n.rules.UpdateWith(feed, terms.Generous())})
	}
	return terms
}

// check is the one that a lane makes of a stop alone.
func (n fedNode) check(t *testing.T, head *chain.Head, spec *order.Spec) check.Result {
	plan := check.Plan{Update: n.rules.Update}
	var checked check.CrossCheck
	if spec.Guarded {
		terms := n.termsFor(head, spec)
		checked = plan.CrossCheckAlone(terms, testSigner, must.Get(terms.Board(&wire.Item{Order: 1, Spec: spec})))
	} else {
		checked = plan.CrossCheck(spec, testSigner, nil)
	}
	whole, merge := chain.Complete(plan.Queries, n.fetched)
	return checked.Result(merge(n.running.Confirm(t.Context(), head.BlockRef, whole)))
}

func startFedNode(t *testing.T) fedNode {
	prices := map[common.Hash]common.Hash{}
	n := fedNode{fetched: map[order.Feed]chain.Fetched{}, rules: &policy.Rules{Guard: siftedGuard, MaxGas: 10_000_000}}
	n.rules.Updates = []policy.Update{{Feed: order.Feed{Source: "updated"}, Call: order.Call{To: siftedVenue, Value: uint256.Int{7}, Data: venueCall(storePrice, 0, 0)}}}
	for place, price := range [venuePlaces]int{1, 3, 4} {
		prices[common.Hash(wordOf(place))] = common.Hash(wordOf(oldPrice))
		for _, source := range []string{"updated", "bare"} {
			n.fetched[order.Feed{Source: source, ID: fmt.Sprint(place)}] = chain.Fetched{Data: slices.Concat(wordOf(place), wordOf(price))}
		}
	}
	const keepersSlot = 2
	isKeeper := crypto.Keccak256Hash(common.LeftPadBytes(testSigner[:], common.HashLength), wordOf(keepersSlot))
	geth := gethtest.Start(t, gethtest.Options{Funded: []common.Address{testSigner}, Contracts: types.GenesisAlloc{
		siftedVenue: {Code: assemble(venueSource), Storage: prices},
		siftedGuard: {Code: contracts.GuardCode(), Storage: map[common.Hash]common.Hash{isKeeper: {31: 1}}},
	}})
	geth.Mine()
	n.running = start(t, profileOf(gethtest.ChainID), geth.URL)
	return n
}

// Bug 849. A sift may pass more, since it skips postconditions and a transaction's own gas. It may leave a tight gas_limit to a check.
func TestASiftPassesWheneverItsCheckDoes(t *testing.T) {
	t.Parallel()
	n, maker := startFedNode(t), stopMaker{rand.New(rand.NewPCG(1, 2))}
	head, ask := n.headAt(t, 1), &wire.Sift{Turn: 1}
	for range 3000 {
		o := wire.SiftOrder{Spec: maker.stop(), From: testSigner}
		if o.Spec.Guarded {
			o.Guard = siftedGuard
		}
		ask.Orders = append(ask.Orders, o)
	}
	var found []wire.Sifting
	for some := range slices.Chunk(ask.Orders, 100) {
		part := &wire.Sift{Turn: 1, Orders: some, OfQueue: len(found)%200 == 0}
		found = append(found, follow.Sift(t.Context(), n, n.profile(), n.rules, head.BlockRef, part).Orders...)
	}
	passes := 0
	for i, o := range ask.Orders {
		result, outcome, isTight := n.check(t, &head, o.Spec), found[i].Outcome, o.Spec.GasLimit != 0 && o.Spec.GasLimit < 200_000
		switch {
		case result.Passed && outcome == wire.SiftPasses:
			passes++
		case isTight && outcome == wire.SiftUnfit:
		case result.Passed, outcome == wire.SiftUnknown, outcome == wire.SiftPasses && !isTight && len(o.Spec.Postconditions) == 0:
			t.Errorf("stop %d: its check gives %+v, and its sift %+v: %+v", i, result.Failure, found[i], *o.Spec)
		}
	}
	if passes < len(found)/10 {
		t.Errorf("only %d pass", passes)
	}
}

func TestBlockedStopsShareTheCallsOfTheirChecks(t *testing.T) {
	t.Parallel()
	n, maker := startFedNode(t), stopMaker{rand.New(rand.NewPCG(3, 4))}
	head := n.headAt(t, 1)
	for _, withValues := range []bool{false, true} {
		plan, specs, checks := check.Plan{Update: n.rules.Update}, []*order.Spec(nil), []check.CrossCheck(nil)
		for len(specs) < 64 {
			spec := maker.stop()
			if !spec.Guarded || !withValues && (!spec.Call.Value.IsZero() || len(spec.UpdatedFeeds()) > 0) {
				continue
			}
			terms := n.termsFor(&head, spec)
			specs, checks = append(specs, spec), append(checks, plan.CrossCheckAlone(terms, testSigner, must.Get(terms.Board(&wire.Item{Order: 1, Spec: spec, Blocked: true}))))
		}
		whole, merge := chain.Complete(plan.Queries, n.fetched)
		if end := batchEnd(whole, 0, 1); !withValues && end != len(whole) {
			t.Errorf("only %d of %d runs may share a call", end, len(whole))
		}
		answers := merge(n.running.Confirm(t.Context(), head.BlockRef, whole))
		for i, spec := range specs {
			if got, want := checks[i].Result(answers), n.check(t, &head, spec); got.Passed != want.Passed || got.Failure != want.Failure {
				t.Errorf("stop %d gives %+v, and by itself %+v", i, got, want)
			}
		}
	}
}
