package bench

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// outage is how long a failure lasts. It is well over the longest wait allowed, so undoing it rescues nothing.
const outage = 3 * time.Second

// victim is a kind of thing that can fail.
type victim struct {
	name string
	// pick returns the node. It is nil for RPC endpoints.
	pick func(context.Context, *run, *client.Status) (string, error)
	// elects and moves mean that losing it calls for an election, or for leases to move.
	elects, moves bool
	// limitMillis is the longest wait that losing it may cause on a chain with room.
	limitMillis float64
}

func (v victim) failsOver() []goal { return []goal{atMost("ready_max_ms", v.limitMillis)} }

var (
	holder   = victim{name: "lane-holder", pick: pickHolder, moves: true, limitMillis: 150}
	tracker  = victim{name: "chain-follower", pick: pickChainFollower, moves: true, limitMillis: 150}
	signer   = victim{name: "signer", pick: pickSigner, limitMillis: 150}
	leader   = victim{name: "store-leader", pick: pickLeader, elects: true, limitMillis: 350}
	follower = victim{name: "store-follower", pick: pickFollower, limitMillis: 150}
	endpoint = victim{name: "rpc-endpoint", limitMillis: 350}
)

// harm is a way to fail. Without an endpoint fault of its own, it treats endpoints as nodes.
type harm struct {
	name     string
	do, undo func(s *site, name string) error
	endpoint simchain.EndpointFaults
}

var (
	killed = harm{
		name: "killed", endpoint: simchain.EndpointFaults{Down: true},
		do:   func(s *site, name string) error { return s.local.Kill(name) },
		undo: func(s *site, name string) error { return s.local.Restart(name) },
	}
	paused = harm{
		name: "paused", endpoint: simchain.EndpointFaults{Paused: true},
		do:   func(s *site, name string) error { return s.local.Pause(name) },
		undo: func(s *site, name string) error { return s.local.Resume(name) },
	}
	cutOff = harm{
		name: "cut-off",
		do:   func(s *site, name string) error { s.network.Isolate(name); return nil },
		undo: func(s *site, _ string) error { s.network.Heal(); return nil },
	}
)

// failures returns an episode for every victim and each of the harms.
func failures(goals func(victim) []goal, harms ...harm) (episodes []episode) {
	for _, v := range []victim{holder, tracker, signer, leader, follower, endpoint} {
		for _, h := range harms {
			episodes = append(episodes, failure(v, h, outage, goals(v)...))
		}
	}
	return episodes
}

// partialCuts returns an episode for each way in which the leader or a holder loses its links to one role, or one direction of them.
func partialCuts(goals []goal) (episodes []episode) {
	for _, c := range []struct {
		victim
		role string
	}{
		{leader, devnet.RoleSigner}, {leader, devnet.RoleExecutor}, {leader, devnet.RoleStore},
		{holder, devnet.RoleSigner}, {holder, devnet.RoleStore}, {holder, devnet.RoleChain},
	} {
		for _, way := range []string{"loses", "unheard-by", "deaf-to"} {
			cut := func(s *site, name string) error {
				for _, peer := range s.peers(c.role) {
					if way != "deaf-to" {
						s.network.Cut(name, peer)
					}
					if way != "unheard-by" {
						s.network.Cut(peer, name)
					}
				}
				return nil
			}
			episodes = append(episodes, failure(c.victim, harm{name: way + "-" + c.role + "s", do: cut, undo: cutOff.undo}, outage, goals...))
		}
	}
	return episodes
}

// peers returns the names under which a role is dialled.
func (s *site) peers(role string) (names []string) {
	if role != devnet.RoleChain {
		return s.local.Names(role)
	}
	for _, c := range s.info.Chains {
		for i := range c.RPC {
			names = append(names, devnet.Endpoint(c.ChainID, i))
		}
	}
	return names
}

func failure(v victim, h harm, lasting time.Duration, goals ...goal) episode {
	play := func(ctx context.Context, r *run, part *Part) error {
		part.began = r.watch.sampleUntil(ctx, answered)
		names, do, undo, err := r.aim(ctx, v, h)
		if err != nil {
			return err
		}
		part.elects, part.moves, part.lags = v.elects, v.moves, v.pick == nil
		undone := r.begin(part, strings.Join(names, ", "), false)
		if err := errors.Join(do(), load.Sleep(ctx, lasting), undo()); err != nil {
			return err
		}
		part.Figures["whole_again_ms"] = timeUntil(ctx, undone(), audit.GapLimit, r.whole)
		r.watch.sampleUntil(ctx, answered)
		return nil
	}
	return episode{name: v.name + "-" + h.name, play: play, goals: goals}
}

func (r *run) aim(ctx context.Context, v victim, h harm) (names []string, do, undo func() error, err error) {
	each := func(act func(*site, string) error) func() error {
		return func() (err error) {
			for _, name := range names {
				err = errors.Join(err, act(r.site, name))
			}
			return err
		}
	}
	if v.pick != nil {
		name, err := r.pickNode(ctx, v)
		names = []string{name}
		return names, each(h.do), each(h.undo), err
	}
	// The chains are independent, so failing one endpoint of each at once shows the worst of them.
	busiest, err := r.busiestEndpoints(ctx)
	for i, index := range busiest {
		names = append(names, devnet.Endpoint(r.info.Chains[i].ChainID, index))
	}
	if h.endpoint == (simchain.EndpointFaults{}) {
		return names, each(h.do), each(h.undo), err
	}
	do = func() (err error) {
		for i, index := range busiest {
			err = errors.Join(err, r.controls[i].SetEndpointFaults(ctx, index, h.endpoint))
		}
		return err
	}
	return names, do, func() error { return r.heal(context.WithoutCancel(ctx)) }, err
}

func (r *run) pickNode(ctx context.Context, v victim) (string, error) {
	if r.local == nil {
		return "", errNotLocal
	}
	status, err := ask(ctx, r.probe.Status)
	if err != nil {
		return "", err
	}
	name, err := v.pick(ctx, r, status)
	if err == nil && name == "" {
		err = errors.New("the cluster has no " + v.name)
	}
	return name, err
}

// highest returns the key with the highest score, and the first of equals.
func highest[K cmp.Ordered, V cmp.Ordered](scores map[K]V) (best K) {
	if len(scores) == 0 {
		return best
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(scores)), func(a, b K) int { return cmp.Compare(scores[a], scores[b]) })
}

// laneTraffic returns each lane with the nonces that it used in a moment.
func (r *run) laneTraffic(ctx context.Context) ([]client.Lane, []uint64, error) {
	before, err := ask(ctx, r.probe.Lanes)
	if err = cmp.Or(err, load.Sleep(ctx, trafficSpan)); err != nil {
		return nil, nil, err
	}
	lanes, err := ask(ctx, r.probe.Lanes)
	used := make([]uint64, len(lanes))
	for i := range min(len(lanes), len(before)) {
		used[i] = lanes[i].NextNonce - before[i].NextNonce
	}
	return lanes, used, err
}

const trafficSpan = 300 * time.Millisecond

// pickHolder prefers the busiest executor that follows no chain, since that is a case of its own.
func pickHolder(ctx context.Context, r *run, status *client.Status) (string, error) {
	lanes, used, err := r.laneTraffic(ctx)
	scores := map[string]float64{}
	for i, lane := range lanes {
		weight := 1.0
		if slices.ContainsFunc(status.Chains, func(c client.Chain) bool { return slices.Contains(c.Followers, lane.Holder) }) {
			weight = 1e-6
		}
		scores[lane.Holder] += weight * float64(used[i]+1)
	}
	return highest(scores), err
}

func pickChainFollower(_ context.Context, _ *run, status *client.Status) (string, error) {
	scores := map[string]int{}
	for _, chain := range status.Chains {
		for _, name := range chain.Followers {
			scores[name]++
		}
	}
	return highest(scores), nil
}

// pickSigner takes the one that worked hardest lately.
func pickSigner(_ context.Context, r *run, _ *client.Status) (string, error) {
	samples := r.watch.between(time.Now().Add(-2*samplePeriod), time.Now())
	scores := map[string]float64{}
	for name, u := range samples[len(samples)-1].usage {
		if u.role == devnet.RoleSigner {
			scores[name] = u.cpuSeconds - samples[0].usage[name].cpuSeconds
		}
	}
	return highest(scores), nil
}

func pickLeader(_ context.Context, _ *run, status *client.Status) (string, error) {
	return status.Shards[0].Leader, nil
}

// pickFollower takes the most advanced, which commits are waiting for.
func pickFollower(_ context.Context, _ *run, status *client.Status) (string, error) {
	scores := map[string]uint64{}
	for _, store := range status.Shards[0].Stores {
		scores[store.Name] = store.Match
	}
	delete(scores, status.Shards[0].Leader)
	return highest(scores), nil
}

// busiestEndpoints returns, for each chain, the endpoint that is getting the most requests.
func (r *run) busiestEndpoints(ctx context.Context) (busiest []int, err error) {
	err = r.everyChain(func(c *simchain.Control) error {
		before, err := c.Status(ctx)
		if err = cmp.Or(err, load.Sleep(ctx, trafficSpan/3)); err != nil {
			return err
		}
		now, err := c.Status(ctx)
		scores := map[int]uint64{}
		for i, e := range now.Endpoints {
			scores[i] = e.Requests - before.Endpoints[i].Requests
		}
		busiest = append(busiest, highest(scores))
		return err
	})
	return busiest, err
}

// pendingOrders counts those that wait in the pools. A pool does not know a carrier's members, so under a guard the stores count them.
func (r *run) pendingOrders(ctx context.Context) (pending int, err error) {
	if r.Layout.Guard {
		status, err := r.probe.Status(ctx)
		if err != nil {
			return 0, err
		}
		return int(status.Counts.Sent), nil
	}
	err = r.everyChain(func(c *simchain.Control) error {
		status, err := c.Status(ctx)
		pending += status.Pending
		return err
	})
	return pending, err
}

// restartExecutors kills them all once r.Orders orders wait in the pools, and starts them again.
func restartExecutors(ctx context.Context, r *run, part *Part) error {
	if r.local == nil {
		return errNotLocal
	}
	undone := r.begin(part, "inclusion halted, then every executor", true)
	if err := r.setFaults(ctx, simchain.Faults{HaltInclusion: true}); err != nil {
		return err
	}
	if err := r.burst(ctx); err != nil {
		return err
	}
	var pending int
	await(ctx, askLimit, func(ctx context.Context) bool {
		var err error
		pending, err = r.pendingOrders(ctx)
		return err == nil && pending >= r.Orders
	})
	journaled, err := ask(ctx, r.probe.Lanes)
	executors, died := r.local.Names(devnet.RoleExecutor), time.Now()
	if err = cmp.Or(err, r.local.Kill(executors...), r.heal(ctx)); err != nil {
		return err
	}
	started := undone()
	if err := r.local.Restart(executors...); err != nil {
		return err
	}
	part.moves, part.Figures["pending"] = true, float64(pending)
	part.goals = append(slices.Clone(part.goals), atLeast("pending", float64(r.Orders)))
	part.Figures["reconciled_ms"] = timeUntil(ctx, started, audit.GapLimit, func(ctx context.Context) bool {
		lanes, err := r.probe.Lanes(ctx)
		return err == nil && slices.EqualFunc(lanes, journaled, func(now, then client.Lane) bool {
			return now.Health == client.Healthy && now.MinedNonce >= then.NextNonce
		})
	})
	part.measure = func(r *run, figures Figures) {
		fresh := r.orders().between(died, part.to).waitsFrom(timed, func(o *audit.Order) int64 { return max(o.Meant, started.UnixNano()) })
		figures["new_orders_ready_ms"] = fresh.ReadyMax
	}
	return nil
}
