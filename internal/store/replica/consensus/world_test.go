package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	stepsPerTick = 4
	maxPackets   = 20_000 // in flight at once
)

func testConfig(name string, seed uint64) Config {
	return Config{Name: name, Seed: seed, HeartbeatTicks: 4, ElectionTicks: 25, StallTicks: 62, CacheBytes: 2000}
}

// violation is a broken promise, as opposed to a panic in Raft or in the core.
type violation string

func violate(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// point is a machine's whole state: a hash of every entry up to an index.
type point struct{ index, hash uint64 }

// storage is what survives a crash. A copy is a backup.
type storage struct {
	disk  MemDisk
	state point
	// kept is the committed log that the disk has dropped, and pinned the copy that it holds for each peer. Neither is changed in place.
	kept   []Run
	pinned map[ID]*Restore
}

// node is one simulated process, and its Machine.
type node struct {
	w    *world
	name string
	id   ID
	storage
	backups []storage
	damaged bool // its disk went back in time, and it has not reached a floor since
	emptied bool // by that damage
	removed bool
	// twin is set on a process whose name now lives on another machine. It is contending while it is at its gate.
	twin, contending bool
	stopped          error
	// unfiltered is a floor that a test took from the core. The disk counts as damaged until it gets there.
	unfiltered Position
	gullible   bool // a test lets it take what was fetched in any term
	unfenced   bool // a test lets Raft's messages in from any process

	core *Core // nil while it is down

	now      point
	term     uint64
	proposed uint64 // in that term

	write                          *Write
	task                           *Task
	writeDue, taskDue, pausedUntil int
	awayUntil                      int // it does not start before
	side                           int // of a partition
	sendingSnapshotTo              []ID
}

type packet struct {
	Message
	due      int
	from, to *node
	snapshot *Restore
	supply   *supply
	closed   bool // not a message: the sender's connection ends
}

// world runs nodes on a simulated network, and checks every step against one history.
type world struct {
	rand    *rand.Rand
	now     int
	nodes   []*node
	packets []packet

	// Rates, and the longest delays in steps.
	loss, repeat, stall            float64
	netDelay, diskDelay, taskDelay int
	disksStalledUntil              int
	oneWay                         bool        // a partition lets packets through from higher sides to lower
	tamper                         func(*node) // removes a safeguard

	fetches bool // most stranded followers fetch, and are sent no snapshot
	absence int  // Config.AbsenceTicks
	// How many names may be damaged at once, and how many of those may have an old disk rather than an empty one.
	tolerated, toleratedOld int
	beyondModel             bool

	history []uint64          // the hash at each index
	applied map[uint64]uint64 // by term: how many of its leader's proposals
	leaders map[uint64]string
	passed  map[ID]Incarnation // the latest through its gate
	counts  map[string]int
}

func newWorld(seed uint64, voters int) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), netDelay: 1, diskDelay: 1, taskDelay: 1, history: []uint64{0},
		tolerated: voters / 2, toleratedOld: voters / 2,
		applied: map[uint64]uint64{}, leaders: map[uint64]string{}, passed: map[ID]Incarnation{}, counts: map[string]int{},
	}
	var members []Member
	for range voters {
		members = append(members, w.addNode().member())
	}
	for _, n := range w.nodes {
		n.disk.Write(Found(members))
	}
	return w
}

func (w *world) addNode() *node {
	name := fmt.Sprint("store-", len(w.nodes)+1)
	n := &node{w: w, name: name, id: IDOf(name)}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) node(id ID) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == id && !n.twin })]
}

// process finds the machine that a message goes to.
func (w *world) process(m Message) *node {
	for _, n := range w.nodes {
		if n.twin && n.id == m.To && n.core != nil && (n.core.Boot() == m.Boot) != w.chance(0.1) {
			return n
		}
	}
	return w.node(m.To)
}

// mayDamage reports whether the fault model has room for n to have an old or an empty disk.
func (w *world) mayDamage(n *node, empty bool) bool {
	damaged, old := map[ID]bool{n.id: true}, map[ID]bool{}
	if !empty {
		old[n.id] = true
	}
	for _, o := range w.nodes {
		if o.damaged && (!o.twin || o.core != nil) {
			if damaged[o.id] = true; !o.emptied && o != n {
				old[o.id] = true
			}
		}
	}
	return len(damaged) <= w.tolerated && len(old) <= w.toleratedOld
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) delay(most int) int {
	if w.chance(w.stall) {
		most = 100 * stepsPerTick
	}
	return w.now + 1 + w.rand.IntN(most)
}

func (n *node) member() Member { return Member{Name: n.name, Address: n.name} }

func (n *node) awake() bool { return n.core != nil && n.pausedUntil <= n.w.now }

func (n *node) start() {
	if n.core != nil || n.removed || n.twin || n.awayUntil > n.w.now {
		return
	}
	cfg := testConfig(n.name, n.w.rand.Uint64())
	cfg.AbsenceTicks = n.w.absence
	core, err := New(cfg, &n.disk, n.state.index)
	if err != nil {
		panic(err)
	}
	n.core, n.now, n.term = core, n.state, 0
	for _, peer := range n.w.nodes {
		if peer.id != n.id && n.core != nil {
			n.do(func(c *Core) { c.Connected(peer.id) })
		}
	}
}

// crash loses the write in flight, or not. Peers see the connections close, unless the power failed.
func (n *node) crash(closes bool) {
	if n.core == nil {
		return
	}
	if n.write != nil && n.w.chance(0.5) {
		n.disk.Write(*n.write)
	}
	n.core, n.write, n.task, n.pausedUntil, n.sendingSnapshotTo = nil, nil, nil, 0, nil
	for _, peer := range n.w.nodes {
		if closes && peer.id != n.id {
			n.post(packet{Message: Message{From: n.id, To: peer.id}, closed: true})
		}
	}
}

func (n *node) post(p packet) {
	p.due, p.from, p.to = n.w.delay(n.w.netDelay), n, n.w.process(p.Message)
	if n.w.packets = append(n.w.packets, p); len(n.w.packets) > maxPackets {
		violate("a storm of messages")
	}
}

// do calls the core, and then does its owner's duties.
func (n *node) do(f func(*Core)) {
	w, c := n.w, n.core
	if f(c); w.tamper != nil {
		w.tamper(n)
	}
	switch n.stopped = c.Err(); {
	case errors.Is(n.stopped, ErrRemoved):
		n.removed, n.damaged = true, false
		n.crash(true)
		return
	case errors.Is(n.stopped, ErrSuperseded) && n.twin:
		w.counts["twins stopped"]++
		n.crash(true)
		return
	case n.stopped != nil:
		violate("%s: %v", n.name, n.stopped)
	}
	if c.obstacle != nil && !w.beyondModel {
		violate("%s: %v", n.name, c.obstacle)
	}
	v := c.View()
	if c.raft != nil {
		w.passed[n.id] = w.passed[n.id].merge(c.identity.self)
	}
	if n.watchTwin(v.Gate); n.core == nil {
		return
	}
	if c.raft != nil && slices.ContainsFunc(c.log.Incarnations, func(i Incarnation) bool { return i.Floor != Position{} }) {
		w.counts["polls without a voter"] = 1
	}
	n.damaged = n.damaged && (v.Gate != GateOpen || c.writes.durable.Less(n.unfiltered))
	n.emptied = n.emptied && n.damaged
	if v.Leader == n.id {
		if me := fmt.Sprint(n.name, "/", c.Boot()); w.leaders[v.Term] == "" {
			w.leaders[v.Term] = me
		} else if w.leaders[v.Term] != me {
			violate("%s and %s both lead term %d", w.leaders[v.Term], me, v.Term)
		}
	}
	for _, m := range c.Outbox() {
		n.sendMessage(m)
	}
	if write, ok := c.NextWrite(); ok {
		n.write, n.writeDue = &write, w.delay(w.diskDelay)
		w.counts["writes"]++
	}
	if task, ok := c.NextTask(); ok {
		n.task, n.taskDue = &task, w.delay(w.taskDelay)
	}
}

func (n *node) sendMessage(m Message) {
	if !m.NeedsSnapshot {
		if m.Raft != nil {
			n.checkAcknowledgement(m)
			n.w.counts[m.Raft.GetType().String()]++
		}
		if n.post(packet{Message: m}); n.w.chance(n.w.repeat) {
			n.post(packet{Message: m})
		}
		return
	}
	if (!n.w.fetches || n.w.chance(0.1)) && !slices.Contains(n.sendingSnapshotTo, m.To) {
		n.sendingSnapshotTo = append(n.sendingSnapshotTo, m.To)
	}
}

// sendSnapshots reports success at once, as a sender would whose peer crashed just after the transfer.
func (n *node) sendSnapshots() {
	for len(n.sendingSnapshotTo) > 0 && n.core != nil {
		to := n.sendingSnapshotTo[0]
		n.sendingSnapshotTo = n.sendingSnapshotTo[1:]
		s, err := n.core.DescribeSnapshot(n.now.index)
		if err == nil {
			n.post(packet{Message: Message{From: n.id, To: to, Boot: n.core.BootOf(to)}, snapshot: &Restore{Snapshot: s, Dir: strconv.FormatUint(n.now.hash, 10)}})
		}
		n.do(func(c *Core) { c.SnapshotSent(to, err == nil) })
	}
}

func (w *world) deliver(p packet) {
	from, to := p.from, p.to
	cut := from.side < to.side || from.side > to.side && !w.oneWay
	cut = cut && p.supply == nil // A follower may reach a source, and not that source's leader.
	if to.core == nil || cut || w.chance(w.loss) {
		return
	}
	to.do(func(c *Core) {
		switch {
		case p.closed:
			c.Disconnected(p.From)
		case p.supply != nil:
			to.take(*p.supply)
		case p.snapshot != nil:
			c.ReceiveSnapshot(p.From, *p.snapshot)
		case to.unfenced && p.Raft != nil:
			p.Sender, p.Receiver = c.log.Incarnations.of(p.From), c.identity.self
			c.Receive(p.Message)
		default:
			c.Receive(p.Message)
		}
	})
}

func (w *world) step() {
	w.now++
	packets := w.packets
	w.packets = nil
	for _, p := range packets {
		if p.due > w.now || p.to.pausedUntil > w.now {
			w.packets = append(w.packets, p)
		} else {
			w.deliver(p)
		}
	}
	for i, n := range w.nodes {
		if n.awake() && n.write != nil && max(n.writeDue, w.disksStalledUntil) <= w.now {
			n.disk.Write(*n.write)
			n.write = nil
			n.do((*Core).Wrote)
		}
		if n.awake() && n.task != nil && n.taskDue <= w.now {
			_ = n.task.Run(n) // This machine panics instead.
			n.task = nil
			n.do((*Core).TaskDone)
		}
		if n.awake() && (w.now+i)%stepsPerTick == 0 {
			n.do((*Core).Tick)
		}
		if n.awake() && w.chance(0.1) {
			n.sendSnapshots()
		}
	}
}

// until steps the world, and returns how many ticks passed before done, or -1.
func (w *world) until(ticks int, done func() bool) int {
	for step := range ticks * stepsPerTick {
		if done() {
			return step / stepsPerTick
		}
		w.step()
	}
	return -1
}

// leader is the awake node whose machine leads the highest term.
func (w *world) leader() (leader *node) {
	for _, n := range w.nodes {
		if n.awake() && n.term != 0 && (leader == nil || n.term > leader.term) {
			leader = n
		}
	}
	return leader
}

// propose numbers its entries, even refused ones, so that Apply can see a gap.
func (n *node) propose() {
	n.proposed++
	data := binary.BigEndian.AppendUint64(nil, n.proposed)
	n.do(func(c *Core) {
		_ = c.Propose(n.term, data)
		clear(data) // The store reuses its buffer.
	})
}

func (n *node) Apply(entries []Entry) error {
	w := n.w
	for _, e := range entries {
		if e.Index != n.now.index+1 || n.term != 0 && e.Term != n.term {
			violate("%s, at index %d and leading term %d, was given %+v", n.name, n.now.index, n.term, e)
		}
		h := fnv.New64a()
		_, _ = h.Write(fmt.Append(nil, n.now.hash, e))
		n.now = point{e.Index, h.Sum64()}
		if e.Index == uint64(len(w.history)) {
			w.history = append(w.history, n.now.hash)
			if len(e.Data) > 0 && !w.beyondModel {
				if w.applied[e.Term]++; binary.BigEndian.Uint64(e.Data) != w.applied[e.Term] {
					violate("proposal %d of term %d was skipped", w.applied[e.Term], e.Term)
				}
			}
		}
		n.checkHistory()
	}
	return nil
}

func (n *node) checkHistory() {
	if n.w.history[n.now.index] != n.now.hash {
		violate("%s has another history at index %d", n.name, n.now.index)
	}
}

func (n *node) Lead(term uint64) {
	if n.term != 0 {
		violate("%s leads term %d without following", n.name, term)
	}
	n.term, n.proposed = term, 0
}

func (n *node) Follow() { n.term = 0 }

func (n *node) Durable() uint64 { return n.state.index }

func (n *node) Checkpoint(string) (uint64, error) { return n.now.index, nil }

func (n *node) Restore(dir string, index uint64) error {
	hash, err := strconv.ParseUint(dir, 10, 64)
	if index <= n.now.index || n.term != 0 {
		violate("%s, at index %d and leading term %d, restores %d", n.name, n.now.index, n.term, index)
	}
	n.now = point{index, hash}
	n.state = n.now
	n.checkHistory()
	n.w.counts["restores"]++
	return err
}
