package api

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAnExecutorWithOddTokensRefusesNoTokenForGood(t *testing.T) {
	r := newRig(t, 1)
	node := r.deps.Node
	eventually(t, "the tokens are read", func() bool { return node.TokensDigest.Load() != 0 })
	own := node.TokensDigest.Load()
	for odd, want := range map[uint64]string{own + 2: client.CodeUnauthorized, own: client.CodeUnavailable} {
		node.Heard(0, &wire.Standing{Placement: node.Configuration(0).Placement, Parts: node.Configuration(0).Parts, OddTokens: []uint64{odd}})
		request := r.request("POST /v1/orders", orderJSON("k"))
		request.Header.Set("Authorization", "Bearer newer")
		if got := as[client.Problem](t, r.send(request)); got.Code != want {
			t.Errorf("got %+v, want %s", got, want)
		}
		r.expect("POST /v1/orders", orderJSON("k"), 202, "")
	}
}

func TestAnExecutorThatHearsNoLeaderRefusesNoTokenForGood(t *testing.T) {
	r := newRig(t, 1)
	r.stopShard[0]()
	eventually(t, "the leader is gone", func() bool { return r.deps.Store.Ready() != nil })
	request := r.request("POST /v1/orders", orderJSON("k"))
	request.Header.Set("Authorization", "Bearer newer")
	if got := as[client.Problem](t, r.send(request)); got.Code != client.CodeUnavailable {
		t.Errorf("got %+v", got)
	}
}
