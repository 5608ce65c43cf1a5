package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAnEventThatIsRefusedHoldsBackOnlyItsOwnKey(t *testing.T) {
	events := []order.Event{{Key: "first", State: order.Confirmed}, {Key: "odd", State: order.Included}, {Key: "odd", State: order.Confirmed}}
	for i := range 30 {
		events = append(events, order.Event{Key: fmt.Sprint(i), State: order.Confirmed})
	}
	var mu sync.Mutex
	locked := func(do func() bool) func() bool {
		return func() bool { mu.Lock(); defer mu.Unlock(); return do() }
	}
	var taken []string
	var through uint64
	refusing := true
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var message struct {
			Data client.Event `json:"data"`
		}
		_ = json.UnmarshalRead(r.Body, &message) // A post that is cut short has no key.
		mu.Lock()
		defer mu.Unlock()
		if name := message.Data.Key + " " + string(message.Data.State); refusing && name == "odd included" {
			w.WriteHeader(http.StatusBadRequest)
		} else if !slices.Contains(taken, name) {
			taken = append(taken, name)
		}
	}))
	defer receiver.Close()
	r := newRig(t, 1)
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		if request.Events != nil {
			after := int(request.Events.After)
			if after == len(events) {
				sleep(t.Context(), retryPause)
			}
			end := min(after+10, len(events))
			return &wire.Reply{Events: events[after:end], Cursor: uint64(end)}
		}
		mu.Lock()
		defer mu.Unlock()
		through = max(through, request.Deliver.Through)
		return &wire.Reply{Cursor: through}
	})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	hook := config.Webhook{URL: receiver.URL, States: []order.State{order.Included, order.Confirmed}}
	running.Go(func() { (&courier{hook, "test", r.deps.Store.Shards[0], newWebhookClient()}).run(ctx) })

	eventually(t, "the other keys' events", locked(func() bool { return len(taken) >= len(events)-2 && through >= 1 }))
	if !locked(func() bool { refusing = false; return through == 1 && !slices.Contains(taken, "odd confirmed") })() {
		must.Do(t, fmt.Errorf("the refused event was passed: the cursor is %d, after %q", through, taken))
	}
	eventually(t, "the rest", locked(func() bool { return through == uint64(len(events)) }))
	if !locked(func() bool { return slices.Equal(taken[len(events)-2:], []string{"odd included", "odd confirmed"}) })() {
		t.Error("the key's events came out of order")
	}
}
