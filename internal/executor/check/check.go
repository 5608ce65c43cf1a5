// Package check turns orders into reads of one block, and the answers into verdicts.
//
// Only a false condition or a revert can count against an order, and package evidence says when it does. Anything
// else is unknown, and one order's trouble never changes another's verdict.
package check

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Plan collects the reads of one batch. Equal reads of probes and nonces are made once.
type Plan struct {
	Queries []chain.Query
	// Price, if set, gives the price at which to simulate a call. A contract may look at it.
	Price func(spec *order.Spec, gas uint64) uint64
	// Update, if set, gives the call that verifies a feed's bytes, or nil.
	Update func(order.Feed) *order.Call
	// ViewGas is the chain's. See chain.Profile.
	ViewGas uint32
	// Final is the oldest block on which a pass may rest. An older one may lack an order that has ended, and that this one must follow.
	Final uint64
	// Private means that calls go to relays. One that reverts is then never mined and blocks its lane, so none skips its simulation.
	Private bool
	// ReadsState means that some order's verdict depends on which block is read.
	ReadsState bool
	shared     map[sharedRead]int
}

type sharedRead struct {
	kind               chain.QueryKind
	address            common.Address
	data, behind       string
	feed               order.Feed
	firstWord, viewGas uint32
	update             bool
}

// Add adds a read and returns the index of its answer.
func (p *Plan) Add(query chain.Query) int {
	p.Queries = append(p.Queries, query)
	return len(p.Queries) - 1
}

// Probe adds a read of a probe's call.
func (p *Plan) Probe(probe *order.Probe) int { return p.probe(probe, nil) }

// probe is Probe for one that is read behind some feeds' update calls.
func (p *Plan) probe(probe *order.Probe, behind []order.Feed) int {
	query := ProbeQuery(probe, p.ViewGas)
	query.Behind(behind...)
	read := sharedRead{kind: chain.Call, address: probe.To, data: string(probe.Data), firstWord: query.FirstWord, viewGas: query.ViewGas, behind: order.NameOfFeeds(behind)}
	if probe.Append != nil {
		read.feed = *probe.Append
	}
	at := p.share(read, query)
	p.Queries[at].Words |= query.Words
	return at
}

// ProbeQuery returns the read of a probe's call. viewGas, unless zero, makes a view of one that states no allowance.
func ProbeQuery(probe *order.Probe, viewGas uint32) chain.Query {
	place := probe.Word % chain.WindowWords
	query := chain.Query{Kind: chain.Call, Call: order.Call{To: probe.To, Data: probe.Data}, FirstWord: probe.Word - place, Words: 1 << place, Append: probe.Append}
	if probe.To != chain.Creation {
		query.ViewGas = cmp.Or(probe.ViewGas, viewGas)
	}
	return query
}

// Word returns a probe's value from the answer to its ProbeQuery, or why there is none.
func Word(probe *order.Probe, answer *chain.Answer) (word uint256.Int, lack string) {
	word, long := order.Probe{Word: probe.Word % chain.WindowWords}.Read(answer.Data)
	switch {
	case long:
		return word, ""
	case probe.Word >= contracts.MaxWords: // The answer may not begin where the result does.
		return word, fmt.Sprint("its call returned too few bytes for word ", probe.Word)
	}
	return word, fmt.Sprintf("its call returned %d bytes, too few for word %d", len(answer.Data), probe.Word)
}

// Nonce adds a read of an account's nonce.
func (p *Plan) Nonce(account common.Address) int {
	return p.share(sharedRead{kind: chain.Nonce, address: account}, chain.Query{Kind: chain.Nonce, From: account})
}

func (p *Plan) share(read sharedRead, query chain.Query) int {
	at, ok := p.shared[read]
	if !ok {
		if p.shared == nil {
			p.shared = map[sharedRead]int{}
		}
		at = p.Add(query)
		p.shared[read] = at
	}
	return at
}

// Check is one order's part of a plan.
type Check struct {
	spec  *order.Spec
	after []order.Slot
	// reads are the answers' indexes: after's nonces, the preconditions, then the trigger.
	reads []int
	// run is the index of the simulation or estimate, and fetch that of the call's appended bytes. Either may be -1.
	run, fetch int
	updates    []update
	gas        uint64
	minBlock   uint64
	// idle means that nothing of the order is read. Its one read is the signer's nonce, which shows that the endpoints have the block.
	idle bool
	// seat is set for a member of a carrier. run is then the carrier's, and stands for its conditions too.
	seat *seat
	view *viewRun
	// enforced is that member's seat in its carrier's reading, if it has one. signed is set for a whole carrier, whose run is then its reading.
	enforced *seat
	signed   *simulation
}

// Order adds the reads that check an order as sent by signer. If gas is zero, it is estimated. The
// block must have consumed every slot in after.
func (p *Plan) Order(spec *order.Spec, signer common.Address, gas uint64, after []order.Slot) Check {
	return p.order(spec, signer, gas, after, !spec.SkipSimulate || p.Private && !order.IsCarrierKey(spec.Key)) // A member's revert is not its carrier's.
}

func (p *Plan) order(spec *order.Spec, signer common.Address, gas uint64, after []order.Slot, simulates bool) Check {
	c := Check{spec: spec, after: after, gas: gas, minBlock: max(spec.MinBlock, p.Final), run: -1, fetch: -1, reads: make([]int, 0, len(after)+len(spec.Preconditions)+2)}
	for _, slot := range after {
		c.reads = append(c.reads, p.Nonce(slot.Lane.Signer))
	}
	for i := range spec.Preconditions {
		c.reads = append(c.reads, p.Probe(&spec.Preconditions[i].Probe))
	}
	if spec.Trigger != nil {
		c.reads = append(c.reads, p.Probe(&spec.Trigger.Probe))
	}
	if spec.Append != nil {
		c.fetch = p.share(sharedRead{kind: chain.Fetch, feed: *spec.Append}, chain.Query{Kind: chain.Fetch, Append: spec.Append})
	}
	c.updates = p.updates(spec, signer)
	switch {
	case gas == 0: // An estimate simulates the call too.
		c.run = p.Add(chain.Query{Kind: chain.Estimate, From: signer, Call: spec.Call, Append: spec.Append})
	case simulates:
		c.run = p.Add(chain.Query{Kind: chain.Call, From: signer, Call: spec.Call, Append: spec.Append, Gas: gas})
	}
	if c.idle = c.run < 0 && len(c.reads) == 0 && len(c.updates) == 0; c.idle {
		c.reads = append(c.reads, p.Nonce(signer))
	}
	p.ReadsState = p.ReadsState || !c.idle
	if c.run >= 0 && p.Price != nil {
		p.Queries[c.run].Price = p.Price(spec, gas)
	}
	return c
}

// ReadsNothing reports whether the check passes on any block.
func (c *Check) ReadsNothing() bool { return c.idle }

// Reprice gives a check's estimate the price of a call with this gas limit, on which an order's max_fee bears.
func (p *Plan) Reprice(c *Check, gas uint64) {
	if c.gas == 0 && gas != 0 && !c.spec.MaxFee.IsZero() {
		p.Queries[c.run].Price = p.Price(c.spec, gas)
	}
}

// Result is a check's verdict.
type Result struct {
	Passed bool
	// Gas is the given gas limit, or else the bare estimate.
	Gas uint64
	// LeastGas is the lowest estimate that an endpoint gave, or the least that a member used on any, or zero.
	LeastGas uint64
	// Reached is always zero.
	Reached uint64
	// Failure says why the order did not pass. It has no reason if the cause is unknown.
	Failure order.Failure
	// TriggerFalse means that it is the trigger that no longer holds, as after a brief move in price.
	TriggerFalse bool
	// EnforcedFalse means that a signed carrier has a member whose enforced condition does not hold.
	EnforcedFalse bool
	Support       wire.Support
	// Alone means that some of it rests on one endpoint, where min_endpoints asks for two.
	Alone bool
	// Agreed, unless zero, is the earlier block on which a pass rests, since no second endpoint had the one that was asked about.
	Agreed order.BlockRef
	// Later, unless zero, is the number of a newer block on which it has passed too.
	Later uint64
	// Appended is the bytes with which the call passed.
	Appended []byte
	// The rest are as in a wire.Verdict.
	Unfed, Verified, InCompany bool
	Fetched                    uint64
	Unread                     int
}

func unknown(format string, args ...any) Result {
	return Result{Failure: order.Failure{Reason: order.Undecided, Detail: fmt.Sprintf(format, args...)}}
}

// Unfit is the result of a check that an answer keeps from a verdict. If the endpoints agree on it, no outage is the cause.
func Unfit(answer *chain.Answer, format string, args ...any) Result {
	result := unknown(format, args...)
	if answer.Agreed && answer.Status != chain.Unknown || answer.Limit == chain.OutOfGas {
		result.Support = wire.Confirmed
	}
	return result
}

func failed(reason order.Reason, format string, args ...any) Result {
	return Result{Failure: order.Failure{Reason: reason, Detail: fmt.Sprintf(format, args...)}}
}

// with adds what is known of the answer that kept the check from passing.
func (r Result) with(answer *chain.Answer) Result {
	r.Failure.RevertData, r.Unfed, r.Fetched = answer.RevertData, answer.FromSource, answer.Fetched
	return r
}

// Result reads the check's part of the plan's answers. Where one endpoint is behind, the check must pass
// both at its block and at the newest.
func (c *Check) Result(answers []chain.Answer) Result {
	result, mixed := c.result(func(at int) *chain.Answer { return &answers[at] }), false
	seen := false
	for _, at := range c.answers() {
		if at < 0 {
			continue
		}
		var block order.BlockRef
		if earlier := answers[at].Earlier; earlier != nil {
			block = earlier.Block
		}
		mixed = mixed || seen && block != result.Agreed
		seen = true
		result.Alone, result.Agreed = result.Alone || answers[at].Short, block
	}
	earlier := func(at int) *chain.Answer { return other(&answers[at], answers[at].Earlier) }
	switch {
	case !result.Passed:
	case mixed: // A large plan is read in parts, and the endpoint got a block between them.
		return unknown("the endpoints agreed on its reads at different blocks")
	case result.Agreed != order.BlockRef{} && (result.Agreed.Number < c.minBlock || !c.result(earlier).Passed):
		return unknown("it passes on the newest block, which no second endpoint has yet")
	}
	if later := c.laterBlock(answers); result.Passed && later != 0 {
		if again := c.result(func(at int) *chain.Answer { return other(&answers[at], answers[at].Later) }); again.Passed {
			result.Later = later
		} else if again.Failure.Reason != order.Undecided {
			return unknown("it no longer passes on block %d, which one endpoint got during the check", later)
		}
	}
	return result
}

// answers returns the index of each answer from a block on which the check rests. One may be -1.
func (c *Check) answers() []int {
	all := append(c.reads, c.run) //nolint:gocritic // reads has room for it, and keeps its length.
	for _, u := range c.updates {
		all = append(all, u.at)
	}
	return all
}

// laterBlock returns the number of the one newer block at which all of the check was read again, or zero.
func (c *Check) laterBlock(answers []chain.Answer) uint64 {
	var block order.BlockRef
	for _, at := range c.answers() {
		if at < 0 {
			continue
		}
		later := answers[at].Later
		if later == nil || block.Number != 0 && later.Block != block {
			return 0
		}
		block = later.Block
	}
	return block.Number
}

// other gives an answer at another block, if there is one. What a source gave belongs to no block.
func other(a *chain.Answer, at *chain.Earlier) *chain.Answer {
	if at == nil {
		return a
	}
	return &at.Answer
}

func (c *Check) result(answer func(at int) *chain.Answer) Result {
	for i, slot := range c.after {
		if nonce := answer(c.reads[i]); nonce.Status != chain.Answered || order.Nonce(nonce.Number.Uint64()) <= slot.Nonce {
			return unknown("the checked block does not show the order that it must follow")
		}
	}
	if c.seat != nil {
		return c.memberResult(answer)
	}
	if c.signed != nil {
		return c.signedResult(answer(c.run))
	}
	result := Result{Passed: true, Gas: c.gas}
	conditions := c.reads[len(c.after):]
	if c.idle {
		if nonce := answer(c.reads[0]); nonce.Status != chain.Answered {
			return unknown("the checked block could not be read: %s", nonce.Detail)
		}
		conditions = nil
	}
	for i, at := range conditions {
		if verdict := c.condition(i, answer(at)); verdict.Failure.Reason != order.Undecided {
			verdict.TriggerFalse = i == len(c.spec.Preconditions)
			if answer(at).Agreed {
				verdict.Support = wire.Confirmed
			}
			return c.verified(verdict, c.conditionAt(i).Probe.Append, answer)
		} else if !verdict.Passed {
			result = verdict
		}
	}
	for _, u := range c.updates {
		if verdict := u.verdict(answer(u.at)); !verdict.Passed {
			return verdict
		}
	}
	if result.Passed && c.fetch >= 0 {
		fetched := answer(c.fetch)
		if fetched.Status != chain.Answered {
			return unknown("%s", fetched.Detail).with(fetched)
		}
		result.Appended = fetched.Data
	}
	if !result.Passed || c.run < 0 {
		return result
	}
	switch run := answer(c.run); {
	case run.Status == chain.Reverted && c.spec.SkipSimulate && c.gas == 0:
		failure := failed(order.SimulationReverted, "%s (gas cannot be estimated for a call that reverts; give gas_limit)", run.Detail)
		return c.verified(failure.with(run), c.spec.Append, answer)
	case run.Status == chain.Reverted, run.Limit == chain.OutOfGas && c.gas != 0:
		return c.verified(failed(order.SimulationReverted, "%s", run.Detail).with(run), c.spec.Append, answer)
	case run.Status != chain.Answered:
		return unknown("the call could not be simulated: %s", run.Detail)
	case c.gas == 0:
		result.Gas, result.LeastGas = run.Number.Uint64(), run.Lowest.Uint64()
	}
	return result
}

// conditionAt returns the ith precondition, or the trigger after the last.
func (c *Check) conditionAt(i int) *order.Condition {
	if i < len(c.spec.Preconditions) {
		return &c.spec.Preconditions[i]
	}
	return c.spec.Trigger
}

// condition judges conditionAt(i).
func (c *Check) condition(i int, answer *chain.Answer) Result {
	condition, name := c.conditionAt(i), func() string { return "trigger" }
	if i < len(c.spec.Preconditions) {
		name = func() string { return fmt.Sprintf("preconditions[%d]", i) }
	}
	word, lack := Word(&condition.Probe, answer)
	switch {
	case answer.Status == chain.Reverted && answer.Limit == 0:
		result := viewReverted(name(), answer.Detail).with(answer)
		if i == len(c.spec.Preconditions) {
			result.Unread = 1 // The trigger is the first of Spec.Conditions.
		}
		return result
	case answer.Status != chain.Answered:
		return Unfit(answer, "%s could not be read: %s", name(), answer.Detail).with(answer)
	case lack != "":
		return Unfit(answer, "%s: %s", name(), lack)
	case !condition.Holds(&word):
		return untrue(order.PreconditionFailed, name(), condition, &word).with(answer)
	}
	return Result{Passed: true}
}

func viewReverted(name, why string) Result {
	return failed(order.PreconditionFailed, "%s: its call reverted: %s", name, why)
}

func untrue(reason order.Reason, name string, c *order.Condition, word *uint256.Int) Result {
	return failed(reason, "%s: read %s, which is not %s %s", name, order.Decimal(word, c.Signed), c.Op, order.Decimal(&c.Value, c.Signed))
}
