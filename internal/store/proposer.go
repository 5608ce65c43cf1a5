package store

import (
	"github.com/kestrel-perps/kestrel/internal/dispatch"
	"github.com/kestrel-perps/kestrel/internal/ledger"
	"github.com/kestrel-perps/kestrel/internal/replica"
)

// proposer does, for one term and outside the store's lock, what a command needs before it is
// applied: it encodes and proposes it, and looks its keys up while the followers write it.
type proposer struct {
	// Neither channel ever fills, since the dispatcher bounds the commands that are not yet applied.
	queue, proposed chan *proposal
	stopped         chan struct{}
}

type proposal struct {
	command *ledger.Command
	// lookup has been read once ready is closed.
	lookup *ledger.Lookup
	ready  chan struct{}
}

func startProposer(log *replica.Node, term uint64) *proposer {
	p := &proposer{
		queue:    make(chan *proposal, dispatch.MaxProposalsInFlight),
		proposed: make(chan *proposal, dispatch.MaxProposalsInFlight),
		stopped:  make(chan struct{}),
	}
	go func() {
		defer close(p.stopped)
		for next := range p.queue {
			p.proposed <- next
			_ = log.Propose(term, ledger.Encode(next.command)) // After an error, Follow ends the term.
			next.lookup.Read(next.command)
			close(next.ready)
		}
	}()
	return p
}

// committed returns the oldest proposal. While a node leads, its log holds no commands but its own.
func (p *proposer) committed() *proposal {
	next := <-p.proposed
	<-next.ready
	return next
}

func (p *proposer) stop() {
	close(p.queue)
	<-p.stopped
}
