package api

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestANewFieldReachesNoStoreUntilTheVersionHasIt(t *testing.T) {
	r := newRig(t, 1)
	var version, asked atomic.Uint32
	version.Store(3)
	lookups := map[string]wire.Status{"new": wire.Forbidden, "saved": wire.AlreadySaved, "lost": wire.Recovering}
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if request.Overview {
			asked.Add(1)
			return &wire.Reply{Overview: &wire.Overview{Versions: wire.Versions{Cluster: uint8(version.Load())}}}
		}
		reply, sent := acceptAll(shard, request), request.Submit[0]
		if sent.Spec.Priority != order.Normal && version.Load() < 4 {
			t.Errorf("version 3 was sent %+v", sent.Spec)
		}
		if sent.Refused {
			reply.Results[0].Status = lookups[sent.Spec.Key]
		}
		return reply
	})
	const urgent = `"priority":"urgent"`
	r.expect("POST /v1/orders", orderJSON("new", `"priority":"normal"`, `"rearm":0`), http.StatusAccepted, "")
	refused := r.expect("POST /v1/orders", orderJSON("new", urgent), http.StatusUnprocessableEntity, client.CodeNeedsUpgrade)
	if refused.problem.Field != "priority" || !strings.Contains(refused.problem.Detail, "kestrel upgrade") {
		t.Errorf("the refusal is %s", refused.body)
	}
	r.expect("POST /v1/orders", orderJSON("saved", urgent), http.StatusConflict, client.CodeConflict)
	r.expect("POST /v1/orders", orderJSON("lost", urgent), http.StatusGatewayTimeout, client.CodeRecovering)

	version.Store(4)
	asked.Store(0)
	for range 2 {
		if got := as[client.Order](t, r.expect("POST /v1/orders", orderJSON("new", urgent), http.StatusAccepted, "")); got.Priority != client.Urgent {
			t.Errorf("the saved order is %+v", got)
		}
	}
	if asked.Load() != 1 {
		t.Errorf("the version was asked for %d times", asked.Load())
	}
}
