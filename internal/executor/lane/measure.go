package lane

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A cross-check measures an order that holds up its tag, to show whether its max_fee would cover the limit that it is going to get.

// planAmple adds the run that shows whether a plain order can have a gas trial, if that matters.
func (l *Lane) planAmple(plan *check.Plan, item *wire.Item) *check.Pair {
	if !item.Measures || item.Spec.GasLimit != 0 || item.Spec.MaxFee.IsZero() || l.now < l.simulations.at {
		return nil
	}
	return l.sizing(&l.head).Add(plan, l.state.ID.Signer, item)
}

// measuredGas is leastGas, or all the gas there is for a plain order that can have no trial.
func (l *Lane) measuredGas(c *crossCheckCase, result *check.Result, head *chain.Head, answers []chain.Answer) uint64 {
	least := l.leastGas(&c.item, result, head, l.view.MarkGas)
	if c.item.Spec.GasLimit != 0 || c.guard != (common.Address{}) {
		return least
	}
	sizing := l.sizing(head)
	trial := check.Trial{Data: c.item.Spec.Call.Extended(result.Appended).Data, Estimate: sizing.Estimate(result), HasValue: !c.item.Spec.Call.Value.IsZero()}
	if c.ample != nil {
		sizing.Fill(&trial, c.ample, c.crossCheck.Check(), answers)
	}
	isAmple := trial.Ample != nil && !trial.Lone
	switch limit, _ := sizing.Limit(trial); {
	case c.item.Spec.MaxFee.IsZero(), trial.Unanswered != nil && trial.Unanswered.Limit != chain.NoMethod:
	case l.trialless.lasts(!isAmple, l.now), isAmple && (!trial.Ample.Succeeded || trial.Ample.Floored):
		return max(least, limit)
	}
	return least
}

// trialless is a run of checks and measures for which too few endpoints served a trial. A brief one must cost no order its turn.
type trialless struct{ first, last time.Duration }

const lastingLack = 30 * time.Second

// lasts takes one, and reports whether the lack has lasted.
func (t *trialless) lasts(lacks bool, now time.Duration) bool {
	if !lacks {
		*t = trialless{}
		return false
	}
	gap := lastingLack
	if t.hasLasted() { // An order that it has priced out may then be checked only once a minute.
		gap = 2 * relearnAfter
	}
	if t.first == 0 || now-t.last > gap {
		t.first = now
	}
	t.last = now
	return t.hasLasted()
}

func (t *trialless) hasLasted() bool { return t.last-t.first >= lastingLack }
