package chaos

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

const (
	standardRate = 1000
	shortRate    = 100
	// laneRate is the stated load on one signer.
	laneRate = 200
	// A slot that no bump clears must have its no-op out within noopLimit. On a slow chain it has noopBlocks: one that
	// was being made, three that skip it, and a missed slot.
	noopLimit, noopBlocks = 30 * time.Second, 5
)

// Scenario is one script.
type Scenario struct {
	Name, About string

	play func(*trial)
	// everything loads the cluster with every kind of order. Otherwise all are sound, and must confirm.
	everything bool
	failpoints bool
	// sources gives the cluster price sources, and allows the pull-oracle contract.
	sources bool
	// spare gives each chain a third endpoint, since the script takes one out and demands progress.
	spare bool
	// replaces means that it needs a pool, in which one transaction can replace another.
	replaces bool
	// losesHistory marks a scenario that takes the stores back in time, and has a drill for its load.
	losesHistory bool
	// stores, keys, rate, chainID and model replace the defaults.
	model              string
	stores, keys, rate int
	chainID            uint64
	// patience replaces max_check_age and the lease.
	patience time.Duration
}

// Scenarios lists them all.
var Scenarios = []Scenario{
	{Name: "mixed", About: "every fault at random, with every kind of order", play: playMixed, everything: true, spare: true},
	{Name: "mixed-two-endpoints", About: "the same with no spare endpoint, so that orders wait for one that is out", play: playMixed, everything: true},
	{Name: "paused-holder", About: "a lane's holder freezes for 30 s at each step of a send", play: pauseHolder, failpoints: true},
	{Name: "stale-holder", About: "a former holder's write arrives with a fresh check, for a nonce that is still free", play: wakeStaleWrite, failpoints: true, patience: longPatience, keys: 1, rate: shortRate, chainID: 9001},
	{Name: "lost-proposal", About: "a leader that has lost its followers proposes signed calls, and none is sent", play: loseProposals, rate: shortRate, chainID: 9001},
	{Name: "paused-signer", About: "a signer freezes for 30 s before and after it signs", play: pauseSigner, failpoints: true},
	{Name: "paused-leader", About: "the store's leader freezes for 30 s before and after it journals", play: pauseLeader, failpoints: true},
	{Name: "stuck-bump", About: "2,400 orders wait behind one nonce until a fee bump clears it", play: clearByBump, replaces: true, keys: 1, rate: laneRate, chainID: 9001},
	{Name: "stuck-noop", About: "2,400 orders wait behind one nonce until a no-op clears it", play: clearByNoop, replaces: true, keys: 1, rate: laneRate, chainID: 9001},
	{Name: "gap-promise", About: "no-ops clear a line of shunned calls, and one at its ceiling, within 60 s of takeovers and elections", play: keepGapPromise, keys: 2, rate: 30},
	{Name: "full-chain", About: "nodes fail and blocks are replaced while a flood drains, and urgent orders pass it", play: failWhileFull, keys: 16, model: "base"},
	{Name: Liquidation, About: "one account floods a full chain, and a liquidation passes its orders", play: passBacklog, keys: 16, model: "base"},
	{Name: "restart-pending", About: "every executor is killed with 5,000 pending and 2% of sends hanging", play: restartWithPending},
	{Name: "rolling-restart", About: "each node is stopped and started in turn, and no order fails", play: restartInTurn},
	{Name: "autoscaling", About: "a pool's executors come and go in each way, and their certificate is replaced and revoked", play: scaleExecutors, keys: 12},
	{Name: "full-restart", About: "the whole cluster is stopped and started, then killed and started", play: restartEverything},
	{Name: "cut-off", About: "the leader, a holder and a signer are each cut off, both ways and one way", play: cutOffEach},
	{Name: "wrong-clock", About: "the leader's clock, then an executor's, is wrong by hours and by days", play: skewEachClock, everything: true, failpoints: true},
	{Name: "odd-config", About: "the leader, a holder and a signer each restart on a file with a slip, and no order fails", play: misconfigureEach},
	{Name: "lagging-view", About: "every endpoint is three blocks behind the block that clients have seen", play: lagEveryEndpoint, everything: true},
	{Name: "damaged-disks", About: "the disks of the leader and a follower are emptied, rolled back and corrupted", play: damageEachWay},
	{Name: "stalled-disk", About: "the log's writes hang on the leader, on a follower and on every store", play: stallDisks, failpoints: true},
	{Name: "full-disk", About: "the log's disk fills on the leader and on a majority, which restart with their data", play: fillDisks, failpoints: true},
	{Name: "woken-twin", About: "a frozen store wakes after its name was started elsewhere, and stops", play: wakeTwins},
	{Name: "absent-voter", About: "after an outage four voters of five go on, and three on an operator's command", play: leaveVotersOut, stores: 5},
	{Name: "store-replace", About: "a dead voter is replaced, and the new one is then needed for a quorum", play: replaceStore},
	{Name: "force-recover", About: "a shard is rebuilt from one voter that is behind, and clients replay", play: recoverFromOneVoter, losesHistory: true},
	{Name: "restore", About: "every store is destroyed and restored from a backup, and clients replay", play: restoreFromBackup, losesHistory: true},
	{Name: "lost-journal", About: "every store's disk is rolled back, the stores notice, and clients replay", play: rollBackStores, losesHistory: true},
	{Name: "wrong-endpoint", About: "one endpoint of three lies in each way, is named, and orders go on", play: tellEachLie, spare: true, chainID: 9001},
	{Name: "two-endpoints", About: "one endpoint of two lies or fails in each way, orders wait under a warning, and none fails", play: waitOutEach, rate: shortRate, chainID: 9001},
	{Name: "poor-endpoint", About: "endpoints lose sends, stall finality, suggest a wild tip or speak a dialect, and no order fails", play: serveEachPoorly, spare: true, rate: shortRate, chainID: 9001},
	{Name: "price-source", About: "a source of appended prices fails in each way and delays only its own orders, and a signed call keeps its price", play: failEachSource, sources: true, keys: 2, rate: shortRate, chainID: 9001},
	{Name: mixedRollback, About: "every disk is rolled back after random faults, and the executors or the signers forget", play: rollBackAmidFaults, losesHistory: true},
	{Name: "outside-tx", About: "a stranger uses a key, which halts that lane until it is resumed", play: haltOneLane, chainID: 9001},
	{Name: "outside-tx-twice", About: "strangers use two keys, which pauses the chain until it is resumed", play: haltTwoLanes, chainID: 9001},
	{Name: "deep-reorg", About: "a final block is orphaned, which pauses the chain until it is resumed", play: orphanFinalBlock, chainID: 9001},
	{Name: "outside-tx-at-restart", About: "a stranger uses a key while every store is down, which pauses every chain until it is resumed", play: outsideTxAtRestart},
}

// chainConfigs returns the scenario's chains, and fills in the rate.
func (s Scenario) chainConfigs(options *Options) ([]simchain.Config, error) {
	if options.Model != "" {
		return s.modelFor(options)
	}
	options.Rate = cmp.Or(options.Rate, s.rate)
	if options.Short {
		options.Rate = cmp.Or(options.Rate, shortRate)
	}
	options.Rate = cmp.Or(options.Rate, standardRate)
	configs := slices.DeleteFunc(simchain.Defaults(), func(c simchain.Config) bool { return s.chainID != 0 && c.ChainID != s.chainID })
	for i := range configs {
		configs[i].Seed += options.Seed
		configs[i] = configs[i].SizedFor(options.Rate)
	}
	return configs, nil
}

func pauseHolder(t *trial) {
	for i, step := range holderSteps {
		holder := t.holder(i)
		t.freeze(holder, step, func() {
			t.awaitLanes("a sibling takes over", func(lane client.Lane) error {
				return unless(lane.Holder != holder && lane.Holder != "", "%s is frozen", holder)
			})
		})
	}
	t.freezeAll(devnet.RoleExecutor, failpoint.AfterCheck)
}

func pauseSigner(t *trial) {
	signers := t.cluster.Names(devnet.RoleSigner)
	for i, step := range signerSteps {
		t.freeze(signers[i%len(signers)], step, func() {})
	}
	t.freezeAll(devnet.RoleSigner, failpoint.AfterSign)
}

func pauseLeader(t *trial) {
	for _, step := range leaderSteps {
		leader := t.leader(0)
		t.freeze(leader, step, func() { t.awaitOtherLeader(leader) })
		t.awaitCaughtUp(0, leader)
	}
}

// freeze stops a node at a step. Others must take over its work and keep orders flowing before it wakes.
func (t *trial) freeze(name string, step failpoint.Step, awaitTakeover func()) {
	span := size(t, 30*time.Second, 2*time.Second)
	t.fault(survivable("freeze %s at %s for %s", name, step, span), func() {
		t.tell(name, arm(step))
		if t.Model != "" && t.Layout.Shards <= 1 { // So light a load may leave some lanes idle, and their holders and signers too.
			for _, address := range t.info.Addresses {
				t.probe(t.chainIDs[0], func(o *client.Request) { o.Signer = address })
			}
		}
		t.await(name+" reaches "+string(step), func(ctx context.Context) error {
			return unless(t.frozen(ctx, name), "it still answers")
		})
		wake := time.Now().Add(span - askTimeout/2)
		awaitTakeover()
		t.awaitFlow()
		t.sleep(time.Until(wake))
		t.thaw(name)
	})
	t.awaitRecovery()
}

// freezeAll stops a whole role at a step. Nobody takes the nonce meanwhile, so what the nodes hold
// when they wake is refused only for being old. The span outlasts what the audit allows a check.
func (t *trial) freezeAll(role string, step failpoint.Step) {
	names, span := t.cluster.Names(role), size(t, 30*time.Second, 7*time.Second)
	t.fault(blocking("freeze every %s at %s for %s", role, step, span), func() {
		for _, name := range names {
			t.tell(name, arm(step))
		}
		t.sleep(span)
		t.thaw(names...)
	})
	t.awaitRecovery()
}

func (t *trial) frozen(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout/2)
	defer cancel()
	return errors.Is(t.ask(ctx, http.MethodGet, name, "/healthz"), context.DeadlineExceeded)
}

// thaw wakes nodes that have reached their step, or may reach it at any moment.
func (t *trial) thaw(names ...string) {
	for _, name := range names {
		t.await(name+" wakes", func(ctx context.Context) error {
			return errors.Join(t.cluster.Resume(names...), t.ask(ctx, http.MethodPost, name, "/debug/"+disarm))
		})
	}
	t.sleep(pollInterval)
	t.check(t.cluster.Resume(names...))
}

func clearByBump(t *trial) { t.stickNonce("fee_bump") }

func clearByNoop(t *trial) { t.stickNonce("noop") }

// stickNonce holds the only lane's next nonce until a backlog waits behind it and its newest attempt
// is of a kind, and expects that attempt to clear it. The order must confirm all the same.
func (t *trial) stickNonce(kind string) {
	chainID, signer := t.chainIDs[0], t.info.Addresses[0]
	backlog := uint64(size(t, 12, 3) * t.Rate)
	var key string
	t.fault(onChain(chainID, true, "hold a nonce until %d orders wait and a %s is out", backlog, kind), func() {
		nonce, err := t.chains[chainID].Hold(t.ctx, simchain.Hold{Sender: signer})
		t.check(err)
		t.awaitLanes("the nonce blocks its lane", func(lane client.Lane) error {
			if lane.Blocking != nil && lane.Blocking.Nonce == nonce {
				key = lane.Blocking.Key
			}
			return unless(key != "", "nonce %d is held", nonce)
		})
		t.awaitStatus("the backlog builds", func(s *client.Status) error {
			return unless(s.Counts.Queued+s.Counts.Sent >= backlog, "%+v", s.Counts)
		})
		order, ok := t.awaitOrder(key, "has a "+kind+" or a no-op", func(o *client.Order) bool {
			return slices.ContainsFunc(o.Attempts, func(a client.Attempt) bool { return a.Kind == kind || a.Kind == "noop" })
		})
		if i := slices.IndexFunc(attemptsOf(order), func(a client.Attempt) bool { return a.Kind == "noop" }); ok && i >= 0 {
			took := order.Attempts[i].At.Sub(order.Attempts[0].At)
			t.expect(took <= max(noopLimit, noopBlocks*t.blockTime()), "the no-op came %s after the original", took)
			t.sleep(time.Second) // It is journaled before it is sent.
		}
		t.check(t.chains[chainID].Release(t.ctx, signer))
	})
	if order, ok := t.awaitEnd(key); ok {
		attempts, mined := order.Attempts, order.TxHash
		if len(order.Tries) > 0 {
			attempts, mined = order.Tries[0].Attempts, order.Tries[0].TxHash
		}
		i := slices.IndexFunc(attempts, func(a client.Attempt) bool { return a.TxHash == mined })
		outbid := kind == "noop" && i > 0 && attempts[i-1].Kind == "noop" // Released, the call may beat its own no-op.
		t.expect(order.State == client.Confirmed && i >= 0 && (attempts[i].Kind == kind || outbid),
			"a %s should clear %s, which is %s after attempt %d of %+v", kind, key, order.State, i+1, attempts)
	}
	if t.Model != "" { // One lane there may need minutes for the backlog.
		t.awaitDrained(func(s *client.Status) uint64 { return s.Counts.Queued / uint64(t.configs[0].Rules().PerSender) })
	}
	t.awaitRecovery()
}

func attemptsOf(o *client.Order) []client.Attempt {
	if o == nil {
		return nil
	}
	return o.Attempts
}

func restartWithPending(t *trial) {
	pending := size(t, 5000, 1000)
	if t.Model != "" { // Its pool keeps only so many of each address, and one lane may be kept for urgent orders.
		pending = min(pending, (len(t.info.Addresses)-1)*t.configs[0].Rules().PerSender)
	}
	setFaults := func(faults simchain.Faults) {
		for _, chain := range t.chains {
			t.check(chain.SetFaults(t.ctx, faults))
		}
	}
	t.fault(survivable("2%% of sends hang"), func() {
		t.fault(blocking("mine nothing until %d are pending, and kill every executor", pending), func() {
			// A lane stops signing once a block passes it over, which would leave a slow machine too few pending.
			// So the executors that are killed wait for more blocks. Their successors have the usual file.
			executors := t.cluster.Names(devnet.RoleExecutor)
			restartWith := func(gracefully bool, change func(*config.File)) {
				for _, name := range executors {
					t.check(t.cluster.SetApart(name, change))
				}
				t.restart(gracefully, 0, executors...)
			}
			restartWith(true, onEveryChain(func(c *config.ChainFile) { c.InclusionBlocks = new(uint64(1000)) }))
			t.awaitLanes("every lane has started", func(lane client.Lane) error { return unless(lane.Health == client.Healthy, "it should be healthy") })
			setFaults(simchain.Faults{Send: ambiguous, HaltInclusion: true})
			t.burst(pending * 6 / 5)
			t.awaitStatus("enough are pending", func(s *client.Status) error { return unless(s.Counts.Sent >= uint64(pending), "%+v", s.Counts) })
			restartWith(false, nil)
			setFaults(simchain.Faults{Send: ambiguous})
		})
		t.awaitRecovery()
		setFaults(simchain.Faults{})
	})
}

func restartInTurn(t *trial) {
	for _, name := range t.cluster.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor) {
		t.fault(survivable("stop and start %s", name), func() { t.restart(true, 0, name) })
		t.awaitReady(name)
		t.sleep(size(t, time.Second, 0))
	}
	t.awaitRecovery()
}

func restartEverything(t *trial) {
	for _, gracefully := range []bool{true, false} {
		t.restartRoles(gracefully, time.Second, devnet.RoleExecutor, devnet.RoleSigner, devnet.RoleStore, devnet.RoleChain)
		t.awaitRecovery()
	}
}

func cutOffEach(t *trial) {
	for _, arrow := range arrows {
		for _, victim := range []func() string{
			func() string { return t.leader(0) }, func() string { return t.holder(0) }, func() string { return t.cluster.Names(devnet.RoleSigner)[0] },
		} {
			name := victim()
			t.fault(survivable("cut %s %s everyone", name, arrow), func() {
				t.partition([]string{name}, arrow, []string{partition.Anyone})
				t.awaitFlow()
				t.awaitLanes("others stand in", func(lane client.Lane) error { return unless(lane.Holder != name, "it is cut off") })
				t.awaitOtherLeader(name)
				t.network.Heal()
			})
			t.awaitReady(name)
		}
	}
	t.awaitRecovery()
}

func damageEachWay(t *trial) {
	for _, damage := range damages {
		t.harmDisks(newDice(t.Seed, 0), damage, 0, []string{t.leader(0)})
		// A leader that stays in office remembers what a follower's disk has forgotten.
		followers := without(t.voters(0), t.leader(0))
		t.harmDisks(newDice(t.Seed, 1), damage, 0, followers[:min(1, len(followers))])
		t.awaitFlow()
	}
}
