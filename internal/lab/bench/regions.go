package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// clientRegion is where the load comes from. It goes on when the nodes there are lost.
const clientRegion = 1

// roundTrips are those between the regions, in milliseconds. Each region has its chains' endpoints next door.
var roundTrips = [regions][regions]int{{0, 20, 80}, {20, 0, 60}, {80, 60, 0}}

// nearest has, for each region, the one that its commits wait for.
var nearest = [regions]int{1, 0, 1}

var regionsCase = benchCase{name: "regions", title: "Nodes in three regions, one of which is lost at the peak", scenarios: one(scenario{
	plan: func(p *plan) {
		p.routed, p.leastTurn, p.Seconds = true, 8*time.Second, 12*len(p.episodes)
		p.mix[load.Urgent] = urgentShare
		p.changed = append(p.changed, "regions are 20, 60 and 80 ms apart")
	},
	prepare: spreadOut,
	episodes: []episode{
		regionLoss("nearest-region-lost", func(leaders int) int { return nearest[leaders] }),
		regionLoss("leaders-region-lost", func(leaders int) int { return leaders }),
	},
	goals: []goal{atMost("never_ready", 0)},
})}

// placement gives each role's nodes to the regions in turn.
func (s *site) placement() map[string]int {
	places := map[string]int{}
	for _, role := range kestrelRoles {
		for i, name := range s.local.Names(role) {
			places[name] = i % regions
		}
	}
	return places
}

func spreadOut(ctx context.Context, r *run) (measure, error) {
	places := r.placement()
	places[clientName] = clientRegion
	for a, here := range places {
		for b, there := range places {
			r.network.Separate(a, b, time.Duration(roundTrips[here][there])*time.Millisecond)
		}
	}
	r.settle(ctx)
	return nil, nil
}

// regionLoss kills the nodes of the region that pick makes of the leader's. Nobody is told, not even by a closed connection.
func regionLoss(name string, pick func(leaders int) int) episode {
	play := func(ctx context.Context, r *run, part *Part) error {
		leading, err := r.pickNode(ctx, leader)
		if err != nil {
			return err
		}
		places := r.placement()
		region := pick(places[leading])
		var lost []string
		for node, place := range places {
			if place == region {
				lost = append(lost, node)
			}
		}
		part.elects, part.moves = region == places[leading], true
		undone := r.begin(part, fmt.Sprintf("the %d nodes of region %d, with the leader in %d", len(lost), region+1, places[leading]+1), false)
		for _, node := range lost {
			r.network.Isolate(node)
		}
		err = errors.Join(r.local.Kill(lost...), load.Sleep(ctx, outage))
		r.network.Heal()
		if err := errors.Join(err, r.local.Restart(lost...)); err != nil {
			return err
		}
		part.Figures["whole_again_ms"] = timeUntil(ctx, undone(), audit.GapLimit, r.whole)
		part.measure = func(r *run, figures Figures) {
			all, isUrgent := r.orders().between(part.from, part.to), func(o *audit.Order) bool { return load.KindOf(o.Key) == load.Urgent }
			accepted := all.values(func(o *audit.Order) (float64, bool) { return waited(o, o.Meant, o.Accepted), isUrgent(o) })
			figures["urgent_accept_max_ms"] = percentile(accepted, 100)
			urgent := all.waits(isUrgent)
			figures["urgent_orders"], figures["urgent_ready_p50_ms"], figures["urgent_ready_max_ms"] = float64(urgent.Orders), urgent.ReadyP50, urgent.ReadyMax
		}
		return nil
	}
	return episode{name: name, play: play, goals: []goal{atLeast("urgent_orders", 1), atMost("urgent_ready_max_ms", 1500)}}
}
