package schedule

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// providers are what a backlog's checks meet.
type providers struct {
	// all is the gas that they run in a second, and one how fast they run one batch, if that is less.
	all, one float64
	// away has, for each lane in turn, what a batch takes beside its run.
	away []time.Duration
	// each is a batch's gas. One in every stallsEvery gets no answer.
	each        float64
	stallsEvery int
	// hidden is how long a queue they work off without any wait.
	hidden time.Duration
	// urgent means that the first lane also checks ten single orders a second, which do not queue.
	urgent bool
	// silent means that lanes do not say how long a batch ran.
	silent bool
}

// provide plays a backlog. It returns the part of the providers' gas that went to checks in time, and how many batches were late.
func (p providers) provide(span time.Duration) (prompt float64, late int) {
	const limit = 500 * time.Millisecond
	var w gasWindow
	var out []*batch
	var busyUntil time.Duration
	timeFor := func(speed float64) time.Duration { return time.Duration(p.each / speed * float64(time.Second)) }
	for now, count := time.Hour, 0; now < time.Hour+span; now += time.Millisecond {
		out = slices.DeleteFunc(out, func(b *batch) bool {
			if b.reclaimAt > now {
				return false
			}
			if w.finished(b, now-b.handedAt, limit); b.took == 0 {
				late++
			}
			return true
		})
		if p.urgent && now%(100*time.Millisecond) == 0 {
			b := &batch{handedAt: now, reclaimAt: now + p.away[0], took: p.away[0], simulated: 1e6, tickets: []*Ticket{{state: gone}}, ran: 2 * time.Millisecond}
			w.handed(b)
			out = append(out, b)
		}
		for ; !w.isFull() && len(out) < 64; count++ {
			busyUntil = max(busyUntil, now) + timeFor(p.all)
			b := &batch{handedAt: now, simulated: p.each, tickets: []*Ticket{{state: gone}}, ran: max(busyUntil-now-p.hidden, timeFor(cmp.Or(p.one, p.all)))}
			if b.took = b.ran + p.away[count%len(p.away)]; b.took > limit || p.stallsEvery != 0 && count%p.stallsEvery == 0 {
				b.took, b.ran = 0, 0
			} else if busyUntil <= time.Hour+span {
				prompt += p.each
			}
			if b.reclaimAt = now + cmp.Or(b.took, limit); p.silent {
				b.ran = 0
			}
			w.handed(b)
			out = append(out, b)
		}
	}
	return prompt / p.all / span.Seconds(), late
}

func TestTheGasWindowFindsAProvidersPace(t *testing.T) {
	for _, silent := range []bool{false, true} {
		for _, perSecond := range []float64{300e6, 750e6, 2000e6} {
			for _, base := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond} {
				p := providers{all: perSecond, away: []time.Duration{base}, each: 12e6, silent: silent}
				if prompt, late := p.provide(10 * time.Second); prompt < 0.8 || late > 2 {
					t.Errorf("%+v: %.0f%% of their gas was checked in time, and %d batches were late", p, 100*prompt, late)
				}
			}
		}
	}
}

// The first case is bug 1080.
func TestTheGasWindowTakesOnlyAQueueForOne(t *testing.T) {
	const ms = time.Millisecond
	for name, p := range map[string]providers{
		"lanes in three regions":   {all: 500e6, away: []time.Duration{175 * ms, 335 * ms, 375 * ms}, each: 30e6, urgent: true},
		"slow calls on many cores": {all: 400e6, one: 200e6, away: []time.Duration{105 * ms, 255 * ms, 255 * ms}, each: 35e6},
		"checks that hang":         {all: 500e6, away: []time.Duration{175 * ms, 300 * ms, 300 * ms}, each: 30e6, stallsEvery: 16},
	} {
		if prompt, late := p.provide(10 * time.Second); prompt < 0.75 {
			t.Errorf("%s: %.0f%% of the providers' gas was checked in time, and %d batches were late", name, 100*prompt, late)
		}
	}
}

func TestANewLeadersGasWindowOpensToWhatItsFirstChecksShow(t *testing.T) {
	const took, ran = 340 * time.Millisecond, 10 * time.Millisecond
	r := newGuardedRig(16)
	r.queue.market.GasLimit = 0 // No block holds them back.
	r.flood("stops", 5000, guarded)
	r.HandOut(r.queue, r.clock)
	r.pass(took)
	for _, work := range r.handed {
		ln := r.queue.lane(work.Lane.Signer)
		ln.batch.took = took
		for _, ticket := range ln.batch.tickets {
			r.enter(ticket, gone)
		}
		r.tell(ln, wire.Ready{Batch: work.Batch, Ran: ran})
		r.HandOut(r.queue, r.clock)
	}
	if most := r.queue.gasWindow.most(); most < 1.5*firstGasWindow {
		t.Errorf("after one round it is %.0f", most)
	}
}

func TestOnlyAFewUrgentOrdersTakeNoTurnAtTheEndpoints(t *testing.T) {
	urgent := guarded
	urgent.Priority = order.Urgent
	for count, deals := range map[int][]uint64{1: {0}, 5000: {1, 2, 3}} {
		r := newGuardedRig(8)
		r.flood("urgent", count, urgent)
		r.HandOut(r.queue, r.clock)
		for i, deal := range deals {
			if r.handed[i].Deal != deal {
				t.Errorf("of %d orders, batch %d has the deal %d", count, i, r.handed[i].Deal)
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

func TestAGasWindowBindsOwnNodesThatQueue(t *testing.T) {
	var w gasWindow
	for _, ran := range append([]time.Duration{distantBatch / 2}, slices.Repeat([]time.Duration{6 * distantBatch}, 10)...) {
		w.finished(&batch{took: ran, ran: ran, simulated: 30e6, tickets: []*Ticket{{state: gone}}}, ran, time.Second)
	}
	if math.IsInf(w.most(), 1) {
		t.Error("it has no bound")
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

func TestSiftsOfBlockedStopsTakeUpToHalfOfTheGasWindow(t *testing.T) {
	handed := func(sifted int) float64 {
		r := newGuardedRig(16)
		r.queue.market.GasLimit = 0 // No block holds them back.
		r.queue.gasWindow.size, r.queue.gasWindow.timedAt = 4*firstGasWindow, r.clock.Monotonic
		r.queue.Sifting(r.queue.SiftGas(slices.Repeat([]*order.Spec{&guarded}, sifted)))
		r.flood("stops", 5000, guarded)
		r.HandOut(r.queue, r.clock)
		return r.queue.gasWindow.out / r.queue.gasWindow.most()
	}
	if none, some, many := handed(0), handed(500), handed(50_000); none < 0.9 || some > none-0.1 || many > some-0.1 || many < 0.5 {
		t.Errorf("checks take %.2f of it alone, %.2f beside a sift, and %.2f beside a great one", none, some, many)
	}
}

func TestTheGasWindowDoesNotSwingAtProvidersThatHideAShortQueue(t *testing.T) {
	for _, each := range []float64{30e6, 43e6} {
		p := providers{all: 500e6, away: []time.Duration{255 * time.Millisecond}, each: each, hidden: 100 * time.Millisecond}
		if prompt, late := p.provide(20 * time.Second); prompt < 0.97 || late > 2 {
			t.Errorf("with batches of %.0f, %.0f%% of their gas was checked in time, and %d were late", each, 100*prompt, late)
		}
	}
}
