package order

import "slices"

// The bounds of a view's allowance. Nodes give one eth_call several times the most.
const (
	MinViewGas = 10_000
	MaxViewGas = 10_000_000
)

// HasView reports whether any of the order's conditions states an allowance.
func (s *Spec) HasView() bool {
	return s.Trigger != nil && s.Trigger.Probe.ViewGas != 0 ||
		slices.ContainsFunc(s.Preconditions, func(c Condition) bool { return c.Probe.ViewGas != 0 })
}
