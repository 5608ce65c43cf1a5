package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	work "github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bugs 485 and 519.
func TestATimeToDrainIsShownOnlyIfItHoldsWhetherOrNotShardsShareALimit(t *testing.T) {
	// A shard has so many orders, promises so many seconds, and has lately signed so many a second.
	type shard struct{ orders, seconds, signed int }
	for name, c := range map[string]struct {
		shards []shard
		quota  bool
		want   int64
	}{
		"an even pace":                      {[]shard{{1000, 100, 10}, {900, 90, 10}}, true, 100},
		"an uneven pace":                    {[]shard{{900, 300, 3}, {380, 20, 19}}, true, 0},
		"one that may share a key store":    {[]shard{{900, 300, 3}, {380, 20, 19}}, false, 0},
		"the quicker has just finished":     {[]shard{{860, 398, 2}, {0, 0, 18}}, true, 0},
		"the slower has learnt its pace":    {[]shard{{400, 24, 20}, {0, 0, 0}}, true, 24},
		"one was busy, and shares no quota": {[]shard{{1000, 100, 500}, {0, 0, 500}}, false, 100},
		"a long queue has no time":          {[]shard{{100, 10, 10}, {1000, 0, 0}}, false, 0},
		"a few orders have none":            {[]shard{{1000, 100, 10}, {5, 0, 0}}, true, 100},
		"one shard":                         {[]shard{{1000, 100, 500}}, true, 100},
		"held, at an uneven pace":           {[]shard{{900, 300, 3}, {380, 22, 17}}, true, 64},
		"held, as the quicker finishes":     {[]shard{{860, 398, 2}, {0, 0, 18}}, true, 43},
		"held, beside a paused shard":       {[]shard{{400, 20, 20}, {1000, 0, 0}}, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, len(c.shards))
			r.play(func(number int, _ *wire.Request) *wire.Reply {
				o, s := overviewOf(number), c.shards[number]
				o.Chains[0].Queue = wire.QueueView{Orders: [3]int{order.Normal: s.orders}, Drain: time.Duration(s.seconds) * time.Second}
				// The backlog began 10 s ago.
				o.Chains[0].Queue.Signed, o.Chains[0].Queue.Backlog = append(slices.Repeat([]int{s.signed}, 10), 0, 0, 0), time.Duration(min(s.orders, 10))*time.Second
				if c.quota {
					o.Chains[0].Quotas = []wire.QuotaView{{Limit: 150}}
					o.Chains[0].Quotas[0].Held[work.Check] = strings.HasPrefix(name, "held")
				}
				return &wire.Reply{Overview: o}
			})
			if got := as[client.Status](t, r.expect("GET /v1/status", "", 200, "")).Chains[0].Queue.DrainMS; got != 1000*c.want {
				t.Errorf("got %d ms, want %d s", got, c.want)
			}
		})
	}
}
