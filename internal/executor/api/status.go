package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// overviewTimeout is short, because people ask for an overview just when a leader hangs.
const overviewTimeout = time.Second

// overviewsOf returns, for each of shards, its overview or why there is none.
func overviewsOf(ctx context.Context, shards []*storeclient.Shard) ([]*wire.Overview, []*client.Problem) {
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	return awaitOverviews(ctx, shards)
}

// awaitOverviews waits as long as a write would, so that settings can be changed on a slow store.
func awaitOverviews(ctx context.Context, shards []*storeclient.Shard) ([]*wire.Overview, []*client.Problem) {
	overviews := make([]*wire.Overview, len(shards))
	refusals := onEach(shards, func(shard *storeclient.Shard) *client.Problem {
		reply, refusal := read(ctx, shard, wire.Request{Overview: true})
		if refusal == nil {
			overviews[slices.Index(shards, shard)] = reply.Overview
		}
		return refusal
	})
	return overviews, refusals
}

func (s *server) status(x *exchange) *client.Problem {
	cluster := s.Node.Current()
	overviews, refusals := overviewsOf(x.request.Context(), s.Store.Shards)
	status := client.Status{Cluster: cluster.ID, Node: s.Node.Name, Now: time.Now().UTC(), Scope: x.token.Scope.String()}
	var executors, signers roster
	for _, executor := range cluster.Executors {
		if !executor.Pool { // A member that has gone is not missed.
			executors.add(false, executor.Name)
		}
	}
	for _, signer := range cluster.Signers {
		signers.add(false, signer.Name)
	}
	for number, overview := range overviews {
		if overview == nil {
			status.Shards = append(status.Shards, s.silentShard(number, refusals[number]))
			continue
		}
		status.Shards = append(status.Shards, shardOf(overview))
		addCounts(&status.Counts, overview.Counts)
		executors.add(true, overview.Executors...)
		signers.add(true, overview.Signers...)
	}
	answered := slices.DeleteFunc(slices.Clone(overviews), func(o *wire.Overview) bool { return o == nil })
	if len(answered) > 0 {
		for _, chain := range cluster.Chains {
			status.Chains = append(status.Chains, s.chainOf(chain.ID, overviews))
		}
	}
	for _, nodes := range []roster{executors, signers} {
		for i := range nodes {
			nodes[i].Version = buildOf(nodes[i].Name, answered...)
		}
	}
	status.Executors, status.Signers, status.History = executors, signers, historyOf(answered)
	status.Funds, status.Watches = fundsOf(answered), watchesOf(overviews)
	status.Suspensions = suspensionsOf(overviews, false)
	status.Warnings = warningsOf(answered)
	status.Troubles = troublesOf(&status, answered)
	status.Health = client.Healthy
	if len(status.Warnings)+len(status.Troubles) > 0 {
		status.Health = client.Degraded
	}
	x.sendValue(status)
	return nil
}

// chain fails only if no shard answers: a chain must be pausable while one is down.
func (s *server) chain(x *exchange) *client.Problem {
	id, refusal := s.chainID(x)
	if refusal != nil {
		return refusal
	}
	overviews, refusals := awaitOverviews(x.request.Context(), s.Store.Shards)
	if !slices.Contains(refusals, nil) {
		return refusals[0]
	}
	shown := s.chainOf(id, overviews)
	if x.token.Prefix != "" { // Those failures are of anyone's orders.
		shown.Blocked = nil
	}
	x.sendValue(shown)
	return nil
}

func findChain(overview *wire.Overview, id uint64) int {
	if overview == nil {
		return -1
	}
	return slices.IndexFunc(overview.Chains, func(view wire.ChainView) bool { return view.Chain.ID == id })
}

// roster lists nodes in the order in which they were first added.
type roster []client.Node

func (r *roster) add(healthy bool, names ...string) {
	for _, name := range names {
		if i := slices.IndexFunc(*r, func(n client.Node) bool { return n.Name == name }); i >= 0 {
			(*r)[i].Healthy = healthy
		} else {
			*r = append(*r, client.Node{Name: name, Healthy: healthy})
		}
	}
}

func (s *server) silentShard(number int, why *client.Problem) client.Shard {
	shard := client.Shard{Shard: number, Problem: why.Detail}
	for _, store := range s.Node.Current().Stores {
		if store.Shard == number {
			shard.Stores = append(shard.Stores, client.Store{Node: client.Node{Name: store.Name}, Address: store.Address})
		}
	}
	return shard
}

func shardOf(overview *wire.Overview) client.Shard {
	shard := client.Shard{Shard: overview.Shard, Leader: overview.Leader, Term: overview.Term, Applied: overview.Applied, Version: overview.Versions.Cluster}
	addCounts(&shard.Counts, overview.Counts)
	for _, store := range overview.Stores {
		node := client.Node{Name: store.Member.Name, Healthy: store.Healthy, Version: buildOf(store.Member.Name, overview)}
		shard.Stores = append(shard.Stores, client.Store{Node: node, Address: store.Member.Address, Match: store.Match})
	}
	return shard
}

// buildOf returns the newest version of a node's build, or 0 if no leader has heard from it.
func buildOf(name string, overviews ...*wire.Overview) uint8 {
	for _, overview := range overviews {
		for _, node := range overview.Versions.Nodes {
			if node.Name == name {
				return node.Newest
			}
		}
	}
	return 0
}

func addCounts(total *client.Counts, byState []uint64) {
	var counts [order.Failed + 1]uint64
	copy(counts[:], byState)
	total.Waiting += counts[order.Waiting]
	total.Queued += counts[order.Queued]
	total.Sent += counts[order.Sent]
	total.Included += counts[order.Included]
	total.Confirmed += counts[order.Confirmed]
	total.Failed += counts[order.Failed]
}

// chainOf merges the shards' views of a chain. It sums queues and spending, and shows the worst health. A shard that did not answer is nil.
func (s *server) chainOf(id uint64, overviews []*wire.Overview) client.Chain {
	merged := client.Chain{ChainID: id}
	views := make(shardViews, len(overviews))
	var changed order.Change
	var health wire.Health
	var halts []string
	var market wire.QueueView
	var newest uint64
	var spent uint256.Int
	var blocked []wire.BlockedView
	versions := make(version, len(overviews))
	for shard, overview := range overviews {
		i := findChain(overview, id)
		if i < 0 {
			continue
		}
		view := &overview.Chains[i]
		chain := &view.Chain
		if health == "" {
			merged.HeadBlock, merged.FinalBlock = chain.Cursor.Number, chain.Final
		}
		if health == "" || health == wire.Healthy || view.Health == wire.Halted {
			health = view.Health
		}
		if chain.Changed.At > changed.At {
			changed = chain.Changed
		}
		if chain.Follower != "" {
			merged.Followers = append(merged.Followers, chain.Follower)
		}
		if chain.Halt != "" && !slices.Contains(halts, chain.Halt) {
			halts = append(halts, chain.Halt)
		}
		views[shard], versions[shard] = view, &chain.SettingsVersion
		merged.HeadBlock, merged.FinalBlock = min(merged.HeadBlock, chain.Cursor.Number), min(merged.FinalBlock, chain.Final)
		if merged.Endpoints == nil { // The first shard that answers divides the budgets.
			merged.Endpoints = endpointsOf(view.Quotas)
		}
		merged.TriggerAgeMS = max(merged.TriggerAgeMS, view.TriggerAge.Milliseconds())
		blocked = append(blocked, view.Blocked...)
		merged.Queued += view.Queued
		addQueue(&merged.Queue, &view.Queue)
		spent.Add(&spent, &chain.Spent)
		merged.Unread = merged.Unread || chain.Cursor == order.BlockRef{}
		if chain.Cursor.Number >= newest && view.Queue.HasFees() {
			market, newest = view.Queue, chain.Cursor.Number
		}
	}
	for i := range blocked {
		blocked[i].Failure = s.speller(id).failure(blocked[i].Failure)
	}
	merged.Blocked = blockedOf(blocked)
	merged.Queue.DrainMS = views.timeToDrain().Milliseconds()
	mode, set := views.limits()
	ceilings := set
	if configured := s.Node.Current().Chain(id); configured != nil {
		ceilings = configured.Policy.Ceilings.Lower(ceilings)
	}
	merged.Fees = client.Fees{Ceiling: amountOf(ceilings.Call), Spent: client.Amount(spent.Dec())}
	if fees := &merged.Fees; market.HasFees() {
		fees.BaseFee, fees.OwnFee, fees.Tip = amountOf(market.BaseFee), amountOf(market.OwnFee), amountOf(market.Tip)
	}
	merged.Unread = merged.Unread || health == ""
	merged.Settings, merged.Changed = settingsOf(mode, set, versions), changeOf(changed)
	merged.Halt = strings.Join(halts, "; ")
	merged.ShardModes, merged.Diagnosis = views.modes(), views.diagnose(cmp.Or(health, wire.NoHolder), merged.Halt)
	return merged
}

func addQueue(total *client.Queue, view *wire.QueueView) {
	total.Urgent += view.Orders[order.Urgent]
	total.Normal += view.Orders[order.Normal]
	total.Low += view.Orders[order.Low]
	total.Forbidden += view.Forbidden
	total.PricedOut += view.PricedOut
	total.Suspended += view.Suspended
}

func historyOf(overviews []*wire.Overview) []client.Second {
	milliseconds := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	seconds := map[time.Time]client.Second{}
	for _, overview := range overviews {
		for _, second := range overview.History {
			at := second.At.Std().Truncate(time.Second)
			sum := seconds[at]
			seconds[at] = client.Second{
				At: at, Accepted: sum.Accepted + second.Accepted, Sent: sum.Sent + second.Sent,
				Confirmed: sum.Confirmed + second.Confirmed, Failed: sum.Failed + second.Failed,
				WaitP50MS: max(sum.WaitP50MS, milliseconds(second.WaitP50)), WaitP99MS: max(sum.WaitP99MS, milliseconds(second.WaitP99)),
			}
		}
	}
	return slices.SortedFunc(maps.Values(seconds), func(a, b client.Second) int { return a.At.Compare(b.At) })
}
