package config

import (
	_ "embed"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"golang.org/x/text/encoding/unicode"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

//go:embed testdata/cluster.toml
var example string

func TestExample(t *testing.T) {
	cluster := must.Get(Parse(FileName, []byte(example)))
	tuning := DefaultTuning()
	tuning.Lease, tuning.MinFreeDisk, tuning.EventRetention = 600*time.Millisecond, 2<<30, 72*time.Hour
	if cluster.Tuning != tuning {
		t.Errorf("tuning: %+v", cluster.Tuning)
	}
	if preset, _, _ := chain.DefaultProfile(8453); cluster.Chains[0].Profile != preset || !cluster.Chains[0].Preset {
		t.Errorf("profile: %+v", cluster.Chains[0].Profile)
	}
	rules := policy.Rules{
		Allow: []policy.Allow{{
			To:        common.HexToAddress("0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaed"),
			Selectors: [][4]byte{{0xa9, 0x05, 0x9c, 0xbb}, {0x12, 0x34, 0x56, 0x78}}, MaxValue: *uint256.NewInt(5e17),
		}},
		Ceilings: order.Ceilings{Call: 40e9, Noop: 80e9}, MaxGas: 1 << 24, TxGasCap: 1 << 24,
	}
	if !reflect.DeepEqual(cluster.Chains[0].Policy, rules) {
		t.Errorf("policy: %+v", cluster.Chains[0].Policy)
	}
	if signer := cluster.Signer("signer-1"); signer.Listen != signer.Address || cluster.Signer("store-1") != nil {
		t.Errorf("signer: %+v", signer)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	want := must.Get(Parse(path, []byte(example)))
	var file File
	if err := decode(path, []byte(example), &file); err != nil {
		t.Fatal(err)
	}
	if err := WriteTOML(path, &file); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"written again": string(must.Get(os.ReadFile(path))),
		"BOM and CRLF":  "\ufeff" + strings.ReplaceAll(example, "\n", "\r\n"),
		"UTF-16":        must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(example)),
		"other units":   strings.NewReplacer("600ms", "0.6 s", "40 gwei", "40_000_000_000WEI", "0.5 ether", ".5 ETH", "3d", "71h60m").Replace(example),
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Load(path); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestAMistakeNamesItsPlace(t *testing.T) {
	for _, c := range []struct{ right, wrong, want string }{
		{`lease =`, `leese =`, `cluster.toml:5: tuning.leese: unknown key`},
		{`[tuning]`, "[backup]\ntarget = \"b\"\narchive = \"a\"\norder_retention = \"6m\"\n[tuning]", `order_retention: must be at least a day`},
		{`[[chain.allow]]`, `[[chain.alow]]`, `cluster.toml:14: chain.alow: unknown key`},
		{`rpc = [`, `rcp = [`, `cluster.toml:11: chain.rcp: unknown key`},
		{`"600ms"`, `“600ms”`, `cluster.toml:5: a character that is not ASCII`},
		{`lease = `, "lease\u00a0= ", `cluster.toml:5: a character that is not ASCII`},
		{`"600ms"`, `600`, `cluster.toml:5: tuning.lease: expected a duration`},
		{`"600ms"`, `"-1s"`, `cluster.toml:5: tuning.lease: expected a duration`},
		{`"600ms"`, `"1ms"`, `[tuning]: lease: must be at least 10ms`},
		{`"600ms"`, `{}`, `lease`},
		{`"40 gwei"`, `40`, `cluster.toml:12: chain.fee_ceiling: expected a whole number of wei with its unit`},
		{`"40 gwei"`, `"1,5 gwei"`, `cluster.toml:12`},
		{`"40 gwei"`, `"0.5 wei"`, `cluster.toml:12`},
		{`"40 gwei"`, `"40 ether"`, `[[chain]] 8453: fee_ceiling: must be at most`},
		{`"40 gwei"`, `0`, `fee_ceiling: must be above zero`},
		{`fee_ceiling = "40 gwei"`, `noop_fee_ceiling = "20 gwei"`, `noop_fee_ceiling: must be at least`},
		{`fee_ceiling = "40 gwei"`, `block_time = "29s"`, `max_head_age: 10s must exceed block_time`},
		{`fee_ceiling = "40 gwei"`, "block_time = '30s'\nmax_head_age = '2m'", `block_time: must be at most 29s`},
		{`fee_ceiling = "40 gwei"`, `confirmations = -1`, `cluster.toml:12`},
		{`fee_ceiling = "40 gwei"`, `max_batch = 0`, `max_batch: must be at least 1`},
		{`[[chain.allow]]`, "[[chain.allow]]\nerrors = ['Closed(uint id)']", `errors: "Closed(uint id)" is not a signature`},
		{`0x5aAeb`, `0x5aaeb`, `cluster.toml:15: chain.allow.to: the address fails its checksum`},
		{`to = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"`, ``, `[[chain.allow]] number 1: to: missing`},
		{`uint256)`, `uint)`, `cluster.toml:16`},
		{`uint256)`, `uint256 amount)`, `cluster.toml:16`},
		{`["transfer(address, uint256)", "0x12345678"]`, `[]`, `selectors: is empty`},
		{`https://rpc`, `rpc`, `[[chain]] 8453: rpc number 1: expected`},
		{`v2/SECRET"`, `v2/SECRET`, `cluster.toml:11`},
		{`["https://rpc.example/v2/SECRET", "env:BASE_RPC", "file:executor/base.rpc"]`, `"https://rpc.example/v2/SECRET"`, `cluster.toml:11: chain.rpc: expected a list`},
		{`id = 8453`, `id = "8453"`, `cluster.toml:10: chain.id: expected a whole number, not this string`},
		{`id = 8453`, ``, `[[chain]] number 1: id: missing`},
		{`shards = 1`, `shards = 2`, `[[key]]: shard 1 has none`},
		{`shards = 1`, `shards = 0`, `shards: must be from 1`},
		{`shards = 1`, "shards = 1\nshards = 1", `cluster.toml:3`},
		{`"signer-1"`, `"store-1"`, `[[signer]] store-1: [[store]] store-1 has the same name`},
		{`"signer-1"`, `"../signer"`, `[[signer]] number 1: name: expected`},
		{`10.0.0.2:7402`, `10.0.0.2`, `[[signer]] signer-1: address: expected "host:port"`},
		{`10.0.0.2:7402`, `http://10.0.0.2:7402`, `[[signer]] signer-1: address: expected "host:port"`},
		{`10.0.0.2:7402`, `0.0.0.0:7402`, `0.0.0.0 belongs in listen`},
		{`10.0.0.2:7402`, `10.0.0.1:7400`, `has the same address`},
		{`behind_tls_proxy = true`, ``, `[[executor]] executor-1: off loopback`},
		{"10.0.0.3:7404\"\nbehind_tls_proxy = true", "localhost:7404\"\nlisten = \":7404\"", `off loopback`},
		{`behind_tls_proxy = true`, `tls_cert = "api.crt"`, `tls_cert and tls_key go together`},
		{`[[key]]`, "[[key]]\naddress = '0xFB6916095CA1DF60BB79CE92CE3EA74C37C5D359'\n[[key]]", `[[key]] number 2: [[key]] number 1 has the same address`},
	} {
		_, err := Parse(FileName, []byte(strings.Replace(example, c.right, c.wrong, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), FileName) || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s for %s: got %v, want %q", c.wrong, c.right, err, c.want)
		}
	}
}

func TestResolveRPC(t *testing.T) {
	const url = "https://rpc.example/SECRET"
	paths := Paths(t.TempDir())
	t.Setenv("GOOD_RPC", url)
	t.Setenv("BAD_RPC", "rpc.example/SECRET")
	if err := os.WriteFile(paths.Resolve("rpc"), []byte("\ufeff"+url+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, source := range []string{url, " " + url + " ", "env:GOOD_RPC", "file:rpc", "file:" + paths.Resolve("rpc")} {
		if got, err := paths.ResolveRPC(source); got != url {
			t.Errorf("%s: got %q, %v", source, got, err)
		}
	}
	for _, source := range []string{"env:BAD_RPC", "env:UNSET_RPC", "env:" + url, "file:absent", "https://%SECRET"} {
		if _, err := paths.ResolveRPC(source); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: got %v", source, err)
		}
	}
}

func TestSeveralEndpointsInOneVariableAreRefused(t *testing.T) {
	for _, between := range []string{",", ", ", " ", ";", "\r\n", `","`} {
		t.Setenv("RPC", "https://a.example/SECRET"+between+"wss://b.example/SECRET")
		if _, err := Paths(".").ResolveRPC("env:RPC"); err == nil || !strings.Contains(err.Error(), "several") || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("with %q between them: %v", between, err)
		}
	}
	if _, err := Paths(".").ResolveRPC("https://gateway.example/?to=https://a.example/&tags=x,y"); err != nil {
		t.Error(err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		cluster, err := Parse(FileName, []byte(text))
		if err != nil {
			if !strings.HasPrefix(err.Error(), FileName) {
				t.Errorf("the error names no file: %v", err)
			}
			return
		}
		for _, chain := range cluster.Chains {
			if ceilings := chain.Policy.Ceilings; ceilings.Call == 0 || ceilings.Noop <= ceilings.Call {
				t.Errorf("a no-op cannot replace every call: %+v", ceilings)
			}
		}
	})
}

// roundTrip checks that whatever parses is written in a form that parses to the same.
func roundTrip[T comparable, P interface {
	*T
	UnmarshalText([]byte) error
	MarshalText() ([]byte, error)
}](t *testing.T, text []byte) {
	var first, second T
	if P(&first).UnmarshalText(text) != nil {
		return
	}
	if err := P(&second).UnmarshalText(must.Get(P(&first).MarshalText())); err != nil || first != second {
		t.Errorf("%q: %v became %v, %v", text, first, second, err)
	}
}

func FuzzValues(f *testing.F) {
	for _, seed := range []string{"0", "1.5 gwei", "1_000 wei", "unlimited", "7d", "1h30m", "2 GiB", "f(uint256[2],(bool,bytes))", "0xa9059cbb", "0xfb6916095ca1df60bb79ce92ce3ea74c37c5d359"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		roundTrip[Amount](t, text)
		roundTrip[Duration](t, text)
		roundTrip[Size](t, text)
		roundTrip[Address](t, text)
		roundTrip[Selector](t, text)
	})
}
