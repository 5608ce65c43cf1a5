package schedule

import (
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders that append a source's bytes go to a lane as a batch of their own, which it puts aside until those have come.
// Meanwhile it takes other batches, so nobody waits for a source that they do not name.

// A lane checks such batches one after another, so it gets at most maxAsides. More would run out of time, and their orders would
// come back in ever smaller batches. One set of sources has at most maxOfOneSet of them, and all retries share one.
const maxAsides, maxOfOneSet = 3, 2

// retries is the kind of that batch. No source has this name.
const retries = "\n"

// asideKind names the orders with which one that fetches shares a batch.
func (t *Ticket) asideKind() string {
	if t.isRetry() {
		return retries
	}
	return sourcesOf(t.order.Spec)
}

// swamped reports whether an order that fetches must find another lane, or wait.
func (ln *Lane) swamped(t *Ticket) bool {
	if t.isRetry() && ln.retrying >= ln.chain.mostRetries() {
		return true
	} else if len(ln.aside) == 0 || !t.order.Spec.Fetches() {
		return false
	}
	kind, count := t.asideKind(), 0
	for _, b := range ln.aside {
		if b.kind == kind {
			count++
		}
	}
	return len(ln.aside) >= maxAsides || count >= maxOfOneSet || count > 0 && kind == retries
}

// splitOff moves the orders that fetch into new batches, one for each kind. If there is no room for so many, the last takes the rest.
func (b *batch) splitOff(room int) (asides []*batch) {
	kept := 0
	for i, t := range b.tickets {
		if !b.items[i].Spec.Fetches() {
			b.tickets[kept], b.items[kept], kept = t, b.items[i], kept+1
			continue
		}
		kind := t.asideKind()
		at := slices.IndexFunc(asides, func(aside *batch) bool { return aside.kind == kind })
		if at < 0 {
			if len(asides) < room {
				asides = append(asides, &batch{aside: true, kind: kind, suspect: b.suspect, guard: b.guard})
			}
			at = len(asides) - 1
		}
		aside := asides[at]
		aside.tickets, aside.items = append(aside.tickets, t), append(aside.items, b.items[i])
		aside.gas, b.gas, t.batch = aside.gas+t.expected, b.gas-t.expected, aside
		aside.slow = aside.slow || t.priority() != order.Urgent
	}
	b.tickets, b.items = b.tickets[:kept], b.items[:kept]
	return asides
}

func sourcesOf(spec *order.Spec) string {
	var names []string
	for feed := range spec.Feeds() {
		names = append(names, feed.Source)
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), "\n")
}

func idsOf(spec *order.Spec) (ids string) {
	for feed := range spec.Feeds() {
		ids += feed.ID + "\n"
	}
	return ids
}

// urgentlyFetches leaves out a retry, which is unlikely to be signed, and would keep its lane for as long as its source fails.
func (t *Ticket) urgentlyFetches() bool {
	return t.priority() == order.Urgent && t.order.Spec.Fetches() && !t.isRetry()
}

// keptForAside reports whether the lane has time for no second batch, or an urgent order waits in it for its source while the chain is full.
// A slower order that took a nonce meanwhile would hold that up for blocks.
func (ln *Lane) keptForAside() bool {
	return ln.chain.overlap.barred && slices.ContainsFunc(ln.aside, (*batch).isFirstTry) ||
		ln.chain.backlog && slices.ContainsFunc(ln.aside, func(b *batch) bool { return slices.ContainsFunc(b.tickets, (*Ticket).urgentlyFetches) })
}

// batchOf returns the batch that a write of new orders is for, or nil.
func (ln *Lane) batchOf(write *wire.Journal) *batch {
	for _, b := range ln.aside {
		if len(write.Txs) > 0 && slices.ContainsFunc(b.items, func(item wire.Item) bool { return item.Order == write.Txs[0].Tx.Order }) {
			return b
		}
	}
	return ln.batch
}

// releaseAside ends the chosen ones of the batches that a lane has put aside.
func (s *Scheduler) releaseAside(ln *Lane, verdicts []wire.Verdict, chosen func(*batch) bool) {
	for i, b := range slices.Backward(ln.aside) {
		if chosen(b) {
			ln.aside = slices.Delete(ln.aside, i, i+1)
			s.end(ln, b, verdicts)
			s.callStandby(ln)
		}
	}
}
