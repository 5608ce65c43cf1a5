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

	// A lane whose sends are dropped soon takes no more orders, so these two are queued before the load meets that.
	u.setMode(client.Draining)
	dropped, cancelled := u.submit(u.trade(name + " dropped"))[0], u.trade(name+" cancelled")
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

func TestTheLastReleaseRunsBesideThisBuildUntilItIsUpgraded(t *testing.T) {
	releasedBinary := os.Getenv("KESTREL_RELEASED")
	if releasedBinary == "" {
		t.Skip("KESTREL_RELEASED names no executable of the last release")
	}
	t.Parallel()
	const released = thisVersion - 1
	u := startUpgradable(t, released, releasedBinary, devnettest.Binary(t))
	stores, signers, executors := u.Names(devnet.RoleStore), u.Names(devnet.RoleSigner), u.Names(devnet.RoleExecutor)
	resting := u.stopAtZero("resting")
	u.submit(resting)
	stop := u.load()
	urgent := u.trade("urgent")
	urgent.Priority = client.Urgent
	u.submit(urgent)

	// Under every mix of builds an order waits for its prerequisite's finality. Transactions carry a mark only after the raise.
	expectRules := func(tag string, marked bool) {
		t.Helper()
		sized := u.trade(tag + "exit")
		sized.GasLimit = perps.OrderGas
		u.submit(u.trade(tag+"entry"), following(tag+"entry", sized))
		exit := u.reach(client.Sent, tag+"exit")
		signed := exit.Attempts[0]
		if signed.CheckedBlock < u.order(tag+"entry").BlockNumber+simchain.Default(simulatedID).FinalityDepth {
			t.Errorf("%s was signed before its prerequisite was final", exit.Key)
		}
		if hasMarksGas := signed.GasLimit > exit.GasLimit; hasMarksGas != marked {
			t.Errorf("%s asked for %d gas and was signed with %d", exit.Key, exit.GasLimit, signed.GasLimit)
		}
	}

	u.roll(thisVersion, executors...)
	u.exercise("new executors")
	u.roll(thisVersion, signers[0], stores[0], stores[1])
	u.roll(released, executors[1])
	u.leadFrom(released)
	u.exercise("an old leader of mixed nodes")
	expectRules("{old}", false)
	u.leadFrom(thisVersion)
	u.exercise("a new leader of mixed nodes")
	expectRules("{new}", false)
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
	expectRules("{raised}", true)
	if again := u.post(resting); again.status != http.StatusOK {
		t.Errorf("a repeat of the release's order is answered %+v", again)
	}
	u.crashPrice()
	stop()
	u.finish()
	u.await(t)
	t.Log(len(u.keys), "orders ran once each")
}
