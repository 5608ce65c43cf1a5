package devnet_test

import (
	"bytes"
	"cmp"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// reloads makes a change, and waits until each of the nodes has taken it up.
func (o *operated) reloads(names []string, change func()) {
	o.t.Helper()
	count := func(name string) int {
		return strings.Count(string(must.Get(os.ReadFile(o.Log(name)))), "configuration reloaded")
	}
	before := map[string]int{}
	for _, name := range names {
		before[name] = count(name)
	}
	change()
	for _, name := range names {
		eventually(o.t, name+" reloads", func() bool { return count(name) > before[name] })
	}
}

func (o *operated) everyNode() []string {
	return o.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
}

func (o *operated) allConfirm(keys []string) map[common.Address]int {
	signed := map[common.Address]int{}
	for _, key := range keys {
		signed[confirmed(o.t, o.api, key).Signer]++
	}
	return signed
}

func TestPolicyIsReloadedUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{})
	stop := trading(t, o.api, "policy")
	stranger := common.Address{9}
	usual := must.Get(os.ReadFile(o.Paths().Config()))
	refused := func(key string) {
		t.Helper()
		eventually(t, "the stranger is refused", func() bool {
			status := o.submitAt("executor-1", key, stranger)
			if status < http.StatusBadRequest {
				t.Fatalf("a forbidden order got %d", status)
			}
			return status == http.StatusUnprocessableEntity
		})
	}
	refused("before")

	o.edit(func(f *config.File) {
		f.Chains[0].Allow = append(f.Chains[0].Allow, config.AllowFile{To: config.Address(stranger)})
	})
	o.warns("config_not_loaded", "signer-1", `selectors = ["*"]`)
	refused("unsaid")
	o.reloads(o.everyNode(), func() {
		o.edit(func(f *config.File) { f.Chains[0].Allow[1].Selectors = &[]config.Selector{{Any: true}} })
	})
	confirm(t, o.api, &client.Request{Key: "allowed", ChainID: chainID, To: stranger})

	o.reloads(o.everyNode(), func() { must.Do(t, os.WriteFile(o.Paths().Config(), usual, 0o600)) })
	refused("after")

	// A half-written file, and one with a change that needs a restart, leave all as it is.
	must.Do(t, os.WriteFile(o.Paths().Config(), usual[:len(usual)/2], 0o600))
	for _, name := range o.everyNode() {
		o.warns("config_not_loaded", name, "stays in force")
	}
	stalled := must.Get(os.Create(o.Paths().Config()))
	must.Get(stalled.Write(bytes.Replace(usual, []byte("[[chain]]"), []byte("[[chain]]\nmax_gas = 21000"), 1)))
	o.warns("config_not_loaded", "signer-1", "open for writing")
	must.Do(t, cmp.Or(stalled.Truncate(0), stalled.Close()))
	must.Do(t, os.WriteFile(o.Paths().Config(), append(slices.Clone(usual), "[tuning]\nlease = '1s'\n"...), 0o600))
	o.warns("config_needs_restart", "store-1", "[tuning]")
	must.Do(t, os.WriteFile(o.Paths().Config(), usual, 0o600))
	o.filesAgree()
	o.allConfirm(stop())

	// Under the base fee nothing is signed, until the ceiling is raised again.
	o.reloads(o.everyNode(), func() { o.edit(func(f *config.File) { f.Chains[0].FeeCeiling = config.Wei(2e6) }) })
	must.Get(o.api.Submit(patient(t), trade("dear")))
	eventually(t, "the lanes are priced out", func() bool { return o.lane(o.Info().Addresses[0]).Health == "fees_too_high" })
	if order := must.Get(o.api.Order(patient(t), "dear")); len(order.Attempts) > 0 {
		t.Errorf("signed above the ceiling: %+v", order)
	}
	must.Do(t, os.WriteFile(o.Paths().Config(), usual, 0o600))
	confirmed(t, o.api, "dear")
}

func TestEndpointsAreReloadedUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{})
	relay := func() *httptest.Server {
		server := httptest.NewServer(httputil.NewSingleHostReverseProxy(must.Get(url.Parse(o.Info().Chains[0].RPC[0]))))
		t.Cleanup(server.Close)
		return server
	}
	first, second, third := relay(), relay(), relay()
	executors := o.Names(devnet.RoleExecutor)
	must.Do(t, os.Setenv("RELOAD_TEST_RPC", third.URL)) //nolint:usetesting // No other test reads it, and t.Setenv forbids running beside them.
	o.roll(devnet.RoleExecutor)
	stop := trading(t, o.api, "endpoints")
	use := func(source string) { o.edit(func(f *config.File) { f.Chains[0].RPC = []string{source} }) }
	shut := func(server *httptest.Server, key string) {
		must.Do(t, server.Listener.Close())
		server.CloseClientConnections()
		confirm(t, o.api, trade(key))
	}
	file := o.Paths().Resolve("executor/chain.rpc")

	o.reloads(executors, func() {
		must.Do(t, textfile.Replace(file, []byte(first.URL+"\n")))
		use("file:executor/chain.rpc")
	})
	o.reloads(executors, func() { must.Do(t, textfile.Replace(file, []byte(second.URL+"\n"))) })
	shut(first, "second")
	o.reloads(executors, func() { use("env:RELOAD_TEST_RPC") })
	shut(second, "third")
	use("env:RELOAD_TEST_UNSET")
	o.warns("config_not_loaded", "executor-1", "$RELOAD_TEST_UNSET is not set")
	o.allConfirm(stop())
}

func TestKeysAreReloadedUnderLoad(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Keys: 2, Shards: 2, Stores: 1})
	old := o.Info().Addresses[0]
	stop := trading(t, o.api, "keys")

	fresh := common.HexToAddress(o.run("key", "add", "--shard", "0"))
	eventually(t, "the new lane asks for funds", func() bool { return o.lane(fresh).Health == "unfunded" })
	kestrel(t, o.binary, "fault", "balance", fresh.Hex(), "10 ether", "--dir", o.Dir())
	eventually(t, "both lanes sign", func() bool { return o.lane(fresh).NextNonce > 0 && o.lane(old).NextNonce > 0 })

	both := must.Get(os.ReadFile(o.Paths().Config()))
	must.Get(o.api.SetLane(patient(t), chainID, old, client.Settings{Mode: client.Draining}))
	eventually(t, "the old lane is drained", func() bool { lane := o.lane(old); return lane.FinalNonce >= lane.NextNonce })
	o.reloads(o.everyNode(), func() { o.edit(func(f *config.File) { f.Keys = f.Keys[1:] }) })
	o.filesAgree()
	must.Get(o.api.SetLane(patient(t), chainID, old, client.Settings{Mode: client.Active}))
	eventually(t, "the old key is retired", func() bool { return strings.Contains(o.lane(old).Detail, "configuration") })
	retiredAt := o.lane(old).NextNonce

	must.Do(t, os.WriteFile(o.Paths().Config(), both, 0o600))
	eventually(t, "the old key is back", func() bool { return o.lane(old).NextNonce > retiredAt })
	if signed := o.allConfirm(stop()); signed[old] == 0 || signed[fresh] == 0 {
		t.Errorf("the keys signed %v", signed)
	}
}

func TestADamagedTokenFileKeepsNoRevokedTokenAlive(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Stores: 1, Executors: 1})
	usual := must.Get(os.ReadFile(o.Paths().Tokens()))
	answers := func(token string, want int) {
		t.Helper()
		eventually(t, "the answer is "+http.StatusText(want), func() bool { return o.ask("executor-1", token, http.MethodGet, "/v1/lanes", "") == want })
	}
	revoked := o.run("token", "add", "desk", "--scope", "read")
	answers(revoked, http.StatusOK)
	must.Do(t, os.WriteFile(o.Paths().Tokens(), append([]byte("a slip\n"), usual...), 0o600))
	answers(revoked, http.StatusUnauthorized)
	o.warns("tokens_damaged", "executor-1", "tokens:1")

	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		must.Do(t, damage(o.Paths().Tokens()))
		answers(o.Info().Token, http.StatusUnauthorized)
		must.Do(t, os.WriteFile(o.Paths().Tokens(), usual, 0o600))
		answers(o.Info().Token, http.StatusOK)
	}
	o.filesAgree()
}

func TestInitHasSafeDefaults(t *testing.T) {
	t.Parallel()
	binary, paths := devnettest.Binary(t), config.Paths(filepath.Join(t.TempDir(), "prod"))
	said := kestrel(t, binary, "init", "--dir", string(paths), "--keys", "1", "--chain", "8453=env:BASE_RPC", "--allow", common.Address{9}.Hex()+"=transfer(address, uint256)")
	backedUp := filepath.Dir(paths.Keystore())
	if !strings.Contains(said, "Back up "+backedUp) || strings.HasPrefix(paths.Passphrase(), backedUp) || !strings.Contains(said, paths.Passphrase()) {
		t.Errorf("the passphrase is %s, and init said:\n%s", paths.Passphrase(), said)
	}
	if allow := must.Get(config.Load(paths.Config())).Chains[0].Policy.Allow; len(allow) != 1 || !allow[0].MaxValue.IsZero() || len(allow[0].Selectors) != 1 {
		t.Errorf("the allow list is %+v", allow)
	}
	// A directory that has its passphrase beside the keystore works too.
	must.Do(t, os.Rename(paths.Passphrase(), paths.PassphraseBesideKeys()))
	kestrel(t, binary, "key", "add", "--config", paths.Config())
}

func TestDevAllowsAnyValue(t *testing.T) {
	t.Parallel()
	stranger := common.Address{9}
	o := operate(t, devnet.Layout{Stores: 1, Executors: 1, Signers: 1, Allow: []common.Address{stranger}})
	if allow := must.Get(config.Load(o.Paths().Config())).Chains[0].Policy.Allow; allow[1].MaxValue != config.Unlimited().Wei {
		t.Errorf("the allow list is %+v", allow)
	}
	must.Get(os.Stat(o.Paths().PassphraseBesideKeys()))
}
