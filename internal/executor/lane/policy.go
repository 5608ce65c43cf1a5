package lane

import "github.com/kestrel-perps/kestrel/internal/policy"

// SetPolicy puts reloaded rules in force.
func (l *Lane) SetPolicy(rules *policy.Rules) { l.cfg.Policy = rules }
