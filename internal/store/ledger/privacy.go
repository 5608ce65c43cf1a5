package ledger

func (l *Ledger) setPrivacy(p *Privacy) {
	if c := l.chains[p.ChainID]; c != nil && l.version >= 6 {
		c.Private = p.Private
	}
}
