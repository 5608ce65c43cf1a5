package config

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const twoShards = `id = "c"
shards = 2
store = [{name = "a", address = "a:1", ops = ":2"}, {name = "b", address = "b:1", ops = ":2", shard = 1}]
signer = [{name = "s", address = "s:1", ops = ":2"}]
executor = [{name = "e", address = "localhost:1"}]
key = [{address = "0x1111111111111111111111111111111111111111"}, {address = "0x2222222222222222222222222222222222222222", shard = 1}]
[[chain]]
id = 1
rpc = ["https://rpc.example/secret"]
fee_ceiling = "100 gwei"
[[chain.allow]]
to = "0x3333333333333333333333333333333333333333"
selectors = ["0xa9059cbb", "0x00000001"]
`

func edited(from, to string) []byte {
	if !strings.Contains(twoShards, from) {
		panic(from)
	}
	return []byte(strings.Replace(twoShards, from, to, 1))
}

func TestDigestsAreOfMeaning(t *testing.T) {
	const again = "\n[[chain.allow]]\nto = '0x3333333333333333333333333333333333333333'\n"
	usual := must.Get(Parse("f", []byte(twoShards))).Describe().Parts
	for _, c := range []struct{ from, to, part string }{
		{`"100 gwei"`, `"0.0000001 ether" # the same`, ""},
		{`["0xa9059cbb", "0x00000001"]`, `["0x00000001"]` + again + `selectors = ["transfer(address, uint256)", "0x00000001"]`, ""},
		{"id = 1\n", "id = 1\nblock_time = '12s'\nmax_batch = 7\n", ""},
		{"rpc.example/secret", "other.example/key", ""},
		{`"a:1", ops = ":2"`, `"proxy:9", listen = "0.0.0.0:1", ops = ":3"`, ""},
		{"[[chain]]", "[tuning]\nmin_free_disk = '9 GB'\n[[chain]]", ""},
		{`, "0x00000001"`, "", wire.PartAllow},
		{"selectors =", "max_value = '1 wei'\nselectors =", wire.PartAllow},
		{"100 gwei", "99 gwei", wire.PartCeilings},
		{"id = 1\n", "id = 1\nconfirmations = 0\n", wire.PartFinality},
		{"id = 1\n", "id = 1\nreplacement = false\n", wire.PartProfile},
		{"0x1111", "0x4111", wire.PartKeys},
		{`name = "s"`, `name = "t"`, wire.PartNodes},
		{"[[chain]]", "[tuning]\nlease = '1s'\n[[chain]]", wire.PartTuning},
	} {
		differs := ""
		for i, part := range must.Get(Parse("f", edited(c.from, c.to))).Describe().Parts {
			if part != usual[i] {
				differs += part.Name
			}
		}
		if differs != c.part {
			t.Errorf("%q: the digest of %q differs, want %q", c.to, differs, c.part)
		}
	}
}

// reloading returns a node that started on twoShards, and a function that writes its file and lets it read twice.
func reloading(t *testing.T, id pki.Identity) (*reloader, func(text []byte) wire.Warning) {
	path := filepath.Join(t.TempDir(), FileName)
	must.Do(t, os.WriteFile(path, []byte(twoShards), 0o600))
	node := &Node{Name: id.Name, role: id.Role, file: path, Cluster: must.Get(must.Get(Load(path)).seenBy(id, path)), Log: slog.New(slog.DiscardHandler), Warnings: warning.NewBoard(nil)}
	r := &reloader{node: node, whole: []byte(twoShards)}
	return r, func(text []byte) wire.Warning {
		must.Do(t, os.WriteFile(path, text, 0o600))
		before := node.Current()
		if r.read(); node.Current() != before {
			t.Error("one read changed the configuration")
		}
		r.read()
		return append(node.Warnings.List(), wire.Warning{})[0]
	}
}

func TestOnlyASoundFileIsReloaded(t *testing.T) {
	r, write := reloading(t, pki.Identity{Name: "e", Role: pki.Executor})
	n := r.node
	n.Heard(0, &wire.Standing{Placement: n.Configuration(0).Placement})
	for _, c := range []struct {
		text  []byte
		kind  wire.WarningKind
		words string
	}{
		{[]byte(twoShards[:len(twoShards)-9]), wire.ConfigNotLoaded, "cluster.toml:13"},
		{nil, wire.ConfigNotLoaded, "id: missing"},
		{edited("https://rpc.example/secret", "file:absent"), wire.ConfigNotLoaded, "no such file"},
		{edited("https://rpc", "htps://rpc"), wire.ConfigNotLoaded, "rpc number 1"},
		{edited(`11"}, {address = "0x2222222222222222222222222222222222222222", shard = 1}`, `11", shard = 1}, {address = "0x2222222222222222222222222222222222222222"}`), wire.ConfigNotLoaded, "cannot change shards"},
		{edited("id = 1\n", "id = 1\nconfirmations = 0\n"), wire.ConfigNeedsRestart, "finality"},
		{edited("id = 1\n", "id = 5\n"), wire.ConfigNeedsRestart, "5 is new"},
		{edited(`id = "c"`, `id = "d"`), wire.ConfigNeedsRestart, "id or shards"},
	} {
		if w := write(c.text); w.Kind != c.kind || !strings.Contains(w.Detail, c.words) || strings.Contains(w.Detail, "secret") {
			t.Errorf("got %+v, want %s with %q", w, c.kind, c.words)
		}
		if !reflect.DeepEqual(n.Current(), n.Cluster) {
			t.Fatalf("%s: the configuration changed", c.words)
		}
	}
	if w := write(edited(`secret"]`, `new", "https://rpc.example/new"]`)); w.Kind != "" || !reflect.DeepEqual(n.Current().Chain(1).RPC, []string{"https://rpc.example/new", "https://rpc.example/new"}) {
		t.Errorf("got %+v and %v", w, n.Current().Chain(1).RPC)
	}
}

func TestAReloadWaitsUntilItIsPrepared(t *testing.T) {
	r, write := reloading(t, pki.Identity{Name: "s", Role: pki.Signer})
	r.prepare = func(*Cluster) error { return errors.New("the key's file is missing") }
	if w := write(edited("0x1111", "0x4111")); w.Kind != wire.ConfigNotLoaded || r.node.Current() != r.node.Cluster {
		t.Fatalf("got %+v", w)
	}
	r.prepare = nil
	for range retryAfter + 1 {
		r.read()
	}
	if r.node.Current() == r.node.Cluster || len(r.node.Warnings.List()) > 0 {
		t.Errorf("once the key is there: %v", r.node.Warnings.List())
	}
}

func TestASignerVouchesForAKeyOnlyOnceOtherShardsHaveCededIt(t *testing.T) {
	r, _ := reloading(t, pki.Identity{Name: "s", Role: pki.Signer})
	n, key := r.node, r.node.Cluster.Keys[0]
	recorded := func(shard int) *wire.Standing {
		return &wire.Standing{Placement: wire.Placement{Shard: shard, Shards: 2, Keys: []wire.KeyPlace{wire.KeyPlace(key)}}}
	}
	if n.Heard(0, recorded(0)); n.Configuration(0).Ceded != nil {
		t.Error("a shard's own word counts")
	}
	if n.Heard(1, recorded(1)); !reflect.DeepEqual(n.Configuration(0).Ceded, []common.Address{key.Address}) || n.Configuration(1).Ceded != nil {
		t.Errorf("it vouches for %v and %v", n.Configuration(0).Ceded, n.Configuration(1).Ceded)
	}
}

func TestAnExecutorFetchesNothingFromASourceWhoseUpdateCallsAreOutvoted(t *testing.T) {
	const bare = twoShards + "[[source]]\nname = 'prices'\nurl = 'http://127.0.0.1:1'\n"
	const updated = bare + "[[source.update]]\nto = '0x4444444444444444444444444444444444444444'\ndata = 'update(bytes)'\n"
	for name, c := range map[string]struct {
		own    string
		shards []string
		want   error
	}{
		"it lacks the call":        {bare, []string{updated, updated}, errOddUpdates},
		"it has another":           {updated + "value = '1 wei'\n", []string{updated}, errOddUpdates},
		"it lacks the source":      {twoShards, []string{updated}, errNoSource},
		"it has the usual one":     {updated, []string{updated}, nil},
		"one shard is behind":      {updated, []string{bare, updated}, nil},
		"most have no such source": {bare, []string{twoShards}, nil},
	} {
		r, write := reloading(t, pki.Identity{Name: "e", Role: pki.Executor})
		write([]byte(c.own))
		for shard, usual := range c.shards {
			r.node.Heard(shard, &wire.Standing{Placement: r.node.Configuration(shard).Placement, Parts: must.Get(Parse("f", []byte(usual))).Describe().Parts})
		}
		if url, err := r.node.SourceURL("prices"); !errors.Is(err, c.want) || (url == "") != (err != nil) {
			t.Errorf("%s: got %q and %v", name, url, err)
		}
	}
}

func TestAReloadAllowsAnyDataOnlyInSoManyWords(t *testing.T) {
	const selectors, table = `selectors = ["0xa9059cbb", "0x00000001"]`, "[[chain.allow]]\nto = '0x4444444444444444444444444444444444444444'\n"
	r, write := reloading(t, pki.Identity{Name: "s", Role: pki.Signer})
	absent := append(edited(selectors, "# "+selectors), "[backup]\n"...)
	for text, words := range map[string]string{
		string(absent):                        `selectors = ["*"]`,
		twoShards + table:                     "0x4444",
		string(edited(`"0xa9059cbb"`, `"*"`)): "stand alone",
	} {
		if w := write([]byte(text)); w.Kind != wire.ConfigNotLoaded || !strings.Contains(w.Detail, words) || r.node.Current() != r.node.Cluster {
			t.Fatalf("%s: got %+v", words, w)
		}
	}
	said := edited(selectors, `selectors = ["*"] # and not only `+selectors+"\n[backup]")
	if w := write(said); w.Kind != "" || r.node.Current().Chain(1).Policy.Allow[0].Selectors != nil {
		t.Fatalf("got %+v", w)
	}
	if !reflect.DeepEqual(must.Get(Parse("f", said)).Describe(), must.Get(Parse("f", absent)).Describe()) {
		t.Error(`"*" has another digest than no line`)
	}
	if w := write(bytes.Replace(absent, []byte("[backup]"), []byte("max_value = '1000000 wei'\n[backup]"), 1)); w.Kind != "" {
		t.Errorf("what was allowed before gives %+v", w)
	}
}

func TestAFileThatIsCutAnywhereIsNotReloaded(t *testing.T) {
	r, write := reloading(t, pki.Identity{Name: "s", Role: pki.Signer})
	for end := range len(twoShards) - 1 {
		for _, text := range []string{twoShards[:end], strings.Replace(twoShards[:end], "100 gwei", "99 gwei", 1)} {
			if w := write([]byte(text)); w.Kind != wire.ConfigNotLoaded || r.node.Current() != r.node.Cluster {
				t.Fatalf("%q gives %+v", text, w)
			}
		}
	}
	settle := func(text string) {
		write([]byte(text))
		for range stallReads {
			r.read()
		}
	}
	start, _, _ := strings.Cut(twoShards, "[[chain.allow]]")
	start += "max_gas = 5000000\n"
	if settle(start); len(r.node.Current().Chain(1).Policy.Allow) > 0 {
		t.Errorf("a table that stays deleted gives %v", r.node.Warnings.List())
	}
	if settle(strings.TrimSuffix(start, "0\n")); r.node.Current().Chain(1).Policy.MaxGas != 5000000 {
		t.Error("a number that is cut short is in force")
	}
}

func TestAKeysURIHasNoPINAndIsNotCompared(t *testing.T) {
	withURI := func(uri string) []byte { return edited(`1111"}`, `1111", uri = "`+uri+`"}`) }
	for uri, want := range map[string]string{"vault:key": "must start with", "pkcs11:token=a?pin-value=4711": "pin-source"} {
		if _, err := Parse("f", withURI(uri)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "4711") {
			t.Errorf("%s: got %v", uri, err)
		}
	}
	cluster := must.Get(Parse("f", withURI("awskms:alias/a")))
	if cluster.KeyURIs[cluster.Keys[0].Address] != "awskms:alias/a" || !reflect.DeepEqual(cluster.Describe(), must.Get(Parse("f", []byte(twoShards))).Describe()) {
		t.Errorf("got %+v", cluster)
	}
}
