package order

// Settings are what operators see and change on a lane or a chain.
type Settings struct {
	Mode     Mode
	Ceilings Ceilings
	Halt     string
	Changed  Change
	Version  uint64
}

// Settings returns the lane's own settings.
func (l *Lane) Settings() Settings {
	return Settings{l.Mode, l.Ceilings, l.Halt, l.Changed, l.SettingsVersion}
}

// Settings returns the chain's settings.
func (c *Chain) Settings() Settings {
	return Settings{c.Mode, c.Ceilings, c.Halt, c.Changed, c.SettingsVersion}
}

// Set replaces the lane's own settings.
func (l *Lane) Set(s Settings) {
	l.Mode, l.Ceilings, l.Halt, l.Changed, l.SettingsVersion = s.Mode, s.Ceilings, s.Halt, s.Changed, s.Version
}

// Set replaces the chain's settings.
func (c *Chain) Set(s Settings) {
	c.Mode, c.Ceilings, c.Halt, c.Changed, c.SettingsVersion = s.Mode, s.Ceilings, s.Halt, s.Changed, s.Version
}
