package ethrpc

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

func TestAReadThatIsAwaitedOutlastsABurstOfRefusals(t *testing.T) {
	var requests atomic.Int64
	c := startScripted(t, &script{
		reply: func(scriptedCall) string { return `"result":"0x7"` },
		intercept: func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) bool {
			refused := requests.Add(1) <= maxRationed+1
			if refused {
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return refused
		},
	})
	if a := c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Balance, From: testSigner}})[0]; a.Status != chain.Answered {
		t.Errorf("%+v", a)
	}
}

func TestARepairsConfirmationDoesNotWaitItsTurnBehindALimit(t *testing.T) {
	c := startScripted(t, &script{reply: func(scriptedCall) string { return `"result":"0x7"` }})
	c.SetPlans(map[int]quota.Plan{0: {PerSecond: 400}})
	eventually(t, "the limit holds", c.holds(0, func(e *remote) bool { return e.Budget.Limited() }))
	c.bulk <- struct{}{}
	ctx, cancel := context.WithTimeout(quota.With(t.Context(), quota.Send), time.Minute)
	defer cancel()
	if a := c.Confirm(ctx, genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0]; a.Status != chain.Answered {
		t.Errorf("%+v", a)
	}
}

func TestSimulationsThatConfirmGoInPartsBehindALimit(t *testing.T) {
	s := &script{reply: func(call scriptedCall) string {
		var message struct{ Gas json.RawMessage }
		_ = json.Unmarshal(call.Params[0], &message) // An empty result fails the test.
		return `"result":` + string(message.Gas)
	}}
	c := startScripted(t, s)
	c.SetPlans(map[int]quota.Plan{0: {PerSecond: 400}})
	eventually(t, "the limit holds", c.holds(0, func(e *remote) bool { return e.Budget.Limited() }))
	queries := make([]chain.Query, 100)
	for i := range queries {
		queries[i] = chain.Query{Kind: chain.Estimate, From: testSigner, Gas: uint64(i + 1)}
	}
	for i, a := range c.Confirm(t.Context(), genesis, queries) {
		if !a.Agreed || a.Number.Uint64() != queries[i].Gas {
			t.Fatalf("answer %d is %+v", i, a)
		}
	}
	if requests := s.requests.Load(); requests < 4 {
		t.Errorf("they took %d requests", requests)
	}
}
