package chaos

import (
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// slip is a mistake in the configuration of one node of a role.
type slip struct {
	role, name string
	make       func(*config.File)
}

func onEveryChain(change func(*config.ChainFile)) func(*config.File) {
	return func(f *config.File) {
		for i := range f.Chains {
			change(&f.Chains[i])
		}
	}
}

var (
	noConfirmations = onEveryChain(func(c *config.ChainFile) { c.Confirmations = new(uint64) })
	lowCeiling      = onEveryChain(func(c *config.ChainFile) { c.FeeCeiling, c.MinTip = config.Wei(2), config.Wei(1) })
	noAllowList     = onEveryChain(func(c *config.ChainFile) { c.Allow = nil })

	// slips leave their node ready.
	slips = []slip{
		{devnet.RoleStore, "no confirmations", noConfirmations},
		{devnet.RoleStore, "only another chain", func(f *config.File) { f.Chains = f.Chains[:1]; f.Chains[0].ID = 77 }},
		{devnet.RoleExecutor, "no confirmations", noConfirmations},
		{devnet.RoleExecutor, "a low ceiling", lowCeiling},
		{devnet.RoleExecutor, "no allow list", noAllowList},
		{devnet.RoleSigner, "a low ceiling", lowCeiling},
		{devnet.RoleSigner, "no allow list", noAllowList},
	}
	// extraShard takes its executor out of service. It adds a shard whose store is never found.
	extraShard = slip{devnet.RoleExecutor, "a shard too many", func(f *config.File) {
		ghost, key := f.Stores[0], config.KeyFile{Address: config.Address{1}, Shard: *f.Shards}
		ghost.Name, ghost.Address, ghost.Shard = "ghost", f.Stores[0].Ops, key.Shard
		f.Shards, f.Stores, f.Keys = new(key.Shard+1), append(f.Stores, ghost), append(f.Keys, key)
	}}
)

// misconfigure restarts one node on a file with a slip, and mends it after during. Status must name the node.
func (t *trial) misconfigure(name string, s slip, during func()) {
	restartWith := func(what string, change func(*config.File)) {
		t.fault(blocking("restart %s with %s", name, what), func() {
			t.check(t.cluster.SetApart(name, change))
			t.restart(true, 0, name)
			t.awaitStatus("status on the file of "+name, func(status *client.Status) error {
				named := slices.ContainsFunc(status.Warnings, func(w client.Warning) bool {
					return w.Node == name && (w.Kind == "config_differs" || w.Kind == "config_misplaced")
				})
				return unless(named == (change != nil), "its warnings are %v", status.Warnings)
			})
			t.awaitReady(t.cluster.Names(devnet.RoleStore)...)
		})
	}
	restartWith(s.name, s.make)
	during()
	restartWith("the usual file", nil)
}

// sometimesMisconfigured runs a round's faults, half the time with one odd node among the others.
func (t *trial) sometimesMisconfigured(d dice, round func()) {
	s := pick(d, slips...)
	if names := t.cluster.Names(s.role); d.coin() && len(names) > 1 {
		t.misconfigure(pick(d, names...), s, round)
	} else {
		round()
	}
}

func misconfigureEach(t *trial) {
	t.awaitFlow() // The chains then have blocks to lose.
	for i, s := range append(slices.Clone(slips), extraShard) {
		name := map[string]string{devnet.RoleStore: t.leader(0), devnet.RoleExecutor: t.holder(i), devnet.RoleSigner: t.cluster.Names(devnet.RoleSigner)[0]}[s.role]
		t.misconfigure(name, s, func() {
			// An order that was confirmed too early would be left without its effect.
			for _, chainID := range t.chainIDs {
				t.check(second(t.chains[chainID].Reorg(t.ctx, simchain.Reorg{Depth: 1})))
			}
			t.awaitFlow()
		})
	}
}
