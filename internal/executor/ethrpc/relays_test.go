package ethrpc

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 271.
func TestARelayThatAnswersNullHasAcknowledgedTheCall(t *testing.T) {
	for reply, want := range map[string]chain.Class{
		`{"id":1,"result":null}`: chain.Acknowledged,
		`{"id":1}`:               chain.Unanswered,
		`{"id":1,"result":null,"error":{"code":-32603,"message":"internal error"}}`: chain.Unanswered,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, reply) }))
		t.Cleanup(server.Close)
		c := New(profileOf(scriptedID), nil, slog.New(slog.DiscardHandler), prometheus.NewRegistry(), func() {})
		c.SetRelays(0, []string{server.URL})
		t.Cleanup(c.relayRemotes[0].closeIdle)
		if sent := c.Relay(t.Context(), keyless, [][]byte{{1}}, false); sent.Classes[0] != want {
			t.Errorf("%s gives %+v", reply, sent)
		}
	}
}

// Bug 986. Its lanes would leave it for a relay that never refuses, as one that swallows calls does not.
func TestARelayThatOnlyRationsIsStillWell(t *testing.T) {
	var sends atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if sends.Add(1) > 1 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		_, _ = io.WriteString(w, `{"id":1,"result":null}`)
	}))
	t.Cleanup(server.Close)
	c := New(profileOf(scriptedID), nil, slog.New(slog.DiscardHandler), prometheus.NewRegistry(), func() {})
	c.SetRelays(0, []string{server.URL})
	relay := c.relayRemotes[0]
	t.Cleanup(relay.closeIdle)
	raw := must.Get(types.NewTx(&types.DynamicFeeTx{}).MarshalBinary())
	c.Relay(t.Context(), keyless, [][]byte{raw}, false)
	withheld := c.Relay(t.Context(), keyless, [][]byte{raw}, false).Withheld
	c.locked(func(now time.Time) {
		if c.relays.Review(now); withheld != 1 || !c.relays.Set.Well(relay.Endpoint, now) {
			t.Errorf("%d wait for its quota, and it is well: %t", withheld, c.relays.Set.Well(relay.Endpoint, now))
		}
	})
}

// Bug 983.
func TestWhatARelaysQuotaKeepsBackGoesToAnotherOnlyIfThatAnswersPolls(t *testing.T) {
	for poll, waits := range map[endpoint.Result]bool{endpoint.Failed: true, endpoint.Answered: false} {
		if withheld := withheldBesideAFailedRelay(t, poll); (withheld > 0) != waits {
			t.Errorf("after a poll that ended as %v, %d wait for the quota", poll, withheld)
		}
	}
}

func withheldBesideAFailedRelay(t *testing.T, lastPoll endpoint.Result) int {
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"id":1,"result":null}`) }))
	t.Cleanup(up.Close)
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	t.Cleanup(down.Close)
	c := New(profileOf(scriptedID), nil, slog.New(slog.DiscardHandler), prometheus.NewRegistry(), func() {})
	c.SetRelays(0, []string{up.URL, down.URL})
	for _, e := range c.relayRemotes {
		t.Cleanup(e.closeIdle)
	}
	c.locked(func(now time.Time) {
		failed := c.relayRemotes[1].Endpoint
		c.relays.Took(failed, []chain.Class{chain.Unanswered}, now, now)
		c.relays.Polled(failed, lastPoll, now.Add(-endpoint.RelayPollPeriod), now)
		c.relays.Review(now)
	})
	share := wire.Share{ChainID: scriptedID, Limit: 0.01}
	for kind := range share.Rates {
		share.Rates[kind] = share.Limit
	}
	c.Shared([]wire.Share{share})
	return c.Relay(t.Context(), keyless, slices.Repeat([][]byte{{1}}, 50), false).Withheld
}
