package dst

import (
	"cmp"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// No world has enough orders to leave a final block half ended, as the end of a long stall does. So these end one order at a time.

// mostFenced is how many no-ops a world's fences can have. A fence that never stops earns no more time.
const mostFenced = 5000

// timeToEndFences returns what that pace costs the fences' no-ops that had not ended by a time.
func (w *world) timeToEndFences(since order.Time) (total time.Duration) {
	if w.ending.Each == 0 {
		return 0
	}
	for _, shard := range w.shards {
		for _, r := range shard.checker.keys {
			if o := r.order(); o != nil && o.FillsFence() && (!o.Ended() || o.EndedAt > since) {
				total += w.ending.Each
			}
		}
	}
	return min(total, mostFenced*w.ending.Each)
}

func (w *world) openLedger(saved ledger.Disk) *ledger.Ledger {
	state := must.Get(ledger.Open(saved, w.shard, len(w.shards)))
	state.Ending = cmp.Or(w.ending, state.Ending)
	return state
}

func withPacedEnds(story func(*world)) func(*world) {
	return func(w *world) {
		w.ending = ledger.Ending{PerApply: 1, Each: pick(w, 10*time.Millisecond, 50*time.Millisecond)}
		story(w)
	}
}

func TestPacedEndsSeeds(t *testing.T) {
	for name, story := range map[string]func(*world){
		"plain": (*world).storm, "guarded": withGuard((*world).storm), "sharded": (*world).shardedStorm, "watched": func(w *world) { w.watchedStorm(1) },
	} {
		t.Run(name, func(t *testing.T) { sweep(t, *seedCount/40, withPacedEnds(story)) })
	}
}
