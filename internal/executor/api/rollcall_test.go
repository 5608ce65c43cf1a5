package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestNoMatchIsUniqueUntilEveryOtherTokenHasReplayed(t *testing.T) {
	r := newRig(t, 2)
	var mu sync.Mutex
	var heard [2][]string
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		mu.Lock()
		defer mu.Unlock()
		generation := uint64(7 + shard)
		if step := request.Recover; slices.Contains(step.Heard, generation) {
			heard[shard] = append(heard[shard], step.By)
		}
		return &wire.Reply{Recovery: &wire.Recovery{
			Active: true, Next: wire.StepAdopt, Generation: generation, CountsHeard: true, Heard: slices.Clone(heard[shard]), Replays: len(heard[shard]),
			Suggestions: []wire.Suggestion{{Keys: []string{"k"}, Unique: true}},
		}}
	})
	expect := func(scope tokens.Scope, unheard ...string) {
		t.Helper()
		api := must.Get(client.New(client.Config{URLs: []string{r.url}, Token: r.secrets[scope]}))
		if got := must.Get(api.Recovery(t.Context())).Unheard; !slices.Equal(got, unheard) {
			t.Errorf("%q are unheard, want %q", got, unheard)
		}
		if tx := must.Get(api.OutsideOnceHeard(t.Context(), "", 1)).Transactions[0]; tx.Unique != (unheard == nil) || tx.Unreplayed == tx.Unique {
			t.Errorf("with %q unheard, it suggests %+v", unheard, tx)
		}
		if tx := must.Get(api.OutsideAsIfHeard(t.Context(), "")).Transactions[0]; !tx.Unique {
			t.Errorf("with the risk accepted, it suggests %+v", tx)
		}
	}
	expect(tokens.Read, "admin-token", "submit-token")
	expect(tokens.Admin, "submit-token")

	oneShard := r.request("POST /v1/recovery/heard", `{"generations":[7]}`)
	oneShard.Header.Set("Authorization", "Bearer "+r.secrets[tokens.Submit])
	if got := r.send(oneShard); got.status != http.StatusOK {
		t.Fatalf("got %d %s", got.status, got.body)
	}
	expect(tokens.Admin, "submit-token")

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	api := must.Get(client.New(client.Config{URLs: []string{r.url}, Token: r.secrets[tokens.Submit]}))
	_, _ = api.Replay(ctx, client.History{OnHeard: stop}) // It would wait for the operator.
	expect(tokens.Admin)
}

// One of two clients with the submit token has replayed. The key that really ran may be the other's.
func TestNoMatchIsUniqueUntilTheOperatorsCountOfClientsHasReplayed(t *testing.T) {
	r := newRig(t, 1)
	r.play(func(int, *wire.Request) *wire.Reply {
		return &wire.Reply{Recovery: &wire.Recovery{
			Active: true, Next: wire.StepAdopt, CountsHeard: true, Heard: []string{"submit-token"}, Replays: 1,
			Suggestions: []wire.Suggestion{{Keys: []string{"the first client's"}, Unique: true}},
		}}
	})
	for query, unique := range map[string]bool{"": false, "?clients=2": false, "?clients=1": true} {
		if tx := as[client.OutsidePage](t, r.expect("GET /v1/recovery/transactions"+query, "", http.StatusOK, "")).Transactions[0]; tx.Unique != unique {
			t.Errorf("with %q, before the second client has replayed, it suggests %+v", query, tx)
		}
	}
}

// A program makes its client anew when it starts. Counted twice, it stands in for another that has not replayed.
func TestAClientThatRestartsAndReplaysAgainIsCountedOnce(t *testing.T) {
	r := newRig(t, 1)
	r.playLedger()
	must.Get(r.client().BeginRecovery(t.Context()))
	for range 2 {
		ctx, stop := context.WithCancel(t.Context())
		_, _ = r.client().Replay(ctx, client.History{OnHeard: stop}) // It would wait for the operator.
	}
	if got := must.Get(r.client().Recovery(t.Context())).Clients; got != 1 {
		t.Errorf("it counts %d clients", got)
	}
}

func TestEachWaitingClientOfATokenIsCountedOnce(t *testing.T) {
	r := newRig(t, 1)
	r.playLedger()
	first, second := r.client(), r.client()
	must.Get(first.BeginRecovery(t.Context()))
	ctx, stop := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer stop()
	for i, api := range []*client.Client{first, first, second} {
		heard := make(chan struct{})
		waiting.Go(func() { _, _ = api.Replay(ctx, client.History{OnHeard: func() { close(heard) }}) })
		<-heard
		got := 0
		for deadline := time.Now().Add(time.Minute); got < max(i, 1) && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			got = must.Get(api.Recovery(ctx)).Clients
		}
		if got != max(i, 1) {
			t.Errorf("after replay %d it counts %d clients", i+1, got)
		}
	}
}

func TestAReplayFromBeforeAnUpgradeIsHeardAfterIt(t *testing.T) {
	r := newRig(t, 2)
	var raised, heard [2]atomic.Bool
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		view := &wire.Recovery{Active: true, Generation: 7, CountsHeard: raised[shard].Load()}
		if view.CountsHeard && request.Recover.Heard != nil {
			heard[shard].Store(true)
		}
		return &wire.Reply{Recovery: view}
	})
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer stop()
	waiting.Go(func() { _, _ = r.client().Replay(ctx, client.History{OnHeard: func() { raised[0].Store(true) }}) })
	for shard := range heard {
		for ; !heard[shard].Load(); time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("shard %d never hears it", shard)
			}
		}
		raised[1].Store(true)
	}
}
