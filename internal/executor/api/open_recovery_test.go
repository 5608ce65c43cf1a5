package api

import (
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug12ALateTryBeginsNoSecondRecovery(t *testing.T) {
	knownbug.Expect(t, 12)
	r := newRig(t, 1)
	var active atomic.Bool
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		if step := request.Recover; step.Begin != nil || step.Resume {
			active.Store(!step.Resume)
		}
		return &wire.Reply{Recovery: &wire.Recovery{Active: active.Load(), Next: wire.StepNone}}
	})
	var last *client.Try
	must.Get(r.watchedClient(func(try *client.Try) { last = try }).BeginRecovery(t.Context()))
	must.Get(r.client().Resume(t.Context(), false))
	if r.send(r.request(last.Method+" "+last.Path, string(last.Body))); active.Load() {
		t.Error("a try that arrived after the resume began a recovery")
	}
}
