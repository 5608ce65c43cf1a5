package bench

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// upsetPeriod is the time between kills while a store copies.
	upsetPeriod = 10 * time.Second
	// settledWithin is how many seconds of the load may wait for finality once a stall is over.
	settledWithin = 5
	// afterStall covers the checkpoints that write what a stall's end changed.
	afterStall = 15 * time.Second
)

var sendsStateOnce = []goal{atMost("caught_up_ms", millis(overtime)), atLeast("sent_share", 0.8), atMost("sent_share", 1.1)}

var historyCases = []benchCase{
	{name: "H1", title: "A store with 100 million keys is away for 30 minutes of steady load", scenarios: one(scenario{
		plan: func(p *plan) { fullStores(p); p.Seconds = 1800 }, goals: []goal{keptPace, smallStores},
		episodes: []episode{{name: "store-away", play: stayAway, atOnce: true, goals: []goal{atMost("caught_up_ms", millis(overtime)), atMost("copies", 0)}}},
	})},
	{name: "H2", title: "An empty store copies 100 million keys, and a store is killed every 10 s", scenarios: []scenario{
		{
			name: "elections", plan: fullStores, prepare: compareTurns, goals: []goal{atMost("p99_ratio", 2)},
			episodes: []episode{
				{name: "elections-alone", play: holdElections, atOnce: true},
				{name: "elections-copying", play: copyThrough(killLeader), atOnce: true, goals: sendsStateOnce},
			},
		},
		{name: "restarts", plan: fullStores, episodes: []episode{{name: "restarts-copying", play: copyThrough(killEitherSide), goals: sendsStateOnce}}},
	}},
	{name: "H4", title: "Finality stalls over 600,000 orders, and resumes", scenarios: one(scenario{
		plan:     func(p *plan) { p.Seconds = 200 },
		episodes: []episode{{name: "finality-stalls", play: stallFinality, atOnce: true, goals: []goal{atMost("settled_ms", millis(overtime)), atMost("memory_growth", 1.1)}}},
	})},
}

// supplied is what a store's metrics say of catching up. A build that lacks one leaves it zero.
type supplied struct{ copyBytes, logBytes, keptBytes, copies float64 }

func (r *run) supplied(ctx context.Context, name string) (s supplied) {
	node, _ := r.info.Node(name)
	_ = r.scrape(ctx, node, map[string]*float64{ // A store that is down has sent nothing since it was killed.
		`kestrel_raft_catch_up_sent_bytes_total{kind="copy"}`: &s.copyBytes, `kestrel_raft_catch_up_sent_bytes_total{kind="log"}`: &s.logBytes,
		"kestrel_raft_kept_log_bytes": &s.keptBytes, `kestrel_raft_snapshots_total{result="received"}`: &s.copies,
	})
	return s
}

func (r *run) suppliedByAll(ctx context.Context) (total supplied) {
	for _, name := range r.local.Names(devnet.RoleStore) {
		s := r.supplied(ctx, name)
		total.copyBytes, total.logBytes, total.keptBytes = total.copyBytes+s.copyBytes, total.logBytes+s.logBytes, max(total.keptBytes, s.keptBytes)
	}
	return total
}

func (r *run) isReady(name string) func(context.Context) bool {
	node, _ := r.info.Node(name)
	return func(ctx context.Context) bool {
		return fetch(ctx, r.transport(), http.MethodGet, node.Ops+"/readyz", nil, func(io.Reader) error { return nil }) == nil
	}
}

func (r *run) caughtUp(name string) func(context.Context) bool {
	return func(ctx context.Context) bool { return r.isReady(name)(ctx) && r.whole(ctx) }
}

// stayAway stops a follower for the whole load. Before it returns, another restarts with all that it has kept.
func stayAway(ctx context.Context, r *run, part *Part) error {
	name, err := r.pickNode(ctx, follower)
	if err != nil {
		return err
	}
	undone := r.begin(part, name, false)
	if err := cmp.Or(r.local.Kill(name), load.Sleep(ctx, r.duration())); err != nil {
		return err
	}
	killed := time.Now()
	if err := r.restartAnother(ctx, part); err != nil {
		return err
	}
	part.Figures["kept_log_mib"] = rounded(r.suppliedByAll(ctx).keptBytes / mib)
	back := undone()
	if err := r.local.Restart(name); err != nil {
		return err
	}
	part.Figures["caught_up_ms"] = timeUntil(ctx, back, overtime, r.caughtUp(name))
	part.Figures["copies"], part.Figures["log_sent_mib"] = r.supplied(ctx, name).copies, rounded(r.suppliedByAll(ctx).logBytes/mib)
	whole := time.Now()
	part.measure = func(r *run, figures Figures) {
		figures["catching_up_mib"] = peakMiB(r.watch.between(back, whole), name)
		figures["p99_away_ms"] = r.orders().between(part.from, killed).waits(timed).ReadyP99
		figures["p99_catching_up_ms"] = r.orders().between(back, whole).waits(timed).ReadyP99
	}
	return nil
}

// restartAnother times a follower's restart, if the shard can spare a second store.
func (r *run) restartAnother(ctx context.Context, part *Part) error {
	const spareTwo = 5
	name, err := r.pickNode(ctx, follower)
	if err != nil || len(r.local.Names(devnet.RoleStore)) < spareTwo {
		return err
	}
	killed := time.Now()
	if err := cmp.Or(r.local.Kill(name), r.local.Restart(name)); err != nil {
		return err
	}
	part.Figures["other_restart_ms"] = timeUntil(ctx, killed, overtime, r.isReady(name))
	return nil
}

// target picks the store to kill in a round, while one copies.
type target func(ctx context.Context, r *run, copier string, round int) (string, error)

func killLeader(ctx context.Context, r *run, _ string, _ int) (string, error) {
	return r.pickNode(ctx, leader)
}

// killEitherSide takes turns between the store that copies and the one that has sent the most.
func killEitherSide(ctx context.Context, r *run, copier string, round int) (string, error) {
	if round%2 == 1 {
		return copier, nil
	}
	sent := map[string]float64{}
	for _, name := range r.local.Names(devnet.RoleStore) {
		sent[name] = r.supplied(ctx, name).copyBytes
	}
	return highest(sent), nil
}

// upsetUntil kills and restarts a store in the middle of each upsetPeriod. It returns what the killed had sent.
func (r *run) upsetUntil(ctx context.Context, part *Part, pick target, copier string, done func(context.Context) bool) (lost float64, _ error) {
	part.elects, part.moves = true, true
	began := time.Now()
	for round := 0; time.Since(began) < overtime; round++ {
		if await(ctx, time.Until(began.Add(upsetPeriod/2+time.Duration(round)*upsetPeriod)), done) {
			return lost, nil
		}
		name, err := pick(ctx, r, copier, round)
		if err != nil {
			return 0, err
		}
		s := r.supplied(ctx, name)
		if err := cmp.Or(r.local.Kill(name), r.local.Restart(name)); err != nil {
			return 0, err
		}
		lost += s.copyBytes + s.logBytes
		part.Figures["kills"]++
	}
	return 0, errors.New("the store never caught up")
}

func holdElections(ctx context.Context, r *run, part *Part) error {
	defer r.begin(part, "the leader is killed every 10 s", false)()
	end := part.from.Add(r.duration() / time.Duration(len(r.episodes)))
	_, err := r.upsetUntil(ctx, part, killLeader, "", func(context.Context) bool { return time.Now().After(end) })
	return err
}

// copyThrough empties a follower's disk, and upsets its copy until it has caught up.
func copyThrough(pick target) func(context.Context, *run, *Part) error {
	return func(ctx context.Context, r *run, part *Part) error {
		name, err := r.pickNode(ctx, follower)
		if err != nil {
			return err
		}
		node, _ := r.info.Node(name)
		defer r.begin(part, name, false)()
		if err := cmp.Or(r.local.Kill(name), os.RemoveAll(node.DataDir), r.local.Restart(name)); err != nil {
			return err
		}
		emptied := time.Now()
		lost, err := r.upsetUntil(ctx, part, pick, name, r.caughtUp(name))
		if err != nil {
			return err
		}
		part.cutShort, part.Figures["caught_up_ms"] = true, millis(time.Since(emptied))
		sent, state := r.suppliedByAll(ctx), dirMiB(filepath.Join(node.DataDir, "state"))
		part.Figures["state_mib"], part.Figures["sent_share"] = state, ratio((lost+sent.copyBytes+sent.logBytes)/mib, state)
		return nil
	}
}

func compareTurns(context.Context, *run) (measure, error) {
	return func(r *run, figures Figures) {
		if len(r.parts) == 2 { // --only may have left one out.
			figures["p99_ratio"] = ratio(r.parts[1].ReadyP99, r.parts[0].ReadyP99)
		}
	}, nil
}

// stallFinality has every endpoint keep its final block for the whole load, and compares each store's memory then and after.
func stallFinality(ctx context.Context, r *run, part *Part) error {
	undone := r.begin(part, "every endpoint", false)
	err := r.everyChain(func(c *simchain.Control) error {
		return c.SetEndpointFaults(ctx, simchain.AllEndpoints, simchain.EndpointFaults{FinalStuck: true})
	})
	if err := cmp.Or(err, load.Sleep(ctx, r.duration())); err != nil {
		return err
	}
	stalled := r.watch.sampleUntil(ctx, answered)
	if err := r.heal(ctx); err != nil {
		return err
	}
	part.Figures["settled_ms"] = timeUntil(ctx, undone(), overtime, func(ctx context.Context) bool {
		status, err := r.probe.Status(ctx)
		return err == nil && status.Counts.Included < uint64(settledWithin*r.Rate)
	})
	if err := load.Sleep(ctx, afterStall); err != nil {
		return err
	}
	before, after := r.watch.between(part.from, stalled), r.watch.between(stalled, time.Now())
	part.Figures["included_waiting"] = float64(before[len(before)-1].counts.Included)
	for _, name := range r.info.Nodes {
		if name.Role == devnet.RoleStore {
			then, now := peakMiB(before, name.Name), peakMiB(after, name.Name)
			part.Figures["stalled_mib"], part.Figures["resumed_mib"] = max(part.Figures["stalled_mib"], then), max(part.Figures["resumed_mib"], now)
			part.Figures["memory_growth"] = max(part.Figures["memory_growth"], ratio(now, then))
		}
	}
	end := time.Now()
	part.measure = func(r *run, figures Figures) {
		figures["p99_stalled_ms"] = r.orders().between(part.from, stalled).waits(timed).ReadyP99
		figures["p99_resumed_ms"] = r.orders().between(stalled, end).waits(timed).ReadyP99
	}
	return nil
}

func peakMiB(samples []sample, name string) float64 {
	peak := slices.MaxFunc(samples, func(a, b sample) int { return cmp.Compare(a.usage[name].bytes, b.usage[name].bytes) })
	return rounded(peak.usage[name].bytes / mib)
}
