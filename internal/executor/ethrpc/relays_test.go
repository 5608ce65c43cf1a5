package ethrpc

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain"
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
