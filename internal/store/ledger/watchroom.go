package ledger

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// watchRoom is an amount of a chain's room for distinct trigger calls.
type watchRoom struct{ probes, bytes int }

func (l *Ledger) watchLimit() watchRoom {
	if l.version < 6 {
		return watchRoom{maxProbes, maxProbeBytes}
	}
	return watchRoom{maxWatches, maxWatchBytes}
}

func (r watchRoom) part(of watchRoom) float64 {
	return max(float64(r.probes)/float64(of.probes), float64(r.bytes)/float64(of.bytes))
}

func (r watchRoom) plus(more watchRoom) watchRoom {
	return watchRoom{r.probes + more.probes, r.bytes + more.bytes}
}

func (t *triggers) room() watchRoom { return watchRoom{len(t.watches), t.bytes} }

// count adds a watch to the totals, or with a sign of -1 takes it off.
func (t *triggers) count(w *watch, sign int) {
	size := sign * probeSize(&w.probe)
	t.bytes += size
	addRoom(t.taken, w.owner, sign, size)
	addRoom(t.takenBy, w.token, sign, size)
}

func addRoom[K comparable](taken map[K]watchRoom, owner K, probes, bytes int) {
	own := taken[owner]
	taken[owner] = (watchRoom{own.probes + probes, own.bytes + bytes})
	if own.probes+probes == 0 {
		delete(taken, owner)
	}
}

// Watched returns the part of a chain's room for distinct trigger calls that is used.
func (l *Ledger) Watched(chainID uint64) float64 {
	if c := l.chains[chainID]; c != nil {
		return c.triggers.room().part(l.watchLimit())
	}
	return 0
}

// Claims is the room that orders will need which a leader has admitted, and the ledger has yet to see. The zero value has none.
type Claims struct {
	chains map[uint64]*triggers
	// first has the call that each order was the first to claim.
	first map[*order.Spec]common.Hash
}

// WatchedFor returns the parts of a chain's room that are taken or claimed: in all, by an order's tag and by its token.
// All are zero if its trigger's call needs no more.
func (l *Ledger) WatchedFor(spec *order.Spec, token string, claims *Claims) (all, byTag, byToken float64) {
	c, name := l.chains[spec.ChainID], spec.Trigger.Probe.Digest()
	claimed := cmp.Or(claims.chains[spec.ChainID], &triggers{})
	if c == nil || c.triggers.watches[name] != nil || claimed.watches[name] != nil {
		return 0, 0, 0
	}
	t, tag, most := &c.triggers, spec.Share(), l.watchLimit()
	return t.room().plus(claimed.room()).part(most), t.taken[tag].plus(claimed.taken[tag]).part(most), t.takenBy[token].plus(claimed.takenBy[token]).part(most)
}

// Claim counts an order's trigger call until Release, if that needs room.
func (l *Ledger) Claim(spec *order.Spec, token string, claims *Claims) {
	c, name := l.chains[spec.ChainID], spec.Trigger.Probe.Digest()
	if c == nil || c.triggers.watches[name] != nil {
		return
	}
	if claims.chains == nil {
		*claims = Claims{map[uint64]*triggers{}, map[*order.Spec]common.Hash{}}
	}
	if claims.chains[spec.ChainID] == nil {
		claims.chains[spec.ChainID] = &triggers{watches: map[common.Hash]*watch{}, taken: map[order.TagHash]watchRoom{}, takenBy: map[string]watchRoom{}}
	}
	if t := claims.chains[spec.ChainID]; t.watches[name] == nil {
		t.watches[name], claims.first[spec] = &watch{probe: spec.Trigger.Probe, owner: spec.Share(), token: token}, name
		t.count(t.watches[name], 1)
	}
}

// Release ends the claims of submissions that have been applied.
func (c *Claims) Release(applied []Submission) {
	for i := 0; i < len(applied) && len(c.first) > 0; i++ {
		spec := applied[i].Spec
		if name, claimed := c.first[spec]; claimed {
			t := c.chains[spec.ChainID]
			t.count(t.watches[name], -1)
			delete(t.watches, name)
			delete(c.first, spec)
		}
	}
}
