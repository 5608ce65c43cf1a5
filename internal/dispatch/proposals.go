package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// MaxProposalsInFlight is reached only by full entries. Otherwise there are at most usualInFlight, so
// that one is replicated while the other is applied, and whatever arrives meanwhile forms the next.
const (
	MaxProposalsInFlight = 4
	usualInFlight        = 2
)

const (
	never = time.Duration(math.MaxInt64)
	// proposalInterval is the least time between log entries. Each costs every voter a wake-up
	// and an fsync, whatever its size.
	proposalInterval = 2 * time.Millisecond
	// maxProposalBytes is the size past which an entry takes no more operations.
	maxProposalBytes = 1 << 20
	// maxPendingBytes is the backlog past which clients' requests are refused.
	maxPendingBytes = 32 << 20
	// New orders are refused sooner, once more than standingBytes wait and the first has waited
	// standingWait. Executors keep the line shorter than that, and their refusals are quicker.
	standingBytes = 2 << 20
	standingWait  = 300 * time.Millisecond
)

type proposals struct {
	// urgent go before requests, so that a flood of new orders cannot starve accepted ones.
	urgent, requests []proposal
	pendingBytes     int
	inFlight         []entry
	// lastSent is when the last entry was proposed, and took how long the last took to be applied.
	lastSent, took time.Duration
}

type entry struct {
	proposals []proposal
	sentAt    time.Duration
}

type proposal struct {
	op   ledger.Op
	size int
	at   time.Duration
	then func(ledger.Outcome)
	// early may hold a ticket for each of op's submissions.
	early []*ticket
}

// propose queues an operation. then is called once it is applied.
func (l *Leader) propose(op ledger.Op, then func(ledger.Outcome)) {
	l.enqueue(&l.proposals.urgent, op, nil, then)
}

// proposeRequest queues a client's operation, behind the cluster's own.
func (l *Leader) proposeRequest(op ledger.Op, then func(ledger.Outcome)) {
	l.enqueue(&l.proposals.requests, op, nil, then)
}

func (l *Leader) enqueue(list *[]proposal, op ledger.Op, early []*ticket, then func(ledger.Outcome)) {
	size := op.Msgsize()
	*list = append(*list, proposal{op, size, l.now.Monotonic, then, early})
	l.proposals.pendingBytes += size
}

// tooBusyFor reports whether a request must be refused without a place in the log.
func (l *Leader) tooBusyFor(r *wire.Request) bool {
	p := &l.proposals
	standing := p.pendingBytes > standingBytes && len(p.requests) > 0 && l.now.Monotonic-p.requests[0].at > standingWait
	return p.pendingBytes > maxPendingBytes || standing && len(r.Submit) > 0
}

// sendProposal proposes what it can, and returns when it could next.
func (l *Leader) sendProposal() time.Duration {
	p := &l.proposals
	for p.pendingBytes >= maxProposalBytes && len(p.inFlight) < MaxProposalsInFlight {
		l.sendCommand()
	}
	// An entry in flight may do what is due.
	if len(p.inFlight) >= usualInFlight || p.pendingBytes == 0 && (len(p.inFlight) > 0 || !l.ledger.Due(l.now.Wall)) {
		return never
	}
	if at := p.lastSent + proposalInterval; l.now.Monotonic < at {
		return at
	}
	l.sendCommand()
	return never
}

func (l *Leader) sendCommand() {
	p := &l.proposals
	command := &ledger.Command{Time: l.now.Wall}
	sent := entry{sentAt: l.now.Monotonic}
	for _, list := range []*[]proposal{&p.urgent, &p.requests} {
		taken := takeBytes(*list, maxProposalBytes, func(p proposal) int { return p.size })
		for _, next := range taken {
			if write := next.op.Journal; write != nil && l.refuseLate(l.lanes[write.Lane], write) {
				next.op = ledger.Op{}
			}
			command.Ops, sent.proposals = append(command.Ops, next.op), append(sent.proposals, next)
			p.pendingBytes -= next.size
		}
		*list = slices.Delete(*list, 0, len(taken))
	}
	p.inFlight, p.lastSent = append(p.inFlight, sent), l.now.Monotonic
	l.host.Propose(command)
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
	return oldest.proposals
}
