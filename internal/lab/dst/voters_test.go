package dst

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// leftOut counts the outages after which a gate may do without the fifth voter.
const leftOut = "outages without the fifth voter"

// absenceTicks is how long a gate waits for the fifth voter. Most runs are shorter than the real wait.
func (w *world) absenceTicks() int {
	if w.counts[leftOut] > 0 {
		return int(time.Second / raftTick)
	}
	return int(30 * time.Second / raftTick)
}

func (w *world) damagedStores() (count int) {
	for _, s := range w.stores {
		if s.damagedUntil != 0 {
			count++
		}
	}
	return count
}

// toleratedDamage is how many disks may be old or empty. A voter that a gate may leave out counts as one.
func (w *world) toleratedDamage() int {
	if w.counts[leftOut] > 0 {
		return len(w.stores)/2 - 1
	}
	return len(w.stores) / 2
}

// countAsDamaged holds a store's place in the fault model for as long as something lasts, and until it has caught up.
func (w *world) countAsDamaged(h *host, lasts func() bool) {
	s := w.stores[slices.IndexFunc(w.stores, func(s *storeHost) bool { return s.host == h })]
	if s.damagedUntil = uint64(len(w.checker.log)); lasts() {
		s.damagedUntil = math.MaxUint64
		w.after(time.Millisecond, func() { w.countAsDamaged(h, lasts) })
	}
}

// startTwin freezes a store for a while, and starts its name on another machine. It returns the first process.
func (w *world) startTwin(i int, frozen time.Duration) *store {
	old, home := w.stores[i], w.stores[i].host
	first, fresh := old.running, &storeHost{host: home, backups: slices.Clone(old.backups)}
	if len(old.backups) > 0 && w.chance(0.5) {
		fresh.storage = pick(w, old.backups...)
	}
	w.logf("%s starts on another machine", home.Name)
	old.host = &host{Identity: home.Identity, w: w, skew: home.skew, cutFrom: map[*host]bool{}, process: first.process}
	w.formerHosts = append(w.formerHosts, old.host)
	old.boot = func(*process) { old.powerOff() } // Nobody runs the name there again.
	first.host, home.process, home.boot, w.stores[i] = old.host, nil, fresh.bootStore, fresh
	for _, other := range w.stores[:i] {
		first.maintain(other.host, first.joinVoter)
	}
	old.pause(frozen)
	home.start()
	w.countAsDamaged(home, func() bool {
		if w.healed {
			old.kill()
		}
		return !first.dead
	})
	return first
}

func (w *world) wakeTwin() {
	i := w.rand.IntN(len(w.stores))
	if s := w.stores[i]; s.process != nil && w.damagedStores() < w.toleratedDamage() && s.damagedUntil == 0 {
		first := w.startTwin(i, pick(w, 0, w.outage()))
		first.after(8*time.Second, first.kill)
	}
}

// endTwins cuts the power to every process whose name has been started on another machine.
func (w *world) endTwins() {
	for _, h := range w.formerHosts {
		h.powerOff()
	}
}

// superseded ends a process that another of its name has outdone.
func (s *store) superseded() bool {
	if !errors.Is(s.core.Err(), consensus.ErrSuperseded) {
		return false
	}
	s.w.counts["superseded stores"]++
	s.kill()
	s.w.after(100*time.Millisecond, s.start)
	return true
}

// leaveOut cuts the power to the stores, and one of them is slow to return or was only frozen. Five voters go on without
// it, and three once an operator says so.
func (w *world) leaveOut() {
	if w.damagedStores() >= len(w.stores)/2 {
		return
	}
	away, span := pick(w, w.stores...), 1500*time.Millisecond+w.outage()
	if len(w.stores) == 5 {
		w.counts[leftOut]++
	}
	for _, s := range w.stores {
		switch {
		case s != away:
			s.powerOff()
			w.after(w.upTo(300*time.Millisecond), s.start)
		case w.chance(0.5):
			s.pause(span)
		default:
			s.powerOff()
			w.after(span, s.start)
		}
	}
	if w.counts[leftOut] > 0 {
		return
	}
	back, rollbacks := w.now+span, w.checker.rollbacks
	w.countAsDamaged(away.host, func() bool { return w.now < back })
	w.after(time.Second, func() {
		// A rollback meanwhile may bring back a damaged disk, which would be one too many.
		if s := pick(w, w.stores...); w.checker.rollbacks == rollbacks && s.awake() && slices.Equal(s.running.core.Status().Awaited, []string{away.Name}) {
			s.running.with(func(c *consensus.Core) { _, _ = c.OpenWithMajority() }) // It may be refused.
		}
	})
}
