package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// slowRig is a world whose reads and commits each take a while.
type slowRig struct {
	*rig
	read, commit time.Duration
}

func (r *rig) after(delay time.Duration, do func()) {
	due := r.clock + delay
	var await func()
	await = func() {
		if r.clock < due {
			r.replies = append(r.replies, await)
		} else {
			do()
		}
	}
	await()
}

func (r slowRig) Read(id uint64, at order.BlockRef, queries []chain.Query) {
	r.after(r.read, func() { r.rig.Read(id, at, queries) })
}

func (r slowRig) Sign(request *wire.Sign, again bool, except []string) bool {
	r.after(r.commit, func() { r.rig.Sign(request, again, except) })
	return true
}

func TestACallFirstGoesOutWithinMaxCheckAgeOfACheck(t *testing.T) {
	for name, c := range map[string]struct {
		maxAge, read, commit time.Duration
		checks               int
	}{
		"all is prompt":                  {500 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 1},
		"a slow commit":                  {500 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond, 2},
		"slow checks that it allows for": {3 * time.Second, 1500 * time.Millisecond, 0, 1},
	} {
		r := newRig(simulatedID)
		r.cfg.MaxCheckAge, r.world, r.mines = c.maxAge, slowRig{r, c.read, c.commit}, func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
		r.offer(1)
		for end := r.clock + 20*time.Second; r.sends == 0 && r.clock < end; {
			r.run(tick)
		}
		if r.sends == 0 || r.simulations != c.checks {
			t.Errorf("%s: %d sends after %d checks", name, r.sends, r.simulations)
		}
	}
}
