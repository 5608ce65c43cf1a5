package soak

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const sourceName = "prices"

var hookKey = []byte("the soak's own secret for webhooks")

// service is a server of the exchange's, which Kestrel calls.
type service struct {
	*httptest.Server
	refuses, hangs atomic.Bool
}

func newService(serve http.HandlerFunc) *service {
	s := &service{}
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		for s.hangs.Load() {
			time.Sleep(tick)
		}
		if s.refuses.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		serve(w, request)
	}))
	return s
}

func (r *run) outage(name string, s *service) card {
	return func(d dice, last func()) {
		how := pick(d, "refuses", "hangs")
		broken := map[string]*atomic.Bool{"refuses": &s.refuses, "hangs": &s.hangs}[how]
		r.fault(named("the %s %s", name, how), func() { broken.Store(true); last(); broken.Store(false) })
	}
}

// addServices names the source and the receiver in every node's file.
func (r *run) addServices() {
	var file config.File
	path, secret := r.cluster.Paths().Config(), filepath.Join(r.Dir, "books.secret")
	r.check(cmp.Or(config.ReadTOML(path, &file), os.WriteFile(secret, []byte("whsec_"+base64.StdEncoding.EncodeToString(hookKey)), 0o600)))
	update := config.UpdateFile{To: config.Address(perps.PullAddress), Data: hexutil.Encode(perps.Price(traded))}
	file.Sources = []config.SourceFile{{Name: sourceName, URL: r.source.URL, Updates: []config.UpdateFile{update}}}
	file.Webhooks = []config.WebhookFile{{Name: "books", URL: r.receiver.URL, Secret: "file:" + secret, Prefix: new("")}}
	r.stateQuotas(&file)
	r.mix(&file)
	r.locked(func() { r.record.Shards = r.layout().Shards })
	r.check(config.WriteTOML(path, &file))
	for _, name := range r.nodes() {
		r.check(r.cluster.SetApart(name, nil))
	}
	r.sleep(reloadTime)
}

// servePrice gives each answer a price of its own, so that a call's bytes say when they were fetched.
func (r *run) servePrice(w http.ResponseWriter, _ *http.Request) {
	update := perps.Update{Market: traded, Time: uint64(time.Now().Unix())}
	r.locked(func() {
		r.record.Served = append(r.record.Served, now())
		update.Price = uint64(len(r.record.Served))
	})
	_, _ = fmt.Fprintf(w, "0x%x", update.Signed()) // An executor that has gone asks again.
}

// receive verifies a webhook, and drops it if its ID is a repeat. The judge holds its end to the same rules as any other.
func (r *run) receive(_ http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	var message struct {
		Type string
		Data struct {
			client.Event
			Shard int
		}
	}
	verifier, _ := standardwebhooks.NewWebhookRaw(hookKey) // The key is not empty.
	// A sender's clock may be wrong.
	r.check(cmp.Or(verifier.VerifyIgnoringTimestamp(body, request.Header), json.Unmarshal(body, &message)))
	id, e := maphash.String(callSeed, request.Header.Get(standardwebhooks.HeaderWebhookID)), &message.Data.Event
	r.locked(func() {
		switch n, try, ours := parseKey(e.Key); {
		case r.hookIDs[id]:
		case message.Type == "events.lost":
			r.record.HooksLost = append(r.record.HooksLost, Loss{message.Data.Shard, now()})
		case ours:
			o := r.record.Orders[n]
			o.noteEnd(endOf(try, e))
			o.Hooked = o.Hooked || e.Successor == ""
		}
		r.hookIDs[id] = true
	})
}

// awaitWebhooks waits until the receiver has every end, or has had nothing new for a minute.
func (r *run) awaitWebhooks() {
	for heard, idle, owed := 0, 0, true; owed && idle < 60 && r.ctx.Err() == nil; r.sleep(time.Second) {
		r.locked(func() {
			if idle++; len(r.hookIDs) > heard {
				heard, idle = len(r.hookIDs), 0
			}
			owed = slices.ContainsFunc(r.record.Orders, r.record.owesWebhook)
		})
	}
}
