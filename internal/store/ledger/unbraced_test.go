package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAKeyIsFoundWithoutItsBraces(t *testing.T) {
	run(t, func(r *rig) {
		keys := map[string]string{"a1stop": "{a1}stop", "stop-a1": "stop-{a1}", "x-a1-y": "x-{a1}-y", "a1": "{a1}", "a1sto": "", "plain": ""}
		r.submit(spec("plain"), wire.Saved)
		for _, key := range keys {
			if key != "" {
				r.submit(spec(key), wire.Saved)
			}
		}
		r.cancel("{a1}", wire.NeverExecutes)
		r.save()
		for typed, want := range keys {
			got := ""
			for _, o := range ledger.Scan(r.disk, &wire.Request{List: &wire.List{Prefix: typed, Unbraced: true}}).Page() {
				got += o.Spec.Key
			}
			if got != want {
				r.Errorf("%q finds %q, want %q", typed, got, want)
			}
		}
	})
}
