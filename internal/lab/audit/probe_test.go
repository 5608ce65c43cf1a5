package audit

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// probe opens a slot with a no-op just after a block.
func (w *world) probe(key string, block, minedIn uint64) {
	o := &fakeOrder{final: client.Order{Request: client.Request{Key: key, ChainID: testChain}, Signer: testSigner, Nonce: new(w.nonce)}}
	w.nonce, w.orders = w.nonce+1, append(w.orders, o)
	o.become(client.Sent, "", moment(block, 20))
	w.sign(o, noop, block)
	o.mine(minedIn, client.Failed, "fenced")
}

func TestAProbeNeedsACallThatWaitsAheadOfIt(t *testing.T) {
	waits := func(w *world, until uint64) {
		o := w.accept("k", 2)
		w.sign(o, original, 2)
		o.mine(until, client.Confirmed, "")
	}
	for name, c := range map[string]struct {
		plant func(w *world)
		legal bool
	}{
		"behind one":           {func(w *world) { waits(w, 20); w.probe("fence-a-0", 14, 20) }, true},
		"too soon":             {func(w *world) { waits(w, 20); w.probe("fence-a-0", 3, 20) }, false},
		"behind another probe": {func(w *world) { waits(w, 20); w.probe("fence-a-0", 14, 20); w.probe("fence-b-0", 15, 20) }, false},
		"in a free lane":       {func(w *world) { waits(w, 3); w.probe("fence-a-0", 30, 31) }, false},
		"under a client's key": {func(w *world) { waits(w, 20); w.probe("other", 14, 20) }, false},
	} {
		w := new(world)
		c.plant(w)
		report := must.Get(Check(w.record(t)))
		if c.legal && (len(report.ByRule) > 0 || report.Noops > 0) || !c.legal && report.ByRule[wrongKind.name] == 0 {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

func TestAProbeInAFreeLaneNeedsAShortLivedOrder(t *testing.T) {
	for life, legal := range map[time.Duration]bool{5 * time.Second: true, time.Hour: false} {
		w := new(world)
		o := w.accept("k", 2)
		o.final.Deadline = moment(2, 10).Add(life)
		w.sign(o, original, 2)
		o.mine(3, client.Confirmed, "")
		w.probe("fence-a-0", 4, 5)
		if report := must.Get(Check(w.record(t))); report.ByRule[wrongKind.name] == 0 != legal {
			t.Errorf("with %s to live:\n%s", life, report)
		}
	}
}
