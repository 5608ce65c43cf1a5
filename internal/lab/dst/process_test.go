package dst

import (
	"container/heap"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// wallOrigin is the second in which a run begins, by the true wall clock.
const wallOrigin order.Time = 1_800_000_000_000_000

type event struct {
	at     time.Duration
	number uint64
	// owner is nil for what happens outside every process.
	owner *process
	run   func()
}

// agenda is a heap of events. Those of one instant run in the order in which they were planned.
type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].number < a[j].number
}
func (a *agenda) Push(any) {}
func (a *agenda) Pop() any { return nil }

func (w *world) plan(delay time.Duration, owner *process, run func()) {
	w.planned++
	w.agenda = append(w.agenda, event{w.now + max(delay, 0), w.planned, owner, run})
	heap.Push(&w.agenda, nil) // The event is in place already, which saves boxing it.
}

func (w *world) after(delay time.Duration, run func()) { w.plan(delay, nil, run) }

func (w *world) every(period time.Duration, run func()) {
	var again func()
	again = func() { run(); w.after(period, again) }
	w.after(period, again)
}

// until runs the world for at most limit, and reports whether done came true.
func (w *world) until(limit time.Duration, done func() bool) bool {
	for deadline := w.now + limit; !done(); {
		if w.agenda[0].at > deadline {
			w.now = deadline
			return false
		}
		heap.Pop(&w.agenda)
		last := len(w.agenda) - 1
		e := w.agenda[last]
		w.agenda[last], w.agenda, w.now = event{}, w.agenda[:last], e.at
		if e.owner == nil {
			e.run()
		} else {
			e.owner.do(e.run)
		}
	}
	return true
}

func (w *world) run(d time.Duration) { w.until(d, func() bool { return false }) }

func (w *world) wall() order.Time { return w.wallAt(w.now) }

func (w *world) wallAt(moment time.Duration) order.Time { return wallOrigin.Add(w.phase + moment) }

// host is a machine. It outlives its processes.
type host struct {
	pki.Identity
	defects
	w    *world
	skew time.Duration
	// slowest is the most by which a drawn fault has set that clock back.
	slowest time.Duration
	// witnessed is the last commit that a leader showed. Only a signer keeps it across a restart.
	witnessed wire.Commit
	// cutFrom holds the hosts that nothing from this one reaches.
	cutFrom map[*host]bool
	// process is nil while the host is down. boot begins a new one's work.
	process *process
	boot    func(*process)
}

func (w *world) newHost(name string, role pki.Role, boot func(*process)) *host {
	h := &host{Identity: pki.Identity{Name: name, Role: role}, w: w, cutFrom: map[*host]bool{}, boot: boot}
	w.hosts = append(w.hosts, h)
	return h
}

func (h *host) start() {
	if h.process == nil {
		h.w.logf("%s starts", h.Name)
		h.process = &process{host: h, began: h.w.now - time.Second}
		if h.Role != pki.Signer {
			h.witnessed = wire.Commit{}
		}
		h.boot(h.process)
	}
}

// kill ends the process, and its peers see the connections close.
func (h *host) kill() {
	if p := h.process; p != nil {
		h.powerOff()
		for _, e := range p.ends {
			e.hangUp()
		}
	}
}

// powerOff ends the process without a word to anyone.
func (h *host) powerOff() {
	if p := h.process; p != nil {
		h.w.logf("%s dies", h.Name)
		p.dead, p.backlog, h.process = true, nil, nil
		if p.died != nil {
			p.died()
		}
	}
}

// pause stops the process as SIGSTOP does: its clocks run on.
func (h *host) pause(d time.Duration) {
	if p := h.process; p != nil && !p.paused {
		h.w.logf("%s pauses for %s", h.Name, d)
		p.paused = true
		h.w.after(d, p.resume)
	}
}

func (h *host) awake() bool { return h.process != nil && !h.process.paused }

// process is one run of a node.
type process struct {
	*host
	began        time.Duration
	dead, paused bool
	backlog      []func()
	ends         []*end
	// standing is what a signer has last heard of its shard.
	standing *wire.Standing
	// accept takes a new connection, and died is told of the process's end.
	accept func(*end)
	died   func()
}

func (p *process) monotonic() time.Duration { return p.w.now - p.began }

func (p *process) do(run func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, run)
	default:
		run()
	}
}

func (p *process) resume() {
	p.paused = false
	for len(p.backlog) > 0 && !p.paused {
		run := p.backlog[0]
		p.backlog = p.backlog[1:]
		run()
	}
}

func (p *process) after(delay time.Duration, run func()) { p.w.plan(delay, p, run) }

// every drops the ticks that a paused process misses.
func (p *process) every(period time.Duration, run func()) {
	var again func()
	again = func() { run(); p.after(period, again) }
	p.after(p.w.upTo(period), again)
}

// step is a point on an order's way at which a process can be ambushed.
type step string

const (
	afterCheck    step = "after the check"
	beforeSign    step = "before signing"
	afterSign     step = "after signing"
	beforePropose step = "before proposing"
	afterPropose  step = "after proposing"
	afterCommit   step = "after the commit"
	inBroadcast   step = "inside the broadcast"
	// betweenParts is on a block's way instead, so it is not among steps.
	betweenParts step = "between the parts of a block"
)

var steps = []step{afterCheck, beforeSign, afterSign, beforePropose, afterPropose, afterCommit, inBroadcast}

// ambush strikes the next process to reach a step.
func (w *world) ambush(at step, strike func(*host)) { w.ambushes[at] = strike }

// reach goes on with next once the process can.
func (p *process) reach(at step, next func()) {
	if strike := p.w.ambushes[at]; strike != nil && !p.dead {
		delete(p.w.ambushes, at)
		p.w.logf("%s is ambushed %s", p.Name, at)
		strike(p.host)
	}
	p.do(next)
}

// alarm is a timer that can be moved.
type alarm struct {
	owner *process
	ring  func()
	// due is when it should ring, and armed the earliest event planned for it, or zero.
	due, armed time.Duration
}

func (a *alarm) set(delay time.Duration) {
	const resolution = 100 * time.Microsecond
	w := a.owner.w
	if a.due = w.now + max(delay, resolution); a.armed != 0 && a.armed <= a.due {
		return
	}
	armed := a.due
	a.armed = armed
	a.owner.after(armed-w.now, func() {
		if a.armed != armed {
			return
		}
		if a.armed = 0; w.now < a.due {
			a.set(a.due - w.now)
		} else {
			a.ring()
		}
	})
}
