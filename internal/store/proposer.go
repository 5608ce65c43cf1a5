package store

import (
	"github.com/kestrel-perps/kestrel/internal/dispatch"
	"github.com/kestrel-perps/kestrel/internal/ledger"
	"github.com/kestrel-perps/kestrel/internal/replica"
)

// proposer encodes and proposes one term's commands, outside the store's lock.
type proposer struct {
	// Neither channel ever fills, since the dispatcher bounds the commands that are not yet applied.
	// While a node leads, its log holds no commands but its own, so they are applied from proposed.
	queue, proposed chan *ledger.Command
	stopped         chan struct{}
}

func startProposer(log *replica.Node, term uint64) *proposer {
	p := &proposer{
		queue:    make(chan *ledger.Command, dispatch.MaxProposalsInFlight),
		proposed: make(chan *ledger.Command, dispatch.MaxProposalsInFlight),
		stopped:  make(chan struct{}),
	}
	go func() {
		defer close(p.stopped)
		for next := range p.queue {
			p.proposed <- next
			_ = log.Propose(term, ledger.Encode(next)) // After an error, Follow ends the term.
		}
	}()
	return p
}

func (p *proposer) stop() {
	close(p.queue)
	<-p.stopped
}
