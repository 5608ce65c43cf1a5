package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (l *Ledger) addLanes(ids []order.LaneID, hasBackup bool) {
	var added []uint64
	for _, id := range ids {
		if l.chains[id.ChainID] == nil {
			added = append(added, id.ChainID)
		}
		c := l.chain(id.ChainID)
		if c.lane(id.Signer) == nil {
			ln := &lane{laneRecord: laneRecord{Lane: order.Lane{ID: id, Mode: order.Active, Key: l.newLanesStanding(hasBackup)}}}
			c.addLane(ln)
			l.restrainNew(c, ln)
			l.drawSeries(ln)
		}
	}
	l.extendRestart(added)
}

func (l *Ledger) setWindow(w *wire.ChainWindow) {
	if c := l.chains[w.ChainID]; c != nil && l.version >= 4 && w.Window != 0 {
		c.Window, c.Widest = w.Window, max(c.Widest, w.Window)
	}
}

// WidestWindow returns the widest window that a chain has had in this history.
func (l *Ledger) WidestWindow(chainID uint64) uint64 { return l.chains[chainID].Widest }

func (l *Ledger) noteStall(s *Stall) {
	if _, ln := l.lane(s.Lane); ln != nil && l.version >= 4 {
		ln.Stall = s.Count
	}
}

// Stall returns what a lane's holders last counted.
func (l *Ledger) Stall(id order.LaneID) wire.Stall {
	_, ln := l.lane(id)
	return ln.Stall
}

// grant raises the epoch, which fences every write of the former holder.
func (l *Ledger) grant(g *Grant) {
	switch c, ln := l.lane(g.Lane); {
	case ln != nil:
		ln.Epoch++
		ln.Holder = g.Holder
	case c != nil && g.Lane.IsWholeChain():
		c.Epoch++
		c.Follower = g.Holder
	}
}

// configure reports whether the lane or chain exists.
func (l *Ledger) configure(change *wire.Configure) bool {
	var target interface {
		Settings() order.Settings
		Set(order.Settings)
	}
	c, ln := l.lane(change.Lane)
	switch {
	case ln != nil:
		target = ln
		l.acceptNonce(ln, change.AcceptNonce)
	case c != nil && change.Lane.IsWholeChain():
		target = c
	default:
		return false
	}
	was := target.Settings()
	now := l.changed(was, change)
	target.Set(now)
	if l.version >= 4 && was.Halt != "" && now.Halt == "" {
		l.resumed(c, ln)
	}
	return true
}

func (l *Ledger) changed(s order.Settings, change *wire.Configure) order.Settings {
	switch {
	case change.Version == nil || *change.Version == s.Version:
		modeBefore := s.Mode
		s = change.Over(s)
		s.Changed.By, s.Changed.At = change.By, l.now
		if s.Mode != modeBefore && l.version >= 6 {
			s.Changed.ModeBy, s.Changed.ModeAt = change.By, l.now
		}
	case !change.InForce(s):
		return s
	}
	// A change that is in force already, such as one repeated after a failover, succeeds. So it must
	// fence the changes that were asked for before it, as any other does.
	if change.Version != nil {
		s.Version++
	}
	return s
}
