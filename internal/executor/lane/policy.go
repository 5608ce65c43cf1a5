package lane

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/policy"
)

// policyProbation is how long a lane holds a policy before that policy's ceiling may end an order. If this
// executor's file is the odd one, the leader has moved the lane by then.
const policyProbation = 5 * time.Second

// SetPolicy puts reloaded rules in force.
func (l *Lane) SetPolicy(rules *policy.Rules) { l.cfg.Policy, l.policySince = rules, 0 }
