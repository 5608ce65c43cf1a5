package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

// The steps at which each role can be frozen.
var (
	holderSteps = []failpoint.Step{failpoint.AfterCheck, failpoint.AtSigner, failpoint.AfterCommit, failpoint.InBroadcast}
	signerSteps = []failpoint.Step{failpoint.BeforeSign, failpoint.AfterSign}
	leaderSteps = []failpoint.Step{failpoint.BeforePropose, failpoint.AfterApply}
)

func stopName(gracefully bool) string {
	if gracefully {
		return "stop"
	}
	return "kill"
}

func (t *trial) restart(gracefully bool, down time.Duration, names ...string) {
	if gracefully {
		t.check(t.cluster.Terminate(names...))
	} else {
		t.check(t.cluster.Kill(names...))
	}
	t.sleep(down)
	t.check(t.cluster.Restart(names...))
}

// harmProcesses does one of the things that can befall processes of any role. Those are ordinary
// faults unless they take so many that nobody can stand in.
func (t *trial) harmProcesses(d dice, names []string, tooMany bool, steps []failpoint.Step) {
	span, step, kill := d.span(), pick(d, steps...), d.coin()
	skew := d.skew()
	named := func(format string, args ...any) audit.Fault {
		return audit.Fault{Name: fmt.Sprintf("%s: %v for %s", fmt.Sprintf(format, args...), names, span), Blocking: tooMany}
	}
	choice := d.IntN(6)
	if choice < 2 && t.Failpoints {
		names, tooMany = names[:1], tooMany && len(names) == 1
	}
	switch {
	case choice == 0 && t.Failpoints && !tooMany: // A lone store has no other clock to go by.
		t.skewClock(named("skew the clock by %s", skew), names[0], skew, func() { t.sleep(span) })
	case choice == 1 && t.Failpoints:
		t.fault(named("freeze at %s, then kill=%t", step, kill), func() {
			t.tell(names[0], arm(step))
			if t.sleep(span); kill {
				t.check(t.cluster.Restart(names[0]))
			} else {
				t.thaw(names[0])
			}
		})
	case choice <= 2:
		t.fault(named("pause"), func() {
			t.check(t.cluster.Pause(names...))
			t.sleep(span)
			t.check(t.cluster.Resume(names...))
		})
	default:
		t.fault(named("%s", stopName(choice == 3)), func() { t.restart(choice == 3, span, names...) })
	}
}

func (t *trial) harmExecutors(d dice) {
	all := t.cluster.Names(devnet.RoleExecutor)
	names, holder := some(d, len(all), all), t.holder(d.IntN(1<<16))
	if d.IntN(3) > 0 {
		names = []string{holder}
	}
	t.harmProcesses(d, names, len(names) == len(all), holderSteps)
}

func (t *trial) harmSigners(d dice) {
	all := t.cluster.Names(devnet.RoleSigner)
	names := some(d, pick(d, 1, len(all)), all)
	t.harmProcesses(d, names, len(names) == len(all), signerSteps)
}

func (t *trial) shards() int {
	return 1 + slices.MaxFunc(t.cluster.Info().Nodes, func(a, b devnet.Node) int { return a.Shard - b.Shard }).Shard
}

// victims picks at most that many of a shard's voters, and half the time its leader first.
func (t *trial) victims(d dice, shard, most int) []string {
	names := some(d, most, t.voters(shard))
	if leader := t.leader(shard); d.coin() && !slices.Contains(names, leader) {
		names[0] = leader
	}
	return names
}

func (t *trial) harmStores(d dice) {
	shard := d.IntN(t.shards())
	voters := len(t.voters(shard))
	minority := (voters - 1) / 2
	if d.IntN(3) == 0 && minority > 0 {
		t.harmDisks(d, pick(d, damages...), shard, t.victims(d, shard, minority))
		return
	}
	names := t.victims(d, shard, pick(d, 1, 1, voters))
	t.harmProcesses(d, names, len(names) > minority, leaderSteps)
}

// harmNetwork counts every partition as blocking, since another track may hold the rest of a quorum down.
func (t *trial) harmNetwork(d dice) {
	shard := d.IntN(t.shards())
	voters, signers := t.voters(shard), t.cluster.Names(devnet.RoleSigner)
	stores, holder, signer := t.victims(d, shard, len(voters)/2), t.holder(d.IntN(1<<16)), pick(d, signers...)
	var endpoints []string
	for _, chain := range t.info.Chains {
		for i := range chain.RPC {
			endpoints = append(endpoints, devnet.Endpoint(chain.ChainID, i))
		}
	}
	others := without(voters, stores...)
	everyone := []string{partition.Anyone}
	sides := pick(d,
		[2][]string{stores[:1], everyone}, [2][]string{{holder}, everyone}, [2][]string{{signer}, everyone},
		// Executors still reach a leader that has lost its quorum.
		[2][]string{stores, others}, [2][]string{stores[:1], others[:min(1, len(others))]},
		[2][]string{stores[:1], signers}, [2][]string{stores[:1], t.cluster.Names(devnet.RoleExecutor)},
		[2][]string{{holder}, voters}, [2][]string{{holder}, signers}, [2][]string{{holder}, endpoints},
		[2][]string{some(d, 2, endpoints), everyone})
	arrow, span := pick(d, arrows...), d.span()
	cut := blocking("cut %v %s %v for %s", sides[0], arrow, sides[1], span)
	cut.Hides = slices.Contains(endpoints, sides[0][0]) || sides[0][0] == holder && (sides[1][0] == partition.Anyone || sides[1][0] == endpoints[0])
	t.fault(cut, func() {
		t.partition(sides[0], arrow, sides[1])
		t.sleep(span)
		t.network.Heal()
	})
}

// arrows are the directions in which a partition can stop traffic.
var arrows = []string{"<->", "->", "<-"}

func (t *trial) partition(left []string, arrow string, right []string) {
	for _, a := range left {
		for _, b := range right {
			if arrow != "<-" {
				t.network.Cut(a, b)
			}
			if arrow != "->" {
				t.network.Cut(b, a)
			}
		}
	}
}
