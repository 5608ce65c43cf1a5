package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// fullInFlight is reached only by full entries. Otherwise there are at most usualInFlight, so
// that one is replicated while the other is applied, and whatever arrives meanwhile forms the next.
const (
	fullInFlight, usualInFlight = 4, 2
	// A large firing's entries count toward neither.
	maxFiringsInFlight = 3
	// MaxProposalsInFlight bounds them all.
	MaxProposalsInFlight = fullInFlight + maxFiringsInFlight
)

const (
	never = time.Duration(math.MaxInt64)
	// proposalInterval is the least time between log entries, while they are frequent. Each costs every
	// voter a wake-up and an fsync, whatever its size.
	proposalInterval = 2 * time.Millisecond
	// maxRequestBytes is the size past which an entry takes no more of clients' requests. Accepted orders wait for every entry in flight, and
	// their checks age meanwhile, so a flood of new ones must wait outside the log.
	maxRequestBytes = 192 << 10
	// An entry takes pacedBytes of blocks, which is about one full part, and a share of its other bytes
	// more. That is about four receipts for each order that passes through it, so following keeps up.
	pacedBytes = 24 << 10
	pacedShare = 2
	// maxPendingBytes is the backlog past which clients' requests are refused.
	maxPendingBytes = 32 << 20
	// The line of requests stands from when its first has waited standingWait until it is empty. New
	// orders are then refused while more than standingBytes wait. A burst or a stall has passed
	// before that, and waiting it out costs an order less than the second that a refusal does.
	standingBytes = 4 << 20
	standingWait  = 750 * time.Millisecond
)

type proposals struct {
	// urgent go before requests, so that a flood of new orders cannot starve accepted ones.
	urgent, requests []proposal
	pendingBytes     int
	standing         bool
	overload         overload
	// paced are the blocks and parts of observations that have several. They are not in pendingBytes.
	paced    []proposal
	inFlight []entry
	// firings counts those of them that only fire.
	firings int
	// claims are of the orders in requests and in flight.
	claims ledger.Claims
	// nextAt is when the next entry may be proposed, and took how long the last took to be applied.
	nextAt, took time.Duration
	pacer        schedule.Pacer
	lingering
}

type entry struct {
	proposals []proposal
	size      int
	sentAt    time.Duration
	fires     bool
}

type proposal struct {
	op   ledger.Op
	size int
	at   time.Duration
	then func(ledger.Outcome)
	// early may hold a ticket for each of op's submissions.
	early []*schedule.Ticket
}

// propose queues an operation. then is called once it is applied.
func (l *Leader) propose(op ledger.Op, then func(ledger.Outcome)) {
	l.enqueue(&l.proposals.urgent, op, nil, then)
}

// proposeRequest queues a client's operation, behind the cluster's own.
func (l *Leader) proposeRequest(op ledger.Op, then func(ledger.Outcome)) {
	l.enqueue(&l.proposals.requests, op, nil, then)
}

func (l *Leader) enqueue(list *[]proposal, op ledger.Op, early []*schedule.Ticket, then func(ledger.Outcome)) {
	size := op.Msgsize()
	if size > l.cfg.Limits.Bytes {
		if parts := inParts(op, l.cfg.Limits.Bytes); len(parts) > 1 {
			then = afterParts(len(parts), then)
			for _, part := range parts {
				l.enqueue(list, part, nil, then)
			}
			return
		}
	}
	if size > maxEntryBytes {
		l.enqueue(list, ledger.Op{}, nil, func(ledger.Outcome) { then(ledger.Outcome{Refusal: errTooLarge}) })
		return
	}
	*list = append(*list, proposal{op, size, l.now.Monotonic, then, early})
	l.proposals.pendingBytes += size
	l.proposals.hurried = l.proposals.hurried || !l.mayLinger(&op)
}

func (l *Leader) requestBytes() int { return min(maxRequestBytes, l.cfg.Limits.Bytes) }

// proposePaced queues an operation that may be spread out with its like.
func (l *Leader) proposePaced(op ledger.Op, then func(ledger.Outcome)) {
	l.proposals.paced = append(l.proposals.paced, proposal{op: op, size: op.Msgsize(), then: then})
}

// tooBusyFor reports whether a request must be refused without a place in the log.
func (l *Leader) tooBusyFor(r *wire.Request) bool {
	p := &l.proposals
	p.standing = p.standing || len(p.requests) > 0 && l.now.Monotonic-p.requests[0].at > standingWait
	submits := len(r.Submit) > 0
	busy := p.pendingBytes > maxPendingBytes || p.standing && p.pendingBytes > standingBytes && submits
	if busy && submits {
		p.overload.noteRefusal(l.now.Monotonic)
	}
	return busy
}

// sendProposal proposes what it can, and returns when it could next.
func (l *Leader) sendProposal() time.Duration {
	defer l.sendFirings()
	p := &l.proposals
	for p.pendingBytes >= l.requestBytes() && len(p.inFlight)-p.firings < fullInFlight {
		l.sendCommand()
	}
	// An entry in flight may do what is due.
	idle := p.pendingBytes == 0 && len(p.paced) == 0
	if len(p.inFlight)-p.firings >= usualInFlight || idle && (len(p.inFlight) > 0 || !l.ledgerHasWork()) {
		return never
	}
	if until := max(p.nextAt, l.lingerUntil()); l.now.Monotonic < until {
		return until
	}
	l.sendCommand()
	return never
}

func (l *Leader) ledgerHasWork() bool {
	return l.ledger.HasWork(l.timerMargin().Around(l.now.Wall).Earliest) || l.ledger.HasRestsToEnd(l.now.Wall, l.timerMargin())
}

func (l *Leader) sendCommand() {
	p := &l.proposals
	sent := entry{sentAt: l.now.Monotonic}
	waiting := len(p.requests)
	size := sent.take(&p.urgent, l.cfg.Limits.Bytes) + sent.take(&p.requests, l.requestBytes())
	p.noteEntry(waiting, len(p.urgent)+len(p.requests), sent.sentAt)
	sent.take(&p.paced, pacedBytes+size/pacedShare)
	p.standing = p.standing && len(p.requests) > 0
	p.pendingBytes -= size
	p.nextAt = sent.sentAt + p.pacer.After(sent.sentAt, proposalInterval)
	l.send(sent)
}

func (l *Leader) send(sent entry) {
	command := &ledger.Command{Time: l.now.Wall, Margin: l.timerMargin(), Ops: make([]ledger.Op, len(sent.proposals))}
	for i, next := range sent.proposals {
		if write := next.op.Journal; write == nil || !l.refuseLate(l.lanes[write.Lane], write) {
			command.Ops[i] = next.op
		}
	}
	l.proposals.inFlight = append(l.proposals.inFlight, sent)
	l.host.Propose(command)
}

// take moves the start of a list into the entry, and returns its size.
func (e *entry) take(list *[]proposal, limit int) (size int) {
	count := 0
	for ; count < len(*list) && size < limit && e.size+size+(*list)[count].size <= maxEntryBytes; count++ {
		size += (*list)[count].size
	}
	e.proposals, e.size = append(e.proposals, (*list)[:count]...), e.size+size
	*list = slices.Delete(*list, 0, count)
	return size
}

// takeBytes returns the start of list, up to the item with which its size reaches limit.
func takeBytes[T any](list []T, limit int, size func(T) int) []T {
	count := 0
	for ; count < len(list) && limit > 0; count++ {
		limit -= size(list[count])
	}
	return list[:count]
}

// finish takes the oldest entry out of flight.
func (p *proposals) finish(now time.Duration) []proposal {
	oldest := p.inFlight[0]
	p.inFlight[0], p.inFlight, p.took = entry{}, p.inFlight[1:], now-oldest.sentAt
	if oldest.fires {
		p.firings--
	}
	for i := range oldest.proposals {
		p.claims.Release(oldest.proposals[i].op.Submit)
	}
	return oldest.proposals
}
