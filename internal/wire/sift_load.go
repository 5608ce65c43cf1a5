package wire

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/halving"
	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:ignore SiftLoad SiftLimit

const (
	// SiftTimeout bounds all the reads of a sift.
	SiftTimeout = 4 * time.Second
	// One that takes slowSift was too large, since checks may have waited behind it at its endpoint.
	slowSift = SiftTimeout / 2
	// A sift holds at most so many probes or orders.
	siftItems = 1000
)

// SiftLimit learns how large one kind of sift may be, since nothing else tells what its calls cost.
type SiftLimit struct{ items halving.Timed }

// Load returns that of a new sift, which takes no more once it has so many bytes.
func (l *SiftLimit) Load(bytes int, now time.Duration) SiftLoad {
	return SiftLoad{most: min(l.items.Most(now), siftItems), mostBytes: bytes, began: now}
}

// Learn takes a sift's answer, which has no lists if it was lost.
func (l *SiftLimit) Learn(load *SiftLoad, answer *Sifted, now time.Duration) {
	if took := now - load.began; took >= slowSift {
		l.items.RanOut(load.items, now)
	} else if answer.Told() {
		l.items.Ended(load.items, took, slowSift/2, now)
	}
}

// Binds reports whether sifts have had to be made smaller.
func (l *SiftLimit) Binds(now time.Duration) bool { return l.items.Most(now) < siftItems }

// SiftLoad measures a sift as it is filled.
type SiftLoad struct {
	most, mostBytes, items, orders, bytes int
	began                                 time.Duration
	// behind has the lists of feeds whose updates its reads follow.
	behind map[string]bool
}

// AddProbe counts one.
func (l *SiftLoad) AddProbe(p *SiftProbe) { l.add(p.Msgsize(), p.Behind) }

// AddOrder counts one.
func (l *SiftLoad) AddOrder(spec *order.Spec) {
	l.orders++
	l.add(spec.Msgsize(), spec.UpdatedFeeds())
}

func (l *SiftLoad) add(bytes int, behind []order.Feed) {
	if l.behind == nil {
		l.behind = map[string]bool{}
	}
	l.items, l.bytes, l.behind[order.NameOfFeeds(behind)] = l.items+1, l.bytes+bytes, true
}

// HasRoom reports whether it may take another.
func (l *SiftLoad) HasRoom() bool { return l.items < l.most && l.bytes < l.mostBytes }

// Copies returns how often it may hold one order.
func (l *SiftLoad) Copies(spec *order.Spec) int { return max(l.mostBytes/spec.Msgsize(), 1) }

// Calls is about how many it takes, with its canaries. Conditions take one and orders' calls another, and those behind feeds take their own.
func (l *SiftLoad) Calls() int {
	// A call of the lens takes 50 feeds, and two of those take a canary.
	const ordersInCall, feedsInCall = 200, 33
	lists, bare := len(l.behind), 0
	if l.behind[""] {
		lists, bare = lists-1, 1
	}
	return 1 + (bare+(lists+feedsInCall-1)/feedsInCall)*(1+min(l.orders, 1)) + (l.orders+ordersInCall-1)/ordersInCall
}
