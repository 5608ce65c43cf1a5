package dst

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// silenceLimit is how many of the watchdog's seconds a connection outlasts its peer's silence.
	silenceLimit = 3
	minRedial    = 20 * time.Millisecond
	maxRedial    = 250 * time.Millisecond
)

// end is one end of a connection. As with TCP, what it sends arrives in order, waits out a
// partition, and is lost only with the connection.
type end struct {
	owner *process
	other *end
	// receive and lost are the owner's.
	receive func(packet any)
	lost    func()

	closed bool
	// unsent is on its way to the other end. The first `overdue` of them are held by a partition.
	unsent  []any
	overdue int
	lastDue time.Duration
	arrive  func()
	silent  int
}

// goodbye is the packet that closes a connection.
type goodbye struct{}

func (w *world) latency() time.Duration {
	if w.chance(w.rates.slowPacket) {
		return w.upTo(700 * time.Millisecond)
	}
	return 100*time.Microsecond + w.upTo(w.rates.latency)
}

func (e *end) post(packet any) {
	if e.closed {
		return
	}
	if e.owner.paused {
		e.owner.do(func() { e.post(packet) })
	} else if !e.owner.dead {
		e.transmit(packet)
	}
}

func (e *end) transmit(packet any) {
	w := e.owner.w
	e.unsent, e.lastDue = append(e.unsent, packet), max(e.lastDue, w.now+w.latency())
	w.after(e.lastDue-w.now, e.arrive)
}

func (e *end) flush() {
	for ; e.overdue > 0 && !e.owner.cutFrom[e.other.owner.host]; e.overdue-- {
		packet, to := e.unsent[0], e.other
		e.unsent[0], e.unsent = nil, e.unsent[1:]
		if to.owner.dead && to.owner.process != nil {
			e.owner.after(0, e.close) // The host's new process resets the connection.
		}
		to.owner.do(func() { to.deliver(packet) })
	}
}

func (e *end) deliver(packet any) {
	if _, bye := packet.(goodbye); bye {
		e.close()
	} else if !e.closed {
		e.receive(packet)
	}
}

func (e *end) hangUp() {
	if !e.closed {
		e.closed = true
		e.transmit(goodbye{})
	}
}

// close ends the connection from this side.
func (e *end) close() {
	if !e.closed {
		e.hangUp()
		e.owner.ends = slices.DeleteFunc(e.owner.ends, func(other *end) bool { return other == e })
		e.lost()
	}
}

// watchConnections closes those whose peer has been silent for too long.
func (p *process) watchConnections() {
	p.every(time.Second, func() {
		for _, e := range slices.Clone(p.ends) {
			peer := e.other.owner
			if e.silent++; !peer.dead && !peer.paused && !peer.cutFrom[p.host] && !e.other.closed {
				e.silent = 0
			}
			if e.silent >= silenceLimit {
				e.close()
			}
		}
	})
}

// maintain keeps a connection to a host. opened sets each new one's receive and lost.
func (p *process) maintain(to *host, opened func(*end)) {
	pause := minRedial
	var dial func()
	dial = func() {
		if !to.awake() || !p.reaches(to) {
			pause = min(2*pause, maxRedial)
			p.after(pause, dial)
			return
		}
		near, far := newEnd(p), newEnd(to.process)
		near.other, far.other, pause = far, near, minRedial
		opened(near)
		lost := near.lost
		near.lost = func() { lost(); p.after(pause, dial) }
		to.process.accept(far)
	}
	p.after(p.w.latency(), dial)
}

func newEnd(owner *process) *end {
	e := &end{owner: owner}
	e.arrive = func() { e.overdue++; e.flush() }
	owner.ends = append(owner.ends, e)
	owner.w.ends = append(owner.w.ends, e)
	return e
}

func (h *host) reaches(other *host) bool { return !h.cutFrom[other] && !other.cutFrom[h] }

func (w *world) cut(a, b *host) { a.cutFrom[b], b.cutFrom[a] = true, true }

func (w *world) mendNetwork() {
	w.logf("the network is whole")
	for _, h := range w.hosts {
		clear(h.cutFrom)
	}
	for _, e := range w.ends {
		if e.overdue > 0 {
			w.after(w.latency(), e.flush)
		}
	}
}

// frame is an encoded message, so that no two processes share memory.
type frame struct {
	data []byte
	// checks is for the checker alone: the check behind each transaction of a Sign.
	checks []madeCheck
}

func newFrame(m *wire.Message) *frame {
	data, err := m.MarshalMsg(nil)
	must.Succeed(err)
	return &frame{data: data}
}

func (f *frame) message() *wire.Message {
	m := new(wire.Message)
	_, err := m.UnmarshalMsg(f.data)
	must.Succeed(err)
	return m
}

// Send implements dispatch.Peer.
func (e *end) Send(m *wire.Message) {
	f := newFrame(m)
	e.owner.w.auditFrame(e.owner, m, len(f.data))
	if to := e.other.owner; to.Role == pki.Executor {
		e.owner.w.checker.released(f.data, m, to.Name)
	}
	e.post(f)
}

// leaderLink stands in for package storeclient: it follows the store that claims the highest term.
type leaderLink struct {
	leader  *end
	term    uint64
	listen  func(*wire.Message)
	report  func()
	lastID  uint64
	waiting map[uint64]func(*wire.Reply)
	memory  *witness.Memory
}

func newLeaderLink(p *process, listen func(*wire.Message)) *leaderLink {
	l := &leaderLink{listen: listen, waiting: map[uint64]func(*wire.Reply){}, memory: witness.NewMemory()}
	l.report = func() { l.send(&wire.Message{Report: p.report()}) }
	p.every(wire.ReportPeriod, l.report)
	for _, s := range p.w.stores {
		p.maintain(s.host, func(e *end) {
			e.receive = func(packet any) { l.receive(e, packet.(*frame).message()) }
			e.lost = func() { l.announce(e, &wire.Leader{}) }
			e.Send(&wire.Message{Commit: &p.witnessed})
		})
	}
	return l
}

func (l *leaderLink) receive(from *end, m *wire.Message) {
	switch {
	case m.Reply != nil:
		l.waiting[m.Reply.ID](m.Reply)
		delete(l.waiting, m.Reply.ID)
	case m.Leader != nil:
		l.announce(from, m.Leader)
	case from == l.leader && m.Commit != nil:
		l.memory.Remember(m.Commit)
		from.owner.witnessed = *l.memory.Last()
	case from == l.leader:
		l.listen(m)
	}
}

func (l *leaderLink) announce(from *end, claim *wire.Leader) {
	switch {
	case claim.Term == 0 && from == l.leader:
		from = nil
	case claim.Term == 0:
		return
	case claim.Term < l.term:
		from.close()
		return
	}
	if l.leader, l.term = from, claim.Term; from != nil {
		l.send(&wire.Message{Commit: &from.owner.witnessed})
	}
	l.report()
	l.listen(&wire.Message{Leader: claim})
}

func (l *leaderLink) send(m *wire.Message) bool {
	if l.leader != nil {
		l.leader.Send(m)
	}
	return l.leader != nil
}

func (l *leaderLink) ask(request wire.Request, answer func(*wire.Reply)) {
	l.lastID++
	request.ID, l.waiting[l.lastID] = l.lastID, answer
	if !l.send(&wire.Message{Request: &request}) {
		answer(&wire.Reply{Problem: wire.NotLeader})
	}
}
