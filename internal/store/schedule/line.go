package schedule

import (
	"sort"
	"time"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// line serves one priority of one chain. Tags take turns, one order each, and a tag's oldest order goes first.
type line struct {
	// tags holds each tag that has a ticket, whatever its state. turns holds those that have a ready one.
	tags  map[order.TagHash]*tag
	turns *btree.BTreeG[place]
	// tickets counts them all, ready those that are, and few those among the first fewTickets of their tag.
	tickets, ready, few int
	// several counts the tags that have more than one ready ticket.
	several int
	served  uint64
	// stops holds those of turns whose first ticket is a stop, until it is found to be too old. So many may pass now.
	stops  *btree.BTreeG[place]
	passes int
}

// maxFloods is how many tags a newcomer may pass.
const maxFloods = 16

type tag struct {
	hash    order.TagHash
	tickets int
	// takenRoom is how many of those its chain's takenRoom counts.
	takenRoom int
	// first is its oldest ready ticket, and rest has the others. Most tags never have two, and so never need a tree.
	first *Ticket
	rest  *btree.BTreeG[*Ticket]
	ready int
	turn  turn
	// listed means that its line's stops hold it.
	listed bool
	// borrowed counts its coming turns that its orders have used early, to share a carrier.
	borrowed int
	// failingRounds has, for each doubt, the last round in which it has put an order among the failing.
	failingRounds [doubts]uint64
	// gas is what its last signed order was expected to use, or zero.
	gas float64
}

func (g *tag) add(t *Ticket) {
	g.ready++
	if g.first == nil || t.older(g.first) {
		g.first, t = t, g.first
	}
	if t == nil {
		return
	}
	if g.rest == nil {
		g.rest = ledger.NewTree((*Ticket).older)
	}
	g.rest.Set(t)
}

func (g *tag) remove(t *Ticket) {
	switch g.ready--; {
	case g.ready == 0:
		g.first = nil
	case t == g.first:
		g.first, _ = g.rest.PopMin()
	default:
		g.rest.Delete(t)
	}
}

// turn is a place in a line: when a tag's order fell due, or when the tag was last served.
type turn struct {
	at time.Duration
	// served orders the tags that were served at one instant, and rank the orders that fell due at one.
	served uint64
	rank   order.ID
}

func (a turn) before(b turn) bool {
	return a.at < b.at || a.at == b.at && (a.served < b.served || a.served == b.served && a.rank < b.rank)
}

// place is a tag with its turn, so that a search of the line visits no tag.
type place struct {
	turn turn
	tag  *tag
}

func (g *tag) place() place { return place{g.turn, g} }

func newLine() line {
	sooner := func(a, b place) bool { return a.turn.before(b.turn) }
	return line{tags: map[order.TagHash]*tag{}, turns: ledger.NewTree(sooner), stops: ledger.NewTree(sooner)}
}

// join counts a new ticket.
func (l *line) join(t *Ticket) {
	hash := t.order.Spec.Share()
	if t.tag = l.tags[hash]; t.tag == nil {
		t.tag = &tag{hash: hash}
		l.tags[hash] = t.tag
	}
	l.tickets++
	t.chain.takenRoom.count(t, 1)
	if t.tag.tickets++; t.tag.tickets <= fewTickets {
		l.few++
	}
}

func (l *line) leave(t *Ticket) {
	l.tickets--
	t.chain.takenRoom.count(t, -1)
	if t.tag.tickets--; t.tag.tickets < fewTickets {
		l.few--
	}
	if t.tag.tickets == 0 {
		delete(l.tags, t.tag.hash)
	}
}

// push makes a ticket ready. One that comes back gets its turn back.
func (l *line) push(t *Ticket) {
	g := t.tag
	if idle := g.ready == 0; idle || t.turn.before(g.turn) {
		if l.unlistStop(g); !idle {
			l.turns.Delete(g.place())
		}
		g.turn = t.turn
		l.turns.Load(g.place())
	}
	l.ready++
	if g.add(t); g.first == t || !g.listed { // Most of a cascade's stops change neither their tag's turn nor its first.
		l.unlistStop(g)
		l.listStop(g)
	}
	if g.ready == 2 {
		l.several++
	}
}

func (l *line) remove(t *Ticket) {
	g := t.tag
	l.ready--
	l.unlistStop(g)
	g.remove(t)
	l.listStop(g)
	switch g.ready {
	case 0:
		l.turns.Delete(g.place())
	case 1:
		l.several--
	}
}

// front returns the ticket whose turn it is, or nil.
func (l *line) front() *Ticket {
	next, ok := l.turns.Min()
	if !ok {
		return nil
	}
	return next.tag.first
}

// newcomer returns the first ticket of a tag that has only floods ahead of it, or nil. A flood has had a turn already.
func (l *line) newcomer() (t *Ticket) {
	floods := 0
	l.turns.Scan(func(next place) bool {
		if next.turn.served == 0 {
			if floods > 0 {
				t = next.tag.first
			}
			return false
		}
		floods++
		return floods <= maxFloods
	})
	return t
}

// flooded reports whether most of the line belongs to tags that have very many orders in it.
func (l *line) flooded() bool { return l.tickets > 2*l.few }

// sparse reports whether a ticket is a normal one whose tag has few.
func (t *Ticket) sparse() bool { return t.priority() == order.Normal && t.tag.tickets <= cheapBatch }

// serve uses up the turn of a ready ticket's tag. The caller then takes the ticket out.
func (l *line) serve(t *Ticket, now time.Duration) {
	g := t.tag
	t.turn = g.turn
	if g.ready > 1 {
		l.unlistStop(g)
		l.turns.Delete(g.place())
		l.served++
		g.turn = turn{at: now, served: l.served}
		l.turns.Load(g.place())
	}
}

// ahead returns how many tickets go before a ready one. That is exact for the first of each tag, and
// otherwise assumes that the other tags with several orders have as many as this one needs turns.
func (l *line) ahead(t *Ticket) int {
	if t == t.tag.first {
		return min(rankIn(l.turns, t.tag.place()), l.aheadOfStop(t))
	}
	own := 1 + rankIn(t.tag.rest, t)
	others := l.turns.Len() - 1 + own*(l.several-1)
	return own + min(others, l.ready-t.tag.ready)
}

func rankIn[T any](tree *btree.BTreeG[T], item T) int {
	return sort.Search(tree.Len(), func(i int) bool {
		other, _ := tree.GetAt(i)
		return !tree.Less(other, item)
	})
}
