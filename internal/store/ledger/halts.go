package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Every halt from following begins as a doubt, and lifts when the doubt ends. It stays for an
// operator only once it is proved: by agreed receipts, or by a final block.

// restartWindowBlocks is how long after a restart of every store a forgotten signature may still be mined unnoticed.
const restartWindowBlocks = 256

// haltable is a lane or a chain.
type haltable struct {
	reason *string
	halted func(why string)
	*doubt
}

func (ln *lane) haltable() haltable { return haltable{&ln.Halt, ln.Halted, &ln.Doubt} }
func (c *chain) haltable() haltable { return haltable{&c.Halt, c.Halted, &c.Doubt} }

// held reports whether there is a halt that will not lift.
func (h haltable) held() bool { return *h.reason != "" && (!h.Lifts || *h.reason != h.Why) }

// suspect replaces the doubt, which may be with none. One that an operator has resumed from halts no more.
func (h haltable) suspect(why string) {
	if why == h.Why {
		return
	}
	lifts := !h.held()
	if lifts && why != "" {
		h.halted(why)
	} else if lifts {
		*h.reason = ""
	}
	*h.doubt = doubt{Why: why, Lifts: lifts && why != ""}
}

// haltUntilResumed halts until an operator resumes, unless one has done so from the same doubt.
func (h haltable) haltUntilResumed(why string) {
	switch {
	case h.held():
	case why == h.Why:
		h.Lifts = false
	default:
		h.halted(why)
		*h.doubt = doubt{}
	}
}

func (c *chain) lostInRestart() string {
	return fmt.Sprintf("after every store restarted, chain %d showed a nonce that the journal cannot explain, so it may have lost data", c.ID)
}

// alarm adds to what the newest block did that the journal does not explain.
func (c *chain) alarm(raised alarm) {
	if c.Restarted || c.Suspicion == c.lostInRestart() {
		raised.Shard = cmp.Or(raised.Shard, c.lostInRestart())
	}
	b := c.changed(c.newest())
	i := slices.IndexFunc(b.Alarms, func(a alarm) bool { return a.Signer == raised.Signer && a.Inferred == raised.Inferred })
	if i < 0 {
		b.Alarms = append(b.Alarms, raised)
		return
	}
	a := &b.Alarms[i]
	a.Proved = a.Proved && (a.Shard != "" || raised.Shard == "")
	a.End, a.Shard, a.Unseen = max(a.End, raised.End), cmp.Or(a.Shard, raised.Shard), a.Unseen || raised.Unseen
}

// prove acts on a block's alarms: those from receipts, or those that were inferred.
func (l *Ledger) prove(c *chain, b *block, inferred bool) {
	for i := range b.Alarms {
		a := &b.Alarms[i]
		if a.Inferred != inferred {
			continue
		}
		ln := c.lane(a.Signer)
		if a.Unseen {
			l.recovery.noteUnseen(ln.ID)
		}
		if ln.Outside = max(ln.Outside, a.End); a.Proved {
			continue
		}
		a.Proved = true
		c.changed(b)
		ln.haltable().haltUntilResumed(a.Why)
		why := a.Shard
		if why == "" && ln.Halt != "" && c.otherLaneUsedOutside(a.Signer) {
			why = fmt.Sprintf("two lanes of chain %d have nonces that the journal cannot explain, so it may have lost data", c.ID)
		}
		// A recovery knows that the journal lost data, and accounts for the nonce. This halt would outlast it.
		if why != "" && !l.Recovering() {
			for _, each := range l.chains { // They share the journal.
				each.haltable().haltUntilResumed(why)
			}
		}
	}
}

// proveInferred acts on the inferred alarms of the blocks from the last final one up to a number.
func (l *Ledger) proveInferred(c *chain, final uint64) {
	for number := max(c.Final, c.blocks[0].Ref.Number); number <= final; number++ {
		l.prove(c, c.block(number), true)
	}
}

// otherLaneUsedOutside reports whether another lane is halted for a block that is not final yet. One
// outside transaction may come from a person with the key, but two at once suggest a journal that lost data.
func (c *chain) otherLaneUsedOutside(signer common.Address) bool {
	blocks := c.unfinal()
	for i := range blocks {
		if slices.ContainsFunc(blocks[i].Alarms, func(a alarm) bool { return a.Proved && a.Signer != signer && c.lane(a.Signer).Halt != "" }) {
			return true
		}
	}
	return false
}

// reviewHalts makes the halts that are not proved match the doubts that a chain now has.
func (l *Ledger) reviewHalts(c *chain) {
	suspicion, open := "", map[common.Address]string{}
	blocks := c.unfinal()
	for i := range blocks {
		for _, a := range blocks[i].Alarms {
			if !a.Proved {
				suspicion, open[a.Signer] = cmp.Or(suspicion, a.Shard), cmp.Or(open[a.Signer], a.Why)
			}
		}
	}
	for _, ln := range c.lanes {
		why := cmp.Or(open[ln.ID.Signer], ln.nonceDoubt())
		atRestart := c.Restarted && why != ln.Doubt.Why || c.Suspicion != "" && c.Suspicion == c.lostInRestart()
		if ln.haltable().suspect(why); why != "" && ln.Halt != "" && atRestart {
			suspicion = c.lostInRestart()
		}
	}
	c.Suspicion = suspicion
	chains := l.sortedChains()
	for _, each := range chains {
		suspicion = cmp.Or(each.Suspicion, suspicion)
	}
	for _, each := range chains {
		if each.Fork != 0 && each.Doubt.Why != each.forkHalt() && l.onlyRecovering(each) {
			each.Halt = ""
		}
		// Resuming from another halt must not accept a fork that nobody was shown.
		if h := each.haltable(); !h.held() || each.Fork == 0 {
			h.suspect(cmp.Or(each.forkHalt(), suspicion))
		}
		if each.Halt == "" && l.Recovering() {
			each.Halted(l.recovery.halt())
		}
	}
}
