package store

import (
	"context"
	"math"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

type replies chan *wire.Reply

func (r replies) Send(m *wire.Message) { r <- m.Reply }

func (s *store) listFailed(by string, to replies) {
	s.Scan(to, &wire.Request{By: by, List: &wire.List{State: order.Failed, Before: math.MaxInt64, Limit: 9}})
}

// Bug 1120.
func TestOneTokensListingsHoldUpNoOthers(t *testing.T) {
	const flood = 100
	s, heard := withKeys(t, "saved"), make(replies, flood+1)
	for range flood {
		s.listFailed("flood", heard)
	}
	s.listFailed("other", heard)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- s.keepSaving(ctx) }()
	for ahead := range flood + 1 {
		if reply := <-heard; reply.For == "other" && ahead > 1 || len(reply.Orders) != 1 {
			t.Errorf("after %d replies, %q gets %d orders", ahead, reply.For, len(reply.Orders))
		}
	}
	cancel()
	must.Do(t, <-ended)
}

func TestAListingShowsWhatWasAppliedWhileOthersWaited(t *testing.T) {
	s, heard := withKeys(t, "saved"), make(replies, 3)
	var waiting scanLines
	s.listFailed("first", heard)
	s.listFailed("first", heard)
	must.Do(t, s.scan(&waiting))
	s.addKey(t, "later")
	s.listFailed("second", heard)
	for range 2 {
		must.Do(t, s.scan(&waiting))
	}
	for range 3 {
		if reply := <-heard; reply.For == "second" && len(reply.Orders) != 2 {
			t.Errorf("it shows %d orders", len(reply.Orders))
		}
	}
}
