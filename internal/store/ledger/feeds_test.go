package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func appending(s *order.Spec) { s.Append = &order.Feed{Source: "prices", ID: "ETH"} }

// writeWith is a write on lane A that is signed with some bytes after the order's data, and says that it brings some.
func (r *rig) writeWith(key string, kind order.Kind, signed, brought string) *wire.Journal {
	write := r.write(laneA, key, kind)
	tx := &write.Txs[0]
	call := r.Order(key).Spec.Call.Extended([]byte(signed))
	tx.Tx.Appended, tx.Hash = []byte(brought), order.NewTx(order.Slot{Lane: laneA, Nonce: tx.Tx.Nonce}, kind, call, tx.Tx.Fees).Hash(&tx.Signature)
	return write
}

func (r *rig) ranOutsideWith(s *order.Spec, appended string) common.Hash {
	return r.ranOutside(&order.Spec{Call: s.Call.Extended([]byte(appended))})
}

func TestASlotKeepsTheBytesOfItsFirstAttempt(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("abc", appending), wire.Forbidden)
		r.submit(spec("plain"), wire.Saved)
		r.journal(r.writeWith("plain", order.Original, "p1", "p1"), ledger.ErrCall)

		r.submit(spec("pulled", appending), wire.Saved)
		long := string(make([]byte, order.MaxAppended+1))
		for _, wrong := range [][2]string{{"", ""}, {"p1", ""}, {"p1", "p2"}, {long, long}} {
			r.journal(r.writeWith("pulled", order.Original, wrong[0], wrong[1]), ledger.ErrCall)
		}
		r.journal(r.writeWith("pulled", order.Original, "p1", "p1"), nil)
		for _, wrong := range [][2]string{{"", ""}, {"p2", ""}, {"p2", "p2"}, {"p1p2", "p2"}} {
			r.journal(r.writeWith("pulled", order.FeeBump, wrong[0], wrong[1]), ledger.ErrCall)
		}
		r.journal(r.writeWith("pulled", order.FeeBump, "p1", ""), nil)
		if o := r.Order("pulled"); string(o.Appended) != "p1" || !bytes.Contains(o.Raw(o.Newest()), []byte("pulledp1")) {
			r.Fatalf("it is %+v", o)
		}
	})
}

func TestEachTryTakesNewBytes(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("pulled", appending, func(s *order.Spec) { s.Rearm = 1 }), wire.Saved)
		r.journal(r.writeWith("pulled", order.Original, "p1", "p1"), nil)
		r.mine(r.sign(laneA, "pulled", order.Noop))
		r.finalize()
		r.journal(r.writeWith("pulled", order.Original, "p2", "p2"), nil)
		if got := string(r.Order("pulled").Appended); got != "p2" {
			r.Fatalf("the second try has %q", got)
		}
	})
}

func TestOnlyTheJournaledBytesMakeAnOutsideTxInItsSlotTheOrdersOwn(t *testing.T) {
	for appended, want := range map[string]order.State{"p1": order.Confirmed, "p2": order.Failed} {
		run(t, func(r *rig) {
			pulled := spec("pulled", appending)
			r.submit(pulled, wire.Saved)
			r.journal(r.writeWith("pulled", order.Original, "p1", "p1"), nil)
			hash := r.ranOutsideWith(pulled, appended)
			if r.finalize(); r.Order("pulled").State != want {
				r.Fatalf("with %s it is %+v", appended, r.Order("pulled"))
			}
			r.adopt("pulled", hash, "")
			r.expect("pulled", order.Confirmed, "")
		})
	}
}

func TestAnOutsideTxWithAnyBytesHoldsAnOrderThatAppends(t *testing.T) {
	run(t, func(r *rig) {
		ran := spec("pulled", appending)
		for _, s := range []*order.Spec{ran, spec("other", appending), spec("plain", calling(ran))} {
			r.submit(s, wire.Saved)
		}
		hash := r.ranOutsideWith(ran, "p1")
		r.finalize()
		r.expect("pulled", order.Waiting, "")
		r.expect("other", order.Queued, "")
		r.expect("plain", order.Queued, "")
		r.step(wire.Recover{Dismiss: []common.Hash{hash}})
		r.expect("pulled", order.Queued, "")
	})
}

func TestARecoveryMatchesCallsWhoseBytesWereLost(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		lost, unheard := spec("lost", appending), spec("unheard", appending)
		longest := spec("longest", appending, func(s *order.Spec) { s.Call.Data = slices.Repeat([]byte{7}, order.MaxStem) })
		short, long := spec("stem", appending), spec("stem-and-more", appending)
		hashes := map[string]common.Hash{}
		for _, s := range []*order.Spec{lost, unheard, longest, short, long} {
			if hashes[s.Key] = r.ranOutsideWith(s, "a price"); s != unheard {
				r.submit(s, wire.Recovering)
			}
		}
		r.fence()
		r.holds(hashes["lost"], "lost")
		r.holds(hashes["longest"], "longest")
		r.holds(hashes["unheard"])
		r.holds(hashes["stem"], "stem")
		r.holds(hashes["stem-and-more"], "stem", "stem-and-more")
		r.adopt("stem-and-more", hashes["stem"], "does not make the key's call")
		for key, hash := range hashes {
			r.adopt(key, hash, "")
		}
		r.endRecovery("")
		r.submit(spec("unheard", appending, calling(lost)), wire.Conflict)
		for _, s := range []*order.Spec{lost, unheard} {
			if r.submit(s, wire.AlreadySaved); !r.Order(s.Key).Spec.Equal(s) || r.Order(s.Key).State != order.Confirmed {
				r.Fatalf("adopted as %+v", r.Order(s.Key))
			}
		}
	})
}
