package ethrpc

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
)

const heightsAge = time.Hour

// heightsOf is Heights for a busy executor whose one endpoint seems to push its heads.
func heightsOf(c *Client, at time.Time) (heights *endpoint.Heights) {
	c.locked(func(time.Time) {
		c.set.Subscribed(c.remotes[0].Endpoint, true)
		c.set.Served(heightsAge, at)
		heights = c.set.Heights(heightsAge, at)
	})
	return heights
}

func TestACheckFindsABlockThatAGatewayHasNeitherPushedNorCounted(t *testing.T) {
	var asked atomic.Int32
	s := &script{
		reply: func(scriptedCall) string { return `"result":"0x7"` }, // So it answers eth_blockNumber too.
		intercept: func(_ http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
			if calls[0].polls() {
				asked.Add(1)
			}
			return false
		},
	}
	r := startScripted(t, s)
	s.head.Store(7)
	head, heights := r.headAt(t, 7), heightsOf(r.Client, time.Now())
	s.head.Store(8)
	for range 2 {
		requireAnswered(t, r.Check(WithHeights(t.Context(), heights), head.BlockRef, nonceQueries(3), heightsAge))
	}
	r.locked(func(now time.Time) {
		if served, settled := heights.Served(now); !settled || served.Block != 8 || asked.Load() != 1 {
			t.Errorf("asked %d times, it gives %+v and %t", asked.Load(), served, settled)
		}
	})
}

func TestACheckOutlivesTheRefusalOfItsHead(t *testing.T) {
	s := &script{
		reply: func(scriptedCall) string { return `"result":"0x5"` },
		intercept: func(w http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
			if calls[0].polls() {
				w.WriteHeader(http.StatusForbidden)
			}
			return calls[0].polls()
		},
	}
	r, began := startScripted(t, s), time.Now()
	s.head.Store(7)
	head, heights := r.headAt(t, 7), heightsOf(r.Client, began)
	requireAnswered(t, r.Check(WithHeights(t.Context(), heights), head.BlockRef, nonceQueries(3), heightsAge))
	var settled bool
	r.locked(func(now time.Time) { _, settled = heights.Served(now) })
	if goesOn := heightsOf(r.Client, began) != nil; settled || goesOn {
		t.Errorf("settled is %t, and it will be asked again: %t", settled, goesOn)
	}
}
