package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/preload"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

func TestAHistoryLacksWhatALostOneCommitted(t *testing.T) {
	run(t, func(r *rig) {
		r.do(ledger.Op{Term: 100})
		r.do(ledger.Op{})
		last := r.Applied()
		r.Apply(last+1, nil) // Raft's own first entry of the next term.
		r.do(ledger.Op{Term: 200})
		for _, c := range []struct {
			term, index uint64
			lacks       bool
		}{{100, last - 1, false}, {100, last, false}, {100, last + 1, true}, {200, last + 2, false}, {200, last + 3, true}, {201, last + 2, true}, {7, 1, true}} {
			if r.Lacks(c.term, c.index) != c.lacks {
				r.Errorf("with term 100 ending at %d: %+v", last, c)
			}
		}
		for id := range uint64(300) {
			r.do(ledger.Op{Term: 1000 + id})
		}
		if r.Lacks(100, last) || !r.Lacks(7, r.Applied()) {
			r.Error("a forgotten term must prove nothing, and an unknown recent one must")
		}
	})
}

func TestTheChecksumSurvivesRestartsAndKeepsADifference(t *testing.T) {
	sumAfter := func(restarts bool, firstAt order.Time) uint64 {
		r := &rig{TB: t, disk: new(memdisk.Disk), restarts: restarts, now: firstAt}
		r.reopen()
		r.do(ledger.Op{Cancel: []string{"first"}})
		for r.now = 10; r.Applied() < 40; {
			r.pass(time.Second)
		}
		r.Apply(41, &ledger.Command{})
		return r.Checksum().Sum
	}
	if plain := sumAfter(false, 1); sumAfter(true, 1) != plain || sumAfter(false, 2) == plain {
		t.Error("the sum depends on restarts, or not on an order's time of acceptance")
	}
}

func TestTheChecksumBeginsAtTheUpgradeWhateverWasReplayed(t *testing.T) {
	entry := func(format byte, key string) *ledger.Command {
		data := ledger.Encode(&ledger.Command{Time: 1, Ops: []ledger.Op{{Cancel: []string{key}}}})
		return must.Get(ledger.Decode(append([]byte{format}, data[1:]...)))
	}
	var sums [2]uint64
	for i := range sums {
		r := &rig{TB: t, disk: new(memdisk.Disk)}
		r.reopen()
		if r.Apply(1, entry(2, "old")); i == 0 { // This replica's old build saved the entry, and no sum.
			r.save()
			r.disk.Delete([]byte("ml"))
			r.reopen()
		}
		r.Apply(2, entry(3, "new"))
		sums[i] = r.Checksum().Sum
	}
	if sums[0] != sums[1] || sums[0] == 0 {
		t.Errorf("the replicas' sums are %x", sums)
	}
}

func TestAnOlderBuildStopsAtTheEntryThatRaisesTheVersion(t *testing.T) {
	raise := &ledger.Command{Ops: []ledger.Op{{Raise: ledger.Format + 1}}}
	if _, err := ledger.Decode(ledger.Encode(raise)); err == nil {
		t.Error("the entry was read")
	}
	r := &rig{TB: t, disk: new(memdisk.Disk)}
	r.reopen()
	r.Apply(1, raise)
	r.save()
	if _, err := ledger.Open(r.disk, 0, 1); err == nil || r.Version() != ledger.Format+1 {
		t.Errorf("at version %d, opening the state gave %v", r.Version(), err)
	}
}

func TestReplicasThatAdoptAPastAtDifferentEntriesAgree(t *testing.T) {
	var sums [2]uint64
	for i := range sums {
		r := &rig{TB: t, disk: new(memdisk.Disk), restarts: true}
		r.reopen()
		for entry := range 3 {
			if r.do(ledger.Op{}); entry == i {
				past := preload.NewPast(0, 1)
				past.Orders(1, 1, func(id order.ID) *order.Order { return &order.Order{ID: id, Spec: spec("past"), State: order.Failed} }, r.disk, nil)
				must.Get(past.Adopt(r.disk, r.disk))
				r.reopen()
			}
		}
		r.Apply(4, &ledger.Command{Ops: []ledger.Op{{Cancel: []string{"new"}}}})
		sums[i] = r.Checksum().Sum
	}
	if sums[0] != sums[1] {
		t.Errorf("the replicas' sums are %x", sums)
	}
}
