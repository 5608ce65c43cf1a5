package dispatch

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// service is which chains and keys a shard works: those that most of its voters list, or most of the signers.
type service struct {
	// chains is nil until files have been compared.
	chains map[uint64]wire.ChainRules
	// placing means that a change to the ledger's placement is on its way.
	placing bool
}

// mayWork reports whether a new order for a chain can expect to be worked. One that has lanes may be out of
// service only for a moment, while the voters that report are split.
func (l *Leader) mayWork(chainID uint64) bool {
	if _, served := l.files.chains[chainID]; served || l.files.chains == nil {
		return true
	}
	return l.chain(chainID) != nil && slices.ContainsFunc(l.files.live, func(node *file) bool {
		return node.Role == pki.Store && wire.Digest(node.Parts, wire.PartProfile, chainID) != 0
	})
}

// majority is what most nodes of one role have.
type majority struct {
	chains map[uint64]wire.ChainRules
	keys   map[common.Address]int
}

// majorityOf counts signers that have yet to report, or an odd one would prevail by coming first. Most voters
// have reported by now.
func majorityOf(nodes []*file, role pki.Role) majority {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *file) bool { return node.Role != role })
	most := majority{map[uint64]wire.ChainRules{}, map[common.Address]int{}}
	chains, keys := map[uint64]int{}, map[wire.KeyPlace]int{}
	all := len(nodes)
	for _, node := range nodes {
		if role == pki.Signer {
			all = max(all, node.Signers)
		}
	}
	for _, node := range nodes {
		for _, rules := range node.Chains {
			if chains[rules.ID]++; chains[rules.ID] > all/2 {
				most.chains[rules.ID] = rules
			}
		}
		for _, key := range node.Placement.Keys {
			if keys[key]++; keys[key] > all/2 {
				most.keys[key.Address] = key.Shard
			}
		}
	}
	return most
}

// serve opens the lanes that are in service, adds those that are new, and closes the rest.
func (l *Leader) serve(nodes []*file, recorded wire.Placement) {
	if !slices.ContainsFunc(nodes, func(node *file) bool { return node.Role == pki.Store }) {
		return
	}
	voters, signers := majorityOf(nodes, pki.Store), majorityOf(nodes, pki.Signer)
	l.files.chains = maps.Clone(signers.chains)
	maps.Copy(l.files.chains, voters.chains)
	l.learnProfiles(nodes)
	own, ceded := l.sortKeys(nodes, voters, signers, recorded.ShardOf())
	l.cfg.Lanes = nil
	for _, chainID := range slices.Sorted(maps.Keys(l.files.chains)) {
		for _, address := range own {
			l.cfg.Lanes = append(l.cfg.Lanes, order.LaneID{ChainID: chainID, Signer: address})
		}
	}
	for _, c := range l.chains {
		l.openLanes(c)
	}
	if missing := l.missingLanes(); len(missing) > 0 {
		l.place(l.addition(missing))
	} else if len(ceded) > 0 {
		l.place(ledger.Op{Cede: ceded})
	}
}

// openLanes has the chain's follower begin anew if a lane opens or closes. The follower leaves a retired
// key's transactions out of its blocks, and the lane may have a write on its way, or get one now.
func (l *Leader) openLanes(c *chainState) {
	listed := func(ln *laneState) bool { return slices.Contains(l.cfg.Lanes, ln.id) }
	if !slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.configured != listed(ln) }) {
		return
	}
	if c.granting {
		l.files.stale = true
		return
	}
	for _, ln := range c.lanes {
		ln.configured = listed(ln)
	}
	c.compared, c.repairable = false, false
	l.grant(&c.lease, nil)
}

func (l *Leader) missingLanes() []order.LaneID {
	return slices.DeleteFunc(slices.Clone(l.cfg.Lanes), func(id order.LaneID) bool { return l.lanes[id] != nil })
}

// learnProfiles has the leader go by most nodes' profile of each chain in service. Its own file may lack
// the chain, or say of it what would make a failed check count too soon.
func (l *Leader) learnProfiles(nodes []*file) {
	for id, rules := range l.files.chains {
		for _, node := range nodes {
			at := slices.IndexFunc(node.Chains, func(r wire.ChainRules) bool { return r.ID == id })
			if at >= 0 && wire.Digest(node.Parts, wire.PartProfile, id) == wire.Digest(l.files.standing.Parts, wire.PartProfile, id) {
				rules = node.Chains[at]
			}
		}
		profile, _, _ := chain.DefaultProfile(id) // An older build leaves out the settings that it lacks.
		if json.Unmarshal(rules.Profile, &profile) != nil {
			continue
		}
		l.cfg.Chains[id] = profile
		if c := l.chain(id); c != nil {
			c.profile = profile
		}
	}
}

// sortKeys returns the keys in service that this shard may have lanes for, and those that it should now cede.
// Ceding cannot be undone, so it needs the signers' word, and the voters must not be against it.
func (l *Leader) sortKeys(nodes []*file, voters, signers majority, recorded map[common.Address]int) (own []common.Address, ceded []wire.KeyPlace) {
	listed := maps.Clone(voters.keys)
	maps.Copy(listed, signers.keys)
	for _, address := range slices.SortedFunc(maps.Keys(listed), common.Address.Cmp) {
		shard := listed[address]
		_, settled := recorded[address]
		_, bySigners := signers.keys[address]
		votersShard, byVoters := voters.keys[address]
		leftToUs := func(node *file) bool { return node.Role == pki.Signer && slices.Contains(node.Ceded, address) }
		switch {
		case byVoters && votersShard != shard:
		case shard == l.cfg.Shard && (settled || l.cfg.Shards == 1 || slices.ContainsFunc(nodes, leftToUs)):
			own = append(own, address)
		case shard != l.cfg.Shard && !settled && (bySigners || signersConcur(nodes, address, shard)):
			ceded = append(ceded, wire.KeyPlace{Address: address, Shard: shard})
		}
	}
	return own, ceded
}

// signersConcur reports whether some signer puts a key in a shard, and none puts it elsewhere.
func signersConcur(nodes []*file, address common.Address, shard int) (concur bool) {
	for _, node := range nodes {
		if placed, listed := node.Placement.ShardOf()[address]; listed && node.Role == pki.Signer {
			if concur = placed == shard; !concur {
				break
			}
		}
	}
	return concur
}

// place proposes one change of placement at a time, so that no key is both taken and ceded.
func (l *Leader) place(op ledger.Op) {
	if l.files.placing {
		return
	}
	l.files.placing = true
	l.propose(op, func(ledger.Outcome) {
		l.trackLanes()
		l.files.placing, l.files.stale = false, true
		l.compareFiles()
	})
}

// addOwnLanes starts a new cluster on the leader's own file, where there is no other shard to ask.
func (l *Leader) addOwnLanes() {
	if l.cfg.Shards == 1 && len(l.lanes) == 0 && len(l.cfg.Lanes) > 0 {
		l.place(l.addition(l.missingLanes()))
	}
}
