package order

// Halted halts the lane. A change of settings that was asked for before this can no longer resume it.
func (l *Lane) Halted(why string) { halt(&l.Halt, &l.SettingsVersion, why) }

// Halted halts the chain. A change of settings that was asked for before this can no longer resume it.
func (c *Chain) Halted(why string) { halt(&c.Halt, &c.SettingsVersion, why) }

func halt(reason *string, version *uint64, why string) {
	if *reason != why {
		*reason = why
		*version++
	}
}
