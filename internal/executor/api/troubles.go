package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// passing are the causes that an operator chose, or that end unaided.
var passing = []wire.Health{wire.Starting, wire.Reconciling, wire.Draining, wire.Paused}

// troublesOf lists every reason but its warnings for which a cluster is not healthy. overviews are the shards' that answered.
func troublesOf(status *client.Status, overviews []*wire.Overview) (troubles []client.Warning) {
	for _, shard := range status.Shards {
		troubles = append(troubles, shardTroubles(&shard, status.Warnings)...)
	}
	if len(overviews) == 0 {
		return troubles // Only a leader knows who is connected.
	}
	troubles = append(troubles, nodesDown("signer", status.Signers, "Any signer that is up serves every lane.")...)
	troubles = append(troubles, nodesDown("executor", status.Executors, "Lanes move to the executors that are up.")...)
	for _, w := range status.Watches {
		if w.Uneven {
			troubles = append(troubles, client.Warning{
				Kind: "watch_uneven", Urgent: true, ChainID: w.Definition.ChainID, Detail: w.Definition.Name + ": " + w.Trouble,
				Why: "A change of a watch has reached only some shards, so the others trade, or fail to, as before.", Advice: "Run the same `kestrel watch` command again.",
			})
		}
	}
	chainHealth := map[uint64]string{}
	for _, c := range status.Chains {
		if health := wire.Health(strings.TrimPrefix(c.Health, partly)); c.Mode == client.Active && isMode(health) {
			continue // It is each of its lanes that has that mode.
		}
		if c.Health == string(shardUnknown) {
			continue // That shard has a trouble of its own.
		}
		chainHealth[c.ChainID] = c.Health
		if c.Health != client.Healthy {
			troubles = append(troubles, troubleOf(c.ChainID, c.Diagnosis, c.Halt, c.Version, c.Changed))
		}
	}
	for _, overview := range overviews {
		for i := range overview.Lanes {
			view := &overview.Lanes[i]
			l := laneOf(overview.Shard, view)
			saysMoreThanItsChain := l.Health != chainHealth[l.ChainID] || l.Halt != "" || view.Health == wire.GuardUnverified || view.Health == wire.UsedKey
			if view.NeedsMending() && saysMoreThanItsChain {
				trouble := troubleOf(l.ChainID, l.Diagnosis, l.Halt, l.Version, modeChange(overview, &view.Lane))
				trouble.Signer = l.Signer
				troubles = append(troubles, trouble)
			}
		}
	}
	return troubles
}

// modeChange returns the last change of the settings that give a lane its mode, which may be its chain's.
func modeChange(overview *wire.Overview, lane *order.Lane) *client.Change {
	if i := findChain(overview, lane.ID.ChainID); i >= 0 && lane.ModeOn(&overview.Chains[i].Chain) != lane.Mode {
		return changeOf(overview.Chains[i].Chain.Changed)
	}
	return changeOf(lane.Changed)
}

// troubleOf puts beside a halt the version that clears it, and beside a mode who set it.
func troubleOf(chainID uint64, d client.Diagnosis, halt, version string, changed *client.Change) client.Warning {
	health := wire.Health(d.Health)
	if halt != "" {
		d.Detail = fmt.Sprintf("%s (settings version %s)", halt, version)
	} else if changed != nil && (health == wire.Paused || health == wire.Draining) {
		what, by, at := "settings last changed", changed.By, changed.At
		if changed.ModeBy != "" {
			what, by, at = "set", changed.ModeBy, changed.ModeAt
		}
		d.Detail = cmp.Or(d.Detail, fmt.Sprintf("%s by %s at %s", what, by, at.UTC().Format("2006-01-02 15:04:05 UTC")))
	}
	return client.Warning{Kind: d.Health, Urgent: !slices.Contains(passing, health), ChainID: chainID, Detail: d.Detail, Why: d.Why, Advice: d.Advice}
}

func shardTroubles(shard *client.Shard, warnings []client.Warning) []client.Warning {
	if shard.Leader == "" {
		detail := shard.Problem
		if name := fmt.Sprint("shard ", shard.Shard); !strings.HasPrefix(detail, name) {
			detail = name + ": " + detail
		}
		return []client.Warning{{
			Kind: "no_leader", Urgent: true, Detail: detail,
			Why: "A shard with no leader accepts and signs nothing. What it accepted is on its stores' disks.",
			Advice: "Start all of its stores, and check the network between them and from this executor. The log of a restarted one says whom it waits for. " +
				"If most of its disks are gone for good, see `kestrel store force-recover`, or `kestrel restore` if all are.",
		}}
	}
	var stores []client.Node
	spare := -(len(shard.Stores)/2 + 1)
	for _, store := range shard.Stores {
		stores = append(stores, store.Node)
		if store.Healthy {
			spare++
		}
	}
	troubles := nodesDown("store", stores, "Or it has stored nothing new for 5 s. Its shard runs while a majority of its stores does.")
	for i := range troubles {
		troubles[i].Detail = fmt.Sprintf("shard %d can lose %d more", shard.Shard, spare)
		if spare <= 0 {
			troubles[i].Detail = fmt.Sprintf("shard %d stops if it loses another", shard.Shard)
		}
		if j := slices.IndexFunc(warnings, func(w client.Warning) bool { return w.Kind == string(wire.CatchingUp) && w.Node == troubles[i].Node }); j >= 0 {
			troubles[i].Why, troubles[i].Advice = warnings[j].Why, warnings[j].Advice
		}
	}
	return troubles
}

func nodesDown(role string, nodes []client.Node, consequence string) (troubles []client.Warning) {
	someUp := slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Healthy })
	for _, node := range nodes {
		if !node.Healthy {
			troubles = append(troubles, client.Warning{
				Kind: role + "_down", Urgent: !someUp, Node: node.Name, Why: "The leader does not hear from it. " + consequence,
				Advice: "Start it, or read its log and check the network between it and the stores.",
			})
		}
	}
	return troubles
}
