package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

// Breakdown is where a cascade's time went on one chain. Times are milliseconds from the price move's block, and shares
// are of the time until nine tenths of the orders were in a block.
type Breakdown struct {
	// Traced counts the orders that have every step. A node that is killed takes its last steps with it.
	Traced int      `json:"traced_orders"`
	Phases []Phase  `json:"phases"`
	Nodes  []Shares `json:"nodes"`
	// Lanes has the shares of the lanes' time, and Blocks those of the blocks' gas.
	Lanes  Figures `json:"lanes"`
	Blocks Figures `json:"blocks"`
	// Checks is the mean number that an order had, in all and in the last tenth to land. Moved is the share of those that got several slots.
	Checks     float64 `json:"checks"`
	LastChecks float64 `json:"last_checks"`
	LastMoved  float64 `json:"last_moved"`
	// Batch is the mean number of orders that a lane was handed at once.
	Batch float64 `json:"batch"`
	// Verdicts counts why checks did not pass their orders.
	Verdicts map[string]int `json:"verdicts"`
	// ClockError is the most by which a node's times may be off.
	ClockError float64 `json:"clock_error_ms"`
}

// Phase is one step of each order.
type Phase struct {
	Name string `json:"name"`
	// Orders and Workers have when half, nine tenths and all had finished it. Of says who the workers are.
	Orders  [3]float64 `json:"orders_ms"`
	Workers [3]float64 `json:"workers_ms"`
	Of      string     `json:"workers"`
	// These are of the time since an order's phase before: its median and p99, and its mean among the last tenth to land.
	Typical float64 `json:"typical_ms"`
	Slowest float64 `json:"p99_ms"`
	OfLast  float64 `json:"last_tenth_ms"`
}

// Shares is what some nodes did, as parts of one core each.
type Shares struct {
	Of      string  `json:"of"`
	User    float64 `json:"user"`
	System  float64 `json:"system"`
	Disk    float64 `json:"disk"`
	Lock    float64 `json:"lock"`
	Busiest float64 `json:"busiest"`
}

const phases = 7

var phaseNames = [phases]string{"Fired", "Handed out", "Checked", "Signed", "Journaled", "Sent", "In a block"}

// passage is a path that has ended in a block.
type passage struct {
	*path
	at [phases]int64
}

// breakDown follows the audit, and does nothing in a run without traces.
func (c *race) breakDown(context.Context) error {
	if c.run.traces == nil {
		return nil
	}
	slots, err := c.readSlots()
	if err != nil {
		return err
	}
	slots = slots[min(c.spec.Lead+c.firedIn, len(slots)):]
	first := slices.IndexFunc(slots, func(s slotFacts) bool { return s.block != 0 })
	if first < 0 {
		return errors.New("no block follows the price move")
	}
	zero, p := c.sealed(c.firedIn).UnixNano(), joinSteps(stepsOf(c.run.traces, c.config.ChainID), slots[first].block)
	passages := p.passages(slices.DeleteFunc(c.entrants(c.run.orders()), func(e entrant) bool { return !c.timed(&e) }))
	b := &Breakdown{Traced: len(passages), Verdicts: p.verdicts}
	if c.breakdown = b; b.Traced == 0 {
		return nil
	}
	b.addPhases(p, passages, zero)
	until := passages[len(passages)*9/10].at[phases-1]
	b.Lanes, b.Nodes = sharesOf(p.laneTime(zero, until)), nodeShares(c.run.traces, zero, until)
	gas := map[string]float64{}
	for _, s := range slots[1:min(c.slotAt(time.Unix(0, until))-c.firedIn+1, len(slots))] {
		gas["ours"], gas["others'"] = gas["ours"]+float64(s.ours), gas["others'"]+float64(s.others)
		gas["empty"] += float64(c.rules.Limit) - float64(s.ours+s.others) // A block that is made late counts in the next slot.
	}
	b.Blocks = sharesOf(gas)
	for i := 0; c.run.local == nil && i < len(c.run.traces); i++ {
		b.ClockError = max(b.ClockError, millis(time.Duration(c.run.traces[i].doubt)))
	}
	return nil
}

// passages returns those of the entrants, in the order in which they landed.
func (p *paths) passages(entrants []entrant) (all []passage) {
	for _, e := range entrants {
		if o := p.byKey[e.Key]; o != nil && o.last != nil {
			if at := [phases]int64{o.fired, o.handed, o.last.asked, o.last.signed, o.saved, e.Includable, e.Included}; !slices.Contains(at[:], 0) {
				all = append(all, passage{o, at})
			}
		}
	}
	slices.SortFunc(all, func(a, b passage) int { return cmp.Compare(a.at[phases-1], b.at[phases-1]) })
	return all
}

func (b *Breakdown) addPhases(p *paths, passages []passage, zero int64) {
	marks := func(times []int64) (at [3]float64) {
		slices.Sort(times)
		for i, part := range []float64{50, 90, 100} {
			at[i] = millis(time.Duration(percentile(times, part) - zero))
		}
		return at
	}
	read := marks(slices.Collect(maps.Values(p.readings)))
	b.Phases = []Phase{
		{Name: "Price block seen", Workers: marks(slices.Collect(maps.Values(p.heads))), Of: fmt.Sprint(len(p.heads), " executors")},
		{Name: "Prices read", Workers: read, Of: fmt.Sprint(len(p.readings), " shards")},
	}
	last := len(passages) * 9 / 10
	for n, name := range phaseNames {
		phase, finished := Phase{Name: name}, map[any]int64{}
		var times, took []int64
		for i, o := range passages {
			var worker any
			since := zero
			if worker, phase.Of = o.worker(p, name); n > 0 {
				since = o.at[n-1]
			}
			times, took, finished[worker] = append(times, o.at[n]), append(took, o.at[n]-since), max(finished[worker], o.at[n])
			if i >= last {
				phase.OfLast += float64(took[i]) / float64(len(passages)-last)
			}
		}
		slices.Sort(took)
		phase.Orders, phase.Workers, phase.Of = marks(times), marks(slices.Collect(maps.Values(finished))), fmt.Sprint(len(finished), " ", phase.Of)
		phase.Typical, phase.Slowest, phase.OfLast = millis(time.Duration(percentile(took, 50))), millis(time.Duration(percentile(took, 99))), millis(time.Duration(phase.OfLast))
		b.Phases = append(b.Phases, phase)
	}
	var checks, lastChecks, moved int
	for i, o := range passages {
		if checks += o.checks; i >= last {
			lastChecks, moved = lastChecks+o.checks, moved+min(o.slots-1, 1)
		}
	}
	b.Batch = ratio(checks, len(p.rounds))
	b.Checks, b.LastChecks, b.LastMoved = ratio(checks, len(passages)), ratio(lastChecks, len(passages)-last), ratio(moved, len(passages)-last)
}

// worker returns who took an order through a phase, and what such are called.
func (o *path) worker(p *paths, phase string) (who any, are string) {
	switch phase {
	case "Fired":
		return p.shards[o.last.lane], "shards"
	case "Signed":
		return o.last.signer, "signers"
	}
	return o.last.lane, "lanes"
}

func sharesOf(parts map[string]float64) Figures {
	shares, whole := Figures{}, 0.0
	for _, part := range parts {
		whole += part
	}
	for name, part := range parts {
		shares[name] = ratio(part, whole)
	}
	return shares
}

// nodeShares takes a store for a leader if it handed out or fired anything.
func nodeShares(nodes []*traced, from, to int64) (all []Shares) {
	groups := map[string][]*traced{}
	for _, n := range nodes {
		role := n.Role
		if role == devnet.RoleStore && len(n.steps) > 0 {
			role = "leader"
		}
		groups[role] = append(groups[role], n)
	}
	for _, role := range slices.Sorted(maps.Keys(groups)) {
		s, count := Shares{Of: fmt.Sprint(role, " × ", len(groups[role]))}, len(groups[role])
		for _, n := range groups[role] {
			user, system := n.user.share(from, to), n.system.share(from, to)
			s.User, s.System, s.Disk, s.Lock, s.Busiest = s.User+user, s.System+system, s.Disk+n.disk.share(from, to), s.Lock+n.lock.share(from, to), max(s.Busiest, user+system)
		}
		all = append(all, Shares{s.Of, ratio(s.User, count), ratio(s.System, count), ratio(s.Disk, count), ratio(s.Lock, count), rounded(s.Busiest)})
	}
	return all
}

// String is in Markdown.
func (b *Breakdown) String() string {
	var text strings.Builder
	row := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	three := func(at [3]float64) string { return fmt.Sprintf("%.0f / %.0f / %.0f", at[0], at[1], at[2]) }
	row("| Phase, in ms | Orders: 50%% / 90%% / last | Workers: 50%% / 90%% / last | One order: typical / p99 | Mean of the last tenth |\n|---|---|---|---|---|")
	for _, p := range b.Phases {
		if p.Orders == [3]float64{} {
			row("| %s | | %s, of %s | | |", p.Name, three(p.Workers), p.Of)
		} else {
			row("| %s | %s | %s, of %s | %.0f / %.0f | %.0f |", p.Name, three(p.Orders), three(p.Workers), p.Of, p.Typical, p.Slowest, p.OfLast)
		}
	}
	row("\n| %% of a core each | Computing | In the kernel | Syncing | Under the lock | The busiest's CPU |\n|---|---|---|---|---|---|")
	for _, n := range b.Nodes {
		row("| %s | %.1f | %.1f | %.1f | %.1f | %.1f |", n.Of, 100*n.User, 100*n.System, 100*n.Disk, 100*n.Lock, 100*n.Busiest)
	}
	row("\nThe lanes' time: %s.\nThe blocks' gas: %s.", largestFirst(b.Lanes, "%.1f%%", 100), largestFirst(b.Blocks, "%.1f%%", 100))
	row("%d orders had %.2f checks each, in batches of %.0f. The last tenth had %.2f, and %.1f%% of them got several slots.",
		b.Traced, b.Checks, b.Batch, b.LastChecks, 100*b.LastMoved)
	if len(b.Verdicts) > 0 {
		row("Verdicts: %s.", largestFirst(b.Verdicts, "%.0f", 1))
	}
	return text.String()
}

func largestFirst[M ~map[string]V, V int | float64](values M, format string, scale float64) string {
	const most = 10
	names := slices.SortedStableFunc(slices.Values(slices.Sorted(maps.Keys(values))), func(a, b string) int { return cmp.Compare(values[b], values[a]) })
	names = names[:min(len(names), most)]
	for i, name := range names {
		names[i] = fmt.Sprintf(format+" %s", scale*float64(values[name]), name)
	}
	return strings.Join(names, "; ")
}
