package ledger

// ClaimMemory returns what the ledger counts against its bound on claims.
func (l *Ledger) ClaimMemory() int { return l.claimMemory() }
