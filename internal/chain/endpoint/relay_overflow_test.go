package endpoint

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Bug 986.
func TestARepeatWaitsForTheQuotaOfTheRelayThatItWasMovedTo(t *testing.T) {
	relays, swallower, sound := NewRelays(), &Endpoint{Place: 0}, &Endpoint{Place: 1}
	relays.Configure(chain.Profile{BlockTime: time.Second}, []*Endpoint{swallower, sound})
	signer, now := common.Address{1}, time.Unix(1e9, 0)
	send := func(nonces Span, to *Endpoint) {
		t.Helper()
		if e := relays.Set.Route(signer, nonces, false, nil, now); e != to {
			t.Fatalf("%v go to relay %d", nonces, e.Place)
		}
		relays.Set.Sent(signer, to, nonces, Answered, now)
	}
	send(Span{0, 12}, swallower)
	send(Span{0, 5}, sound)
	overflows := func(nonces Span) bool { return relays.MayOverflow(signer, nonces, []*Endpoint{sound}, swallower, now) }
	if overflows(Span{5, 12}) || !overflows(Span{12, 20}) {
		t.Errorf("the repeats go back: %t, and new calls may use both: %t", overflows(Span{5, 12}), overflows(Span{12, 20}))
	}
	if now = now.Add(shutAfter); !overflows(Span{5, 12}) {
		t.Error("they wait for a relay that takes nothing")
	}
}
