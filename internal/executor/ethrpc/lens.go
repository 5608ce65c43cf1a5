package ethrpc

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Views share calls of the lens, which are direct calls whose code comes from a state override. Each view gets its whole allowance
// or is not reached, and those that a node's cap on gas leaves unreached go in further calls. The views that are to see
// what some updates store are one reading with those, and a call makes a tour of such readings.
// A view with a sender and no words is a rehearsal of an order's call. The lens stands at the guard, or else at any sender.

const (
	// maxLensData keeps the charge for a call's data well under any node's cap on gas.
	maxLensData = 96 << 10
	// viewOverhead is more than a view's encoding adds to its data.
	viewOverhead = 40
	// A tour of mostVisits fits a node's usual cap on gas, and so takes one round trip. A batch has two, since one that runs out of time loses all its answers.
	mostVisits    = 50
	mostCompanies = 2 * mostVisits
)

var lensCode = contracts.LensCode()

func isView(q *chain.Query) bool { return q.ViewGas != 0 }

// stand is equal for the views that may share a call of the lens.
type stand struct {
	from, guard common.Address
	time        uint64
}

func standOf(q *chain.Query) stand { return stand{q.From, q.Guard, q.Time} }

// company is equal for those that may share a reading. It is zero for the views that follow no update.
type company struct {
	stand
	// updates names their feeds. In one read, each of those has one update call and one string of bytes.
	updates string
}

func companyOf(q *chain.Query) company {
	of := company{stand: standOf(q)}
	for i := range q.Supplies {
		of.updates += order.NameOfFeeds([]order.Feed{q.Supplies[i].Feed})
	}
	return of
}

// updatesOf returns those that run before a view, each once, and the supply of each.
func updatesOf(q *chain.Query) (updates []contracts.Update, supplies []order.Supply) {
	for _, supply := range q.Supplies {
		if update := supply.Update.With(supply.Data); !slices.ContainsFunc(updates, update.Equal) {
			updates, supplies = append(updates, update), append(supplies, supply)
		}
	}
	return updates, supplies
}

// glance is one view of a lens call: a query's, or a part of one whose words lie far apart.
type glance struct {
	contracts.View
	// query is its index. skipped is how many words of that query's window come before the view's.
	query, skipped int
	asked          *chain.Query
	company        company
}

func glancesOf(q *chain.Query, index int) (glances []glance) {
	own, company := len(q.Call.Data)-q.Appended, companyOf(q)
	call := contracts.Call{To: q.Call.To, Gas: uint64(q.ViewGas), Data: q.Call.Data[:own], Tail: q.Call.Data[own:]}
	if q.Simulates() && q.Words == 0 {
		return []glance{{contracts.View{Call: call, Rehearsal: &q.Call.Value}, index, 0, q, company}}
	}
	for skipped := 0; skipped < chain.WindowWords; skipped += contracts.MaxWords {
		if words := bits.Len64(q.Words >> skipped & (1<<contracts.MaxWords - 1)); words > 0 {
			glances = append(glances, glance{contracts.View{Call: call, FirstWord: q.FirstWord + uint32(skipped), Words: words}, index, skipped, q, company})
		}
	}
	return glances
}

// visit is the glances of one reading.
type visit []glance

// lensCall is some visits that are made together.
type lensCall []visit

// lensCallsOf divides glances into as few calls as may be.
func lensCallsOf(glances []glance) (calls []lensCall) {
	for _, group := range grouped(glances, func(g *glance) stand { return g.company.stand }) {
		byCompany := slices.Concat(grouped(group, func(g *glance) company { return g.company })...)
		calls = append(calls, inLensCalls(byCompany, contracts.MaxViews)...)
	}
	return calls
}

func grouped[K comparable](glances []glance, key func(*glance) K) (groups [][]glance) {
	places := map[K]int{}
	for i := range glances {
		of := key(&glances[i])
		if _, known := places[of]; !known {
			places[of], groups = len(groups), append(groups, nil)
		}
		groups[places[of]] = append(groups[places[of]], glances[i])
	}
	return groups
}

// inLensCalls divides the glances of one stand into calls of at most so many.
func inLensCalls(glances []glance, most int) (calls []lensCall) {
	for len(glances) > 0 {
		var call lensCall
		var tails map[string]bool
		count, began, size, updates := 0, 0, 0, 0
		add := func(data, tail []byte) {
			if size += viewOverhead + len(data); !tails[string(tail)] {
				tails[string(tail)], size = true, size+len(tail)
			}
		}
		for ; count < min(len(glances), most) && size < maxLensData; count++ {
			g := &glances[count]
			begins := count == 0 || g.company != glances[count-1].company
			if begins {
				updates += len(g.asked.Supplies)
			}
			if count > 0 && count+updates >= contracts.MaxViews || begins && len(call) == mostVisits {
				break
			}
			if begins {
				call, began, tails = append(call, nil), count, map[string]bool{}
				for _, supply := range g.asked.Supplies {
					add(supply.Update.Call.Data, supply.Data)
				}
			}
			add(g.Data, g.Tail)
			call[len(call)-1] = glances[began : count+1]
		}
		calls, glances = append(calls, call), glances[count:]
	}
	return calls
}

// further returns the calls for the glances that this one did not reach. As many are likely to fit again.
// If a tour has reached none, each visit is made by itself. It then has all of a call's gas, and fails if that is too little.
func (l lensCall) further(unreached []glance) (calls []lensCall) {
	reached := -len(unreached)
	for _, v := range l {
		reached += len(v)
	}
	if reached > 0 {
		return inLensCalls(unreached, reached)
	}
	return slices.Collect(slices.Chunk(l, 1))
}

func (v visit) reading() *contracts.Reading {
	reading := &contracts.Reading{Views: make([]contracts.View, len(v))}
	for i := range v {
		reading.Views[i] = v[i].View
	}
	reading.Updates, _ = updatesOf(v[0].asked)
	return reading
}

func (l lensCall) tour() (tour contracts.Tour) {
	for _, v := range l {
		tour = append(tour, v.reading())
	}
	return tour
}

func (l lensCall) query() *chain.Query {
	data, _ := l.tour().Encode() // An order's limits are within the lens's. Bad data would only leave its views unread.
	at := l[0][0].company
	return &chain.Query{Kind: chain.Call, From: at.from, Call: order.Call{To: cmp.Or(at.guard, at.from, contracts.LensAddress), Data: data}, Words: 1, Code: lensCode, Time: at.time}
}

// enter turns the answer to the call into those of its views, and returns the glances that were not reached.
func (l lensCall) enter(whole *chain.Answer, answers []chain.Answer) (unreached []glance) {
	fail := func(a chain.Answer) []glance {
		for _, v := range l {
			v.fail(a, answers)
		}
		return nil
	}
	switch whole.Status {
	case chain.Unknown:
		return fail(*whole)
	case chain.Reverted: // That says nothing of any view.
		return fail(chain.Answer{Limit: chain.OutOfGas, Detail: "the RPC endpoint cannot run the lens: " + whole.Detail})
	case chain.Answered:
	}
	sights, err := l.tour().Decode(whole.Data)
	if err != nil {
		return fail(chain.Answer{Detail: err.Error()})
	}
	for i, v := range l {
		if len(l) > 1 && (i >= len(sights) || sights[i].Views[0].Outcome == contracts.NotReached) { // Others may have had its gas.
			unreached = append(unreached, v...)
		} else {
			unreached = append(unreached, v.enter(sights[i], answers)...)
		}
	}
	return unreached
}

func (v visit) fail(a chain.Answer, answers []chain.Answer) (unreached []glance) {
	for i := range v {
		answers[v[i].query] = a
	}
	return nil
}

func (v visit) enter(sight *contracts.Sight, answers []chain.Answer) (unreached []glance) {
	_, supplies := updatesOf(v[0].asked)
	for i, supply := range supplies {
		switch record := &sight.Updates[i]; {
		case record.Outcome == contracts.NotReached:
			return v.fail(chain.Answer{Limit: chain.OutOfGas, Detail: "the RPC endpoint's cap on gas is too low for its source's update call"}, answers)
		case record.Outcome != contracts.Succeeded:
			return v.fail(chain.Answer{Status: chain.Reverted, UpdateFailed: true, Detail: chain.UpdateRefuses(supply.Feed, chain.WhyUpdateFailed(supply.Update, record))}, answers)
		}
	}
	return v.enterViews(sight.Views, answers)
}

// enterViews is enter once the updates have passed.
func (v visit) enterViews(results []contracts.Result, answers []chain.Answer) (unreached []glance) {
	if results[0].Outcome == contracts.NotReached {
		answers[v[0].query] = chain.Answer{Limit: chain.OutOfGas, Detail: "the RPC endpoint's cap on gas is too low for its view_gas"}
		return v[1:]
	}
	for i := range v {
		if results[i].Outcome == contracts.NotReached {
			return v[i:]
		}
		v[i].enter(&results[i], &answers[v[i].query])
	}
	return nil
}

// enter adds the glance's result to its query's answer, which begins as Answered.
func (g *glance) enter(result *contracts.Result, a *chain.Answer) {
	switch {
	case a.Status != chain.Answered:
	case result.Outcome == contracts.Succeeded:
		a.GasUsed = max(a.GasUsed, result.GasUsed)
		if from := g.skipped * common.HashLength; len(result.Data) > 0 {
			a.Data = append(a.Data, make([]byte, max(from+len(result.Data)-len(a.Data), 0))...)
			copy(a.Data[from:], result.Data)
		}
	case result.Outcome != contracts.Reverted: // A rehearsal's contract has no code.
		*a = chain.Answer{Limit: chain.NoMethod, Detail: "the lens cannot make its call"}
	case g.MayHaveRunOut(result.GasUsed): // More gas might give it a value, and warm storage would in other company.
		*a = chain.Answer{Status: chain.Reverted, Limit: chain.OutOfGas, Detail: "it used all of its view_gas or nearly, or tried to change state"}
	default:
		revert := refusal{message: "execution reverted", data: hexutil.Encode(result.Data)}
		*a = chain.Answer{Status: chain.Reverted, Detail: revert.reason()}
		if len(result.Data) < contracts.MaxCopy { // Otherwise it may have been cut.
			a.RevertData = revert.wholeData()
		}
	}
}

// queryWithLens is queryWithOverrides, but reads the views through the lens.
func (c *Client) queryWithLens(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	if !slices.ContainsFunc(queries, isView) {
		return c.queryWithOverrides(ctx, e, at, queries, canaries)
	}
	answers := make([]chain.Answer, len(queries))
	var glances []glance
	var others []int
	for i, q := range queries {
		if isView(q) {
			answers[i].Status, glances = chain.Answered, append(glances, glancesOf(q, i)...)
		} else {
			others = append(others, i)
		}
	}
	var failure error
	calls := lensCallsOf(glances)
	for ; len(calls) > 0; others, canaries = nil, nil {
		if call := calls[0]; len(others)+len(calls) == 1 && call.mayTestInside(e) {
			if unreached, settled, err := c.queryTestedInside(ctx, e, at, call, answers); settled {
				calls, failure = call.further(unreached), cmp.Or(err, failure)
				continue
			}
		}
		asked := make([]*chain.Query, 0, len(others)+len(calls))
		for _, i := range others {
			asked = append(asked, queries[i])
		}
		for _, call := range calls {
			asked = append(asked, call.query())
		}
		told, err := c.queryWithOverrides(ctx, e, at, asked, canaries)
		if err != nil {
			failure = err
		}
		for k, i := range others {
			answers[i] = told[k]
		}
		var further []lensCall
		for k, call := range calls {
			further = append(further, call.further(call.enter(&told[len(others)+k], answers))...)
		}
		calls = further
	}
	if failure == nil && slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown && a.Limit == 0 }) {
		failure = errMalformed
	}
	return answers, failure
}

// batchEnd returns where the batch of queries that begins at a place ends. It holds at most so many calls, of which the views of each stand share one, and so do a carrier's runs.
func batchEnd(queries []chain.Query, from, most int) (end int) {
	calls, views, stands, companies := 0, 0, map[stand]bool{}, map[company]bool{}
	for end = from; end < len(queries); end++ {
		if q := &queries[end]; isView(q) {
			stands[standOf(q)], companies[companyOf(q)] = true, true
			views++
		} else if !q.Joins {
			calls++
		}
		if calls+len(stands) > most || views > contracts.MaxViews || len(companies) > mostCompanies {
			break
		}
	}
	return end
}
