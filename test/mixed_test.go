package test_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// exercise takes orders along every path: a trigger, a failed check, a resend, a fee bump and a no-op.
func (u *upgradable) exercise(name string) {
	u.t.Helper()
	u.t.Log(name)
	price := uint64(1_000_000 + len(u.keys))
	stop, untrue := u.trade(name+" stop"), u.trade(name+" untrue")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(2), Op: client.Eq, Value: client.Int(int64(price))}
	untrue.Preconditions[0].Op = client.Lt
	must.Get(u.api.Submit(u.ctx(), &untrue))
	u.submit(stop)
	u.setPrice(2, price)
	u.reach(client.Included, stop.Key)
	u.fails(untrue.Key, "precondition_failed")

	// A lane whose sends are dropped soon takes no more orders, so these two are queued before the load meets that, and ahead of its backlog.
	u.setMode(client.Draining)
	first, cancelled := u.trade(name+" dropped"), u.trade(name+" cancelled")
	first.Priority, cancelled.Priority = client.Urgent, client.Urgent
	dropped := u.submit(first)[0]
	must.Get(u.api.Submit(u.ctx(), &cancelled))
	must.Do(u.t, u.control().SetFaults(u.ctx(), simchain.Faults{Send: simchain.SendFaults{Drop: 1}}))
	u.setMode(client.Active)
	u.reach(client.Sent, dropped, cancelled.Key)
	must.Get(u.api.Cancel(u.ctx(), cancelled.Key))
	eventually(u.t, "the no-op is journaled", func() bool {
		return slices.ContainsFunc(u.order(cancelled.Key).Attempts, func(a client.Attempt) bool { return a.Kind == "noop" })
	})
	must.Do(u.t, u.control().SetFaults(u.ctx(), simchain.Faults{FeeSpike: simchain.FeeSpike{TipFloorFactor: 3}}))
	u.fails(cancelled.Key, "cancelled")
	u.reach(client.Included, dropped, u.submit(u.trade(name + " outbid"))[0])
	must.Do(u.t, u.control().SetFaults(u.ctx(), simchain.Faults{}))
	u.awaitStatus(name+" is healthy", func(s *client.Status) bool { return s.Health == "healthy" })
}

// leadFrom restarts leaders until one of the stores leads that run a build.
func (u *upgradable) leadFrom(build uint8) {
	u.t.Helper()
	u.awaitStatus(fmt.Sprint("a store of version ", build, " leads"), func(s *client.Status) bool {
		leader := s.Shards[0].Leader
		has := nodesOf(s)[leader].Version
		if has != build && has != 0 {
			u.roll(has, leader)
		}
		return has == build
	})
}

const released = thisVersion - 1

func startReleased(t *testing.T, guarded bool) *upgradable {
	binary := os.Getenv("KESTREL_RELEASED")
	if binary == "" {
		t.Skip("KESTREL_RELEASED names no executable of the last release")
	}
	t.Parallel()
	return startUpgradable(t, released, binary, devnettest.Binary(t), func(l *devnet.Layout) { l.Guard = guarded })
}

func TestTriesThatAreOpenAtAnUpgradeEndTruly(t *testing.T) {
	t.Parallel()
	for name, guarded := range map[string]bool{"plain": false, "guarded": true} {
		t.Run(name, func(t *testing.T) {
			u := startReleased(t, guarded)
			stop := u.load()
			executors := u.Names(devnet.RoleExecutor)
			u.roll(thisVersion, u.Names(devnet.RoleStore, devnet.RoleSigner)...)
			u.roll(thisVersion, executors[1:]...)
			stop()
			u.reach(client.Included, u.keys...) // A backlog would take the lanes, which are soon stuck.

			u.setMode(client.Draining)
			open, cancelled := u.submit(u.trades("open", 8)...), u.trade("cancelled")
			must.Get(u.api.Submit(u.ctx(), &cancelled))
			must.Do(t, u.control().SetFaults(u.ctx(), simchain.Faults{Send: simchain.SendFaults{Drop: 1}}))
			u.setMode(client.Active)
			u.reach(client.Sent, append(open, cancelled.Key)...)
			u.restart(executors[0], thisVersion)
			eventually(t, "the version is raised", func() bool { _, err := u.upgrade(); return err == nil })
			must.Get(u.api.Cancel(u.ctx(), cancelled.Key))
			eventually(t, "the no-op is journaled", func() bool {
				o := u.order(cancelled.Key)
				return o.State == client.Failed || slices.ContainsFunc(o.Attempts, func(a client.Attempt) bool { return a.Kind == "noop" })
			})
			must.Do(t, u.control().SetFaults(u.ctx(), simchain.Faults{}))
			u.fails(cancelled.Key, "cancelled")
			u.finish()
			u.await(t)
		})
	}
}

func TestTheLastReleaseRunsBesideThisBuildUntilItIsUpgraded(t *testing.T) {
	u := startReleased(t, false)
	stores, signers, executors := u.Names(devnet.RoleStore), u.Names(devnet.RoleSigner), u.Names(devnet.RoleExecutor)
	resting := u.stopAtZero("resting")
	u.submit(resting)
	stop := u.load()
	urgent := u.trade("urgent")
	urgent.Priority = client.Urgent
	u.submit(urgent)

	// Under every mix of builds an order waits for its prerequisite's finality. Its transaction carries a mark.
	expectRules := func(tag string) {
		t.Helper()
		sized := u.trade(tag + "exit")
		sized.GasLimit = perps.OrderGas
		u.submit(u.trade(tag+"entry"), following(tag+"entry", sized))
		exit := u.reach(client.Sent, tag+"exit")
		signed := exit.Attempts[0]
		if signed.CheckedBlock < u.order(tag+"entry").BlockNumber+simchain.Default(simulatedID).FinalityDepth {
			t.Errorf("%s was signed before its prerequisite was final", exit.Key)
		}
		if signed.GasLimit <= exit.GasLimit {
			t.Errorf("%s asked for %d gas and was signed with %d", exit.Key, exit.GasLimit, signed.GasLimit)
		}
	}

	u.roll(thisVersion, executors...)
	u.exercise("new executors")
	u.roll(thisVersion, signers[0], stores[0], stores[1])
	u.roll(released, executors[1])
	u.leadFrom(released)
	u.exercise("an old leader of mixed nodes")
	expectRules("{old}")
	u.leadFrom(thisVersion)
	u.exercise("a new leader of mixed nodes")
	expectRules("{new}")
	u.roll(released, executors[0], signers[0])
	u.roll(thisVersion, stores[2])
	u.exercise("new stores")
	u.roll(released, stores...)
	u.exercise("back on the release")

	u.roll(thisVersion, u.nodes()...)
	if output, err := u.upgrade(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	u.exercise("upgraded")
	expectRules("{raised}")
	if again := u.post(resting); again.status != http.StatusOK {
		t.Errorf("a repeat of the release's order is answered %+v", again)
	}
	u.crashPrice()
	stop()
	u.finish()
	u.await(t)
	t.Log(len(u.keys), "orders ran once each")
}
