package ledger

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Every halt from following begins as a doubt, and lifts when the doubt ends. It stays for an
// operator only once it is proved: by agreed receipts, or by a final block.
//
// The rules only record causes. showHalts alone derives from them what is halted, and why.

// restartWindowBlocks is how long after a restart of every store a forgotten signature may still be mined unnoticed.
const restartWindowBlocks = 256

// suspect replaces the doubt, which may be with none.
func (h *halts) suspect(why cause) {
	if why != h.Doubt {
		h.Doubt, h.Resumed = why, false
	}
}

// prove halts until an operator resumes, unless one has done so from the same doubt.
func (h *halts) prove(why cause) {
	if h.Proved == none && (why != h.Doubt || !h.Resumed) {
		h.Proved = why
	}
}

func (h *halts) resume() { h.Proved, h.Resumed = none, h.Doubt != none }

func (h *halts) standing() cause {
	if h.Proved != none || h.Resumed {
		return h.Proved
	}
	return h.Doubt
}

// show raises the settings' version with each new cause, so that nobody resumes from one that they have not seen.
func (h *halts) show(why cause, words *string, version *uint64) {
	if why == h.Shown {
		return
	}
	h.Shown, *words = why, why.String()
	if why != none {
		*version++
	}
}

// showHalts ends every change to a cause.
func (l *Ledger) showHalts() {
	for _, c := range l.chains {
		c.Halts.show(l.haltOf(c), &c.Halt, &c.SettingsVersion)
		for _, ln := range c.lanes {
			ln.Halts.show(ln.Halts.standing(), &ln.Halt, &ln.SettingsVersion)
		}
	}
}

// haltOf returns the cause that an operator must deal with next.
func (l *Ledger) haltOf(c *chain) cause {
	if l.Recovering() { // It accounts for every other cause. But it cannot end without final blocks.
		return cmp.Or(c.unacceptedFork(), l.recovery.cause())
	}
	return cmp.Or(c.Halts.Proved, c.unacceptedFork(), c.Halts.standing())
}

// resumed takes an operator's word on what was shown for a lane, or else for its chain.
func (l *Ledger) resumed(c *chain, ln *lane) {
	h := &c.Halts
	if ln != nil {
		h, ln.Foreign, ln.SelfSend = &ln.Halts, none, none
	}
	switch h.Shown.Kind {
	case forked, forkedDeep:
		c.AcceptedFork = h.Shown
	case wentBack: // Only the recovery's own last step ends it.
	default:
		h.resume()
	}
	h.Shown = none
	l.showHalts()
}

// haltAll halts every chain until an operator resumes it. They share the journal.
func (l *Ledger) haltAll(why cause) {
	for _, c := range l.chains {
		c.Halts.prove(why)
	}
	l.showHalts()
}

func (l *Ledger) haltInWords(why string) {
	if l.version >= 4 {
		l.haltAll(cause{Words: why})
		return
	}
	for _, c := range l.chains {
		c.Halted(why)
	}
}

// alarm adds to what the newest block did that the journal does not explain.
func (l *Ledger) alarm(c *chain, raised alarm) {
	if c.Restarted || c.Suspicion == l.kept(c.lostInRestart()) {
		raised.Shard = cmp.Or(raised.Shard, c.lostInRestart())
	}
	l.noteAlarm(c, raised)
}

func (l *Ledger) noteAlarm(c *chain, raised alarm) {
	raised.Why, raised.Shard = l.kept(raised.Why), l.kept(raised.Shard)
	b := c.changed(c.newest())
	i := slices.IndexFunc(b.Alarms, func(a alarm) bool { return a.Signer == raised.Signer && a.Inferred == raised.Inferred })
	if i < 0 {
		b.Alarms = append(b.Alarms, raised)
		return
	}
	a := &b.Alarms[i]
	a.Proved = a.Proved && (a.Shard != none || raised.Shard == none)
	a.Lost, a.SelfSend = cmp.Or(a.Lost, raised.Lost), cmp.Or(a.SelfSend, raised.SelfSend)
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
		if a.Unseen && l.Recovering() {
			l.recovery.noteUnseen(ln.ID)
			l.keepHalted(ln, a.Why)
		}
		ln.Outside = max(ln.Outside, a.End)
		if a.Proved {
			continue
		}
		a.Proved = true
		c.changed(b)
		if l.version < 4 {
			l.prove3(c, ln, a)
			continue
		}
		ln.Halts.prove(a.Why)
		l.showHalts()
		if why := l.journalLost(c, ln, a); why != none {
			l.haltAll(why)
		}
	}
	l.proveSigners(c, b)
}

// proveSigners acts, once, on what marks have shown of who signed the transactions of a block's proved alarms.
func (l *Ledger) proveSigners(c *chain, b *block) {
	for i := range b.Alarms {
		a := &b.Alarms[i]
		if !a.Proved || a.Lost == none && a.SelfSend == none {
			continue
		}
		if !l.Recovering() || c.Interrupted { // The disks may have gone back into the recovery.
			c.LostHistory = cmp.Or(c.LostHistory, a.Lost)
		}
		if ln := c.lane(a.Signer); ln.Halts.Proved != none {
			ln.SelfSend = cmp.Or(ln.SelfSend, a.SelfSend)
		}
		a.Lost, a.SelfSend = none, none
		c.changed(b)
	}
}

// journalLost returns why a proved alarm suggests that the journal has lost data, or none.
func (l *Ledger) journalLost(c *chain, ln *lane, a *alarm) cause {
	switch {
	case l.Recovering(): // That is known, and the recovery accounts for the nonce.
		return none
	case a.Shard == none && ln.Halt != "" && c.otherLaneUsedOutside(a.Signer):
		return cause{Kind: twoLanesUsed, Chain: c.ID}
	}
	return a.Shard
}

// proveInferred acts on the inferred alarms of the blocks from the last final one up to a number.
func (l *Ledger) proveInferred(c *chain, final uint64) {
	for number := max(c.Final, c.blocks[0].Ref.Number); number <= min(final, c.Cursor.Number); number++ {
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

// openAlarms returns the first cause that is not proved yet for each lane, and the first for the whole shard.
func (c *chain) openAlarms() (lanes map[common.Address]cause, shard cause) {
	lanes, blocks := map[common.Address]cause{}, c.unfinal()
	for i := range blocks {
		for j := range blocks[i].Alarms {
			if a := &blocks[i].Alarms[j]; !a.Proved {
				lanes[a.Signer], shard = cmp.Or(lanes[a.Signer], a.Why), cmp.Or(shard, a.Shard)
			}
		}
	}
	return lanes, shard
}

// reviewDoubts ends an observation of a chain. It replaces the doubts of that chain's lanes, and of every chain.
func (l *Ledger) reviewDoubts(c *chain) {
	if l.version < 4 {
		l.reviewHalts3(c)
		return
	}
	open, suspicion := c.openAlarms()
	for _, ln := range c.lanes {
		why := cmp.Or(open[ln.ID.Signer], ln.nonceDoubt())
		// A doubt that begins just after every store has restarted is one about the journal, for as long as it halts a lane.
		sinceRestart := c.Restarted && why != ln.Halts.Doubt || c.Suspicion.Kind == lostInRestart
		ln.Halts.suspect(why)
		if sinceRestart && why != none && ln.Halts.standing() != none {
			suspicion = c.lostInRestart()
		}
	}
	c.Suspicion = suspicion
	if c.AcceptedFork != c.fork() {
		c.AcceptedFork = none
	}
	var shared cause
	for _, each := range l.sortedChains() {
		shared = cmp.Or(shared, each.Suspicion)
	}
	for _, each := range l.chains {
		each.Halts.suspect(shared)
	}
	l.showHalts()
}
