package devnet_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

const pool = "fleet"

// member is one of a pool's executors.
type member struct {
	*daemon
	devnet.Node
}

func (o *operated) addPool() {
	o.edit(func(f *config.File) {
		f.Executors = append(f.Executors, config.ExecutorFile{NodeFile: config.NodeFile{Name: pool, Listen: must.Get(o.FreeAddress())}, Pool: true})
	})
	o.run("cert", "issue", pool)
}

func (o *operated) scaleOut(configFile string) member {
	address := must.Get(o.FreeAddress())
	_, port, _ := net.SplitHostPort(address)
	m := member{startDaemon(o.t, nil, o.binary, "executor", "--config", configFile, "--name", pool, "--port", port, "--cpus", "1"), devnet.Node{Ops: "http://" + address}}
	eventually(o.t, "a new member is ready", func() bool { return ready(m.Node) })
	return m
}

func (o *operated) clientOf(members ...member) *client.Client {
	info := o.Info()
	info.API = nil
	for _, m := range members {
		info.API = append(info.API, m.Ops)
	}
	return connect(o.t, info)
}

// settles waits until the cluster is healthy, and lists this many executors.
func (o *operated) settles(executors int) {
	o.t.Helper()
	eventually(o.t, fmt.Sprintf("the cluster is healthy with %d executors", executors), func() bool {
		status := must.Get(o.api.Status(patient(o.t)))
		return status.Health == client.Healthy && len(status.Executors) == executors
	})
}

func TestAPoolsMembersComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Executors: 1})
	o.addPool()
	members := []member{o.scaleOut(o.Paths().Config()), o.scaleOut(o.Paths().Config())}
	o.settles(3)
	// From here on, only the pool serves.
	o.api = o.clientOf(members[0])
	static := o.Names(devnet.RoleExecutor)
	stop := trading(t, o.api, "pool")
	must.Do(t, o.Terminate(static...))
	o.edit(func(f *config.File) { f.Executors = f.Executors[1:] })

	for round := range 4 {
		members = append(members, o.scaleOut(o.Paths().Config()))
		confirm(t, o.clientOf(members[2]), trade(fmt.Sprint("through-", round)))
		if round%2 == 0 {
			must.Do(t, members[1].Kill())
		} else {
			must.Do(t, members[1].stop())
		}
		eventually(t, "the newest member holds a lane", func() bool {
			log := string(must.Get(os.ReadFile(members[2].log)))
			return slices.ContainsFunc(must.Get(o.api.Lanes(patient(t))), func(l client.Lane) bool { return strings.Contains(log, "as="+l.Holder+"\n") })
		})
		members = slices.Delete(members, 1, 2)
	}
	o.settles(2)
	o.roll(devnet.RoleStore)
	o.settles(2)
	for _, key := range stop() {
		confirmed(t, o.api, key)
	}
}

func TestOneCertificateIsRevokedUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Executors: 1})
	o.addPool()
	// The leaked certificate is used from a copy of the files, which never learns of its revocation.
	copied := config.Paths(t.TempDir())
	for _, name := range []string{config.FileName, "ca.crt", "executor/tokens", "executor/fleet.pem"} {
		must.Do(t, os.MkdirAll(filepath.Dir(copied.Resolve(name)), 0o700))
		must.Do(t, os.WriteFile(copied.Resolve(name), must.Get(os.ReadFile(o.Paths().Resolve(name))), 0o600))
	}
	leaked := o.scaleOut(copied.Config())
	o.settles(2)
	stop := trading(t, o.api, "revoke")

	o.run("cert", "revoke", pool)
	o.scaleOut(o.Paths().Config())
	eventually(t, "the leaked certificate is refused by a store and a signer, and told why", func() bool {
		log := string(must.Get(os.ReadFile(leaked.log)))
		return !ready(leaked.Node) && strings.Contains(log, "is revoked") && strings.Contains(log, "peer=store-") && strings.Contains(log, "peer=signer-")
	})
	o.settles(2)
	before := must.Get(os.ReadFile(o.Paths().Config()))
	credential := copied.Credential(pki.Identity{Name: pool, Role: pki.Executor})
	if said := o.run("cert", "revoke", credential); strings.Contains(said, "Wrote") || !slices.Equal(before, must.Get(os.ReadFile(o.Paths().Config()))) {
		t.Errorf("revoking it again changed something: %s", said)
	}
	must.Do(t, os.WriteFile(copied.Config(), before, 0o600))
	refused(t, "is revoked", o.binary, "executor", "--config", copied.Config(), "--name", pool)

	// A leader's certificate: the others elect one of themselves, and it returns with its new one.
	leader := devnettest.FullStatus(patient(t), t, o.api).Shards[0].Leader
	o.run("cert", "revoke", leader)
	eventually(t, "the revoked store is down", func() bool {
		return slices.ContainsFunc(must.Get(o.api.Status(patient(t))).Troubles, func(w client.Warning) bool { return w.Kind == "store_down" && w.Node == leader })
	})
	confirm(t, o.api, trade("without it"))
	must.Do(t, o.Terminate(leader))
	must.Do(t, o.Restart(leader))
	o.settles(2)
	for _, key := range stop() {
		confirmed(t, o.api, key)
	}
}
