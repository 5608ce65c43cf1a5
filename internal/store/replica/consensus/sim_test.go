package consensus

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the simulation's first seed")
	seedCount = flag.Uint64("seeds", 100, "how many seeds to simulate")
	countAll  = flag.Bool("all", false, "with a safeguard removed, count the failing seeds and do not stop at the first")
)

const (
	faultTicks = 2000
	healTicks  = 1500
)

// scenario drives a world with faults drawn from its seed.
type scenario struct {
	*world
	waives     bool    // an operator opens gates with a bare majority
	faultRate  float64 // per step
	old, fresh *node   // a replacement in progress
}

func (s *scenario) pick() *node {
	if leader := s.leader(); leader != nil && s.chance(0.4) {
		return leader
	}
	return s.node(s.nodes[s.rand.IntN(len(s.nodes))].id)
}

func (s *scenario) startAll() {
	for _, n := range s.nodes {
		n.start()
	}
}

func (s *scenario) heal() {
	for _, n := range s.nodes {
		n.side = 0
	}
}

// badDisk draws an old or an empty disk for n, if the fault model has room for it.
func (s *scenario) badDisk(n *node) (disk storage, empty, ok bool) {
	if empty = len(n.backups) == 0 || s.chance(0.3); !empty {
		disk = n.backups[max(0, len(n.backups)-1-s.rand.IntN(4))]
	}
	return disk, empty, !n.removed && !n.twin && s.mayDamage(n, empty)
}

// damage gives a stopped node a bad disk.
func (s *scenario) damage(n *node) {
	if disk, empty, ok := s.badDisk(n); ok {
		n.storage, n.damaged, n.emptied = disk, true, empty
		s.counts["damaged disks"]++
	}
}

// doubleUp starts n's name elsewhere. The first process may be frozen, or cut off with some of the others.
func (s *scenario) doubleUp(n *node) {
	disk, _, ok := s.badDisk(n)
	if !ok || n.core == nil || !s.mayDamage(n, false) {
		return
	}
	s.startTwin(n, disk)
	if s.chance(0.5) {
		n.pausedUntil = s.now + s.rand.IntN(300*stepsPerTick)
	}
	if s.chance(0.5) {
		n.side = 1 - n.side
	}
}

// losePower stops every node but spared, which is only frozen or cut off, or stays away.
func (s *scenario) losePower(spared *node) {
	for _, n := range s.nodes {
		if n == spared {
			continue
		}
		if n.crash(false); s.chance(0.4) {
			s.damage(n)
		}
	}
	for _, n := range s.nodes {
		if spared != nil || s.chance(0.8) {
			n.start()
		}
	}
}

func (s *scenario) leaveOut(n *node) {
	until := s.now + s.rand.IntN(200*stepsPerTick)
	switch s.heal(); s.rand.IntN(3) {
	case 0:
		n.crash(false)
		n.awayUntil = until
	case 1:
		n.pausedUntil = until
	default:
		n.side = 1
	}
	s.losePower(n)
}

func (s *scenario) fault() {
	switch n := s.pick(); s.rand.IntN(15) {
	case 0:
		n.crash(s.chance(0.5))
	case 1, 2:
		n.crash(s.chance(0.5))
		s.damage(n)
		n.start()
	case 3:
		s.losePower(nil)
	case 4, 5:
		s.oneWay = s.chance(0.3)
		for _, n := range s.nodes {
			n.side = s.rand.IntN(2)
		}
	case 6:
		n.pausedUntil = s.now + s.rand.IntN(100*stepsPerTick)
	case 7:
		if s.fresh == nil && !n.removed && s.counts["replacements"] < 3 && s.counts["replaced "+n.name] == 0 {
			s.old, s.fresh = n, s.addNode()
		}
	case 8, 9:
		s.heal()
	case 10:
		s.doubleUp(n)
	case 11:
		s.leaveOut(n)
	default:
		s.startAll()
	}
}

// work is what clients, operators and the nodes' own chores do in one step.
func (s *scenario) work() {
	for _, n := range s.nodes {
		if s.chance(0.01) {
			n.backups = append(n.backups, n.storage)
		}
		if n.awake() && s.chance(0.01) {
			n.state = n.now
			n.keepLog()
			keep := n.now.index - min(n.now.index, s.rand.Uint64N(30))
			n.do(func(c *Core) { c.Compact(n.Durable(), keep, keep/2) })
		}
		if n.awake() && s.fetches && s.chance(0.2) {
			n.fetch()
		}
		if n.awake() && n.term != 0 && s.chance(0.2) {
			n.propose()
		}
		if n.awake() && s.waives && s.chance(0.01) {
			n.do(func(c *Core) { _, _ = c.OpenWithMajority() })
		}
		if n.awake() && s.fresh != nil && s.chance(0.1) {
			n.do(s.replace)
		}
	}
}

func (s *scenario) replace(c *Core) {
	done, err := c.Replace(s.old.name, s.fresh.member())
	// A leader of an old term may not know the members that the operator names.
	if err != nil && !errors.Is(err, ErrNotLeader) && s.leaders[c.View().Term+1] == "" && c.log.Commit+1 >= uint64(len(s.history)) {
		violate("replace: %v", err)
	}
	if done {
		s.counts["replaced "+s.old.name]++
		s.counts["replacements"]++
		s.old, s.fresh = nil, nil
	}
}

// recovered reports whether every member is one process, is through its gate and has applied past index.
func (s *scenario) recovered(index uint64) bool {
	return s.fresh == nil && !slices.ContainsFunc(s.nodes, func(n *node) bool {
		if n.twin {
			return n.core != nil && s.counts["replaced "+n.name] == 0
		}
		return s.counts["replaced "+n.name] == 0 && (n.core == nil || n.now.index <= index || n.core.View().Gate != GateOpen)
	})
}

// simulate runs one seed: faults, and then a healed world that must recover.
func simulate(seed uint64, tamper func(*node)) (w *world, failure any) {
	voters := 3 + 2*int(seed%2)
	w = newWorld(seed, voters)
	defer func() {
		if failure = recover(); failure != nil {
			if _, ok := failure.(violation); !ok {
				failure = fmt.Sprintf("%v\n%s", failure, debug.Stack())
			}
		}
	}()
	among := func(values ...float64) float64 { return values[w.rand.IntN(len(values))] }
	w.tamper, w.loss, w.repeat, w.stall = tamper, among(0, 0, 0.02, 0.2), among(0, 0.05), among(0, 0.001, 0.01)
	w.netDelay, w.diskDelay = int(among(1, 3, 12)), int(among(1, 4, 30))
	w.fetches = seed%8 >= 2
	s := &scenario{world: w, faultRate: among(0.003, 0.01, 0.04)}
	// A voter that a poll leaves out costs what an old disk does, and any voter may be left out at any time.
	switch among(0, 0, 1, 1, 1, 2) {
	case 1:
		w.absence, w.toleratedOld = int(among(4, 40)), 1
	case 2:
		w.absence, w.toleratedOld, s.waives = 40, 0, true
	}
	s.startAll()
	w.until(faultTicks, func() bool {
		if s.work(); w.chance(s.faultRate) {
			s.fault()
		}
		return false
	})

	w.loss, w.stall = 0, 0
	for _, n := range w.nodes {
		n.awayUntil = 0
	}
	s.heal()
	s.startAll()
	index := uint64(len(w.history)) + 10
	if w.until(healTicks, func() bool { s.work(); return s.recovered(index) }) < 0 {
		var states []string
		for _, n := range w.nodes {
			if n.core != nil {
				states = append(states, fmt.Sprintf("\n%+v", n.core.Status()))
			}
		}
		return w, "no recovery after healing" + fmt.Sprint(states)
	}
	return w, nil
}

// sweep simulates seeds in parallel, until visit returns false.
func sweep(count uint64, tamper func(*node), visit func(seed uint64, w *world, failure any) bool) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // Worlds are small and make much garbage.
	var mu sync.Mutex
	var workers sync.WaitGroup
	next, end := *firstSeed, *firstSeed+count
	for range min(runtime.GOMAXPROCS(0), 8) {
		workers.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for next < end {
				seed := next
				next++
				mu.Unlock()
				w, failure := simulate(seed, tamper)
				mu.Lock()
				if !visit(seed, w, failure) {
					end = 0
				}
			}
		})
	}
	workers.Wait()
}

func TestSimulation(t *testing.T) {
	total, failures := map[string]int{}, 0
	sweep(*seedCount, nil, func(seed uint64, w *world, failure any) bool {
		if failure != nil {
			failures++
			t.Errorf("go test ./internal/store/replica/consensus -run 'TestSimulation$' -seed %d -seeds 1\n%v", seed, failure)
		}
		for _, key := range []string{"restores", "runs taken", "copies taken", "copies taken in a later term", "replacements", "damaged disks", "twins", "twins stopped", "names taken back", "polls without a voter"} {
			total[key] += w.counts[key]
		}
		total["entries"] += len(w.history)
		total["leaders"] += len(w.leaders)
		return failures < 5
	})
	t.Log(total)
	for key, count := range total {
		if count == 0 && *seedCount >= 100 {
			t.Errorf("no seed had any %s", key)
		}
	}
}

func TestSimulationRepeats(t *testing.T) {
	for seed := range uint64(4) {
		a, _ := simulate(seed, nil)
		b, _ := simulate(seed, nil)
		if !slices.Equal(a.history, b.history) || a.rand.Uint64() != b.rand.Uint64() {
			t.Errorf("seed %d gave two results", seed)
		}
	}
}

// sabotage lists ways to remove one safeguard from a running core.
var sabotage = map[string]func(*node){
	"no gate": func(n *node) {
		if c := n.core; c.raft == nil && c.mayOpen() {
			c.openGate(0, Position{})
		}
	},
	"no vote filter": func(n *node) {
		if c := n.core; c.belowFloor() {
			n.unfiltered, c.log.Floor = c.log.Floor, Position{}
		}
	},
	"no election after a loss": func(n *node) {
		for _, m := range n.core.outbox {
			if m.Report != nil {
				m.Report.Match = Position{}
			}
		}
	},
	"a majority's reports": func(n *node) {
		if c := n.core; c.raft == nil && c.mayOpen() {
			if s := c.census(); len(s.missing) <= len(c.gate.roster.voters())/2 {
				c.openGate(s.term+1, s.floor)
			}
		}
	},
	"no fence": func(n *node) { n.unfenced = true },
	"empty disks among the four": func(n *node) {
		for _, m := range n.core.outbox {
			if m.Report != nil {
				m.Report.Term, m.Report.Floor = max(m.Report.Term, 1), Position{}
			}
		}
	},
	"replies before the sync": func(n *node) {
		w := &n.core.writes
		replies := slices.Concat(w.replies, w.held)
		w.replies, w.held = nil, nil
		for _, m := range replies {
			n.core.deliver(m)
		}
		n.core.advance()
	},
}

func TestSimulationNoticesAMissingSafeguard(t *testing.T) {
	for name, tamper := range sabotage {
		t.Run(name, func(t *testing.T) {
			runs, failures, first := 0, 0, any(nil)
			sweep(max(*seedCount, 400), tamper, func(_ uint64, _ *world, failure any) bool {
				if runs++; failure != nil {
					failures, first = failures+1, cmp.Or(first, failure)
				}
				return failures == 0 || *countAll
			})
			if t.Logf("%d of %d seeds failed, the first with: %.120v", failures, runs, first); failures == 0 {
				t.Fail()
			}
		})
	}
}
