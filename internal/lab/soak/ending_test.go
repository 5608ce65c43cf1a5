package soak

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOnlyUsedRoomOrAFeePastTheCeilingExcusesAWait(t *testing.T) {
	rules := market.Rules{BlockTime: 2 * time.Second, Limit: 600, Target: 100, Ceiling: 20}
	for _, c := range []struct {
		name             string
		baseFee, gasUsed uint64
		want             time.Duration
	}{
		{"a full block", 1, 600, 2 * time.Second},
		{"a block at the target", 1, 100, 2 * time.Second},
		{"a trickle", 1, 25, time.Second / 2},
		{"an empty block", 19, 0, 0},
		{"an empty block at the ceiling", 20, 0, 2 * time.Second},
	} {
		if got := excuse(rules, c.baseFee, c.gasUsed); got != c.want {
			t.Errorf("%s excuses %s, want %s", c.name, got, c.want)
		}
	}
}

func TestTheAuditSeesNoCancellationOfAnOrderThatItDidNotSeeMade(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write([]byte(`{"key":"k","state":"failed"}`))
	}))
	defer server.Close()
	var watched []string
	r, config := &run{ctx: t.Context()}, client.Config{URLs: []string{server.URL}, Token: "token"}
	r.api = must.Get(client.New(config))
	config.OnTry = func(try *client.Try) { watched = append(watched, try.Keys...) }
	r.audited = must.Get(client.New(config))
	for n, api := range []*client.Client{r.api, r.api, r.audited, r.audited} {
		r.record.Orders = append(r.record.Orders, &Order{N: n, Kind: chained, Modern: true, api: api})
	}
	r.cancelOrphans()
	before, after := r.record.Orders[0], r.record.Orders[3]
	if before.CancelSent == 0 || !slices.Equal(slices.Compact(watched), []string{after.key()}) {
		t.Errorf("the audit saw %v, and the earlier order was cancelled at %d", watched, before.CancelSent)
	}
}
