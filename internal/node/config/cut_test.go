package config

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAFileThatIsCutAnywhereAllowsNoMoreAtAStart(t *testing.T) {
	text := strings.Replace(twoShards, "selectors =", "max_value = '1 wei'\n# Only these.\nselectors =", 1)
	for end := range len(text) {
		cluster, err := Parse("f", []byte(text[:end]))
		if err != nil {
			continue
		}
		for _, chain := range cluster.Chains {
			for _, allow := range chain.Policy.Allow {
				if len(allow.Selectors) == 0 {
					t.Fatalf("a file that ends %q allows any data", text[end-30:end])
				}
			}
		}
	}
}

func TestAWebhooksMissingPrefixIsToldFromAnEmptyOne(t *testing.T) {
	const upToThePrefix = twoShards + "[[webhook]]\nname = 'desk'\nurl = 'https://desk.example/'\nsecret = 'env:SECRET'\n"
	for line, want := range map[string]wire.Audience{"": wire.Unstated, "prefix = ''": 0, "prefix = '{desk'": wire.Prefixed} {
		if got := must.Get(Parse("f", []byte(upToThePrefix+line+"\n[backup]\n"))).Webhooks[0].Audience; got != want {
			t.Errorf("%q gives %d, want %d", line, got, want)
		}
	}
}

func TestNoCutLosesOnlyARevocation(t *testing.T) {
	text := WithFirstTable([]byte(strings.Replace(twoShards, "[[chain]]", "# Ethereum\r\n  [[ chain ]]", 1)), []byte("[[revoked]]\nserial = 'ab'\n"))
	if !strings.Contains(string(text), "'ab'\n\n# Ethereum") {
		t.Errorf("got %s", text)
	}
	for end := range len(text) + 1 {
		if cluster, err := Parse("f", text[:end]); err == nil && len(cluster.Revoked) == 0 || err != nil && end == len(text) {
			t.Fatalf("the first %d bytes give %v", end, err)
		}
	}
}

func TestCapitalsInANameLoseNoTable(t *testing.T) {
	const table = "\nto = '0x4444444444444444444444444444444444444444'\nSelectors = ['0x00000002']\n"
	want, got := must.Get(Parse("f", []byte(twoShards+"[[chain.allow]]"+table))), must.Get(Parse("f", []byte(twoShards+"[[chain.Allow]]"+table)))
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got.Chains[0].Policy)
	}
	if _, err := Parse("f", []byte(twoShards+"Selectors = ['*']\n")); err == nil {
		t.Error("a key in two spellings is taken")
	}
}

func TestACapitalMIsNotTakenForMinutes(t *testing.T) {
	for text, valid := range map[string]bool{"1M": false, "3 M": false, "1m": true, "5MS": true, "7D": true} {
		if err := new(Duration).UnmarshalText([]byte(text)); (err == nil) != valid {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestALostSelectorsLineOpensNoValueBesideAnOpenTable(t *testing.T) {
	const table = "[[chain.allow]]\nto = '0x3333333333333333333333333333333333333333'\n"
	const line = "selectors = ['0x00000002']\n"
	for _, open := range []string{"", "selectors = ['*']\n"} {
		text := twoShards + table + open + table + "max_value = '10 ether'\n" + line + "[backup]\n"
		if must.Get(Parse("f", []byte(text))).opened(must.Get(Parse("f", []byte(strings.Replace(text, line, "", 1))))) == nil {
			t.Errorf("beside a table with %q, it is taken", open)
		}
	}
}

func TestAFileThatHasGrownAtItsEndIsNotHeldBack(t *testing.T) {
	before := strings.Repeat("# A comment that is long enough to outweigh a revocation.\n", 5) + twoShards
	if err := cutShort([]byte(before), []byte(twoShards+"[[revoked]]\nserial = 'ab'\n"), false); err != nil {
		t.Error(err)
	}
}

func TestAFileThatIsCutAnywherePostsNoOtherKeys(t *testing.T) {
	const text = twoShards + "[[Webhook]]\nname = 'desk'\nurl = 'https://desk.example/'\nsecret = 'env:SECRET'\n# Its own.\nstates = ['failed']\nprefix = '{desk'\n"
	for end := len(twoShards); end <= len(text); end++ {
		cluster, err := Parse("f", []byte(text[:end]))
		if err == nil && len(cluster.Webhooks) > 0 && cluster.Webhooks[0].Prefix != "{desk" || err != nil && end == len(text) {
			t.Fatalf("a file that ends %q gives %v", text[end-30:end], err)
		}
	}
}
