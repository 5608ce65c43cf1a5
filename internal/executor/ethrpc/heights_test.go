package ethrpc

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
)

func TestACheckAsksForAHeightOnceAndOutlivesItsRefusal(t *testing.T) {
	const maxAge = time.Hour
	for name, c := range map[string]struct {
		status int
		reply  string
		good   bool
	}{
		"given":     {reply: `"result":"0x7"`, good: true},
		"cached":    {reply: `"result":"0x6"`},
		"unknown":   {reply: `"result":"0x8"`, good: true},
		"null":      {reply: `"result":null`},
		"refused":   {reply: `"error":{"code":-32601,"message":"no such method"}`},
		"forbidden": {status: http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Int32
			s := &script{
				reply: func(call scriptedCall) string {
					if call.Method == "eth_blockNumber" {
						return c.reply
					}
					return `"result":"0x5"`
				},
				intercept: func(w http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
					if calls[0].Method != "eth_blockNumber" {
						return false
					}
					if asked.Add(1); c.status != 0 {
						w.WriteHeader(c.status)
					}
					return c.status != 0
				},
			}
			r := startScripted(t, s)
			s.head.Store(7)
			head := r.headAt(t, 7)
			var heights *endpoint.Heights
			began := time.Now()
			r.locked(func(now time.Time) {
				r.set.Subscribed(r.remotes[0].Endpoint, true)
				r.set.Served(maxAge, now)
				heights = r.set.Heights(maxAge, now)
			})
			for range 2 {
				requireAnswered(t, r.Check(WithHeights(t.Context(), heights), head.BlockRef, nonceQueries(3), maxAge))
			}
			r.locked(func(now time.Time) {
				r.set.Subscribed(r.remotes[0].Endpoint, true)
				r.set.Served(maxAge, now)
				if goesOn := r.set.Heights(maxAge, began) != nil; goesOn != c.good || asked.Load() != 1 {
					t.Errorf("it was asked %d times, and will be again: %t", asked.Load(), goesOn)
				}
			})
		})
	}
}
