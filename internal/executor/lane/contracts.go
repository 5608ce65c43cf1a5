package lane

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// contracts keeps a call with data from an address without code. It would succeed there, and be confirmed as if it had traded.
type contracts struct {
	// believedUntil has each address that was seen with code. The allow list bounds it.
	believedUntil map[common.Address]time.Duration
	// reads has the index of the answer for each address that the check in hand asks about.
	reads map[common.Address]int
}

func (l *Lane) needsCode(spec *order.Spec) bool {
	hasData := len(spec.Call.Data) > 0 || spec.Append != nil
	return hasData && !l.cfg.Policy.NoCode(spec.Call.To)
}

// planContracts adds a read for each address that some items call, unless it has lately been seen with code.
func (l *Lane) planContracts(plan *check.Plan, items []wire.Item) {
	c := &l.intake.contracts
	if c.reads == nil {
		c.believedUntil, c.reads = map[common.Address]time.Duration{}, map[common.Address]int{}
	}
	clear(c.reads)
	ask := func(to common.Address) {
		if _, asked := c.reads[to]; !asked && l.now >= c.believedUntil[to] {
			c.reads[to] = plan.Add(chain.Query{Kind: chain.Codeless, Call: order.Call{To: to}})
		}
	}
	for _, item := range items {
		if l.needsCode(item.Spec) {
			ask(item.Spec.Call.To)
		}
		for feed := range item.Spec.Feeds() {
			if update := l.cfg.Policy.Update(feed); update != nil {
				ask(update.To)
			}
		}
	}
}

// note takes the answers to the check in hand.
func (c *contracts) note(answers []chain.Answer, now time.Duration) {
	for to, at := range c.reads {
		if showsCode(&answers[at]) {
			c.believedUntil[to] = now + relearnAfter
		}
	}
}

func showsCode(a *chain.Answer) bool {
	return a.Status == chain.Answered && a.Number.IsZero() && !a.Short && (a.Earlier == nil || showsCode(&a.Earlier.Answer))
}

// awaitsCode returns why an order of the check in hand must wait for a contract, or nothing.
// An update call without one would verify any bytes, so then a failure does not count either.
func (l *Lane) awaitsCode(spec *order.Spec, result *check.Result, answers []chain.Answer) *check.Result {
	for feed := range spec.Feeds() {
		if update := l.cfg.Policy.Update(feed); update != nil && (result.Passed || result.Verified) {
			if why := l.intake.contracts.lack(update.To, answers); why != nil {
				return why
			}
		}
	}
	if result.Passed && l.needsCode(spec) {
		return l.intake.contracts.lack(spec.Call.To, answers)
	}
	return nil
}

func (c *contracts) lack(to common.Address, answers []chain.Answer) *check.Result {
	switch at, asked := c.reads[to]; {
	case !asked || showsCode(&answers[at]):
		return nil
	case answers[at].Status == chain.Answered && !answers[at].Number.IsZero():
		return new(check.Unfit(&answers[at], "%s", chain.NoCodeAt(to)))
	default:
		return &check.Result{Failure: order.Failure{Detail: "too few RPC endpoints show that " + to.Hex() + " has code: " + answers[at].Detail}}
	}
}
