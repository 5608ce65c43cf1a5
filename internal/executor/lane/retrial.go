package lane

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A contract may come to need more gas after its call is signed, and then skip its work without reverting.
// So a recheck repeats the trial of a limit that the lane chose. That limit goes out again only once it has passed, on as many endpoints as the check.

// retrial is a recheck's part in that. It is zero for a limit that needs no trial.
type retrial struct {
	limit uint64
	// runs is nil while the endpoints are believed to make none.
	runs *check.Pair
}

// fit is what a recheck shows of a signed gas limit.
type fit uint8

const (
	fits fit = iota
	// outgrown means that the call does something else with it than with all the gas.
	outgrown
	// unanswered means that the check or its runs lack an agreed, recent answer, which is worth waiting for. With untriable the runs no longer are.
	unanswered
	untriable
)

func (l *Lane) planRetrial(j *job, spec *order.Spec, limit uint64) retrial {
	sizing := l.sizing(&j.head)
	given := spec.GasLimit != 0 || l.cfg.Policy.GasLimit(spec.Call) == limit
	if given || sizing.IsAll(limit) || sizing.RunsNoCode(check.Trial{Data: spec.Call.Data, Estimate: limit, HasValue: !spec.Call.Value.IsZero()}) {
		return retrial{}
	}
	return retrial{limit, l.planRuns(j, &wire.Item{Spec: spec, Gas: limit})}
}

var unaffordable = &order.Failure{Reason: order.Delayed, Detail: "it has come to need more gas, and its max_fee or its signer's funds allow no bump with all of max_gas"}

// fit judges the limit of a call that has passed its recheck. One that has failed a trial stays outgrown until it passes another.
func (l *Lane) fit(j *job, c *repairCase, answers []chain.Answer) fit {
	result := c.result(answers)
	if !l.mayResend(j, c.check, &result) {
		return unanswered
	}
	c.newestAlone = result.Agreed != order.BlockRef{}
	shown := l.readRetrial(j, c, answers)
	switch {
	case shown == fits:
		c.failedLimit = 0
	case shown == outgrown || c.failedLimit == c.retrial.limit:
		c.failedLimit = c.retrial.limit
		return outgrown
	}
	return shown
}

func (l *Lane) readRetrial(j *job, c *repairCase, answers []chain.Answer) fit {
	switch {
	case c.retrial.limit == 0:
		return fits
	case c.retrial.runs == nil:
		return untriable
	}
	trial := check.Trial{Tried: c.retrial.limit}
	l.sizing(&j.head).Fill(&trial, c.retrial.runs, c.check, answers)
	if !c.result(answers).Alone { // Otherwise the runs are not what is lacking, and must go on.
		l.simulations.note(&trial, l.now)
	}
	switch made, alike := c.retrial.runs.Compare(answers); {
	case trial.Unanswered != nil && made && !alike:
		return outgrown
	case trial.Unanswered != nil:
		return unanswered
	case *trial.Limited != *trial.Ample || trial.Ample.Floored:
		return outgrown
	case trial.Lone:
		return untriable
	}
	return fits
}
