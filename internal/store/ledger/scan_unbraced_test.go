package ledger_test

import (
	"maps"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAKeyIsFoundWithoutItsBraces(t *testing.T) {
	run(t, func(r *rig) {
		keys := map[string]string{"a1stop": "{a1}stop", "stop-a1": "stop-{a1}", "x-a1-y": "x-{a1}-y", "a1": "{a1}", "a1sto": "", "plain": ""}
		maps.Copy(keys, map[string]string{"b1stop-eth": "{b1}stop-{eth}", "x-b2y3z": "x-{b2}{y}{3}z", "b1stop-et": "", "b1stop-eth2": "", "b3-ended": "{b3}-{ended}"})
		r.submit(spec("plain"), wire.Saved)
		for _, key := range keys {
			if key != "" {
				r.submit(spec(key), wire.Saved)
			}
		}
		r.cancel("{a1}", wire.NeverExecutes)
		r.cancel("{b3}-{ended}", wire.NeverExecutes)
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
