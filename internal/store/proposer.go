package store

import (
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// proposer does, outside the store's lock, what one term's commands need before they are applied: it
// encodes and proposes each, and proves it while the followers write it.
type proposer struct {
	// Neither channel ever fills, since the dispatcher bounds the commands that are not yet applied.
	// While a node leads, its log holds no commands but its own, so they are applied from proposed.
	queue    chan proposal
	proposed chan *ledger.Command
	stopped  chan struct{}
}

type proposal struct {
	command *ledger.Command
	prove   func()
}

func startProposer(log *replica.Node, term uint64) *proposer {
	p := &proposer{
		queue:    make(chan proposal, dispatch.MaxProposalsInFlight),
		proposed: make(chan *ledger.Command, dispatch.MaxProposalsInFlight),
		stopped:  make(chan struct{}),
	}
	go func() {
		defer close(p.stopped)
		var entry []byte // The log takes a copy.
		for next := range p.queue {
			entry = ledger.AppendEntry(entry[:0], next.command)
			_ = log.Propose(term, entry) // After an error, Follow ends the term.
			next.prove()
			p.proposed <- next.command
		}
	}()
	return p
}

func (p *proposer) stop() {
	close(p.queue)
	<-p.stopped
}
