package schedule

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// An order that waits for its source is tried again after a share of the time that it has waited, within bounds.
	sourceNapShare, maxSourceNap = 2, time.Second
	// Where many wait, each adds sourceNapEach to the others' naps, so that their tries do not crowd out other orders.
	sourceNapEach = 500 * time.Microsecond
	// The wait is the order's last check after sourceShownAfter, and a warning after sourcePatience.
	sourceShownAfter, sourcePatience = 200 * time.Millisecond, 5 * time.Second
	// acceptedFeeds is for how many feeds, at least, a chain remembers bytes that were good.
	acceptedFeeds = 1024
)

// unfed is the latest sign that an order has waited long for its source.
type unfed struct {
	at  time.Duration
	why string
}

// awaitSource sets an order aside whose source gives no bytes, or no new ones.
func (s *Scheduler) awaitSource(t *Ticket, block uint64, why string, r *rulings) {
	now := s.now.Monotonic
	t.unfedAt = cmp.Or(t.unfedAt, now)
	waited := now - t.unfedAt
	span := max(min(waited/sourceNapShare, maxSourceNap), firstNap, time.Duration(t.chain.sleeping[wire.ForSource])*sourceNapEach, t.tagNap())
	s.sleep(t, nap{reason: wire.ForSource, until: now + span})
	if waited >= sourceShownAfter {
		s.show(t, block, order.Failure{Detail: why}, r)
	}
	t.noteUnfed(why, now, now)
}

// noteUnfed keeps the warning up until a time, if the order has waited long.
func (t *Ticket) noteUnfed(why string, now, until time.Duration) {
	if now-t.unfedAt >= sourcePatience {
		t.chain.unfed = unfed{max(until, t.chain.unfed.at), why}
	}
}

// accepted holds the bytes with which a call was last signed, for the feeds of the latest calls. An inquiry compares others with them.
type accepted struct{ newer, older map[feedTo][]byte }

type feedTo struct {
	order.Feed
	to common.Address
}

func (a *accepted) note(o *order.Order) {
	if o.Spec.Append == nil || o.Spec.SkipSimulate {
		return
	}
	if a.newer == nil || len(a.newer) >= acceptedFeeds {
		a.newer, a.older = map[feedTo][]byte{}, a.newer
	}
	a.newer[feedTo{*o.Spec.Append, o.Spec.Call.To}] = o.Appended
}

func (a *accepted) of(spec *order.Spec) []byte {
	if spec.Append == nil {
		return nil
	}
	key := feedTo{*spec.Append, spec.Call.To}
	if data := a.newer[key]; data != nil {
		return data
	}
	return a.older[key]
}

// sourceMended wakes the orders that share a source with one that has waited for it, and has now gone through.
func (s *Scheduler) sourceMended(t *Ticket) {
	c := t.chain
	if c.sleeping[wire.ForSource] == 0 || s.now.Monotonic < c.mendedAt+maxSourceNap {
		return
	}
	c.mendedAt = s.now.Monotonic
	mended := map[string]bool{}
	for feed := range t.order.Spec.Feeds() {
		mended[feed.Source] = true
	}
	for _, other := range s.asleep.Items() {
		for feed := range other.order.Spec.Feeds() {
			if other.nap.reason == wire.ForSource && mended[feed.Source] {
				s.enter(other, ready)
			}
		}
	}
}

// Unfed returns why one order has long been waiting for its source, or "" if none has.
func (c *Chain) Unfed(now time.Duration) string {
	if now-c.unfed.at > sourcePatience {
		return ""
	}
	return c.unfed.why
}

// Unfed reports whether an order that only this lane may send is waiting for its source.
func (ln *Lane) Unfed(now time.Duration) bool { return now < ln.unfedUntil }
