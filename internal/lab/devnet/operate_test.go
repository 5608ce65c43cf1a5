package devnet_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/drill"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// operated is a cluster with its operator's tools.
type operated struct {
	*devnet.Cluster
	t      *testing.T
	binary string
	api    *client.Client
}

func operate(t *testing.T, layout devnet.Layout) *operated {
	binary := devnettest.Binary(t)
	cluster := devnettest.Start(t, devnet.Options{Binary: binary, Chains: oneChain(), Layout: layout})
	return &operated{Cluster: cluster, t: t, binary: binary, api: connect(t, cluster.Info())}
}

func (o *operated) run(args ...string) string {
	o.t.Helper()
	return kestrel(o.t, o.binary, append(args, "--config", o.Paths().Config())...)
}

func (o *operated) edit(change func(*config.File)) {
	var file config.File
	must.Do(o.t, config.ReadTOML(o.Paths().Config(), &file))
	change(&file)
	must.Do(o.t, config.WriteTOML(o.Paths().Config(), &file))
}

func (o *operated) roll(role string) {
	for _, name := range o.Names(role) {
		must.Do(o.t, o.Terminate(name))
		must.Do(o.t, o.Restart(name))
		node, _ := o.Info().Node(name)
		eventually(o.t, name+" is ready", func() bool { return ready(node) })
	}
}

func (o *operated) lane(signer common.Address) (found client.Lane) {
	for _, lane := range must.Get(o.api.Lanes(patient(o.t))) {
		if lane.Signer == signer {
			found = lane
		}
	}
	return found
}

func (o *operated) addStore(name string) {
	o.edit(func(f *config.File) {
		f.Stores = append(f.Stores, config.StoreFile{NodeFile: config.NodeFile{Name: name, Address: must.Get(o.FreeAddress())}, Ops: must.Get(o.FreeAddress())})
	})
	o.run("cert", "issue", name)
	must.Do(o.t, o.Restart(name))
}

func TestAKeyIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Keys: 1})
	old := o.Info().Addresses[0]
	stop := trading(t, o.api, "rotate")

	fresh := common.HexToAddress(o.run("key", "add"))
	o.roll(devnet.RoleSigner)
	o.roll(devnet.RoleStore)
	eventually(t, "the new lane asks for funds", func() bool { return o.lane(fresh).Health == "unfunded" })
	kestrel(t, o.binary, "fault", "balance", fresh.Hex(), "10 ether", "--dir", o.Dir())
	eventually(t, "the new lane signs", func() bool { return o.lane(fresh).NextNonce > 0 })
	must.Get(o.api.SetLane(patient(t), chainID, old, client.Settings{Mode: client.Draining}))
	last := o.lane(old).NextNonce
	eventually(t, "the old lane is drained", func() bool { return o.lane(old).FinalNonce >= last })

	o.edit(func(f *config.File) { f.Keys = f.Keys[1:] })
	o.roll(devnet.RoleStore)
	o.roll(devnet.RoleSigner)
	signed := map[common.Address]uint64{}
	for _, key := range stop() {
		signed[confirmed(t, o.api, key).Signer]++
	}
	if signed[old] != last || last == 0 || signed[fresh] == 0 {
		t.Errorf("the old key was drained at nonce %d, and the keys signed %v", last, signed)
	}

	// Its owner moves the balance. The next order confirms only after that block has been followed.
	control := must.Get(simchain.NewControl(o.Info().Chains[0].Control))
	must.Get(control.MineOutside(patient(t), simchain.Outside{From: old, To: fresh}))
	confirm(t, o.api, trade("after"))
	if lane := o.lane(old); lane.Health != "draining" {
		t.Errorf("the retired lane is %s: %s", lane.Health, lane.Detail)
	}
}

func TestAChainIsAddedUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Executors: 2})
	stop := trading(t, o.api, "old")
	added := simchain.Default(chainID + 1)
	added.Fund = o.Info().Addresses
	chain := must.Get(simchain.Start(added, t.TempDir()))
	t.Cleanup(func() { must.Do(t, chain.Close()) })
	o.edit(func(f *config.File) {
		f.Chains = append(f.Chains, config.ChainFile{ID: added.ChainID, RPC: chain.URLs(), Allow: f.Chains[0].Allow})
	})
	for _, role := range []string{devnet.RoleSigner, devnet.RoleStore, devnet.RoleExecutor} {
		o.roll(role)
	}
	request := trade("new")
	request.ChainID = added.ChainID
	confirm(t, o.api, request)
	for _, key := range stop() {
		confirmed(t, o.api, key)
	}
}

func TestTokensRotateWithoutARestart(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Stores: 1, Signers: 1, Executors: 1})
	desk := o.Info()
	desk.Token = o.run("token", "add", "desk", "--scope", "submit")
	api := connect(t, desk)
	accepted := func() bool { _, err := api.Submit(patient(t), trade("desk")); return err == nil }
	eventually(t, "the new token works", accepted)
	if _, err := api.SetChain(patient(t), chainID, client.Settings{Mode: client.Paused}); err == nil {
		t.Error("a submit token paused a chain")
	}
	if list := strings.Fields(o.run("token", "list")); !slices.Equal(list, []string{"admin", "admin", "submit", "desk"}) {
		t.Errorf("the tokens are %v", list)
	}
	o.run("token", "remove", "desk")
	eventually(t, "the token is refused", func() bool { return !accepted() })
}

func TestALostDiskAndThenADeadStoreAreReplaced(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{})
	stop := trading(t, o.api, "replace")
	emptied, _ := o.Info().Node("store-3")
	must.Do(t, o.Kill(emptied.Name))
	must.Do(t, os.RemoveAll(emptied.DataDir))
	must.Do(t, o.Restart(emptied.Name))
	eventually(t, "the store has the state again", func() bool { return ready(emptied) })

	must.Do(t, o.Kill("store-1"))
	o.addStore("store-4")
	o.run("store", "replace", "--old", "store-1", "--new", "store-4")
	// No other node's configuration names store-4, and now there is no majority without it.
	must.Do(t, o.Kill("store-2"))
	confirm(t, o.api, trade("after"))
	for _, key := range stop() {
		confirmed(t, o.api, key)
	}
}

func TestForceRecoverPausesEveryChain(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{})
	o.edit(func(f *config.File) { f.Chains[0].MaxInFlightPerSigner = new(16) }) // The fence is twice as long.
	confirm(t, o.api, trade("before"))
	survivor := devnettest.FullStatus(patient(t), t, o.api).Shards[0].Leader
	must.Do(t, o.Kill(o.Names(devnet.RoleStore)...))
	refused(t, "--unsafe", o.binary, "store", "force-recover", "--name", survivor, "--config", o.Paths().Config())
	o.run("store", "force-recover", "--name", survivor, "--unsafe")
	must.Do(t, o.Restart(survivor))
	confirmed(t, o.api, "before")

	o.addStore("store-4")
	o.run("store", "replace", "--new", "store-4")
	if result, _ := o.api.Submit(patient(t), trade("after")); result.Problem == nil || result.Problem.Code != client.CodeRecovering {
		t.Fatalf("a new key was answered before the recovery ended: %+v", result)
	}
	must.Do(t, drill.Operate(patient(t), o.api, t.Logf))
	confirm(t, o.api, trade("after"))
}

// TestInitMakesAClusterThatRuns runs the commands that init prints, and serves the API over TLS.
func TestInitMakesAClusterThatRuns(t *testing.T) {
	t.Parallel()
	binary, paths := devnettest.Binary(t), config.Paths(t.TempDir())
	first := devnet.ClaimBlock(t)
	printed := kestrel(t, binary, "init", "--dir", string(paths), "--first-port", fmt.Sprint(first), "--stores", "1", "--signers", "1", "--executors", "1", "--keys", "1")
	refused(t, "not empty", binary, "init", "--dir", string(paths))

	pair := must.Get(pki.IssueAPI(must.Get(pki.NewAPIAuthority("c")), []string{"127.0.0.1"}))
	must.Do(t, textfile.Replace(paths.Resolve("api.pem"), slices.Concat(pair.Cert, pair.Key)))
	text := strings.Replace(string(must.Get(os.ReadFile(paths.Config()))), "[[executor]]", "[[executor]]\ntls_cert = 'api.pem'\ntls_key = 'api.pem'", 1)
	must.Do(t, textfile.Replace(paths.Config(), []byte(text)))
	for line := range strings.Lines(printed) {
		if words := strings.Fields(line); len(words) > 4 && words[0] == "127.0.0.1" {
			startDaemon(t, []string{"KESTREL_CONFIG=" + paths.Config()}, append([]string{binary}, words[2:5]...)...)
		}
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pair.Cert)
	api := must.Get(client.New(client.Config{
		URLs: []string{"https://" + must.Get(config.Load(paths.Config())).Executors[0].Address}, Token: string(must.Get(os.ReadFile(paths.AdminToken()))),
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}},
	}))
	defer api.Close()
	confirm(t, api, trade("first"))
}
