package dispatch

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Signers judge an order only when it is due, which for a stop is too late to mend a slip in the allow list. So
// after each reload the leader tests every unsigned order against the policy of most nodes, and then keeps the count up to date.

const (
	// censusSteps is how many orders a tick looks at, which takes a few milliseconds.
	censusSteps = 16 << 10
	// maxFunctions is how many forbidden functions are counted apart on a chain.
	maxFunctions = 64
	selectorSize = 4
)

// census counts the unsigned orders that a policy forbids, and those that are held.
type census struct {
	chains map[uint64]*chainCensus
	// next is the first order that has not been counted.
	next order.ID
}

func (c *census) isWhole() bool { return c.next == math.MaxUint64 }

// permit is what a chain's orders are tested against. It never changes.
type permit struct {
	// rules is nil where they are not known.
	rules *policy.Rules
	// retired are the addresses that have left the configuration.
	retired []common.Address
	// gone means that they all have.
	gone bool
	// namedOnly means that all the others are kept for the orders which name them.
	namedOnly bool
}

type chainCensus struct {
	permit
	forbidden, held int
	functions       []forbiddenFunction
}

type forbiddenFunction struct {
	to       common.Address
	selector string
	// rule is the one that the first of its orders breaks.
	rule   error
	orders int
}

// broken returns the rule that forbids an order, or nil.
func (p permit) broken(spec *order.Spec) error {
	switch {
	case spec.Signer != nil && slices.Contains(p.retired, *spec.Signer):
		return &policy.Violation{Field: "signer", Rule: spec.Signer.Hex() + " has left the configuration"}
	case p.gone:
		return &policy.Violation{Field: "chain_id", Rule: fmt.Sprintf("chain %d has left the configuration", spec.ChainID)}
	case p.namedOnly && spec.Signer == nil:
		return &policy.Violation{Field: "signer", Rule: "must be given, since every address of this order's shard is named_only"}
	case p.rules == nil || order.IsTopUpKey(spec.Key):
		return nil
	}
	return p.rules.Order(spec)
}

func unsigned(o *order.Order) bool { return o != nil && o.State <= order.Queued }

func held(o *order.Order) bool { return o.Hold != 0 && o.Failure == nil }

func (c *census) changed(change ledger.Change) {
	old, fresh := change.Old, change.New
	if fresh.ID >= c.next || unsigned(old) && unsigned(fresh) && old.Spec == fresh.Spec && held(old) == held(fresh) {
		return
	}
	c.count(old, -1)
	c.count(fresh, 1)
}

func (c *census) count(o *order.Order, times int) {
	if !unsigned(o) {
		return
	}
	chain := c.chains[o.Spec.ChainID]
	if chain == nil {
		return
	}
	if held(o) {
		chain.held += times
	}
	rule := chain.broken(o.Spec)
	if rule == nil {
		return
	}
	chain.forbidden += times
	call := &o.Spec.Call
	selector := call.Data[:min(len(call.Data), selectorSize)]
	if i := slices.IndexFunc(chain.functions, func(f forbiddenFunction) bool { return f.to == call.To && f.selector == string(selector) }); i >= 0 {
		chain.functions[i].orders += times
	} else if len(chain.functions) < maxFunctions {
		chain.functions = append(chain.functions, forbiddenFunction{call.To, string(selector), rule, times})
	}
}

// ownRules returns those of this store's file, or nil.
func (l *Leader) ownRules(c *chainState) *policy.Rules {
	if l.cfg.Policy == nil {
		return nil
	}
	return l.cfg.Policy(c.state.ID)
}

func (l *Leader) permit(c *chainState) (p permit) {
	p.rules = l.ownRules(c)
	if rules, outvoted := l.files.policies[c.state.ID]; outvoted {
		p.rules = rules
	}
	for _, ln := range c.lanes {
		if !ln.configured {
			p.retired = append(p.retired, ln.id.Signer)
		}
	}
	p.gone = len(p.retired) == len(c.lanes) && len(c.lanes) > 0
	p.namedOnly = len(c.lanes) > 0 && !slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.configured && !ln.queue.NamedOnly })
	return p
}

// reviewPolicy leaves the last count's warnings standing until the next count is whole.
func (l *Leader) reviewPolicy() {
	c := &l.census
	if slices.ContainsFunc(l.chains, func(chain *chainState) bool {
		counted, now := c.chains[chain.state.ID], l.permit(chain)
		return counted == nil || counted.rules != now.rules || counted.gone != now.gone || counted.namedOnly != now.namedOnly ||
			!slices.Equal(counted.retired, now.retired)
	}) {
		*c = census{chains: map[uint64]*chainCensus{}}
		for _, chain := range l.chains {
			c.chains[chain.state.ID] = &chainCensus{permit: l.permit(chain)}
		}
	}
	wasWhole := c.isWhole()
	if c.next = l.ledger.WalkUnsigned(c.next, censusSteps, func(o *order.Order) { c.count(o, 1) }); uint64(c.next) <= l.ledger.Keys() {
		return
	}
	if c.next = math.MaxUint64; !wasWhole {
		l.symptomsAt = 0 // They read the count of held orders.
	}
	var warnings []wire.Warning
	for _, chain := range l.chains {
		if counted := c.chains[chain.state.ID]; counted.forbidden > 0 {
			warnings = append(warnings, wire.Warning{Kind: wire.OrdersForbidden, ChainID: chain.state.ID, Detail: l.describeForbidden(counted)})
		}
	}
	l.warnings.Set("policy", warnings...)
}

func (l *Leader) describeForbidden(c *chainCensus) string {
	text := fmt.Sprintf("the policy forbids %d of shard %d's accepted orders", c.forbidden, l.cfg.Shard)
	if most := slices.MaxFunc(c.functions, func(a, b forbiddenFunction) int { return cmp.Compare(a.orders, b.orders) }); most.orders > 0 {
		text += fmt.Sprintf(", of which %d call function 0x%x of %s (%v)", most.orders, most.selector, most.to, most.rule)
	}
	return text
}
