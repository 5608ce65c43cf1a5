package dst

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Every chain has a model of Guard.sol at this address. TestTheModelOfTheGuard holds it against the real bytecode.
var guard = common.Address{0x9d}

const (
	// workGas is what a trade needs inside a transaction, and viewGas what a view does.
	workGas, viewGas = tradeGas - plainGas, 2500
	// The guard's own work costs a little more than the real one's, so that no gas limit suffices here that would not there.
	carryGas, memberGas, memberByteGas, guardsCallGas, paymentGas = 5000, 3500, 8, 2000, 9000
	coldGas, changedWordGas, newWordGas                           = 2600, 3000, 20_000
	// These two are from Calls.sol.
	callMargin, gasPerByte = 30_000, 8
	// simulationGas is what a node gives a call that names no limit.
	simulationGas = 50_000_000
)

var guardCodeHash = crypto.Keccak256(contracts.GuardCode())

var isKeeperCall, usedCall = carried.Selector("isKeeper(address)"), carried.Selector("used(uint256)")

// tickets holds those that are used. Blocks share one until a carrier changes it.
type tickets map[carried.Ticket]bool

// carriage is one run of a carrier.
type carriage struct {
	*carried.Carrier
	market  market
	used    tickets
	time    uint64
	inBlock bool
	gas     uint64
	unspent uint64
	// fresh are the tickets that it has used.
	fresh []carried.Ticket
	// warm holds the addresses and the words of tickets that it has read, and written the words that it has changed.
	warm, written map[string]bool
	// updated holds the outcomes of the updates that have run.
	updated map[int]carried.Outcome
	// records are all that the guard logs. served has one entry for each member, reached or not.
	records  []carried.Record
	served   []served
	reverted bool
	// tradesOnce is the block's. ignored counts the calls that did nothing, since one had traded.
	tradesOnce, traded bool
	ignored            int
	gasInHand          uint64
}

// served is what became of a member, and the market that it met.
type served struct {
	carried.Record
	met     market
	call    order.Call
	ignored bool
	// updates are the records of those that were made for it.
	updates []carried.Record
}

// isKeeper says of a key that is denied its rights that the guard's owner has taken it off the list.
func (b *block) isKeeper(a common.Address) bool {
	key := keyOf(a)
	return key >= 0 && key < keyRoom && a == keyAddress(key) && !b.conditions.denied[key]
}

// denies reports whether the exchange refuses a caller.
func (b *block) denies(caller common.Address) bool { return caller != guard && !b.isKeeper(caller) }

// askGuard answers a call or an estimate that is addressed to the guard.
func (b *block) askGuard(q *chain.Query) chain.Answer {
	truth := func(is bool) chain.Answer {
		answer := chain.Answer{Status: chain.Answered, Data: make([]byte, common.HashLength)}
		if is {
			answer.Data[common.HashLength-1] = 1
		}
		return answer
	}
	switch data := q.Call.Data; {
	case bytes.HasPrefix(data, isKeeperCall):
		return truth(b.isKeeper(common.BytesToAddress(data)))
	case bytes.HasPrefix(data, usedCall):
		return truth(b.tickets[carried.Ticket(data[len(data)-len(carried.Ticket{}):])])
	}
	run, used := b.carry(q.From, q.Call, cmp.Or(q.Gas, simulationGas), false)
	switch {
	case run.reverted:
		return chain.Answer{Status: chain.Reverted, Detail: "reverted"}
	case q.Kind == chain.Estimate:
		return chain.Answer{Status: chain.Answered, Number: uint256.Int{used}}
	}
	return chain.Answer{Status: chain.Answered, Data: run.returned()}
}

// dataGas returns what a transaction's data costs, and the least that EIP-7623 lets it pay in all.
func dataGas(data []byte) (gas, floor uint64) {
	tokens := uint64(4*len(data) - 3*bytes.Count(data, []byte{0}))
	return 4 * tokens, plainGas + 10*tokens
}

// carry runs a call of the guard on a block's state, which it does not change. gas is the transaction's, less its access list's.
func (b *block) carry(from common.Address, call order.Call, gas uint64, inBlock bool) (run *carriage, used uint64) {
	carrier, err := carried.Decode(call.Data)
	run = &carriage{
		Carrier: carrier, market: b.market, used: b.tickets, time: b.Time, inBlock: inBlock, gas: gas, unspent: call.Value.Uint64(),
		warm: map[string]bool{}, written: map[string]bool{}, updated: map[int]carried.Outcome{}, tradesOnce: b.conditions.tradesOnce,
		gasInHand: b.conditions.gasInHand,
	}
	forData, floor := dataGas(call.Data)
	run.spend(plainGas + forData + carryGas)
	if err != nil || !b.isKeeper(from) || gas < floor {
		run.reverted = true
	} else {
		run.serveAll()
	}
	if run.reverted {
		run.records, run.served = nil, nil
	}
	return run, min(max(gas-run.gas, floor), gas)
}

// keep makes a carrier's run a part of the block, and returns the value that it paid.
func (b *block) keep(run *carriage, value uint64) (paid uint64) {
	if run.reverted {
		return 0
	}
	b.market = run.market
	if len(run.fresh) > 0 {
		b.tickets = tickets{}
		maps.Copy(b.tickets, run.used)
		for _, ticket := range run.fresh {
			b.tickets[ticket] = true
		}
	}
	return value - run.unspent
}

func (c *carriage) returned() (data []byte) {
	for i := range c.records {
		data = c.records[i].AppendTo(data)
	}
	return data
}

func (c *carriage) spend(gas uint64) {
	c.reverted = c.reverted || gas > c.gas
	c.gas -= min(gas, c.gas)
}

func (c *carriage) touch(name []byte) {
	if !c.warm[string(name)] {
		c.warm[string(name)] = true
		c.spend(coldGas)
	}
}

func wordOf(t carried.Ticket) []byte { return t[:len(t)-1] }

func (c *carriage) isUsed(t carried.Ticket) bool {
	c.touch(wordOf(t))
	return c.used[t] || slices.Contains(c.fresh, t)
}

func (c *carriage) use(t carried.Ticket) {
	if t == (carried.Ticket{}) {
		return
	}
	c.fresh = append(c.fresh, t)
	if c.written[string(wordOf(t))] {
		return
	}
	c.written[string(wordOf(t))] = true
	for bit := range 256 {
		t[len(t)-1] = byte(bit)
		if c.used[t] {
			c.spend(changedWordGas)
			return
		}
	}
	c.spend(newWordGas)
}

func (c *carriage) serveAll() {
	stopped := false
	if c.Opened {
		c.spend(memberGas)
	}
	for i := range c.Members {
		s := served{carried.Record{Outcome: carried.NotReached, Mark: c.Members[i].Mark}, c.market, callOf(&c.Members[i].Call), false, nil}
		if !stopped {
			before, logged := c.ignored, len(c.records)
			s.Record, s.met = c.serve(&c.Members[i])
			s.ignored, s.updates = c.ignored > before, c.records[logged:]
			c.records, stopped = append(c.records, s.Record), s.Outcome == carried.NotReached
		}
		c.served = append(c.served, s)
	}
	if c.unspent > 0 {
		c.spend(paymentGas)
	}
}

// serve also returns the market that the member met, after its updates.
func (c *carriage) serve(m *carried.Member) (record carried.Record, met market) {
	before := c.gas
	record.Outcome = c.reasonToSkip(m)
	if record.Outcome == carried.None && m.Needs != 0 {
		record.Outcome = c.update(m.Needs)
		before = c.gas
	}
	met = c.market
	if record.Outcome == carried.None {
		record = c.attempt(m)
	}
	if record.Outcome == carried.Succeeded {
		c.use(m.Ticket)
		c.use(m.Set)
	}
	record.Mark, record.GasUsed = m.Mark, before-c.gas
	c.spend(memberGas/2 + memberByteGas*uint64(len(record.Data)))
	return record, met
}

func (c *carriage) reasonToSkip(m *carried.Member) carried.Outcome {
	var none carried.Ticket
	reached := c.gas >= c.Reserve+callMargin
	c.spend(memberGas / 2)
	switch {
	case !reached:
		return carried.NotReached
	case m.Ticket == none:
		return carried.Refused
	case c.isUsed(m.Ticket):
		return carried.TicketUsed
	case m.Set != none && c.isUsed(m.Set):
		return carried.SetWon
	case m.Prerequisite != none && !c.isUsed(m.Prerequisite):
		return carried.PrerequisiteUnmet
	case c.time > m.Until:
		return carried.TimePassed
	}
	return carried.None
}

func (c *carriage) update(needs uint64) (outcome carried.Outcome) {
	c.reverted = c.reverted || needs>>len(c.Updates) != 0
	for i := range c.Updates {
		if needs>>i&1 == 0 {
			continue
		}
		if c.updated[i] == carried.None {
			if c.gas < c.Reserve+callMargin {
				return carried.NotReached
			}
			before := c.gas
			c.updated[i] = c.act(&c.Updates[i], c.Reserve)
			c.records = append(c.records, carried.Record{Outcome: c.updated[i], OfUpdate: true, Index: uint64(i), GasUsed: before - c.gas})
			c.spend(memberGas)
		}
		if c.updated[i] == carried.NotReached {
			return carried.NotReached
		}
		if c.updated[i] != carried.Succeeded {
			outcome = carried.UpdateFailed
		}
	}
	return outcome
}

func (c *carriage) attempt(m *carried.Member) carried.Record {
	if record := c.check(m.Conditions, carried.ConditionFalse, carried.ConditionUnread, c.Reserve); record.Outcome != carried.None {
		return record
	}
	if len(m.Postconditions) == 0 {
		return carried.Record{Outcome: c.act(&m.Call, c.Reserve)}
	}
	// The guard calls itself, and keeps this much back from that frame.
	kept, market, unspent := max(c.Reserve+callMargin, c.gas/64), c.market, c.unspent
	c.spend(2 * guardsCallGas)
	if c.gas < kept+callMargin {
		return carried.Record{Outcome: carried.NotReached}
	}
	if outcome := c.act(&m.Call, kept); outcome != carried.Succeeded {
		return carried.Record{Outcome: outcome}
	}
	record := c.check(m.Postconditions, carried.PostconditionFalse, carried.PostconditionUnread, kept+c.Reserve)
	if record.Outcome == carried.None {
		return carried.Record{Outcome: carried.Succeeded}
	}
	c.market, c.unspent = market, unspent
	return record
}

func (c *carriage) check(conditions []carried.Condition, ifFalse, ifUnread carried.Outcome, reserve uint64) carried.Record {
	for i := range conditions {
		condition, record := &conditions[i], carried.Record{Index: uint64(i)}
		if !c.affords(&condition.Call, reserve) {
			record.Outcome = carried.NotReached
			return record
		}
		if ticket, ok := condition.Ticket(guard); ok && c.isUsed(ticket) {
			continue
		} else if ok {
			return carried.Record{Index: record.Index, Outcome: ifFalse, Data: make([]byte, common.HashLength)}
		}
		result, ok := c.call(&condition.Call, true)
		read := word(result)
		switch {
		case !ok || condition.To != exchange || condition.Word != 0:
			record.Outcome = ifUnread
		case !condition.Accepts(read.Bytes32()):
			record.Outcome, record.Data = ifFalse, read.PaddedBytes(common.HashLength)
		default:
			continue
		}
		return record
	}
	return carried.Record{}
}

func (c *carriage) affords(call *carried.Call, reserve uint64) bool {
	c.spend(guardsCallGas)
	return c.gas >= call.Gas+call.Gas/63+gasPerByte*uint64(len(call.Data))+callMargin+reserve
}

func (c *carriage) act(call *carried.Call, reserve uint64) carried.Outcome {
	value := call.Value.Big().Uint64()
	c.reverted = c.reverted || value > c.unspent
	switch {
	case call.To == guard:
		return carried.Refused
	case !c.affords(call, reserve):
		return carried.NotReached
	case call.To != exchange && call.To != updates[0].Call.To:
		c.touch(call.To[:])
		return carried.NoCode
	case value > 0:
		c.spend(paymentGas)
	}
	if _, ok := c.call(call, false); !ok {
		return carried.Reverted
	}
	c.unspent -= value
	return carried.Succeeded
}

// call makes a call as the guard. One that fails burns all its gas, as the model's transactions do, unless it is a refused read.
func (c *carriage) call(call *carried.Call, static bool) (result int64, ok bool) {
	c.touch(call.To[:])
	trades := call.To == exchange && call.Data[0] >= trade
	needs := uint64(viewGas)
	if trades && c.tradesOnce && c.traded {
		c.ignored++
		c.spend(needs)
		return 0, true
	}
	if trades {
		needs = workGas
	}
	made := order.Call{To: call.To, Data: call.Data}
	starved := call.Gas < needs || call.Gas < c.gasInHand && c.market.positions[0] != 0 && bytes.HasSuffix(call.Data, []byte(dearMark))
	if (!trades || !static) && !starved && !bytes.HasSuffix(call.Data, []byte(spoiltMark)) {
		result, ok = c.market.execute(made, 0, c.inBlock)
		ok = ok && c.market.takes(made, c.inBlock)
	}
	if !ok {
		if !c.market.refusesRead(made) {
			needs = call.Gas
		}
		c.spend(min(needs, call.Gas))
		return 0, false
	}
	if trades && !c.inBlock { // Later members of a simulation see it too.
		c.market.positions[positionOf(made)]++
	}
	c.traded = c.traded || trades
	c.spend(needs)
	return result, true
}
