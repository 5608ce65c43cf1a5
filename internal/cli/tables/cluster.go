package tables

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Lanes prints a line for each lane, and then explains each cause of ill health once.
func Lanes(w io.Writer, list client.LaneList) error {
	return write(w, func(t table) {
		t.header("CHAIN SIGNER HOLDER EPOCH MODE HEALTH NEXT UNMINED BALANCE LASTS CEILINGS BLOCKING")
		var causes explanations
		for _, l := range list.Lanes {
			var blocking string
			if b := l.Blocking; b != nil {
				blocking = fmt.Sprintf("nonce %d for %s (%s)", b.Nonce, time.Duration(b.ForMS)*time.Millisecond, b.Key)
			}
			t.row(l.ChainID, l.Signer, l.Holder, l.Epoch, l.Mode, l.Health, unless(l.Unstarted, l.NextNonce),
				l.NextNonce-min(l.MinedNonce, l.NextNonce), unless(l.Balance == "", coins(l.Balance)), lasts(l.LastsMS), ceilings(l.Settings), blocking)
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
	return fmt.Sprintf("call %s, no-op %s", gwei(s.FeeCeiling), gwei(s.NoopFeeCeiling))
}

func unless(unread bool, figure any) string {
	if unread {
		return "unknown"
	}
	return text(figure)
}

func coins(wei client.Amount) string { return order.Coins(cmp.Or(wei, "0").Big()) }

func gwei(wei client.Amount) string {
	if wei == "" {
		return "-"
	}
	return order.Gwei(wei.Big().Uint64())
}

type explanation struct {
	client.Diagnosis
	details []string
}

type explanations []*explanation

func (e *explanations) add(subject string, d client.Diagnosis, changed *client.Change) {
	if d.Health == client.Healthy && d.Detail == "" {
		return
	}
	var cause *explanation
	for _, known := range *e {
		if known.Health == d.Health && known.Advice == d.Advice {
			cause = known
		}
	}
	if cause == nil {
		cause = &explanation{Diagnosis: d}
		*e = append(*e, cause)
	}
	if d.Detail == "" && changed != nil && (d.Health == string(client.Paused) || d.Health == string(client.Draining)) {
		d.Detail = "settings changed " + text(changed)
		if changed.ModeBy != "" {
			d.Detail = "set " + text(&client.Change{By: changed.ModeBy, At: changed.ModeAt})
		}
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
	return write(w, func(t table) {
		t.chains([]client.Chain{*chain}, nil)
		var causes explanations
		causes.add(fmt.Sprint(chain.ChainID), withHalt(chain.Diagnosis, chain.Halt, chain.Version), chain.Changed)
		causes.print(t)
	})
}

func (t table) chains(chains []client.Chain, faults []client.Warning) {
	t.header("CHAIN MODE HEALTH HEAD FINAL QUEUED CEILINGS FOLLOWERS")
	for _, c := range chains {
		health := c.Health
		if health == client.Healthy && slices.ContainsFunc(faults, func(w client.Warning) bool { return w.ChainID == c.ChainID }) {
			health = client.Degraded
		}
		t.row(c.ChainID, cmp.Or(strings.Join(c.ShardModes, "/"), string(c.Mode)), health, unless(c.Unread, c.HeadBlock), unless(c.Unread, c.FinalBlock), c.Queued, ceilings(c.Settings), strings.Join(c.Followers, ", "))
	}
	if watched := slices.DeleteFunc(slices.Clone(chains), func(c client.Chain) bool { return c.TriggerAgeMS == 0 }); len(watched) > 0 {
		t.row()
		t.row("CHAIN", "OLDEST TRIGGER READING")
		for _, c := range watched {
			t.row(c.ChainID, time.Duration(c.TriggerAgeMS)*time.Millisecond)
		}
	}
	t.blocked(chains)
	t.row()
	t.row("CHAIN", "URGENT", "NORMAL", "LOW", "DRAINS IN", "BASE FEE", "OURS", "TIP", "CEILING", "SPENT")
	for _, c := range chains {
		q, f := c.Queue, c.Fees
		fee := func(wei client.Amount) string { return unless(wei == "", gwei(wei)) }
		t.row(c.ChainID, q.Urgent, q.Normal, q.Low, drain(q), fee(f.BaseFee), fee(f.OwnFee), fee(f.Tip), gwei(f.Ceiling), coins(f.Spent)+" coins")
	}
	if slices.ContainsFunc(chains, func(c client.Chain) bool { return slices.Contains(c.ShardModes, "unknown") }) {
		t.row("Queues and spending are only those of the shards that answer.")
	}
	t.endpoints(chains)
}

func (t table) endpoints(chains []client.Chain) {
	var begun bool
	for _, c := range chains {
		for _, e := range c.Endpoints {
			limit, used := "none known", 0.0
			if e.Limit > 0 {
				limit = noted(e.Limit, e.Learnt, "learnt")
			}
			for _, work := range e.Use {
				used += work.Units
			}
			head, cells := []any{"CHAIN", "ENDPOINT", "LIMIT", "UNITS/S"}, []any{c.ChainID, e.Endpoint, limit, int64(used)}
			for _, work := range e.Use {
				head, cells = append(head, strings.ToUpper(strings.ReplaceAll(work.Kind, "_", " "))), append(cells, noted(work.Units, work.Waits, "waits"))
			}
			if !begun {
				t.row()
				t.row(head...)
			}
			t.row(cells...)
			begun = true
		}
	}
}

func noted(units float64, holds bool, note string) string {
	if holds {
		return fmt.Sprintf("%.0f (%s)", units, note)
	}
	return fmt.Sprintf("%.0f", units)
}

func drain(q client.Queue) string {
	var parts []string
	if q.DrainMS > 0 {
		parts = append(parts, (time.Duration(q.DrainMS) * time.Millisecond).Round(100*time.Millisecond).String())
	} else if q.Urgent+q.Normal+q.Low > q.PricedOut+q.Forbidden+q.Suspended {
		parts = append(parts, "unknown")
	}
	if q.PricedOut > 0 {
		parts = append(parts, fmt.Sprintf("%d priced out", q.PricedOut))
	}
	if q.Forbidden > 0 {
		parts = append(parts, fmt.Sprintf("%d forbidden", q.Forbidden))
	}
	if q.Suspended > 0 {
		parts = append(parts, fmt.Sprintf("%d suspended", q.Suspended))
	}
	return strings.Join(parts, ", ")
}

// Status prints the state of a cluster.
func Status(w io.Writer, s *client.Status) error {
	return write(w, func(t table) {
		t.row("cluster", s.Health)
		faults := slices.Concat(s.Troubles, s.Warnings)
		t.warnings(faults)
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
		if answered == 0 {
			return
		}
		t.row()
		t.row("executors", census(s.Executors))
		t.row("signers", census(s.Signers))
		t.field("builds", builds(nodes))
		n, scope := s.Counts, ""
		if answered < len(s.Shards) {
			scope = fmt.Sprintf(", in the %d of %d shards that answer", answered, len(s.Shards))
		}
		t.row("orders", fmt.Sprintf("%d waiting, %d queued, %d sent, %d included, %d confirmed, %d failed%s",
			n.Waiting, n.Queued, n.Sent, n.Included, n.Confirmed, n.Failed, scope))
		if len(s.History) > 0 {
			last := s.History[len(s.History)-1]
			t.row("last second", fmt.Sprintf("%d accepted, %d sent, %d confirmed, %d failed; wait p50 %.1f ms, p99 %.1f ms",
				last.Accepted, last.Sent, last.Confirmed, last.Failed, last.WaitP50MS, last.WaitP99MS))
		}
		t.row()
		t.chains(s.Chains, faults)
		t.funds(s.Chains, s.Funds)
		if len(s.Suspensions) > 0 {
			t.row()
			t.suspensions(s.Suspensions)
		}
		if len(s.Watches) > 0 {
			t.row()
			t.watches(s.Watches)
		}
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
		if w.Signer != (common.Address{}) {
			where = append(where, w.Signer.Hex())
		}
		causes.add(cmp.Or(strings.Join(where, ", "), "cluster"), client.Diagnosis{Health: w.Kind, Why: w.Why, Advice: w.Advice, Detail: cmp.Or(w.Detail, strings.ReplaceAll(w.Kind, "_", " "))}, nil)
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

func (t table) blocked(chains []client.Chain) {
	if slices.ContainsFunc(chains, func(c client.Chain) bool { return len(c.Blocked) > 0 }) {
		t.row()
		t.row("CHAIN", "BLOCKED STOPS", "OLDEST", "CALL", "CAUSE")
	}
	for _, c := range chains {
		for _, b := range c.Blocked {
			call := "-"
			if len(b.Selector) > 0 {
				call = b.Selector.String() + " at " + b.To.Hex()
			}
			t.row(c.ChainID, b.Stops, (time.Duration(b.OldestMS) * time.Millisecond).Round(time.Second), call, text(&b.Failure))
		}
	}
}
