package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// played is a real ledger behind a rig. It has no lanes, so a recovery can end at once.
type played struct {
	mu     sync.Mutex
	ledger *ledger.Ledger
	// beforeSubmit may take the request's place, by returning false.
	beforeSubmit func() bool
	// others plays every shard but the first.
	others func(*wire.Request) *wire.Reply
}

func (r *rig) playLedger() *played {
	p := &played{ledger: must.Get(ledger.Open(&memdisk.Disk{}, 0, 1))}
	p.apply(ledger.Op{Raise: ledger.Format})
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		p.mu.Lock()
		defer p.mu.Unlock()
		if shard > 0 {
			return p.others(request)
		}
		if step := request.Recover; step != nil {
			if p.ledger.Recovering() {
				step.Begin = nil
			}
			out, view := p.apply(ledger.Op{Recover: step}).Recovery, p.ledger.Recovery(nil)
			view.Refused, view.Released = out.Refused, out.Released
			return &wire.Reply{Recovery: view}
		}
		if p.beforeSubmit != nil && !p.beforeSubmit() {
			return &wire.Reply{Problem: wire.Busy}
		}
		op := ledger.Op{Generation: request.Generation}
		for _, submission := range request.Submit {
			op.Submit = append(op.Submit, ledger.Submission{Spec: submission.Spec})
		}
		return &wire.Reply{Results: p.apply(op).Results}
	})
	return p
}

func (p *played) apply(op ledger.Op) ledger.Outcome {
	outcomes, _ := p.ledger.Apply(p.ledger.Applied()+1, &ledger.Command{Time: 1, Ops: []ledger.Op{op}})
	return outcomes[0]
}

func (p *played) with(use func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	use()
}

// lateTry makes a call, and returns what sends its last try once more.
func (r *rig) lateTry(call func(*client.Client)) func() reply {
	var last *client.Try
	call(r.watchedClient(func(try *client.Try) { last = try }))
	return func() reply { return r.send(r.request(last.Method+" "+last.Path, string(last.Body))) }
}

func TestALateTryOfARecoverysStepDoesNothing(t *testing.T) {
	r, ctx := newRig(t, 1), t.Context()
	r.playLedger()
	api := r.client()
	expect := func(late func() reply, status, recovering, held int) {
		t.Helper()
		if got, now := late(), must.Get(api.Recovery(ctx)); got.status != status || len(now.Shards) != recovering || now.Held != held {
			t.Errorf("it got %d %s, and left %+v", got.status, got.body, now)
		}
	}
	r.expect("POST /v1/orders", orderJSON("k"), http.StatusAccepted, "")
	refused := r.lateTry(func(c *client.Client) { must.Get(c.ReleaseAll(ctx, 1)) }) // Nothing is held yet.
	begin := r.lateTry(func(c *client.Client) { must.Get(c.BeginRecovery(ctx)) })
	again := r.lateTry(func(c *client.Client) { must.Get(c.BeginRecovery(ctx)) })
	expect(begin, http.StatusOK, 1, 1)
	expect(refused, http.StatusConflict, 1, 1)
	resume := r.lateTry(func(c *client.Client) { must.Get(c.Resume(ctx, false)) })
	expect(resume, http.StatusOK, 0, 1)
	expect(begin, http.StatusConflict, 0, 1)
	expect(again, http.StatusConflict, 0, 1)
	must.Get(api.BeginRecovery(ctx))
	expect(resume, http.StatusConflict, 1, 1)
	r.expect("POST /v1/recovery/resume?position=now", "{}", http.StatusBadRequest, client.CodeInvalidField)
}

func TestWithoutAPositionARecoveryCanBeginButNotEnd(t *testing.T) {
	r := newRig(t, 1)
	r.playLedger()
	r.expect("POST /v1/orders", orderJSON("k"), http.StatusAccepted, "")
	r.expect("POST /v1/recovery/begin", "", http.StatusOK, "")
	r.expect("POST /v1/recovery/resume", "{}", http.StatusBadRequest, client.CodeMissingField)
	r.expect("POST /v1/recovery/release", `{"all":true,"accept_risk":1}`, http.StatusBadRequest, client.CodeMissingField)
	if now := must.Get(r.client().Recovery(t.Context())); len(now.Shards) != 1 || now.Held != 1 {
		t.Errorf("they left %+v", now)
	}
}

func TestAReleaseThatWasRefusedDoesNotActLater(t *testing.T) {
	r, ctx := newRig(t, 1), t.Context()
	r.playLedger()
	r.expect("POST /v1/orders", orderJSON("a"), http.StatusAccepted, "")
	r.expect("POST /v1/orders", orderJSON("b"), http.StatusAccepted, "")
	must.Get(r.client().BeginRecovery(ctx))
	late := r.lateTry(func(c *client.Client) { _, _ = c.ReleaseAll(ctx, 1) })
	r.expect("POST /v1/orders", orderJSON("a"), http.StatusOK, "")
	if got := late(); got.status != http.StatusConflict || must.Get(r.client().Recovery(ctx)).Held != 1 {
		t.Errorf("it got %d %s", got.status, got.body)
	}
}

func TestARestoreDuringAReplaysLastSubmissionGetsNoOldHistory(t *testing.T) {
	for _, resumed := range []bool{false, true} {
		r := newRig(t, 1)
		p, api := r.playLedger(), r.client()
		r.expect("POST /v1/orders", orderJSON("k"), http.StatusAccepted, "")
		must.Get(api.BeginRecovery(t.Context()))
		restore := func() bool {
			if p.apply(ledger.BeginRecovery("restored", 1, 0)); resumed { // The whole recovery passes before the next try.
				p.apply(ledger.Op{Recover: &wire.Recover{Resume: true}})
			}
			p.beforeSubmit = nil
			return false
		}
		history := client.History{Orders: []client.Request{as[client.Request](t, reply{body: []byte(orderJSON("k"))})}, OnHeard: func() {
			must.Get(api.Resume(t.Context(), false))
			p.with(func() { p.beforeSubmit = restore })
		}}
		if _, err := api.Replay(t.Context(), history); !errors.Is(err, client.ErrStaleHistory) {
			t.Errorf("got %v", err)
		}
		p.with(func() {
			if hold := p.ledger.Order("k").Hold; hold != order.InDoubt && hold != order.Unreplayed {
				t.Error("the retry vouched for an order of the old history")
			}
		})
	}
}

func TestBeginHaltsAShardWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	ctx, begun := context.WithCancelCause(t.Context())
	defer begun(nil)
	halted := errors.New("halted")
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard == 1 {
			return &wire.Reply{Problem: wire.Busy}
		} else if request.Recover.Begin != nil {
			begun(halted)
		}
		return &wire.Reply{Recovery: &wire.Recovery{At: new(wire.RecoveryPosition)}}
	})
	if _, err := r.client().BeginRecovery(ctx); !errors.Is(context.Cause(ctx), halted) {
		t.Errorf("shard 0 was not told: %v", err)
	}
}

func TestALateBeginThatWasSentWhileAShardWasDownHaltsNothingThatWasResumed(t *testing.T) {
	r := newRig(t, 2)
	p := r.playLedger()
	var back, told atomic.Bool
	p.with(func() {
		p.others = func(request *wire.Request) *wire.Reply {
			if !back.Load() {
				return &wire.Reply{Problem: wire.Busy}
			}
			told.Store(told.Load() || request.Recover.Begin != nil)
			return &wire.Reply{Recovery: &wire.Recovery{Next: wire.StepNone, At: new(wire.RecoveryPosition)}}
		}
	})
	var first *client.Try
	must.Get(r.watchedClient(func(try *client.Try) {
		if try.Method == http.MethodPost && !back.Swap(true) {
			first = try
		}
	}).BeginRecovery(t.Context()))
	r.expect("POST "+strings.Replace(first.Path, "begin", "resume", 1), "{}", http.StatusBadRequest, client.CodeInvalidField)
	must.Get(r.client().Resume(t.Context(), false))
	r.send(r.request("POST "+first.Path, ""))
	if now := must.Get(r.client().Recovery(t.Context())); len(now.Shards) > 0 || !told.Load() {
		t.Errorf("shard 1 was told: %t; the late try left %+v", told.Load(), now)
	}
}

// Were the older one saved first, it could expire or run, and the newer would come too late.
func TestAReplayGivesEachKeysNewestRevisionFirst(t *testing.T) {
	r := newRig(t, 1)
	p := r.playLedger()
	var history client.History
	for i, key := range []string{"k", "other", "k", "k"} {
		history.Orders = append(history.Orders, as[client.Request](t, reply{body: []byte(orderJSON(key))}))
		history.Orders[i].Revision = uint64(i)
	}
	statuses := convertEach(must.Get(r.client().Replay(t.Context(), history)), func(result *client.Result) int { return result.Status })
	if !slices.Equal(statuses, []int{http.StatusConflict, http.StatusAccepted, http.StatusConflict, http.StatusAccepted}) {
		t.Errorf("got %v", statuses)
	}
	p.with(func() {
		if p.ledger.Order("k").ID > p.ledger.Order("other").ID {
			t.Error("the revised order has lost its age")
		}
	})
}

func TestAResumeInTheMiddleOfAReplayKeepsItsOrder(t *testing.T) {
	r := newRig(t, 1)
	p := r.playLedger()
	must.Get(r.client().BeginRecovery(t.Context()))
	var history client.History
	keys := numbered("k", maxBatch+1)
	for _, key := range keys {
		history.Orders = append(history.Orders, as[client.Request](t, reply{body: []byte(orderJSON(key))}))
	}
	p.with(func() {
		p.beforeSubmit = func() bool {
			if p.ledger.Keys() >= maxBatch {
				p.apply(ledger.Op{Recover: &wire.Recover{Resume: true}})
			}
			return true
		}
	})
	must.Get(r.client().Replay(t.Context(), history))
	p.with(func() {
		if p.ledger.Order(keys[0]).ID > p.ledger.Order(keys[maxBatch]).ID {
			t.Error("the youngest order was saved before the oldest")
		}
	})
}
