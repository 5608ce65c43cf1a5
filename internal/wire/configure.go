package wire

import "github.com/kestrel-perps/kestrel/internal/order"

// Resumes reports whether the change clears a halt.
func (c *Configure) Resumes() bool { return c.Mode == order.Active || c.Mode == order.Draining }

// Over returns what the change makes of a mode, a halt and ceilings.
func (c *Configure) Over(s order.Settings) order.Settings {
	if c.Mode >= order.Active && c.Mode <= order.Paused {
		s.Mode = c.Mode
	}
	if c.Resumes() {
		s.Halt = ""
	}
	if c.CallCeiling != nil {
		s.Ceilings.Call = *c.CallCeiling
	}
	if c.NoopCeiling != nil {
		s.Ceilings.Noop = *c.NoopCeiling
	}
	return s
}

// InForce reports whether the settings already are as the change asks.
func (c *Configure) InForce(s order.Settings) bool { return c.Over(s) == s }

// Loosens reports whether the change lets more be signed than the settings do.
func (c *Configure) Loosens(s order.Settings) bool {
	next := c.Over(s)
	return next.Mode < s.Mode || next.Halt != s.Halt || next.Ceilings.Lower(s.Ceilings) != next.Ceilings
}
