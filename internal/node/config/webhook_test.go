package config

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

const optionalTables = `
[[webhook]]
name = "books"
url = "https://books.example/SECRET"
secret = "env:BOOKS_SECRET"
states = ["confirmed", "failed"]

[[executor]]
name = "fleet"
pool = true
listen = "127.0.0.1:7416"

[[revoked]]
serial = "ab12"
`

func withTables(from, to string) (*Cluster, error) {
	return Parse(FileName, []byte(example+strings.Replace(optionalTables, from, to, 1)))
}

func TestMistakesInWebhooksPoolsAndRevocationsAreNamed(t *testing.T) {
	for _, c := range [][3]string{
		{`https:`, `wss:`, "[[webhook]] books: url: expected"},
		{`env:BOOKS_SECRET`, `whsec_SECRET`, "[[webhook]] books: secret: expected"},
		{`"failed"`, `"filled"`, `states: "filled" is none of`},
		{`"confirmed", "failed"`, ``, "states: must name at least one"},
		{`"books"`, `"fleet"`, "has the same name"},
		{`listen = "127.0.0.1:7416"`, ``, "[[executor]] fleet: listen: expected"},
		{`127.0.0.1`, `0.0.0.0`, "[[executor]] fleet: off loopback"},
		{`"ab12"`, `"fleet"`, "[[revoked]] number 1: serial: expected"},
	} {
		if _, err := withTables(c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s for %s: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}

func TestWebhooksAndRevocationsAreComparedByMeaning(t *testing.T) {
	usual := must.Get(withTables("", "")).Describe()
	for change, same := range map[[2]string]bool{
		{`books.example`, `10.0.0.9`}: false, {`states = ["confirmed", "failed"]`, ``}: true, {`"confirmed", "failed"`, `"Failed ", "confirmed"`}: true,
		{`ab12`, `00:AB:12`}: true, {`ab12`, `ab13`}: false, {`, "failed"`, ``}: false, {`states`, "prefix = 'a'\nstates"}: false,
	} {
		if told := must.Get(withTables(change[0], change[1])).Describe(); reflect.DeepEqual(told, usual) != same {
			t.Errorf("%s for %s: want the same digests: %v", change[1], change[0], same)
		}
	}
}

func TestOnlyAnExecutorNeedsAWebhooksSecret(t *testing.T) {
	paths := Paths(t.TempDir())
	cluster := must.Get(withTables("env:BOOKS_SECRET", "file:secret"))
	cluster.Chains[0].RPC = nil
	must.Get(cluster.seenBy(pki.Identity{Name: "store-1", Role: pki.Store}, paths.Config()))
	good := "whsec_" + strings.Repeat("SECRET12", 4)
	for text, keys := range map[string]int{good: 1, "\ufeff" + good + "\r\n" + good[6:] + "\r\n": 2, "": 0, good[:30]: 0, good + "\nSECRET!": 0} {
		must.Do(t, os.WriteFile(paths.Resolve("secret"), []byte(text), 0o600))
		seen, err := cluster.seenBy(pki.Identity{Name: "fleet", Role: pki.Executor}, paths.Config())
		if (err == nil) != (keys > 0) || err == nil && len(seen.Webhooks[0].Keys) != keys || err != nil && strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q: got %v, want %d keys", text, err, keys)
		}
	}
}
