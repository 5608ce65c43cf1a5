package chaos

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

const fleet = "fleet"

// autoscaler runs the members of a pool. The cluster's fixed executors serve the load, and hold their share of the lanes.
type autoscaler struct {
	*trial
	// members are those that run, oldest first.
	members []devnet.Node
	started int
}

func scaleExecutors(t *trial) {
	a, d := &autoscaler{trial: t}, newDice(t.Seed, 0)
	var file config.File
	t.check(config.ReadTOML(t.info.Config, &file))
	address, err := t.cluster.FreeAddress()
	t.check(err)
	file.Executors = append(file.Executors, config.ExecutorFile{NodeFile: config.NodeFile{Name: fleet, Listen: address}, Pool: true})
	t.check(config.WriteTOML(t.info.Config, &file))
	t.kestrel("cert", "issue", fleet)
	a.reload()
	a.scaleOut(3)
	for round := range size(t, 20, 4) {
		a.scaleIn(d, round)
		a.scaleOut(1)
	}
	a.settle()
	a.replaceCertificate()
	t.check(t.cluster.Terminate(a.names()...))
	a.members = nil
	a.settle()
	t.awaitRecovery()
}

// reload copies the configuration to every host.
func (a *autoscaler) reload() {
	a.check(a.cluster.CopyConfig(slices.Concat(a.cluster.Info().Nodes, a.members)...))
}

func (a *autoscaler) names() (names []string) {
	for _, m := range a.members {
		names = append(names, m.Name)
	}
	return names
}

func (a *autoscaler) scaleOut(count int) {
	for range count {
		a.started++
		member, err := a.cluster.StartMember(fleet, fmt.Sprint("member-", a.started))
		if a.check(err) {
			a.members = append(a.members, member)
			a.await(member.Name+" is ready", func(ctx context.Context) error { return askAt(ctx, http.MethodGet, member, "/readyz") })
		}
	}
}

// holds returns whether a lane's holder is a member, by the name that it has logged.
func (a *autoscaler) holds(member devnet.Node) func(client.Lane) bool {
	log, err := os.ReadFile(a.cluster.Log(member.Name))
	a.check(err)
	return func(lane client.Lane) bool { return strings.Contains(string(log), "as="+lane.Holder+"\n") }
}

// scaleIn ends the oldest member while it holds a lane, in one of the ways that instances go.
func (a *autoscaler) scaleIn(d dice, round int) {
	if len(a.members) == 0 {
		return
	}
	gone := a.members[0]
	a.members = a.members[1:]
	holds := a.holds(gone)
	a.await(gone.Name+" holds a lane", func(ctx context.Context) error {
		lanes, err := a.api.Lanes(ctx)
		return unless(slices.ContainsFunc(lanes, holds), "it holds none of %d: %v", len(lanes), err)
	})
	takeover := func() {
		a.awaitLanes("others take its lanes", func(lane client.Lane) error { return unless(lane.Holder != "" && !holds(lane), "it has gone") })
		a.awaitFlow()
	}
	switch leader := a.leader(0); round % 4 {
	case 0:
		a.fault(survivable("stop %s", gone.Name), func() { a.check(a.cluster.Terminate(gone.Name)); takeover() })
	case 1:
		a.fault(survivable("kill %s and the leader %s", gone.Name, leader), func() {
			a.check(a.cluster.Kill(gone.Name, leader))
			takeover()
			a.check(a.cluster.Restart(leader))
		})
		a.awaitCaughtUp(0, leader)
	case 2:
		a.fault(survivable("pause %s, and wake it just before its end", gone.Name), func() {
			a.check(a.cluster.Pause(gone.Name))
			takeover()
			a.check(a.cluster.Resume(gone.Name))
			a.sleep(time.Duration(d.IntN(1000)) * time.Millisecond)
			a.check(a.cluster.Kill(gone.Name))
		})
	default:
		a.fault(survivable("cut %s off, and end it without a word", gone.Name), func() {
			a.partition([]string{gone.Name}, "<->", []string{partition.Anyone})
			takeover()
			a.check(a.cluster.Kill(gone.Name))
			a.network.Heal()
		})
	}
}

// settle waits until the cluster is healthy, and misses no member that has gone.
func (a *autoscaler) settle() {
	want := len(a.info.API) + len(a.members)
	a.awaitStatus("status lists the executors that run", func(s *client.Status) error {
		return unless(s.Health == client.Healthy && len(s.Executors) == want, "it is %s with %d of %d: %v", s.Health, len(s.Executors), want, s.Troubles)
	})
}

// replaceCertificate revokes the certificate that the members have, once there are others with a new one. Only the old ones may be cut off.
func (a *autoscaler) replaceCertificate() {
	leaked, old := filepath.Join(a.Dir, "leaked.pem"), a.members
	pem, err := os.ReadFile(a.cluster.Paths().Credential(pki.Identity{Name: fleet, Role: pki.Executor}))
	a.check(err)
	a.check(os.WriteFile(leaked, pem, 0o600))
	a.kestrel("cert", "issue", fleet)
	a.members = nil
	a.scaleOut(2)
	a.fault(survivable("revoke the certificate of %d members", len(old)), func() {
		a.kestrel("cert", "revoke", leaked)
		a.reload()
		a.settle()
		for _, m := range old {
			a.await(m.Name+" is refused", func(ctx context.Context) error {
				return unless(askAt(ctx, http.MethodGet, m, "/readyz") != nil, "it is still ready")
			})
			a.check(a.cluster.Kill(m.Name))
		}
		a.awaitFlow()
	})
}
