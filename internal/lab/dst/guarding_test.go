package dst

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// bypass, as the second byte of a selector, makes a twin of a function that does not go through the guard.
const bypass = 1

func isGuarded(call order.Call) bool { return !isTransfer(call) && call.Data[1] != bypass }

// guarded routes the exchange's functions through the guard, but not their twins.
func guarded(w *world) {
	for rules, functions := range map[*policy.Rules][]byte{&w.policy: {trade, broken, trap, forbidden}, &w.signerPolicy: {trade, broken, trap}} {
		through, past := rules.Allow[0], rules.Allow[0]
		through.Guarded, through.Batched, through.Selectors, past.Selectors = true, true, nil, nil
		for _, function := range functions {
			through.Selectors, past.Selectors = append(through.Selectors, [4]byte{function}), append(past.Selectors, [4]byte{function, bypass})
		}
		rules.Guard, rules.Allow = guard, []policy.Allow{through, past}
	}
}

// withGuard tells a story of a cluster that has a guard. In half the seeds it has plain orders as well.
func withGuard(story func(*world)) func(*world) {
	return func(w *world) {
		guarded(w)
		w.plainShare = pick(w, 0, 0.4)
		story(w)
	}
}

func TestGuardedSeeds(t *testing.T) {
	all := sweep(t, *seedCount/2, withGuard((*world).storm))
	all.logCounts(t)
	for _, name := range []string{"fault: revived carriers", "tries beside an open one", "members mined: ticket used", "members mined: condition false", "ended: adopted"} {
		if all.runs >= 100 && all.counts[name] == 0 {
			t.Errorf("no seed had %q", name)
		}
	}
}

func TestGuardedMarkets(t *testing.T) { sweep(t, *seedCount/20, withGuard((*world).market)) }

func TestGuardedGaps(t *testing.T) { sweep(t, *seedCount/50, withGuard((*world).shunAmidFaults)) }

func TestGuardedLastingFaults(t *testing.T) {
	sweep(t, *seedCount/10, withGuard(func(w *world) { w.outlast(lastingFaults[w.seed%uint64(len(lastingFaults))]) }))
}

// unguarded makes an order call the twin of its function.
func unguarded(spec *order.Spec) *order.Spec {
	spec.Call.Data = slices.Clone(spec.Call.Data)
	spec.Call.Data[1] = bypass
	return spec
}

// route makes an order one that the API would take: only a guarded one has postconditions.
func (w *world) route(spec *order.Spec) *order.Spec {
	if w.policy.Guard != guard {
		return spec
	}
	spec.Postconditions = nil
	w.sometimesEnforce(spec)
	if isGuarded(spec.Call) && w.chance(0.1) {
		position := positionOf(spec.Call)
		most := w.chain(spec.ChainID).head.market.positions[position] + w.rand.Int64N(4)
		spec.Postconditions = []order.Condition{*condition(readPosition, position, order.Lte, most)}
	}
	return spec
}

var guardFaults = []fault{{"revived carriers", 5, onChain(reviveCarriers)}}

// reviveCarriers is a reorg after which miners take every carrier that they have ever seen, whatever has stood in for it since.
func reviveCarriers(w *world, c *modelChain) {
	change(w, &c.favoured, anyCarrier, nil)
	c.reorg(c.finality, false)
}

func anyCarrier(seen []*transaction) *transaction {
	for _, tx := range slices.Backward(seen) {
		if tx.call.To == guard {
			return tx
		}
	}
	return seen[len(seen)-1]
}

// members returns what a follower reads in a receipt's logs.
func (r *receipt) members() (members []wire.MemberReceipt) {
	for _, s := range r.served {
		record := order.Record{Outcome: contracts.Outcome(s.Outcome), Condition: int(s.Index), FirstLog: len(members)}
		members = append(members, wire.MemberReceipt{Mark: order.Mark(s.Mark), Record: record, GasUsed: s.GasUsed, Data: string(s.Data)})
		if s.Outcome == carried.NotReached {
			break
		}
	}
	return members
}

// effects returns the calls that a receipt's transaction has made with success.
func (r *receipt) effects() (effects []order.Call) {
	if r.call.To != guard && !r.reverted && (len(r.call.Data) > 0 || r.paysKey()) {
		return []order.Call{r.call}
	}
	for _, s := range r.served {
		if s.Outcome == carried.Succeeded {
			effects = append(effects, s.call)
		}
	}
	return effects
}

// readsIn returns the data of the calls that a query makes: its own, or those of a carrier's members.
func readsIn(call order.Call) (all [][]byte) {
	carrier, err := carried.Decode(call.Data)
	if err != nil {
		return [][]byte{call.Data}
	}
	for i := range carrier.Members {
		all = append(all, carrier.Members[i].Call.Data)
		for _, condition := range carrier.Members[i].Conditions {
			all = append(all, condition.Data)
		}
	}
	return all
}

// checkOfCarrier is checkOf for a carrier's original.
func (k *checker) checkOfCarrier(tx *wire.Unsigned, at order.BlockRef, h *heldLane) madeCheck {
	check := madeCheck{began: k.w.now}
	for _, member := range tx.Manifest.Members {
		require(h.given[member.Order] != nil, "order %d is carried, though no lane was given it", member.Order)
		check.members = append(check.members, h.given[member.Order])
		for _, c := range enforcedConditions(h.given[member.Order]) {
			check.began = min(check.began, h.sent(at, slices.Concat(c.Probe.Data, tx.Manifest.Bytes(c.Probe.Append))))
		}
	}
	for _, data := range readsIn(tx.Call) {
		check.began = min(check.began, h.sent(at, data))
	}
	return check
}

// sent returns when the lane last sent a call at a block that was then answered.
func (h *heldLane) sent(at order.BlockRef, data []byte) time.Duration {
	if sent, made := h.reads[read{at.Hash, string(data)}]; made {
		return sent
	}
	return unchecked
}

// falseRecords returns a carrier's records as a node gives them that is wrong about the exchange.
func (n *node) falseRecords(b *block, q *chain.Query) []byte {
	seen := *b
	if n.lie == wrongPrice {
		seen.market.price = pick[int64](n.chain.w, -100, 100)
	}
	run, _ := seen.carry(q.From, q.Call, cmp.Or(q.Gas, simulationGas), false)
	for i := range run.records {
		switch outcome := &run.records[i].Outcome; {
		case n.lie == contractReverts && *outcome == carried.Succeeded:
			*outcome = carried.Reverted
		case n.lie == successes && *outcome == carried.Reverted:
			*outcome = carried.Succeeded
		}
	}
	return run.returned()
}
