package audit

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var testGuard = common.Address{0x9d}

const memberGas = 10_000

// fakeCarrier is a row of the journal, and the members that it holds.
type fakeCarrier struct {
	*fakeOrder
	contracts.Carrier
	members []*fakeOrder
}

// carry signs a carrier just after a block. An order's ticket is its place in the world.
func (w *world) carry(block uint64, members ...*fakeOrder) *fakeCarrier {
	c := &fakeCarrier{fakeOrder: &fakeOrder{final: client.Order{Request: client.Request{ChainID: testChain, To: testGuard}}}, members: members}
	w.sign(c.fakeOrder, original, block)
	c.final.Key, c.events = "carrier/"+c.tx.Hash.Hex(), nil
	for place, o := range members {
		m := contracts.Member{Ticket: contracts.Ticket{Series: 1, Number: uint32(slices.Index(w.orders, o))}, Call: contracts.Call{To: o.final.To, Data: o.final.Data}}
		for _, p := range o.final.Preconditions {
			view := contracts.Call{To: p.To, Data: p.Data}
			m.Conditions = append(m.Conditions, contracts.Condition{Call: view, Accepts: contracts.Equal | contracts.Greater, Bound: *uint256.MustFromBig(p.Value.Big())})
		}
		c.Members, c.final.Members = append(c.Members, m), append(c.final.Members, client.Member{Key: o.final.Key})
		o.final.Signer, o.final.Nonce, o.final.TxHash, o.final.Attempts, o.tx = testSigner, c.final.Nonce, c.tx.Hash, c.final.Attempts, c.tx
		o.final.Carrier = &client.Seat{Guard: testGuard, Place: uint64(place), Size: uint64(len(members))}
		o.become(client.Sent, "", moment(block, 20))
	}
	w.orders = append(w.orders, c.fakeOrder)
	return c.encode()
}

func (c *fakeCarrier) encode() *fakeCarrier {
	c.tx.Raw = must.Get(c.Encode())
	c.tx.DataLen = len(c.tx.Raw)
	return c
}

// run mines a carrier. Each member shows its outcome, and one that has succeeded confirms.
func (c *fakeCarrier) run(block uint64, outcomes ...carried.Outcome) *fakeCarrier {
	c.mine(block, client.Confirmed, "").events = nil
	for i, o := range c.members {
		shown := &o.final
		shown.BlockNumber, shown.GasUsed, shown.Outcome = block, memberGas, outcomes[i].String()
		shown.FeePaid = client.Int(int64(low64(wordOf(shown.FeePaid))) + fakeGas*fakePrice/int64(len(c.members)))
		if outcomes[i] == carried.Succeeded {
			c.tx.logs = append(c.tx.logs, executed(perps.KeyHash(shown.Key)))
			o.mine(block, client.Confirmed, "")
		} else if outcomes[i] != carried.Reverted {
			shown.Outcome, shown.SkipReason = "skipped", "condition_false"
		}
		c.tx.logs = append(c.tx.logs, history.Log{Address: testGuard, Data: (&carried.Record{Outcome: outcomes[i], GasUsed: memberGas}).AppendTo(nil)})
	}
	return c
}

// leave gives up a try that was skipped, as soon as its block is made.
func (o *fakeOrder) leave() *fakeOrder {
	was := o.final
	o.final = client.Order{Request: was.Request, FeePaid: was.FeePaid, Tries: []client.EarlierTry{{
		Failure: client.Failure{Reason: "precondition_failed"}, ChainID: testChain, Signer: testSigner, Nonce: *was.Nonce, Outcome: was.Outcome, SkipReason: was.SkipReason,
		TxHash: was.TxHash, BlockNumber: was.BlockNumber, GasUsed: was.GasUsed, FeePaid: was.FeePaid, Attempts: was.Attempts, Carrier: was.Carrier,
		EndedAt: moment(was.BlockNumber+finalAfter, 5),
	}}}
	o.become(client.Queued, "precondition_failed", moment(was.BlockNumber, 5))
	return o
}

// lapse shows the try of a carrier's only member as void from one block on, and mines the carrier in another.
func (c *fakeCarrier) lapse(voidFrom, minedIn uint64) {
	o := c.members[0]
	o.final = client.Order{Request: o.final.Request, Tries: []client.EarlierTry{{
		Failure: client.Failure{Reason: "unincludable"}, ChainID: testChain, Signer: testSigner, Nonce: *c.final.Nonce,
		Attempts: c.final.Attempts, Carrier: o.final.Carrier, EndedAt: moment(voidFrom, 5),
	}}}
	c.members = []*fakeOrder{{}}
	c.run(minedIn, carried.ConditionFalse).final.UnsharedFee = client.Int(fakeGas * fakePrice)
}

// pair returns two orders and their unmined carrier.
func (w *world) pair(block uint64) (a, b *fakeOrder, c *fakeCarrier) {
	rearms := func(q *client.Request) { q.Once = false }
	a, b = w.accept("{t}a", block, rearms), w.accept("b", block, rearms)
	return a, b, w.carry(block, a, b)
}

func TestCarriers(t *testing.T) {
	const ran, skipped, reverted = carried.Succeeded, carried.ConditionFalse, carried.Reverted
	// falsified spoils a carrier of which both members run.
	falsified := func(falsify func(b *fakeOrder, c *fakeCarrier)) func(*world) {
		return func(w *world) {
			_, b, c := w.pair(10)
			falsify(b, c.run(11, ran, ran))
			c.encode()
		}
	}
	enforced := func(w *world, block uint64, leftOut bool) *fakeCarrier {
		c := w.carry(block, w.accept("a", block, func(q *client.Request) { q.Preconditions[0].Enforced = true }))
		if leftOut {
			c.Members[0].Conditions = nil
		}
		return c.encode()
	}
	// lapsed has the crash skip both members, and fails one when that is final.
	lapsed := func(w *world) *fakeOrder {
		a, b, c := w.pair(crashBlock - 1)
		c.run(crashBlock+1, skipped, skipped)
		a.leave().become(client.Failed, "precondition_failed", moment(crashBlock+1+finalAfter, 5))
		return b.leave()
	}
	retried := func(w *world) *fakeCarrier {
		_, b, c := w.pair(10)
		c.run(11, ran, skipped)
		return w.carry(12, b.leave()).run(13, ran)
	}
	// overtaken has an order confirm by its second try. Its first is shown as void from a block on, with no outcome.
	overtaken := func(w *world, voidFrom uint64) *fakeCarrier {
		o := w.accept("a", 10, func(q *client.Request) { q.Once = false })
		late := w.carry(10, o)
		late.lapse(voidFrom, 11)
		o.become(client.Queued, "unincludable", moment(11, 5))
		w.carry(12, o).run(13, ran)
		return late
	}
	// outlasted has a cancelled order fail at a block. Its carrier is good until block 20, and is mined at 40.
	outlasted := func(w *world, failsAt uint64) {
		w.change = func(b *history.Block) { b.Ethereum = must.Get(rlp.EncodeToBytes(&types.Header{Time: b.Number})) }
		o := w.accept("a", 10)
		late := w.carry(10, o)
		late.Members[0].Until = 20
		o.cancel(moment(10, 100), http.StatusAccepted, o.final)
		late.encode().lapse(failsAt, 40)
		o.become(client.Failed, "cancelled", moment(failsAt, 5))
	}
	spent := func(maxFee int64) func(*world) {
		return func(w *world) {
			o := w.accept("a", 10, func(q *client.Request) { q.Once, q.GasLimit, q.MaxFee = false, 200_000, client.Int(maxFee) })
			c := w.carry(10, o)
			c.Members[0].Call.Gas = 200_000
			c.encode().run(11, skipped)
			o.leave().become(client.Failed, "fee_limit", moment(11+finalAfter, 5))
		}
	}
	limited := func(gas uint64) func(*world) {
		return func(w *world) {
			c := w.carry(10, w.accept("a", 10, func(q *client.Request) { q.GasLimit = memberGas }))
			c.Members[0].Call.Gas = gas
			c.encode().run(11, carried.Succeeded)
		}
	}
	for name, tc := range map[string]struct {
		broken rule
		play   func(*world)
	}{
		"a stated limit": {rule{}, limited(memberGas)},
		"that is raised": {wrongCall, limited(memberGas + 1)},

		"a skip spends its max_fee": {rule{}, spent(fakeGas*fakePrice + 1)},
		"or is only said to":        {falseReason, spent(1e18)},
		"with one try's gas left":   {falseReason, spent((fakeGas + 400_000) * fakePrice)},

		"both run":                   {rule{}, falsified(func(*fakeOrder, *fakeCarrier) {})},
		"a skip is followed at once": {rule{}, func(w *world) { retried(w) }},
		"both lapse":                 {rule{}, func(w *world) { lapsed(w).become(client.Failed, "precondition_failed", moment(crashBlock+20, 0)) }},

		"a try is void by its ticket": {rule{}, func(w *world) { overtaken(w, 13+finalAfter) }},
		"before that is final":        {endedEarly, func(w *world) { overtaken(w, 14) }},
		"or by its time":              {rule{}, func(w *world) { outlasted(w, 21+finalAfter) }},
		"a block too soon":            {endedEarly, func(w *world) { outlasted(w, 20+finalAfter) }},
		"and its share is nobody's":   {wrongShares, func(w *world) { overtaken(w, 13+finalAfter).final.UnsharedFee = "" }},

		"another call":     {wrongCall, falsified(func(_ *fakeOrder, c *fakeCarrier) { c.Members[1].Value[0] = 1 })},
		"a dropped check":  {notGuarded, falsified(func(_ *fakeOrder, c *fakeCarrier) { c.Members[1].Conditions = nil })},
		"a loosened check": {notGuarded, falsified(func(_ *fakeOrder, c *fakeCarrier) { c.Members[1].Conditions[0].Bound[0]-- })},
		"one that the venue enforces is left out": {rule{}, func(w *world) { enforced(w, 10, true).run(11, ran) }},
		"or is paid for all the same":             {notGuarded, func(w *world) { enforced(w, 10, false).run(11, ran) }},
		"or is false as it is signed":             {falseCondition, func(w *world) { enforced(w, crashBlock+2, true).run(crashBlock+3, reverted) }},
		"or as it is bumped": {falseCondition, func(w *world) {
			c := enforced(w, crashBlock-1, true)
			w.sign(c.fakeOrder, feeBump, crashBlock+1)
			c.members[0].final.Attempts, c.members[0].final.TxHash, c.members[0].tx = c.final.Attempts, c.tx.Hash, c.tx
			c.encode().run(crashBlock+2, reverted)
		}},
		"one ticket": {sharedTicket, falsified(func(_ *fakeOrder, c *fakeCarrier) { c.Members[1].Ticket = c.Members[0].Ticket })},
		"a stowaway": {wrongCall, falsified(func(_ *fakeOrder, c *fakeCarrier) { c.Members = append(c.Members, contracts.Member{}) })},
		"a wei too many under a max_fee, in a carrier that was last seen open": {wrongShares, func(w *world) {
			o := w.accept("a", 10, func(q *client.Request) { q.MaxFee = "1000000000000000000" })
			c := w.carry(10, o)
			c.run(11, ran)
			o.final.FeePaid, c.final.State = client.Int(fakeGas*fakePrice+1), client.Included
		}},
		"a wei too few under a max_fee": {wrongShares, func(w *world) {
			o := w.accept("a", 10, func(q *client.Request) { q.MaxFee = "1000000000000000000" })
			w.carry(10, o).run(11, ran)
			o.final.FeePaid = client.Int(fakeGas*fakePrice - 1)
		}},
		"the guard's own gas passes a max_fee": {overpaid, func(w *world) {
			o := w.accept("a", 10, func(q *client.Request) { q.MaxFee = client.Int(fakeGas*fakePrice - 1) })
			w.carry(10, o).run(11, ran).final.UnsharedFee = "1"
			o.final.FeePaid = o.final.MaxFee
		}},
		"as it may for an order from version 7": {rule{}, func(w *world) {
			w.faults = []Fault{{Start: moment(1, 0), End: moment(12, 0), Upgrades: true}}
			o := w.accept("a", 10, func(q *client.Request) { q.MaxFee = client.Int(fakeGas*fakePrice - 1) })
			w.carry(10, o).run(11, ran).final.UnsharedFee = "1"
			o.final.FeePaid = o.final.MaxFee
		}},
		"a wei too many":    {wrongShares, falsified(func(b *fakeOrder, _ *fakeCarrier) { b.final.FeePaid = client.Int(fakeGas*fakePrice/2 + 1) })},
		"a wei too few":     {wrongShares, falsified(func(b *fakeOrder, _ *fakeCarrier) { b.final.FeePaid = client.Int(fakeGas*fakePrice/2 - 1) })},
		"the carrier's gas": {falseRecord, falsified(func(b *fakeOrder, _ *fakeCarrier) { b.final.GasUsed = fakeGas })},
		"another's row":     {journalChanged, falsified(func(_ *fakeOrder, c *fakeCarrier) { slices.Reverse(c.final.Members) })},
		"a carrier's event": {unrequested, falsified(func(_ *fakeOrder, c *fakeCarrier) { c.become(client.Confirmed, "", moment(30, 0)) })},
		"a skip confirms": {falseConfirm, func(w *world) {
			_, b, c := w.pair(10)
			c.run(11, ran, skipped)
			b.mine(11, client.Confirmed, "")
		}},
		"a trade on a false condition": {notGuarded, func(w *world) {
			_, _, c := w.pair(crashBlock - 1)
			c.run(crashBlock+1, ran, ran)
		}},
		"an early try on another ticket": {secondSlot, func(w *world) {
			c := retried(w)
			c.Members[0].Ticket.Series++
			c.encode()
		}},
		"an early plain try": {secondSlot, func(w *world) {
			_, b, c := w.pair(10)
			c.run(11, ran, skipped)
			w.sign(b.leave(), original, 12)
			b.mine(13, client.Confirmed, "")
		}},
		"a failure while a try can run": {endedEarly, func(w *world) { lapsed(w).become(client.Failed, "precondition_failed", moment(crashBlock+3, 0)) }},
		"a skip that ends a sound order": {lostOrder, func(w *world) {
			_, b, c := w.pair(10)
			c.run(11, ran, skipped)
			b.mine(11, client.Failed, "precondition_failed")
		}},
		"a revert behind another": {harmed, func(w *world) {
			_, b, c := w.pair(10)
			c.run(11, ran, reverted)
			b.mine(11, client.Failed, "reverted")
		}},
		"a no-op with no cause but a later revert that it may retry": {falseReason, func(w *world) {
			o := w.accept("a", 10, mayTryAgain, func(q *client.Request) { q.RetryReverts = 1 })
			first := w.carry(10, o)
			w.sign(first.fakeOrder, noop, 11)
			first.mine(12, client.Failed, "delayed").events = nil
			o.final.Attempts, o.final.TxHash, o.final.BlockNumber = first.final.Attempts, first.final.TxHash, 12
			earlier := o.leave().final.Tries[0]
			w.carry(13, o).run(14, reverted)
			o.final.Outcome = "reverted"
			o.leave()
			earlier.Failure.Reason, o.final.Tries[0].Failure.Reason = "delayed", "reverted"
			o.final.Tries = slices.Insert(o.final.Tries, 0, earlier)
			w.carry(15, o).run(16, ran)
		}},
		"a try after a cancellation": {ranAfterCancel, func(w *world) {
			_, b, c := w.pair(10)
			b.cancel(moment(10, 100), http.StatusAccepted, b.final)
			c.run(11, ran, skipped)
			w.carry(12, b.leave()).run(13, ran)
		}},
		"an exit on its entry's ticket": {rule{}, func(w *world) { w.bracket(contracts.Ticket{Series: 1}) }},
		"an exit without it":            {afterBroken, func(w *world) { w.bracket(contracts.Ticket{}) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := new(world)
			tc.play(w)
			report := must.Get(Check(w.record(t)))
			if sound := tc.broken == (rule{}); sound != report.OK() || !sound && report.ByRule[tc.broken.name] == 0 || report.Carriers == 0 {
				t.Errorf("want the rule %q broken:\n%s", tc.broken.name, report)
			}
		})
	}
}

// bracket carries an exit a block after its entry has run.
func (w *world) bracket(prerequisite contracts.Ticket) {
	entry, _, c := w.pair(10)
	c.run(11, carried.Succeeded, carried.Succeeded)
	next := w.carry(12, w.accept("{t}exit", 10, func(q *client.Request) { q.After = entry.final.Key }))
	next.Members[0].Prerequisite = prerequisite
	next.encode().run(13, carried.Succeeded)
}

func TestOnlyARevisionBeforeItExplainsACarriersNoop(t *testing.T) {
	for revisedIn, unexplained := range map[uint64]int{11: 0, 14: 1} {
		w := new(world)
		w.revisedBesideANoop(revisedIn)
		if report := must.Get(Check(w.record(t))); report.ByRule[falseReason.name] != unexplained {
			t.Errorf("revised in block %d:\n%s", revisedIn, report)
		}
	}
}

// revisedBesideANoop has a carrier get its no-op just after block 11, and its order's next revision run in block 16.
func (w *world) revisedBesideANoop(revisedIn uint64) {
	o := w.accept("a", 10, mayTryAgain)
	first := w.carry(10, o)
	w.sign(first.fakeOrder, noop, 11)
	first.mine(12, client.Failed, "delayed").events = nil
	o.final.Attempts, o.final.TxHash, o.final.BlockNumber = first.final.Attempts, first.final.TxHash, 12
	o.leave().final.Tries[0].Failure.Reason = "delayed"
	o.events = o.events[:len(o.events)-1]
	o.become(client.Queued, "delayed", moment(10, 90))
	o.final.Revision = 1
	shown := o.in(client.Queued)
	shown.Tries = slices.Clone(o.final.Tries)
	shown.Tries[0].Open, shown.Tries[0].EndedAt = true, time.Time{}
	o.submit(o.final.Request, moment(revisedIn, 0), http.StatusAccepted, shown)
	o.become(client.Queued, "", moment(revisedIn, 2))
	w.carry(15, o).run(16, carried.Succeeded)
}
