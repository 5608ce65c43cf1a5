package test_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const secretPath = "/t0k3n-in-the-path"

// receiver takes webhooks as the documentation says to: it verifies each, and drops repeated IDs.
type receiver struct {
	config.WebhookFile
	mu sync.Mutex
	// answer, if set, gives the status for the nth request.
	answer   func(n int) int
	requests int
	bodies   map[string]string
	events   map[string][]client.Event
	losses   int
}

func newReceiver(t *testing.T, name string, answer func(int) int) *receiver {
	secretOf := func(word string) string {
		return "whsec_" + base64.StdEncoding.EncodeToString([]byte(strings.Repeat(word, 12)))
	}
	file := filepath.Join(t.TempDir(), "secret")
	must.Do(t, os.WriteFile(file, []byte(secretOf("next")+"\r\n"+secretOf(name)+"\r\n"), 0o600))
	verifier := must.Get(standardwebhooks.NewWebhook(secretOf(name)))
	r := &receiver{answer: answer, bodies: map[string]string{}, events: map[string][]client.Event{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return // Its sender was killed.
		}
		if err := verifier.Verify(body, request.Header); err != nil || request.URL.Path != secretPath {
			t.Errorf("%s to %s: %v", body, request.URL, err)
		}
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(r.take(t, request.Header.Get(standardwebhooks.HeaderWebhookID), body))
	}))
	t.Cleanup(server.Close)
	r.WebhookFile = config.WebhookFile{Name: name, URL: server.URL + secretPath, Secret: "file:" + file, Prefix: new("")}
	return r
}

func (r *receiver) take(t *testing.T, id string, body []byte) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.requests++; r.answer != nil && r.answer(r.requests) != http.StatusOK {
		return r.answer(r.requests)
	}
	var message struct {
		Type string
		Data client.Event
	}
	switch err := json.Unmarshal(body, &message); {
	case message.Type == "events.lost":
		r.losses++
	case err != nil || message.Type != "order."+string(message.Data.State) || r.bodies[id] != "" && r.bodies[id] != string(body):
		t.Errorf("%s is %s, and was %q: %v", id, body, r.bodies[id], err)
	case r.bodies[id] == "":
		r.bodies[id], r.events[message.Data.Key] = string(body), append(r.events[message.Data.Key], message.Data)
	}
	return http.StatusOK
}

func (r *receiver) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

// await returns a key's events, once it has ended.
func (r *receiver) await(t *testing.T, key string) (events []client.Event) {
	eventually(t, r.Name+" hears that "+key+" has ended", func() bool {
		r.locked(func() { events = slices.Clone(r.events[key]) })
		return len(events) > 0 && events[len(events)-1].State.Ended()
	})
	return events
}

func (c *cluster) warning(kind string) (found client.Warning) {
	for _, w := range must.Get(c.api.Status(c.ctx())).Warnings {
		if w.Kind == kind {
			found = w
		}
	}
	return found
}

func TestWebhooksBringEveryEventInOrderWhileNodesAreKilled(t *testing.T) {
	t.Parallel()
	flaky := newReceiver(t, "flaky", func(n int) int { return map[bool]int{true: http.StatusOK, false: http.StatusBadGateway}[n%10 != 0] })
	flaky.States = &[]string{"waiting", "queued", "sent", "included", "confirmed", "failed"}
	desk := newReceiver(t, "desk", nil)
	desk.Prefix = new("round-1")
	dead := newReceiver(t, "dead", func(int) int { return http.StatusTemporaryRedirect })
	c := startCluster(t, devnet.Options{
		Layout: devnet.Layout{Shards: 2, Keys: 2, Stores: 3, Executors: 2},
		Configure: func(f *config.File) {
			f.Webhooks = []config.WebhookFile{flaky.WebhookFile, desk.WebhookFile, dead.WebhookFile}
		},
	})
	for round, name := range append(c.Names("executor"), "", "") {
		if name == "" {
			name = devnettest.FullStatus(c.ctx(), t, c.api).Shards[round%2].Leader
		}
		keys := c.submit(c.trades(fmt.Sprint("round-", round), 100)...)
		c.reach(client.Sent, keys[0])
		must.Do(t, c.Kill(name))
		c.reach(client.Included, keys...)
		must.Do(t, c.Restart(name))
		c.awaitReady(name)
	}
	c.finish()

	feed, ended := map[string][]client.Event{}, 0
	for event, err := range c.api.Events(c.ctx(), client.FromOldest) {
		must.Get(event, err).Cursor = ""
		if feed[event.Key] = append(feed[event.Key], *event); event.State.Ended() {
			if ended++; ended == len(c.keys) {
				break
			}
		}
	}
	same := func(a, b []client.Event) bool {
		return string(must.Get(json.Marshal(a))) == string(must.Get(json.Marshal(b)))
	}
	for _, key := range c.keys {
		got, o := flaky.await(t, key), c.order(key)
		if !same(got, feed[key]) {
			t.Fatalf("the receiver has %+v, and the feed %+v", got, feed[key])
		}
		if e := got[len(got)-1]; e.ChainID != o.ChainID || e.TxHash != o.TxHash || e.BlockNumber != o.BlockNumber || e.BlockHash != o.BlockHash ||
			e.GasUsed != o.GasUsed || e.FeePaid != o.FeePaid || e.Outcome != "succeeded" {
			t.Fatalf("%+v does not book %+v", e, o)
		}
		if strings.HasPrefix(key, *desk.Prefix) && !same(desk.await(t, key), got[len(got)-1:]) {
			t.Fatalf("the desk has %+v", desk.await(t, key))
		}
	}
	desk.locked(func() {
		if len(desk.events) != 100 {
			t.Errorf("the desk heard of %d keys", len(desk.events))
		}
	})

	eventually(t, "the dead receiver is shown", func() bool {
		w := c.warning("webhook_late")
		return w.Node == "dead" && strings.Contains(w.Detail, "answered 307")
	})
	dead.locked(func() { dead.answer = nil })
	for _, key := range c.keys {
		dead.await(t, key)
	}
	eventually(t, "the warning ends", func() bool { return c.warning("webhook_late").Kind == "" })
	for _, name := range c.Names("store", "executor") {
		if c.logged(name, secretPath) || c.logged(name, "whsec_") {
			t.Errorf("%s has logged a secret", name)
		}
	}
}

func TestAWebhookGoesOnWhereItStoppedOrIsToldOfTheLoss(t *testing.T) {
	t.Parallel()
	books := newReceiver(t, "books", nil)
	c := startCluster(t, devnet.Options{})
	configure := func(retention time.Duration, webhooks ...config.WebhookFile) {
		must.Do(t, c.Terminate(c.Names("store", "signer", "executor")...))
		editTOML(t, c.Paths().Config(), func(f *config.File) {
			f.Webhooks, f.Tuning.EventRetention = webhooks, &config.Duration{Value: retention}
		})
		must.Do(t, c.Restart(c.Names("store", "signer", "executor")...))
	}
	c.confirm(c.trade("before"))
	configure(time.Hour, books.WebhookFile)
	c.confirm(c.trade("first"))
	books.await(t, "first")

	configure(time.Hour)
	c.confirm(c.trade("meanwhile"))
	configure(time.Hour, books.WebhookFile)
	books.await(t, "meanwhile")
	books.locked(func() {
		if books.losses != 0 || books.events["before"] != nil {
			t.Errorf("%d losses, and %v", books.losses, books.events)
		}
	})

	configure(time.Second)
	c.confirm(c.trades("lost", 200)...)
	eventually(t, "the events are deleted", func() bool {
		c.confirm(c.trade(fmt.Sprint("filler-", len(c.keys))))
		for event, err := range c.api.Events(c.ctx(), client.FromOldest) {
			return strings.HasPrefix(must.Get(event, err).Key, "filler-")
		}
		return false
	})
	configure(time.Hour, books.WebhookFile)
	c.confirm(c.trade("after"))
	books.await(t, "after")
	books.locked(func() {
		if books.losses == 0 {
			t.Error("the receiver was not told that events are lost")
		}
	})
}

func TestAFencesNoopsAreNotPosted(t *testing.T) {
	t.Parallel()
	books := newReceiver(t, "books", nil)
	c := startCluster(t, devnet.Options{Configure: func(f *config.File) {
		f.Chains[0].MaxInFlightPerSigner, f.Webhooks = new(16), []config.WebhookFile{books.WebhookFile}
	}})
	c.step(true, "", "begin", "--yes")
	c.step(true, "", "fence", "--wait")
	c.resume("")
	c.confirm(c.trade("after"))
	books.await(t, "after")
	books.locked(func() {
		if len(books.events) != 1 {
			t.Errorf("the receiver heard of %d keys", len(books.events))
		}
	})
}
