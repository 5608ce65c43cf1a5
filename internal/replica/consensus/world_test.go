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
}

// node is one simulated process, and its Machine.
type node struct {
	w    *world
	name string
	id   ID
	storage
	backups []storage
	damaged bool // its disk went back in time, and it has not reached a floor since
	removed bool
	// unfiltered is a floor that a test took from the core. The disk counts as damaged until it gets there.
	unfiltered Position

	core  *Core // nil while it is down
	boot  int
	boots map[ID]int // the newest process heard from, by peer

	now      point
	term     uint64
	proposed uint64 // in that term

	write                          *Write
	task                           *Task
	writeDue, taskDue, pausedUntil int
	side                           int // of a partition
	sendingSnapshotTo              []ID
}

type packet struct {
	Message
	due, boot int
	snapshot  *Restore
	closed    bool // not a message: the sender's connection ends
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

	history []uint64          // the hash at each index
	applied map[uint64]uint64 // by term: how many of its leader's proposals
	leaders map[uint64]string
	counts  map[string]int
}

func newWorld(seed uint64, voters int) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), netDelay: 1, diskDelay: 1, taskDelay: 1, history: []uint64{0},
		applied: map[uint64]uint64{}, leaders: map[uint64]string{}, counts: map[string]int{},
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
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == id })]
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
	if n.core != nil || n.removed {
		return
	}
	core, err := New(testConfig(n.name, n.w.rand.Uint64()), &n.disk, n.state.index)
	if err != nil {
		panic(err)
	}
	n.core, n.boots, n.now, n.term = core, map[ID]int{}, n.state, 0
	n.boot++
	for _, peer := range n.w.nodes {
		if peer != n {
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
		if closes && peer != n {
			n.post(packet{Message: Message{From: n.id, To: peer.id}, closed: true})
		}
	}
}

func (n *node) post(p packet) {
	p.due, p.boot = n.w.delay(n.w.netDelay), n.boot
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
	if err := c.Err(); errors.Is(err, ErrRemoved) {
		n.removed, n.damaged = true, false
		n.crash(true)
		return
	} else if errors.Is(err, ErrLostCommits) {
		violate("%s: %v", n.name, err)
	} else if err != nil {
		panic(err)
	}
	v := c.View()
	n.damaged = n.damaged && (v.Gate != GateOpen || c.writes.durable.Less(n.unfiltered))
	if v.Leader == n.id {
		if me := fmt.Sprint(n.name, "/", n.boot); w.leaders[v.Term] == "" {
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
			n.w.counts[m.Raft.GetType().String()]++
		}
		if n.post(packet{Message: m}); n.w.chance(n.w.repeat) {
			n.post(packet{Message: m})
		}
		return
	}
	if !slices.Contains(n.sendingSnapshotTo, m.To) {
		n.sendingSnapshotTo = append(n.sendingSnapshotTo, m.To)
	}
}

// sendSnapshots reports success at once, as a sender would whose peer crashed just after the transfer.
func (n *node) sendSnapshots() {
	for len(n.sendingSnapshotTo) > 0 {
		to := n.sendingSnapshotTo[0]
		n.sendingSnapshotTo = n.sendingSnapshotTo[1:]
		s, err := n.core.DescribeSnapshot(n.now.index)
		if err == nil {
			n.post(packet{Message: Message{From: n.id, To: to}, snapshot: &Restore{Snapshot: s, Dir: strconv.FormatUint(n.now.hash, 10)}})
		}
		n.do(func(c *Core) { c.SnapshotSent(to, err == nil) })
	}
}

func (w *world) deliver(p packet) {
	from, to := w.node(p.From), w.node(p.To)
	cut := from.side < to.side || from.side > to.side && !w.oneWay
	if to.core == nil || cut || p.boot < to.boots[p.From] || w.chance(w.loss) {
		return
	}
	to.boots[p.From] = p.boot
	to.do(func(c *Core) {
		switch {
		case p.closed:
			c.Disconnected(p.From)
		case p.snapshot != nil:
			c.ReceiveSnapshot(p.From, *p.snapshot)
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
		if p.due > w.now || w.node(p.To).pausedUntil > w.now {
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
	n.do(func(c *Core) { _ = c.Propose(n.term, binary.BigEndian.AppendUint64(nil, n.proposed)) })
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
			if len(e.Data) > 0 {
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
