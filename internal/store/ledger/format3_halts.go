package ledger

import "cmp"

// Up to version 3 a halt's state was its words. Entries of those versions keep that effect, so nothing here may change.

// worded is a lane's or a chain's halt.
type worded struct {
	reason *string
	halted func(why string)
	*doubt
}

func (ln *lane) worded() worded { return worded{&ln.Halt, ln.Halted, &ln.Doubt} }
func (c *chain) worded() worded { return worded{&c.Halt, c.Halted, &c.Doubt} }

// stays reports whether there is a halt that will not lift.
func (h worded) stays() bool { return *h.reason != "" && (!h.Lifts || *h.reason != h.Why) }

func (h worded) suspect(why string) {
	if why == h.Why {
		return
	}
	lifts := !h.stays()
	if lifts && why != "" {
		h.halted(why)
	} else if lifts {
		*h.reason = ""
	}
	*h.doubt = doubt{Why: why, Lifts: lifts && why != ""}
}

func (h worded) prove(why string) {
	switch {
	case h.stays():
	case why == h.Why:
		h.Lifts = false
	default:
		h.halted(why)
		*h.doubt = doubt{}
	}
}

func (l *Ledger) prove3(c *chain, ln *lane, a *alarm) {
	ln.worded().prove(a.Why.String())
	if why := l.journalLost(c, ln, a); why != none {
		for _, each := range l.chains {
			each.worded().prove(why.String())
		}
	}
}

func (l *Ledger) reviewHalts3(c *chain) {
	open, suspicion := c.openAlarms()
	lost := l.kept(c.lostInRestart())
	for _, ln := range c.lanes {
		why := cmp.Or(open[ln.ID.Signer], ln.nonceDoubt()).String()
		atRestart := c.Restarted && why != ln.Doubt.Why || c.Suspicion == lost
		ln.worded().suspect(why)
		if why != "" && ln.Halt != "" && atRestart {
			suspicion = lost
		}
	}
	c.Suspicion = suspicion
	chains := l.sortedChains()
	for _, each := range chains {
		suspicion = cmp.Or(each.Suspicion, suspicion)
	}
	for _, each := range chains {
		if each.Fork != 0 && each.Doubt.Why != each.fork().String() && l.onlyRecovering3(each) {
			each.Halt = ""
		}
		if h := each.worded(); !h.stays() || each.Fork == 0 {
			h.suspect(cmp.Or(each.fork(), suspicion).String())
		}
	}
	l.haltForRecovery3(false)
}

func (l *Ledger) onlyRecovering3(c *chain) bool {
	return l.Recovering() && c.Halt == l.recovery.cause().String()
}

func (l *Ledger) forkAccepted3(c *chain) bool {
	return c.Fork != 0 && c.Doubt.Why == c.fork().String() && (c.Halt == "" || l.onlyRecovering3(c))
}

func (l *Ledger) haltForRecovery3(evenIfHalted bool) {
	for _, c := range l.chains {
		if l.Recovering() && (evenIfHalted || c.Halt == "") {
			c.Halted(l.recovery.cause().String())
		}
	}
}

func (l *Ledger) liftRecovery3(c *chain) {
	if l.onlyRecovering3(c) {
		c.Halt = ""
	}
	for _, ln := range c.lanes {
		ln.Halt = ""
	}
}

// typeHalts begins the command that raises the version to 4. Whatever is halted stays so, and what an operator has resumed stays resumed.
func (l *Ledger) typeHalts() {
	for _, c := range l.chains {
		if l.forkAccepted3(c) {
			c.AcceptedFork = c.fork()
		}
		c.Suspicion = recognise(c.Suspicion.Words, c.lostInRestart())
	}
	var suspicions []cause
	for _, c := range l.chains {
		suspicions = append(suspicions, c.Suspicion)
	}
	for _, c := range l.chains {
		if c.Fork != 0 && c.Doubt.Why == c.fork().String() && !c.worded().stays() {
			c.Halts.Shown, c.Doubt = recognise(c.Halt, c.fork()), doubt{}
		} else if c.Halts = c.worded().typed(suspicions...); l.onlyRecovering3(c) {
			c.Halts.Proved, c.Halts.Shown = none, l.recovery.cause()
		}
		for _, ln := range c.lanes {
			ln.Halts = ln.worded().typed(ln.nonceDoubt())
		}
	}
	l.showHalts()
}

func (h worded) typed(likely ...cause) halts {
	typed := halts{Doubt: recognise(h.Why, likely...), Shown: recognise(*h.reason, likely...)}
	if h.stays() {
		typed.Proved = typed.Shown
	}
	typed.Resumed = h.Why != "" && *h.reason == ""
	*h.doubt = doubt{}
	return typed
}

// recognise returns the cause that has these words, or else one that has only them.
func recognise(words string, likely ...cause) cause {
	for _, c := range likely {
		if c.String() == words {
			return c
		}
	}
	return cause{Words: words}
}
