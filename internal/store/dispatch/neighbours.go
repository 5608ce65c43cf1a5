package dispatch

import (
	"maps"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxNewsBytes is far above what a shard tells, and keeps an entry within what the log takes.
const maxNewsBytes = 3 << 20

// neighbours is a leader's exchange of outside transactions with the other shards. Every executor carries all of it.
type neighbours struct {
	own  *wire.OutsideNews
	mark [3]uint64
	told map[*session]bool
	// heard is the latest of each other shard, and learning means that one of those is on its way to the ledger.
	heard    map[int]*wire.OutsideNews
	learning bool
}

func (l *Leader) hearNeighbour(news *wire.OutsideNews) {
	n := &l.neighbours
	if n.heard == nil {
		n.heard = map[int]*wire.OutsideNews{}
	}
	if news.Shard >= 0 && news.Shard < l.cfg.Shards && news.Follows(n.heard[news.Shard]) && news.Msgsize() <= maxNewsBytes {
		n.heard[news.Shard] = news
		l.learnOfNeighbours()
	}
}

func (l *Leader) learnOfNeighbours() {
	n := &l.neighbours
	for shard := range l.cfg.Shards {
		if news := n.heard[shard]; news != nil && !n.learning && l.trusted() && l.ledger.Learns(news) {
			n.learning = true
			l.propose(ledger.Op{Recover: &wire.Recover{Neighbour: news}}, func(ledger.Outcome) { n.learning = false })
		}
	}
}

func (l *Leader) reviewNeighbours() {
	if l.cfg.Shards == 1 || !l.trusted() {
		return
	}
	l.learnOfNeighbours()
	n := &l.neighbours
	if mark := l.ledger.NewsMark(); n.own == nil || mark != n.mark {
		news := l.ledger.OutsideNews()
		n.mark = mark
		if n.own == nil || !saysSame(news, n.own) {
			n.own, n.told = news, map[*session]bool{}
		}
	}
	maps.DeleteFunc(n.told, func(s *session, _ bool) bool { return s.closed })
	for _, s := range l.sessions {
		if s.Role == pki.Executor && s.beat != nil && !n.told[s] { // With a heartbeat, it has taken this store for the leader.
			n.told[s] = true
			s.Send(&wire.Message{OutsideNews: n.own})
		}
	}
	l.reviewCovers()
}

func saysSame(a, b *wire.OutsideNews) bool {
	return a.Whole == b.Whole && slices.Equal(a.Txs, b.Txs) && slices.Equal(a.Untold, b.Untold) && slices.Equal(a.Taken, b.Taken)
}
