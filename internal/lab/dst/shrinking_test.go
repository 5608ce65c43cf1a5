package dst

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The promise: an order shrinks only once it has ended and the archive has it as it is. Its key then still shows that end, and gives
// every submission the answer that it would have had. The other judges take the whole order in its place, and so check the rest.

// archive is every order that an archiver has been sent. It outlasts any loss of the stores.
type archive map[string][]*order.Order

// auditShrink follows an operation that may have shrunk orders.
func (k *checker) auditShrink(state *ledger.Ledger, op *ledger.Op) {
	for i := 0; op.Shrink != nil && i < len(op.Shrink.Orders); i++ {
		r := k.byID[op.Shrink.Orders[i].Order]
		if r == nil {
			continue
		}
		left := state.Order(r.key)
		require(left != nil, "%s is forgotten", r.key)
		if left.Shrunk != nil {
			k.w.counts["shrunk"]++
			k.auditArchived(k.whole(left))
		}
	}
}

func (k *checker) auditArchived(o *order.Order) {
	if o.HasSlot() {
		k.w.counts["shrunk with a slot"]++
	}
	require(slices.ContainsFunc(k.w.archive[o.Spec.Key], func(line *order.Order) bool {
		return reflect.DeepEqual(line.Inclusion, o.Inclusion) && line.EndedAt == o.EndedAt && line.State == o.State &&
			line.PaidBefore() == o.PaidBefore() && reflect.DeepEqual(line.Story, o.Story) && line.Spec.Equal(o.Spec)
	}), "%s has shrunk, though the archive lacks it", o.Spec.Key)
}

// whole returns the order that a shrunk one stands for, and any other as it is. o may be nil.
func (k *checker) whole(left *order.Order) *order.Order {
	if left == nil || left.Shrunk == nil {
		return left
	}
	type end struct {
		state             order.State
		accepted, ended   order.Time
		chainID, revision uint64
		reason            order.Reason
		mined             order.Inclusion
	}
	endOf := func(o *order.Order) end {
		e := end{state: o.State, accepted: o.AcceptedAt, ended: o.EndedAt, chainID: o.Spec.ChainID, revision: o.Spec.Revision}
		if o.State == order.Failed {
			e.reason = o.Failure.Reason
		}
		if in := o.Inclusion; in.Ours() {
			e.mined.Hash, e.mined.Outcome, e.mined.Block.Number = in.Hash, in.Outcome, in.Block.Number
		}
		return e
	}
	for _, o := range slices.Backward(k.record(left.Spec.Key).versions) {
		if o.Ended() && endOf(o) == endOf(left) {
			return o
		}
	}
	require(false, "%s has shrunk to an end that it never had", left.Spec.Key)
	return nil
}

// auditShrunkAnswer takes the answer to a submission that has met a shrunk order.
func (k *checker) auditShrunkAnswer(spec *order.Spec, status wire.Status, o *order.Order) {
	want := wire.Conflict
	switch {
	case o.Spec.IsTombstone():
	case spec.Revision < o.Spec.Revision:
		want = wire.StaleRevision
	case spec.Revision > o.Spec.Revision:
		want = wire.TooLate
	case spec.SpeltAs(o.Spec).Equal(o.Spec):
		want = wire.AlreadySaved
	}
	k.w.counts[map[bool]string{true: "shrunk keys repeated", false: "shrunk keys refused"}[want == wire.AlreadySaved]]++
	require(status == want, "%s has shrunk, and is answered %d where %d is due", spec.Key, status, want)
}

// archiveAndShrink reads any store's disk, however old, and a while later asks whoever leads to shrink what it found.
func (w *world) archiveAndShrink() {
	var found []ledger.Archived
	for row := range ledger.AllEnded(pick(w, w.stores...).flushed.clone()) {
		o := new(order.Order)
		must.Get(o.UnmarshalMsg(row.Row))
		if w.chance(0.6) {
			w.archive[o.Spec.Key], found = append(w.archive[o.Spec.Key], o), append(found, ledger.ArchivedAs(o))
		}
	}
	keep := pick(w, time.Millisecond, time.Millisecond, time.Second, 30*time.Second)
	w.after(w.upTo(pick(w, time.Millisecond, 3*time.Second)), func() {
		if s := w.leader(); s != nil && len(found) > 0 {
			s.process.do(func() {
				s.running.lead(func(dispatch.Clock) { s.running.leader.Shrink(&ledger.Shrink{Keep: keep, Orders: found}, func(int) {}) })
			})
		}
	})
}

// recall uses a key of any age as clients do.
func (w *world) recall() {
	if len(w.clients.specs) == 0 {
		return
	}
	switch old := pick(w, w.clients.specs...); w.rand.IntN(7) {
	case 0:
		w.cancel(old.Key)
	case 1, 2:
		w.submit(old)
	case 3:
		w.revise(old)
	case 4:
		w.get(old.Key, 0)
	default:
		if next := w.newOrder(w.chain(old.ChainID), positionOf(old.Call)); order.Tag(next.Key) != order.Tag(old.Key) {
			w.submit(w.route(next))
		} else {
			next.After, next.OCO = pick(w, "", old.Key), old.OCO
			w.submit(w.route(next))
		}
	}
}

// keepShrinking goes on beside whatever else happens, until everything heals.
func (w *world) keepShrinking(meanGap time.Duration) {
	w.archive = archive{}
	var again func()
	again = func() {
		if !w.healed {
			pick(w, w.archiveAndShrink, w.recall, w.recall)()
			w.after(w.upTo(2*meanGap), again)
		}
	}
	again()
}

// shrinkingStorm trades, lets the ledger forget those blocks, and has a storm in which old keys shrink and are used again.
func (w *world) shrinkingStorm() {
	const blocksKept = 256
	w.drawWorld()
	w.found()
	deck := w.drawFaults()
	w.planWeather(pick(w, nil, deck), w.paced(4*time.Second))
	for _, c := range w.chains {
		if c.BlockTime <= 250*time.Millisecond {
			w.run(max(w.paced(8*time.Second)+blocksKept*c.BlockTime-w.now, 0))
		}
	}
	span := w.paced(4*time.Second, 8*time.Second)
	w.keepShrinking(span / 60)
	w.planWeather(deck, w.now+span)
	w.every(span/20, func() {
		if !w.healed {
			w.act()
		}
	})
	w.run(span)
	w.settle()
}

func TestShrinkingSeeds(t *testing.T) {
	watched := func(w *world) {
		w.after(time.Second, func() { w.keepShrinking(100 * time.Millisecond) })
		w.watchedStorm(1)
	}
	for name, story := range map[string]func(*world){"plain": (*world).shrinkingStorm, "guarded": withGuard((*world).shrinkingStorm), "watched": watched} {
		t.Run(name, func(t *testing.T) {
			all := sweep(t, *seedCount/15, story)
			all.logCounts(t)
			for _, count := range []string{"shrunk with a slot", "shrunk keys repeated", "shrunk keys refused"} {
				if all.runs >= 20 && all.counts[count] == 0 && name != "watched" {
					t.Errorf("no seed had %q", count)
				}
			}
		})
	}
}

func TestTheCheckerKnowsWhatAShrunkKeyOwes(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		spec := w.newOrder(c, 0)
		w.submit(spec)
		w.confirms(spec)
		k, o, other := w.checker, w.order(spec), *spec
		other.GasLimit++
		objects("the archive lacks it", func() { k.auditArchived(o) })
		objects("is due", func() { k.auditShrunkAnswer(spec, wire.Conflict, o) })
		objects("is due", func() { k.auditShrunkAnswer(&other, wire.AlreadySaved, o) })
		left := *o
		left.Shrunk, left.Inclusion = new(order.Shrunk), nil
		objects("an end that it never had", func() { k.whole(&left) })
	})
}
