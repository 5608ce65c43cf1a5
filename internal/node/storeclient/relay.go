package storeclient

import (
	"sync"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// relay carries each shard's news of outside transactions to the leaders of the others. A message is lost
// only with its connection or its term, so it is enough to tell each new leader everything again.
type relay struct {
	shards []*Shard

	mu     sync.Mutex
	latest map[int]*wire.OutsideNews
}

// before returns a listener that passes all other messages on.
func (r *relay) before(listen Listener) Listener {
	return func(shard int, m *wire.Message) {
		switch {
		case m.OutsideNews != nil:
			r.spread(shard, m)
			return
		case m.Vouch != nil: // It is soon repeated.
			r.pass(shard, m)
			return
		case m.Leader != nil:
			r.brief(shard)
		}
		listen(shard, m)
	}
}

func (r *relay) spread(from int, m *wire.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.OutsideNews.Shard != from || !m.OutsideNews.Follows(r.latest[from]) {
		return
	}
	r.latest[from] = m.OutsideNews
	r.pass(from, m)
}

func (r *relay) pass(from int, m *wire.Message) {
	for _, to := range r.shards {
		if to.Number != from {
			to.Send(m)
		}
	}
}

func (r *relay) brief(shard int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for from, news := range r.latest {
		if from != shard {
			r.shards[shard].Send(&wire.Message{OutsideNews: news})
		}
	}
}
