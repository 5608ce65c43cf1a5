package endpoint

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestAReadOfABlockThatMostHaveLeftWaitsForNoOther(t *testing.T) {
	r := newRig(t, &node{trip: 30 * ms}, &node{trip: 70 * ms}, &node{trip: 150 * ms})
	orphan := block(r.head.Number - 1).BlockRef
	orphan.Hash[9], r.nodes[0].trip = 1, 2*time.Second
	began, part := r.now, r.Read(Watch, orphan, []chain.Query{probe}, 0, r.now).Parts[0]
	for !r.step(part) {
		r.tick()
	}
	if took := r.now.Sub(began); took > time.Second {
		t.Errorf("it took %s", took)
	}
}
