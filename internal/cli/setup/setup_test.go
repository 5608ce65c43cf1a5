package setup_test

import (
	"crypto/tls"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

func plan() setup.Plan {
	port := 7000
	return setup.Plan{
		Stores: 3, Signers: 2, Executors: 2, Keys: 5, Shards: 2, Strength: keys.Light,
		StoreHosts: []string{"a", "b", "c"}, SignerHosts: []string{"d"}, ExecutorHosts: []string{"e", "f"}, ChainHosts: []string{"g"},
		Chains:    []config.ChainFile{{ID: 1, RPC: []string{"env:SETUP_TEST_RPC"}}},
		Simulated: devnet.Simulators(simchain.Defaults()), Port: func() (int, error) { port++; return port, nil },
	}
}

func create(t *testing.T) (config.Paths, *config.Cluster) {
	paths := config.Paths(t.TempDir())
	return paths, must.Get(setup.Create(string(paths), plan()))
}

func TestCreateSpreadsNodesAndKeys(t *testing.T) {
	paths, cluster := create(t)
	for i, store := range cluster.Stores {
		if host := []string{"a:", "b:", "c:"}[i%3]; store.Shard != i/3 || !strings.HasPrefix(store.Address, host) || !strings.HasPrefix(store.Listen, "0.0.0.0:") {
			t.Errorf("store %d: %+v", i, store)
		}
	}
	for i, key := range cluster.Keys {
		if key.Shard != i%2 {
			t.Errorf("key %d is on shard %d", i, key.Shard)
		}
	}
	must.Get(must.Get(keys.Open(paths.Keystore(), paths.Passphrase())).Load(cluster.Addresses()))
	must.Get(tls.LoadX509KeyPair(cluster.Executors[0].TLSCert, cluster.Executors[0].TLSKey))
	if token, _ := must.Get(tokens.Open(paths.Tokens())).Lookup(strings.TrimSpace(string(must.Get(os.ReadFile(paths.AdminToken()))))); token.Scope != tokens.Admin {
		t.Errorf("the first token is %v", token)
	}
	var simulated simchain.Config
	must.Do(t, config.ReadTOML(paths.Simulator("chain-9002"), &simulated))
	if !slices.Equal(simulated.Fund, cluster.Addresses()) || !simulated.Pool.Sequencer {
		t.Errorf("chain 9002: %+v", simulated)
	}
	must.Do(t, filepath.WalkDir(string(paths), func(path string, entry fs.DirEntry, err error) error {
		if mode := must.Get(entry.Info()).Mode(); path != string(paths) && mode.Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s", path, mode)
		}
		return err
	}))
}

func TestAHostNeedsOnlyItsOwnFiles(t *testing.T) {
	paths, cluster := create(t)
	for _, id := range cluster.Identities() {
		host := config.Paths(t.TempDir())
		must.Do(t, os.Mkdir(filepath.Dir(host.Credential(id)), 0o700))
		must.Do(t, os.Link(paths.Config(), host.Config()))
		must.Do(t, os.Link(paths.AuthorityCert(), host.AuthorityCert()))
		must.Do(t, os.Link(paths.Credential(id), host.Credential(id)))
		_, err := config.LoadNode(host.Config(), id, slog.Default())
		if id.Role == pki.Executor && (err == nil || !strings.Contains(err.Error(), "$SETUP_TEST_RPC is not set")) || id.Role != pki.Executor && err != nil {
			t.Errorf("%s: %v", id.Name, err)
		}
	}
}

func TestAWrongCredentialStopsTheStart(t *testing.T) {
	paths, cluster := create(t)
	other, _ := create(t)
	ids := cluster.Identities()
	must.Do(t, os.Rename(paths.Credential(ids[3]), paths.Credential(ids[0])))
	must.Do(t, os.Rename(other.Credential(ids[1]), paths.Credential(ids[1])))
	must.Do(t, os.Chmod(paths.Credential(ids[2]), 0o644))
	for i, want := range []string{"is for the store store-4", "unknown authority", "open to all users", "no such file"} {
		if _, err := config.LoadNode(paths.Config(), ids[i], slog.Default()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		must.Get(setup.IssueCertificate(paths.Config(), ids[i].Name))
	}
	must.Get(config.LoadNode(paths.Config(), ids[0], slog.Default()))
	if _, err := setup.IssueCertificate(paths.Config(), "store-9"); err == nil {
		t.Error("a node that is not configured got a certificate")
	}
}

func TestCreateNeverOverwritesAndLeavesNothingOfABadPlan(t *testing.T) {
	paths, _ := create(t)
	if _, err := setup.Create(string(paths), plan()); err == nil {
		t.Error("a cluster was overwritten")
	}
	for name, spoil := range map[string]func(*setup.Plan){
		"fewer keys than shards": func(p *setup.Plan) { p.Keys = 1 },
		"a URL for a host":       func(p *setup.Plan) { p.StoreHosts[0] = "http://a" },
		"a chain twice":          func(p *setup.Plan) { p.Chains[0].ID = 9001 },
	} {
		dir, bad := t.TempDir(), plan()
		spoil(&bad)
		if _, err := setup.Create(dir, bad); err == nil || len(must.Get(os.ReadDir(dir))) > 0 {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAddKey(t *testing.T) {
	paths, _ := create(t)
	edited := string(must.Get(os.ReadFile(paths.Config()))) + "# a note, with no end of line"
	must.Do(t, os.WriteFile(paths.Config(), []byte(edited), 0o600))
	private := must.Get(crypto.GenerateKey())
	if _, err := setup.AddKey(paths.Config(), "", private, setup.KeyOptions{Shard: new(2)}, keys.Light); err == nil {
		t.Error("a key was added to a shard that does not exist")
	}
	key := must.Get(setup.AddKey(paths.Config(), "", private, setup.KeyOptions{}, keys.Light))
	if _, err := setup.AddKey(paths.Config(), "", private, setup.KeyOptions{Shard: new(0)}, keys.Light); err == nil {
		t.Error("one key was given to two shards")
	}
	cluster := must.Get(config.Load(paths.Config()))
	if len(cluster.Keys) != 6 || cluster.Keys[5] != key || key.Shard != 1 || !strings.HasPrefix(string(must.Get(os.ReadFile(paths.Config()))), edited) {
		t.Errorf("added %v to %v", key, cluster.Keys)
	}
	must.Get(must.Get(keys.Open(paths.Keystore(), paths.Passphrase())).Load(cluster.Addresses()))
	must.Do(t, os.WriteFile(paths.Passphrase(), []byte("mistaken"), 0o600))
	if _, err := setup.AddKey(paths.Config(), "", must.Get(crypto.GenerateKey()), setup.KeyOptions{}, keys.Light); err == nil {
		t.Error("a key was saved under a passphrase that opens no other")
	}
}

func TestAResizedSimulatorIsDeclared(t *testing.T) {
	resized := plan()
	resized.Chains, resized.Simulated = nil, devnet.Simulators([]simchain.Config{simchain.Default(9001), simchain.Default(9002).SizedFor(4 * simchain.DefaultOrderRate)})
	if chains := must.Get(setup.Create(t.TempDir(), resized)).Chains; chains[1].MaxInFlight != 4*chains[0].MaxInFlight {
		t.Errorf("max_in_flight is %d and %d", chains[0].MaxInFlight, chains[1].MaxInFlight)
	}
}

// While ca.crt holds both authorities, nodes can be given new certificates one at a time.
func TestTheAuthorityCanBeReplaced(t *testing.T) {
	paths, cluster := create(t)
	fresh, _ := create(t)
	renewed, left := cluster.Identities()[0], cluster.Identities()[1]
	loads := func(id pki.Identity) bool {
		_, err := config.LoadNode(paths.Config(), id, slog.Default())
		return err == nil
	}
	both := slices.Concat(must.Get(os.ReadFile(fresh.AuthorityCert())), must.Get(os.ReadFile(paths.AuthorityCert())))
	must.Do(t, os.WriteFile(paths.AuthorityCert(), both, 0o600))
	must.Do(t, os.Rename(fresh.AuthorityKey(), paths.AuthorityKey()))
	must.Get(setup.IssueCertificate(paths.Config(), renewed.Name))
	if !loads(renewed) || !loads(left) {
		t.Error("with both authorities, a certificate is not trusted")
	}
	must.Do(t, os.Rename(fresh.AuthorityCert(), paths.AuthorityCert()))
	if !loads(renewed) || loads(left) {
		t.Error("with only the new authority, exactly the new certificate must be trusted")
	}
}
