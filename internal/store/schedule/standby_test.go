package schedule

import (
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOrdersWhoseFeedHasMendedDoNotWaitBehindAnothersRetries(t *testing.T) {
	for name, c := range map[string]struct {
		waiting, ids, lanes int
		sound               order.Feed
	}{
		"a few":                  {30, 1, 1, order.Feed{Source: "sound"}},
		"many":                   {3000, 1, 1, order.Feed{Source: "sound"}},
		"each with its own ID":   {3000, 3000, 1, order.Feed{Source: "sound"}},
		"in small batches":       {3000, 1, 16, order.Feed{Source: "sound"}},
		"another ID of the same": {3000, 1, 1, order.Feed{Source: pulled.Append.Source, ID: "sound"}},
	} {
		t.Run(name, func(t *testing.T) { signAfterABlip(t, c.waiting, c.ids, c.lanes, c.sound) })
	}
}

// signAfterABlip fails the feed of ten orders for 1.5 s, and then gives them 3 s, in a lane for which so many urgent orders of dead feeds wait.
func signAfterABlip(t *testing.T, waiting, ids, lanes int, sound order.Feed) {
	r, stale, mended := newRig(lanes), pulled, false
	ln := r.queue.lanes[0]
	r.profile.BlockTime, stale.Signer, stale.Priority = time.Hour, &ln.state.ID.Signer, order.Urgent
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key == "sound" && mended {
			return nil
		}
		return &wire.Verdict{Unfed: true}
	}
	play := func(rounds int) {
		for range rounds {
			for _, work := range r.holdAsides(ln) {
				r.play(work)
			}
		}
	}
	for id := range ids {
		stale.Append = &order.Feed{Source: pulled.Append.Source, ID: strconv.Itoa(id)}
		r.flood("stale", waiting/ids, stale)
	}
	r.signFor(4)
	play(100)
	var mending []order.ID
	for range 10 {
		mending = append(mending, r.submit(order.Spec{Key: "sound", Signer: stale.Signer, Append: &sound}))
	}
	play(5)
	mended = true
	play(10)
	for i, id := range mending {
		if r.orders[id].State != order.Sent {
			t.Fatalf("order %d is unsigned", i)
		}
	}
}
