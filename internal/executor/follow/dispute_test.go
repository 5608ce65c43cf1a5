package follow_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Bug 1060.
func TestTriggersOnWhichEndpointsDifferStayInOneRead(t *testing.T) {
	r := newBookRig(t, 1, 200)
	near := r.rest(firstPrice-1, 1)
	r.run(time.Second)
	r.spoil = func(_ int, _ *chain.Query, a *chain.Answer) { *a = chain.Answer{Disputed: true} }
	if r.run(time.Second); len(r.seen.Unreadable) != len(r.positions) {
		t.Errorf("%d are shown as unreadable", len(r.seen.Unreadable))
	}
	reads := 0
	r.spoil, r.mayRead, near.loss = func(int, *chain.Query, *chain.Answer) {}, func() bool { reads++; return true }, 1
	if r.allFireWithin(passTime); reads != 1 {
		t.Errorf("the next block took %d reads", reads)
	}
}
