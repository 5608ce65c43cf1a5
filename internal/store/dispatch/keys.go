package dispatch

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const whyUnrecorded = "it takes orders once the backup holds its start, so that a restore will know of it: check that `kestreld backup` runs"

// keyWatch is what a leader keeps in order to move a lane's key on.
type keyWatch struct {
	// startedBy is a log index by which an Unrecorded lane had started, or zero.
	startedBy uint64
	moving    bool
}

// reviewKeys makes a lane usable once the backup has it, and keeps a tombstone on each whose key has left the configuration.
func (l *Leader) reviewKeys() {
	if l.ledger.Version() < 6 {
		return
	}
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			if to := l.nextStanding(ln); !ln.key.moving && l.ledger.MayMoveKey(ln.state, to) {
				ln.key.moving = true
				l.propose(ledger.Op{KeyMove: &ledger.KeyMove{Lane: ln.id, To: to}}, func(ledger.Outcome) { ln.key = keyWatch{} })
			}
		}
	}
}

// nextStanding returns the standing that a lane's key should have. Until files and witnesses have been heard, no key is known to have left or come back.
func (l *Leader) nextStanding(ln *laneState) order.KeyStanding {
	sure := l.files.chains != nil && l.witnessesAgree()
	switch now := ln.state.Key; {
	case sure && ln.retired():
		return order.Retired
	case sure && ln.configured && now == order.Retired:
		return order.Unrecorded
	case now == order.Unrecorded && ln.state.Started && l.backedUp(ln):
		return order.Usable
	default:
		return now
	}
}

// backedUp reports whether the backup, if there still is one, holds a lane's start.
func (l *Leader) backedUp(ln *laneState) bool {
	ln.key.startedBy = cmp.Or(ln.key.startedBy, l.ledger.Applied())
	saved, expected := l.backupReach()
	return !expected || saved >= ln.key.startedBy
}

func (l *Leader) backupReach() (saved uint64, expected bool) {
	if l.cfg.Backup == nil {
		return 0, false
	}
	return l.cfg.Backup()
}

// addition returns the operation that adds lanes.
func (l *Leader) addition(ids []order.LaneID) ledger.Op {
	_, expected := l.backupReach()
	return ledger.Op{AddLanes: ids, HasBackup: expected}
}
