package blocked

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// onMarket gives the last stop a trigger on another value.
func (r *rig) onMarket(place uint32) *order.Order {
	o := r.orders[len(r.orders)-1]
	o.Spec.Trigger = new(condition(place, order.Lte, 1000))
	return o
}

// Bug 611.
func TestAStopThatSiftsFailLikeTheRestIsSoonChecked(t *testing.T) {
	for name, c := range map[string]struct {
		stale  int
		within time.Duration
		add    func(*rig) *order.Order
	}{
		"in the slow round": {5000, 5000 / mostChecks * time.Second * 5 / 4, func(r *rig) *order.Order { return r.block("t", 0) }},
		"if only a sift has blocked it": {50_000, 3 * time.Second, func(r *rig) *order.Order {
			o := r.block("t", 0)
			r.Found(o, new(r.find(o.Spec, true)), r.pace.Block, r.pace.Now, r.wall())
			return o
		}},
		"if its trigger moves": {50_000, 4 * time.Second, func(r *rig) *order.Order {
			r.block("small", 0)
			o := r.onMarket(1)
			r.run(time.Second)
			r.values[1]++
			return o
		}},
	} {
		r := newRig()
		r.echoes = true
		for range c.stale {
			r.block("t", 500)
		}
		r.run(20 * time.Second)
		o := c.add(r)
		o.LastCheck.Failure = order.Failure{Reason: order.SimulationReverted}
		if r.run(c.within); r.wokenAt[o.ID] == 0 {
			t.Errorf("%s: it is still blocked after %s", name, c.within)
		}
	}
}

func TestAPriceThatComesBackForAMomentDoesNotWakeAWholeCause(t *testing.T) {
	r := newRig()
	for range 5000 {
		r.block("t", 100)
	}
	r.run(20 * time.Second)
	for _, o := range r.orders[:mostChecks] {
		r.Checked(&wire.Verdict{Order: o.ID, Block: r.pace.Block})
	}
	if r.run(5 * time.Second); r.writes != mostChecks {
		t.Errorf("%d were woken", r.writes)
	}
}

func TestNoMoreChecksAreAskedForWhileTheLastAreUnanswered(t *testing.T) {
	r := newRig()
	for range 5000 {
		r.block("t", 100)
	}
	r.run(20 * time.Second)
	asked := 0
	for range 2 * checksLost / step {
		r.pace.Now += step
		asked += len(r.ToCheck(r.pace))
	}
	if asked != 2*mostChecks {
		t.Errorf("it asks for %d", asked)
	}
}

// Bug 876.
func TestAStopAtTheGateOfAPreconditionRestsOnceItsTriggerHasLongBeenFalse(t *testing.T) {
	const stops = 3 * mostOpened
	r := newRig()
	for i := range stops {
		r.block(fmt.Sprint(i), 0, condition(1, order.Ne, 0))
	}
	r.run(10 * time.Second)
	r.sifts, r.calls = 0, 0
	for range 10 {
		r.values[0] = 2000 - r.values[0]
		if r.run(unfiredFor / 2); len(r.Unfired(r.wall(), stops)) > 0 || (len(r.View(r.wall())) == 0) != (r.values[0] > 1000) {
			t.Fatalf("at %d they show as %+v", r.values[0], r.View(r.wall()))
		}
	}
	if r.turn[siftHopeful] > 0 {
		t.Error("a price that hovers has them sifted")
	}
	r.values[0] = 2000
	if r.run(unfiredFor + 2*time.Second); len(r.Unfired(r.wall(), stops)) != stops {
		t.Errorf("only %d are to rest", len(r.Unfired(r.wall(), stops)))
	}
	r.values[0], r.values[1] = 0, 1
	if r.run(5 * time.Second); r.Len() > 0 || len(r.probes)+r.gates.Len() > 0 {
		t.Errorf("%d stops, %d calls and %d gates are left", r.Len(), len(r.probes), r.gates.Len())
	}
}

// Bug 877.
func TestSiftsOfDearStopsAreMadeToFitTheirTime(t *testing.T) {
	r := newRig()
	for range 2000 {
		r.block("t", 500)
	}
	mended := r.block("t", 100)
	r.run(5 * time.Second)
	r.stopTime = 5 * time.Millisecond
	r.wander(20 * time.Second)
	r.values[0], r.checkAt = 100, time.Hour
	if r.run(10 * time.Second); r.wokenAt[mended.ID] == 0 {
		t.Error("it is still blocked")
	}
}

func TestSiftsAreSoonLargeAgainAfterAnOutage(t *testing.T) {
	r := newRig()
	for range 20_000 {
		r.block("t", 100)
	}
	r.run(5 * time.Second)
	r.stopTime = time.Hour
	r.wander(time.Minute)
	r.stopTime, r.values[0], r.checkAt = 0, 100, time.Hour
	if r.run(15 * time.Second); r.Len() > 0 {
		t.Errorf("%d are still blocked", r.Len())
	}
}

// Bug 878.
func TestAStopIsSiftedFromTheOneAddressThatMayCall(t *testing.T) {
	const senders = 16
	for keeper := range senders {
		r := newRig()
		r.pace.Senders, r.refuses, r.checkAt = senders, func(from int) bool { return from != keeper }, time.Hour
		stop := r.block("t", 100)
		r.run(8 * time.Second)
		r.values[0] = 100
		if r.run(blockTime + time.Second); r.wokenAt[stop.ID] == 0 {
			t.Errorf("it is still blocked with address %d as the keeper", keeper)
		}
	}
}

func TestTheKeeperIsFoundAgainWhereAVenueLooksAtTheKeyLast(t *testing.T) {
	for keeper := range 16 {
		r := newRig()
		r.pace.Senders, r.refuses, r.looksAtKeyLast, r.checkAt = 16, func(from int) bool { return from != keeper }, true, time.Hour
		r.block("stale", 500)
		stops := []*order.Order{r.block("t", 100), r.block("t", 200)}
		for _, stop := range stops {
			r.run(pollLasts + 12*time.Second)
			r.values[0] += 100
			if r.run(blockTime + 2*time.Second); r.wokenAt[stop.ID] == 0 {
				t.Errorf("at %d it is still blocked, with address %d as the keeper", r.values[0], keeper)
			}
		}
	}
}

func TestStopsAreCountedByTheRevertOfAKeyThatMayCall(t *testing.T) {
	for name, c := range map[string]struct {
		refuses func(int) bool
		signer  int
	}{
		"one key lacks the role":      {func(from int) bool { return from == 2 }, AnySender},
		"only the last signer has it": {func(from int) bool { return from != 2 }, 2},
	} {
		r := newRig()
		r.pace.Senders, r.refuses, r.pace.LastSigner = 4, c.refuses, func(*order.Spec) int { return c.signer }
		for range 150 {
			r.block("t", 100)
		}
		r.run(20 * time.Second)
		if shown := r.View(r.wall()); len(shown) != 1 || shown[0].Manner != "" {
			t.Errorf("where %s, they show as %+v", name, shown)
		}
	}
}

// Bug 1133.
func TestRefusalsThatNameTheirSendersCostOneRehearsal(t *testing.T) {
	r := newRig()
	r.pace.Senders, r.refuses, r.namesSender, r.checkAt = 16, func(from int) bool { return from%4 != 3 }, true, time.Hour
	stop := r.block("t", 100)
	r.run(20 * time.Second)
	for range 30 * time.Second / step {
		r.run(step)
		if slices.ContainsFunc(r.pending, func(f *Sift) bool { return len(f.Orders) > 2 }) {
			t.Fatal("it is rehearsed from several addresses that are refused")
		}
	}
	if shown := r.View(r.wall()); len(shown) != 1 || shown[0].Manner != "" {
		t.Errorf("it shows as %+v", shown)
	}
	r.values[0] = 100
	if r.run(blockTime + time.Second); r.wokenAt[stop.ID] == 0 {
		t.Error("it is still blocked")
	}
}

func TestNoSiftGrowsWithTheKeys(t *testing.T) {
	r := newRig()
	r.pace.Senders, r.refuses, r.checkAt = 64, func(from int) bool { return from != 63 }, time.Hour
	stop := r.block("t", 100)
	stop.Spec.Call.Data = make([]byte, r.pace.Bytes/4)
	for range 30 * time.Second / step {
		r.run(step)
		if slices.ContainsFunc(r.pending, func(f *Sift) bool { return len(f.Orders) > 4 }) {
			t.Fatal("a sift holds it too often")
		}
	}
	r.values[0] = 100
	if r.run(blockTime + time.Second); r.wokenAt[stop.ID] == 0 {
		t.Error("it is still blocked")
	}
}

// Bug 879.
func TestACallThatRevertsIsReadAtEachBlock(t *testing.T) {
	r, read := newRig(), 0
	r.block("t", 0, condition(1, order.Ne, 0))
	for r.run(time.Second); r.pace.Block < 100; r.pace.Now += step {
		r.pace.Block = uint64(r.pace.Now / (2 * step))
		if f := r.Next(r.pace); f != nil && f.job == readHot {
			read++
			r.Take(f, &wire.Sifted{Probes: slices.Repeat([]wire.Glimpse{{Reverted: true}}, len(f.Probes))}, r.pace.Now, r.wall())
		}
	}
	if read < 50 {
		t.Errorf("it was read %d times", read)
	}
}
