package tables

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
)

// Lanes prints a line for each lane, and then explains each cause of ill health once.
func Lanes(w io.Writer, list client.LaneList) error {
	return write(w, func(t table) {
		t.header("CHAIN SIGNER HOLDER EPOCH MODE HEALTH NEXT UNMINED BALANCE CEILINGS BLOCKING")
		var causes explanations
		for _, l := range list.Lanes {
			var blocking string
			if b := l.Blocking; b != nil {
				blocking = fmt.Sprintf("nonce %d for %s (%s)", b.Nonce, time.Duration(b.ForMS)*time.Millisecond, b.Key)
			}
			balance := new(big.Rat).SetFrac(l.Balance.Big(), big.NewInt(params.Ether)).FloatString(4)
			t.row(l.ChainID, l.Signer, l.Holder, l.Epoch, l.Mode, l.Health, l.NextNonce,
				l.NextNonce-min(l.MinedNonce, l.NextNonce), balance, ceilings(l.Settings), blocking)
			causes.add(fmt.Sprintf("%d/%s", l.ChainID, l.Signer), withHalt(l.Diagnosis, l.Halt, l.Version), l.Changed)
		}
		causes.print(t)
	})
}

// Lane prints one lane.
func Lane(w io.Writer, lane *client.Lane) error {
	return Lanes(w, client.LaneList{Lanes: []client.Lane{*lane}})
}

// withHalt puts beside a halt the version that clears it.
func withHalt(d client.Diagnosis, halt, version string) client.Diagnosis {
	if halt != "" {
		d.Detail = fmt.Sprintf("%s (settings version %s)", halt, version)
	}
	return d
}

func ceilings(s client.Settings) string {
	if s.FeeCeiling == "" && s.NoopFeeCeiling == "" {
		return ""
	}
	return fmt.Sprintf("call %s, no-op %s", cmp.Or(s.FeeCeiling, "-"), cmp.Or(s.NoopFeeCeiling, "-"))
}

type explanation struct {
	client.Diagnosis
	details []string
}

type explanations []*explanation

func (e *explanations) add(subject string, d client.Diagnosis, changed *client.Change) {
	if d.Health == client.Healthy {
		return
	}
	var cause *explanation
	for _, known := range *e {
		if known.Health == d.Health {
			cause = known
		}
	}
	if cause == nil {
		cause = &explanation{Diagnosis: d}
		*e = append(*e, cause)
	}
	if d.Detail == "" && changed != nil && (d.Health == string(client.Paused) || d.Health == string(client.Draining)) {
		d.Detail = "settings changed " + text(changed)
	}
	if d.Detail != "" {
		cause.details = append(cause.details, subject+": "+d.Detail)
	}
}

func (e explanations) print(t table) {
	for _, cause := range e {
		t.row()
		t.row(cause.Health, cause.Why)
		t.field("  to do", cause.Advice)
		for _, detail := range cause.details {
			t.row("  detail", detail)
		}
	}
}

// Chain prints one chain.
func Chain(w io.Writer, chain *client.Chain) error {
	return write(w, func(t table) { t.chains([]client.Chain{*chain}, nil) })
}

func (t table) chains(chains []client.Chain, warnings []client.Warning) {
	t.header("CHAIN MODE HEALTH HEAD FINAL QUEUED CEILINGS FOLLOWERS")
	var causes explanations
	for _, c := range chains {
		health := c.Health
		if health == client.Healthy && slices.ContainsFunc(warnings, func(w client.Warning) bool { return w.ChainID == c.ChainID }) {
			health = client.Degraded
		}
		t.row(c.ChainID, c.Mode, health, c.HeadBlock, c.FinalBlock, c.Queued, ceilings(c.Settings), strings.Join(c.Followers, ", "))
		causes.add(fmt.Sprint(c.ChainID), withHalt(c.Diagnosis, c.Halt, c.Version), c.Changed)
	}
	causes.print(t)
}

// Status prints the state of a cluster.
func Status(w io.Writer, s *client.Status) error {
	return write(w, func(t table) {
		t.row("cluster", s.Health)
		t.warnings(s.Warnings)
		t.row()
		t.header("SHARD LEADER TERM APPLIED VERSION STORES")
		var answered int
		nodes := slices.Concat(s.Executors, s.Signers)
		for _, shard := range s.Shards {
			if shard.Leader == "" {
				t.row(shard.Shard, "none", "", "", "", shard.Problem)
				continue
			}
			stores := make([]client.Node, len(shard.Stores))
			for i, store := range shard.Stores {
				stores[i] = store.Node
			}
			t.row(shard.Shard, shard.Leader, shard.Term, shard.Applied, shard.Version, census(stores))
			nodes = append(nodes, stores...)
			answered++
		}
		if answered < len(s.Shards) {
			t.row()
			t.row("no leader", "Such a shard accepts and signs nothing. What it accepted is safe while a majority of its stores have their disks.")
			t.row("  to do", "Start all of its stores. The log of a restarted one says whom it waits for.")
			t.row("  to do", "Check the network between them, and from this executor to them.")
			t.row("  to do", "If most of their disks are lost, see `kestreld store force-recover`. If all are, run `kestreld restore` on one store's host.")
		}
		if answered == 0 {
			return
		}
		t.row()
		t.row("executors", census(s.Executors))
		t.row("signers", census(s.Signers))
		t.field("builds", builds(nodes))
		n := s.Counts
		t.row("orders", fmt.Sprintf("%d waiting, %d queued, %d sent, %d included, %d confirmed, %d failed",
			n.Waiting, n.Queued, n.Sent, n.Included, n.Confirmed, n.Failed))
		if len(s.History) > 0 {
			last := s.History[len(s.History)-1]
			t.row("last second", fmt.Sprintf("%d accepted, %d sent, %d confirmed, %d failed; wait p50 %.1f ms, p99 %.1f ms",
				last.Accepted, last.Sent, last.Confirmed, last.Failed, last.WaitP50MS, last.WaitP99MS))
		}
		t.row()
		t.chains(s.Chains, s.Warnings)
	})
}

// warnings explains each kind once, and then says where it was found.
func (t table) warnings(warnings []client.Warning) {
	var causes explanations
	for _, w := range warnings {
		var where []string
		if w.Node != "" {
			where = append(where, w.Node)
		}
		if w.ChainID != 0 {
			where = append(where, fmt.Sprint("chain ", w.ChainID))
		}
		causes.add(cmp.Or(strings.Join(where, ", "), "cluster"), client.Diagnosis{Health: w.Kind, Why: w.Why, Advice: w.Advice, Detail: w.Detail}, nil)
	}
	causes.print(t)
}

// builds names nodes only while their versions differ.
func builds(nodes []client.Node) string {
	names := map[uint8][]string{}
	for _, node := range nodes {
		if node.Version != 0 {
			names[node.Version] = append(names[node.Version], node.Name)
		}
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(names)) {
		if len(names) == 1 {
			return fmt.Sprint("all version ", version)
		}
		parts = append(parts, fmt.Sprintf("version %d: %s", version, strings.Join(names[version], ", ")))
	}
	return strings.Join(parts, "; ")
}

func census(nodes []client.Node) string {
	var down []string
	for _, node := range nodes {
		if !node.Healthy {
			down = append(down, node.Name)
		}
	}
	summary := fmt.Sprintf("%d of %d up", len(nodes)-len(down), len(nodes))
	if len(down) > 0 {
		summary += "; down: " + strings.Join(down, ", ")
	}
	return summary
}
