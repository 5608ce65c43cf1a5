package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// files holds the nodes' configurations: the usual one, and the one that a single host may have instead.
type files struct {
	usual, odd *file
	oddHost    *host
	// forbidding is the signers' file while they refuse trades.
	forbidding *file
}

type file struct {
	*config.Cluster
	told wire.Configuration
}

// slip is a mistake in one node's file, which nodes of these roles can have and still start.
type slip struct {
	name  string
	roles []pki.Role
	make  func(*config.Cluster)
}

var (
	eagerFinality = slip{"no confirmations", []pki.Role{pki.Store, pki.Executor}, func(c *config.Cluster) {
		for i := range c.Chains {
			c.Chains[i].FinalByDepth, c.Chains[i].Confirmations = true, 0
		}
	}}
	missingChain = slip{"a chain too few", []pki.Role{pki.Store, pki.Signer}, func(c *config.Cluster) { c.Chains = c.Chains[1:] }}
	missingKey   = slip{"a key too few", []pki.Role{pki.Store}, func(c *config.Cluster) { c.Keys = c.Keys[1:] }}
	otherShards  = slip{"a shard too many", []pki.Role{pki.Signer, pki.Executor}, func(c *config.Cluster) { c.Shards++ }}
	lowCeiling   = slip{"a low ceiling", []pki.Role{pki.Signer, pki.Executor}, func(c *config.Cluster) {
		for i := range c.Chains {
			c.Chains[i].Policy.Ceilings = order.Ceilings{Call: usualBaseFee / 2, Noop: usualBaseFee}
		}
	}}
	emptyAllowList = slip{"an empty allow list", []pki.Role{pki.Signer}, func(c *config.Cluster) {
		for i := range c.Chains {
			c.Chains[i].Policy.Allow = nil
		}
	}}
	// noGuard is drawn only where the others have one.
	noGuard = slip{"no guard", []pki.Role{pki.Store, pki.Signer, pki.Executor}, func(c *config.Cluster) {
		for i := range c.Chains {
			c.Chains[i].Policy.Guard = common.Address{}
		}
	}}
	slips = []slip{eagerFinality, missingChain, missingKey, otherShards, lowCeiling, emptyAllowList}
)

func (w *world) writeFile(mistake func(*config.Cluster)) *file {
	cluster := &config.Cluster{Shards: len(w.shards), Tuning: w.tuning, Signers: make([]config.Signer, w.signerCount), NamedOnly: w.namedOnly}
	for _, c := range w.chains {
		cluster.Chains = append(cluster.Chains, config.Chain{Profile: c.Profile, Policy: w.policy, Relays: make([]string, len(c.relays))})
	}
	for key := range w.keys {
		cluster.Keys = append(cluster.Keys, config.Key{Address: keyAddress(key), Shard: w.ownerOf(keyAddress(key)).shard})
	}
	mistake(cluster)
	told := cluster.Describe()
	told.Placement.Shard = w.shard
	return &file{cluster, told}
}

func (h *host) isOdd() bool { return h.w.files.oddHost == h }

func (h *host) file() *file {
	files := &h.w.files
	if h.isOdd() {
		return files.odd
	}
	if h.Role == pki.Signer && files.forbidding != nil {
		return files.forbidding
	}
	if files.usual == nil {
		files.usual = h.w.writeFile(func(*config.Cluster) {})
	}
	return files.usual
}

// rules returns the host's policy for a chain, if it has one. usual is that of its role.
func (h *host) rules(chainID uint64, usual *policy.Rules) *policy.Rules {
	if !h.isOdd() {
		return usual
	}
	chain := h.file().Chain(chainID)
	if chain == nil {
		return nil
	}
	rules := *usual
	rules.Guard = chain.Policy.Guard
	if rules.Ceilings = chain.Policy.Ceilings; chain.Policy.Allow == nil {
		rules.Allow = nil
	} else if h.Role == pki.Store {
		rules.Allow = chain.Policy.Allow
	}
	return &rules
}

// configure takes from a leader's configuration what its file lacks, and gives it that file's finality.
func (h *host) configure(cfg *dispatch.Config) {
	if !h.isOdd() {
		return
	}
	file := h.file()
	cfg.Lanes = slices.DeleteFunc(slices.Clone(cfg.Lanes), func(id order.LaneID) bool {
		return file.Chain(id.ChainID) == nil || !slices.Contains(file.Addresses(), id.Signer)
	})
	clear(cfg.Chains)
	for _, chain := range file.Chains {
		cfg.Chains[chain.ID] = chain.Profile
	}
}

// misconfigure restarts one node on a file with a slip, and the one that had a slip before on the usual file.
// The slip outlasts healing, so it needs a node that another can stand in for.
func (w *world) misconfigure() {
	h := w.anyHost()
	possible := slices.Clone(slips)
	if w.policy.Guard == guard {
		possible = append(possible, noGuard)
	}
	if w.relayCount > 0 {
		possible = append(possible, noRelays, noRelays)
	}
	possible = slices.DeleteFunc(possible, func(s slip) bool { return !slices.Contains(s.roles, h.Role) })
	if h.Role == pki.Store || h.Role == pki.Signer && len(w.signers) > 1 || h.Role == pki.Executor && len(w.executors) > 1 {
		w.restartWith(h, pick(w, possible...))
	}
}

func (w *world) restartWith(h *host, s slip) {
	w.logf("the file of %s has %s", h.Name, s.name)
	for _, changed := range []*host{w.files.oddHost, h} {
		if changed != nil {
			changed.kill()
			w.after(w.outage(), changed.start)
		}
	}
	w.files.oddHost, w.files.odd = h, w.writeFile(s.make)
}

func (w *world) awaitWarning(kind wire.WarningKind, about *host) {
	w.await("a warning about "+about.Name, func() bool {
		leader := w.leader()
		return leader != nil && slices.ContainsFunc(leader.running.leader.Warnings(), func(warning wire.Warning) bool {
			return warning.Kind == kind && warning.Node == about.Name
		})
	})
}

// putInCharge gives a slip to a signer, to the first lane's holder, or to a store that then comes to lead.
func (w *world) putInCharge(role pki.Role, s slip) *host {
	odd := map[pki.Role]*host{pki.Store: w.stores[0].host, pki.Signer: w.signers[0], pki.Executor: w.holder()}[role]
	w.restartWith(odd, s)
	for w.await("a leader", func() bool { return w.leader() != nil }); role == pki.Store && w.leader().host != odd; {
		w.crash(w.leader().host)
		w.await("every store and a leader", func() bool {
			return w.leader() != nil && !slices.ContainsFunc(w.stores, func(s *storeHost) bool { return s.process == nil })
		})
	}
	return odd
}

func TestOneOddFile(t *testing.T) {
	for _, s := range slips {
		for _, role := range s.roles {
			variant(t, string(role)+" with "+s.name, func(w *world, c *modelChain) {
				odd := w.putInCharge(role, s)
				if w.files.odd.Shards > 1 {
					w.awaitWarning(wire.ConfigMisplaced, odd)
				} else {
					w.awaitWarning(wire.ConfigDiffers, odd)
				}
				specs := w.submitPlain(c, 20)
				w.awaitState(order.Included, specs...)
				c.reorg(finalityBlocks, false)
				w.confirms(specs...)
			})
		}
	}
}

// The shard has no lane of the chain yet, one voter lacks it, and neither the third voter nor a signer can settle that.
func TestVotersThatAreSplitOnANewChainOnlyDelayItsOrders(t *testing.T) {
	t.Parallel()
	w := tracedWorld(*firstSeed)
	if failure := w.play(func() {
		w.addChain(publicPool, blockTime, 1, true)
		w.files.usual = w.writeFile(missingChain.make)
		w.found()
		elected := func(s *storeHost) bool { return s.running.core.Status().Leader == s.Name }
		w.await("an election", func() bool { return slices.ContainsFunc(w.stores, elected) })
		i := slices.IndexFunc(w.stores, elected)
		w.files.oddHost, w.files.odd = w.stores[i].host, w.files.usual
		w.run(time.Second)
		w.stores[(i+1)%len(w.stores)].kill()
		for _, h := range w.signers {
			h.kill()
		}
		w.files.usual = nil
		w.run(10 * time.Second)
		require(len(w.checker.lanes) == 0, "the chain has lanes already")
		specs := w.submitPlain(w.chains[0], 1)
		w.run(3 * time.Second)
		w.startAll()
		w.confirms(specs...)
		w.settle()
	}); failure != "" {
		t.Error(failure)
	}
}

func TestALowCeilingThatOneExecutorReloadsEndsNoSignedOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		spec := w.send(c)
		odd := w.executors[slices.IndexFunc(w.executors, func(e *executorHost) bool { return e.host == w.holder() })]
		w.files.oddHost = odd.host
		w.files.odd = w.writeFile(func(file *config.Cluster) { file.Chains[0].Policy.Ceilings.Call = usualBaseFee / 2 })
		odd.running.lanes[0].core.SetPolicy(odd.rules(c.ID, &w.policy))
		w.awaitAttempts(spec, 2)
		c.shunned = nil
		w.confirms(spec)
	})
}

// forbidTrades has every signer refuse trades, and returns the way back.
func (w *world) forbidTrades() (allow func()) {
	w.signerPolicy.Allow[0].Selectors, w.tradesForbidden = [][4]byte{{broken}, {trap}}, true
	w.files.forbidding = w.writeFile(emptyAllowList.make)
	return w.allowTrades
}

func (w *world) allowTrades() {
	w.signerPolicy.Allow[0].Selectors, w.files.forbidding = [][4]byte{{trade}, {broken}, {trap}}, nil
}
