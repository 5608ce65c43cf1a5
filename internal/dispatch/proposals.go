package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// MaxProposalsInFlight is reached only by full entries. Otherwise there is one at a time, and
// whatever arrives meanwhile forms the next.
const MaxProposalsInFlight = 4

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
	// standingWait. A longer line makes clients hedge, and their repeats lengthen it further.
	standingBytes = 2 << 20
	standingWait  = 100 * time.Millisecond
)

type proposals struct {
	// urgent go before requests, so that a flood of new orders cannot starve accepted ones.
	urgent, requests []proposal
	pendingBytes     int
	inFlight         [][]func(ledger.Outcome)
	lastSent         time.Duration
}

type proposal struct {
	op   ledger.Op
	size int
	at   time.Duration
	then func(ledger.Outcome)
}

// propose queues an operation. then is called once it is applied.
func (l *Leader) propose(op ledger.Op, then func(ledger.Outcome)) {
	l.enqueue(&l.proposals.urgent, op, then)
}

// proposeRequest queues a client's operation, behind the cluster's own.
func (l *Leader) proposeRequest(op ledger.Op, then func(ledger.Outcome)) {
	l.enqueue(&l.proposals.requests, op, then)
}

func (l *Leader) enqueue(list *[]proposal, op ledger.Op, then func(ledger.Outcome)) {
	size := op.Msgsize()
	*list = append(*list, proposal{op, size, l.now.Monotonic, then})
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
	if len(p.inFlight) > 0 || p.pendingBytes == 0 && !l.ledger.Due(l.now.Wall) {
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
	var thens []func(ledger.Outcome)
	for _, list := range []*[]proposal{&p.urgent, &p.requests} {
		taken := takeBytes(*list, maxProposalBytes, func(p proposal) int { return p.size })
		for _, next := range taken {
			if write := next.op.Journal; write != nil && l.refuseLate(l.lanes[write.Lane], write) {
				next.op = ledger.Op{}
			}
			command.Ops, thens = append(command.Ops, next.op), append(thens, next.then)
			p.pendingBytes -= next.size
		}
		*list = slices.Delete(*list, 0, len(taken))
	}
	p.inFlight, p.lastSent = append(p.inFlight, thens), l.now.Monotonic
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

func (l *Leader) finishProposal(outcomes []ledger.Outcome) {
	p := &l.proposals
	thens := p.inFlight[0]
	p.inFlight[0], p.inFlight = nil, p.inFlight[1:]
	for i, then := range thens {
		then(outcomes[i])
	}
}
