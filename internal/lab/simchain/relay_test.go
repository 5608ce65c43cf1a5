package simchain_test

import (
	"math/big"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestARelayHidesDropsAndCancels(t *testing.T) {
	r := newRig(t, gethLike, func(cfg *simchain.Config) { *cfg = cfg.WithRelay() })
	relay := r.dial(r.status().Endpoints[2].URL)
	_, err := relay.BlockNumber(t.Context())
	r.refused(err, "does not exist")

	r.ok(relay.SendTransaction(t.Context(), r.tx(alice, 0)))
	same(t, "pending nonces", r.pendingNonce(alice)+must.Get(relay.PendingNonceAt(t.Context(), alice.address)), 0)
	r.ok(relay.SendTransaction(t.Context(), r.tx(alice, 1, to(&perps.Address), data([]byte{1, 2, 3, 4}), gas(100_000))))
	r.mine(1)
	same(t, "nonce, with a call that reverts", r.nonce(alice), 1)
	same(t, "waiting", r.status().Pending, 0)

	noop := r.tx(alice, 1, to(&alice.address), data(nil), value(new(big.Int)))
	r.ok(relay.SendTransaction(t.Context(), r.tx(alice, 1)))
	r.ok(relay.SendTransaction(t.Context(), noop))
	r.mine(1)
	same(t, "nonce, after a cancellation", r.nonce(alice), 1)
	r.ok(r.try(noop))
	r.mine(1)
	same(t, "nonce, after a public no-op", r.nonce(alice), 2)
}
