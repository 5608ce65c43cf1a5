package schedule

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// provide plays 10 s of a backlog behind a provider that runs so much gas a second. It returns the gas of the checks that were in time, and how many were late.
func provide(perSecond float64, base time.Duration) (prompt float64, late int) {
	const limit, each = 500 * time.Millisecond, 12e6
	var w gasWindow
	var out []*batch
	var busyUntil time.Duration
	for now := time.Hour; now < time.Hour+10*time.Second; now += time.Millisecond {
		for ; len(out) > 0 && out[0].handedAt+out[0].took <= now; out = out[1:] {
			if w.finished(out[0], out[0].took, limit); out[0].took > limit {
				late++
			} else {
				prompt += each
			}
		}
		for !w.isFull() && len(out) < 64 {
			busyUntil = max(busyUntil, now) + time.Duration(each/perSecond*float64(time.Second))
			b := &batch{handedAt: now, took: busyUntil - now + base, simulated: each}
			w.handed(b)
			out = append(out, b)
		}
	}
	return prompt, late
}

func TestTheGasWindowFindsAProvidersPace(t *testing.T) {
	for _, perSecond := range []float64{300e6, 750e6, 2000e6} {
		for _, base := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond} {
			if prompt, late := provide(perSecond, base); prompt < 0.8*10*perSecond || late > 2 {
				t.Errorf("%.0f gas a second, %s away: %.0f%% of that was checked in time, and %d batches were late", perSecond, base, prompt/perSecond*10, late)
			}
		}
	}
}

func TestAFullGasWindowHoldsBackOnlyCarriersThatCanWait(t *testing.T) {
	r := newGuardedRig(8)
	r.queue.gasWindow.out = firstGasWindow
	urgent := guarded
	urgent.Priority = order.Urgent
	r.flood("normal", 200, guarded)
	r.flood("urgent", 1, urgent)
	r.flood("plain", 1, order.Spec{})
	r.HandOut(r.queue, r.clock)
	if i := slices.IndexFunc(r.handed, func(w *wire.Work) bool { return w.Guard == guard }); i < 0 || r.handed[i].Items[0].Spec.Priority != order.Urgent {
		t.Fatal("the urgent order waits")
	}
	if keys := keysOf(r.sign()); !slices.Contains(keys, "{plain}0") || len(keys) > 2 {
		t.Fatalf("%d are signed, and the plain one is among them: %v", len(keys), slices.Contains(keys, "{plain}0"))
	}
}

func TestNoGasWindowBindsOwnNodes(t *testing.T) {
	var w gasWindow
	b := &batch{took: distantBatch / 2}
	w.handed(b)
	if w.finished(b, b.took, time.Second); !math.IsInf(w.most(), 1) {
		t.Errorf("it is %.0f", w.most())
	}
	w.out = 10 * firstGasWindow
	for !w.isFull() && w.base < 2*distantBatch {
		w.finished(&batch{took: 3 * distantBatch}, 3*distantBatch, time.Second)
	}
	if w.isFull() {
		t.Errorf("once they look distant it is %.0f, and they had taken %.0f", w.most(), w.out)
	}
}

func TestAfterAPauseTheGasWindowDoublesBackUnlessABatchIsSlow(t *testing.T) {
	const limit, before = 500 * time.Millisecond, 3 * firstGasWindow
	for first, regained := range map[time.Duration]bool{300 * time.Millisecond: true, 400 * time.Millisecond: false} {
		w, took := gasWindow{size: before, base: 200 * time.Millisecond}, first
		for now := time.Hour; now < time.Hour+600*time.Millisecond; now, took = now+took, 300*time.Millisecond {
			b := &batch{handedAt: now, took: took}
			w.handed(b)
			b.simulated, w.out = w.size, w.size
			w.finished(b, took, limit)
		}
		if regained && w.size != before || !regained && w.size > before/2 {
			t.Errorf("two rounds after a pause, of which the first took %s, it is %.0f", first, w.size)
		}
	}
}
