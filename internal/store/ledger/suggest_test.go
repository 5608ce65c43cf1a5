package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The stop was cancelled in the lost history, and another key made its call. Adopting it would let that one run again.
func TestAKeyThatNobodyHasReplayedIsNoUniqueMatch(t *testing.T) {
	run(t, func(r *rig) {
		stop := spec("stop")
		r.submit(stop, wire.Saved)
		r.restore()
		hash := r.ranOutside(stop)
		r.suggests(hash, false, "stop")
		r.cancel("stop", wire.MayExecute)
		r.suggests(hash, false, "stop")
		r.submit(spec("successor", calling(stop)), wire.Recovering)
		r.submit(stop, wire.Recovering)
		r.suggests(hash, false, "successor", "stop")
	})
}

const (
	slices60    = 60
	slicePeriod = time.Minute
)

// twap replays slices that each have five periods to run, and mines a lost transaction in each of some periods.
func (r *rig) twap(edit func(int, *order.Spec), cancelled []int, minedIn ...int) []wire.Suggestion {
	r.restore()
	for _, i := range cancelled {
		r.cancel(fmt.Sprint("twap-", i), wire.MayExecute)
	}
	for i := range slices60 {
		s := spec(fmt.Sprint("twap-", i), calling(spec("slice")))
		s.NotBefore = r.now.Add(time.Duration(i) * slicePeriod)
		if s.ExpiresAt = s.NotBefore.Add(5 * slicePeriod); edit != nil {
			edit(i, s)
		}
		r.submit(s, wire.Recovering)
	}
	for _, period := range minedIn {
		b := r.block(r.Chain(1).Cursor.Number+1, outsideTx(laneA, r.lane(laneA).Mined, spec("slice").Call))
		b.Time = uint64(r.now.Add(time.Duration(period)*slicePeriod + time.Second).Std().Unix())
		r.observe(wire.Observation{Blocks: []wire.Block{b}})
	}
	r.finalize()
	page, _ := r.Suggest(&wire.ListOutside{Limit: 100})
	return page
}

func TestEqualSlicesAreSuggestedInTheOrderInWhichTheyWereDue(t *testing.T) {
	for name, c := range map[string]struct {
		edit             func(int, *order.Spec)
		cancelled, mined []int
		want             []int
		inTurn           bool
	}{
		"each in its period":                 {mined: []int{0, 1, 2}, want: []int{0, 1, 2}, inTurn: true},
		"a backlog":                          {mined: []int{3, 3, 4}, want: []int{0, 1, 2}, inTurn: true},
		"the first have expired":             {mined: []int{20, 20}, want: []int{16, 17}},
		"a cancelled one was due as well":    {cancelled: []int{0}, mined: []int{1}, want: []int{1}},
		"only a cancelled one was due":       {cancelled: []int{0}, mined: []int{0, 1}, want: []int{0, 1}, inTurn: true},
		"mined after the last expiry":        {mined: []int{70}, want: []int{59}},
		"more transactions than were due":    {mined: []int{0, 0}, want: []int{0, 1}},
		"keys that differ in more than time": {edit: func(i int, s *order.Spec) { s.MinBlock = uint64(i) }, mined: []int{0}, want: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				page := r.twap(c.edit, c.cancelled, c.mined...)
				for i, want := range c.want {
					if got := page[i]; got.Keys[0] != fmt.Sprint("twap-", want) || got.InTurn != c.inTurn || got.Unique || len(got.Keys)+got.MoreKeys != slices60 {
						r.Errorf("transaction %d: got %+v, want slice %d", i, got, want)
					}
				}
			})
		})
	}
}

func TestAKeyIsAdoptedWithoutItsHash(t *testing.T) {
	run(t, func(r *rig) {
		page := r.twap(nil, nil, 1, 3)
		named := []wire.Adopt{{Key: "twap-3"}, {Key: "twap-1"}, {Key: "twap-40"}, {Key: "typo"}}
		for range 2 {
			resolutions := r.step(wire.Recover{Adopt: r.Pair(named)}).Resolutions
			if !slices.Equal(resolutions, []wire.Resolution{{}, {}, {Unknown: true}, {Unknown: true}}) {
				r.Fatalf("got %+v", resolutions)
			}
		}
		if got := []common.Hash{r.Order("twap-1").Inclusion.Hash, r.Order("twap-3").Inclusion.Hash}; got[0] != page[0].Hash || got[1] != page[1].Hash {
			r.Errorf("they got %v", got)
		}
	})
}

// Either revision may be the one that ran, so the later one's time does not leave the transaction to the cancelled slice.
func TestASliceWhoseRevisionsDifferInTimeIsNotInTurn(t *testing.T) {
	for name, replayed := range map[string][]uint64{"newest first": {1, 0}, "oldest first": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.restore()
				slice := func(key string, revision uint64) *order.Spec {
					s := spec(key, calling(spec("slice")))
					s.Revision, s.NotBefore = revision, r.now.Add(time.Duration(revision)*time.Hour)
					return s
				}
				r.cancel("cancelled", wire.MayExecute)
				for _, revision := range replayed {
					r.submit(slice("postponed", revision), wire.Recovering)
				}
				r.submit(slice("cancelled", 0), wire.Recovering)
				b := r.block(r.Chain(1).Cursor.Number+1, outsideTx(laneA, r.lane(laneA).Mined, spec("slice").Call))
				b.Time = uint64(r.now.Add(time.Second).Std().Unix())
				r.observe(wire.Observation{Blocks: []wire.Block{b}})
				r.finalize()
				if page, _ := r.Suggest(&wire.ListOutside{Limit: 100}); page[0].InTurn || page[0].Unique || len(page[0].Keys) != 2 {
					r.Errorf("got %+v", page[0])
				}
				if r.Pair([]wire.Adopt{{Key: "postponed"}})[0].Hash == (common.Hash{}) {
					r.Errorf("the key cannot be adopted without its hash")
				}
			})
		})
	}
}

// Nothing shows which revision was in force, so the slice may not have had this call at all.
func TestASliceThatWasRevisedToAnotherCallIsNotInTurn(t *testing.T) {
	for name, revise := range map[string]func(*order.Spec){
		"another call":   calling(spec("resized")),
		"another signer": func(s *order.Spec) { s.Signer = &laneB.Signer },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				slice := func(key string, due time.Duration) *order.Spec {
					s := spec(key, calling(spec("slice")))
					s.NotBefore = r.now.Add(due)
					return s
				}
				first, second := slice("first", time.Minute), slice("second", 2*time.Minute)
				r.submit(first, wire.Saved)
				r.restore()
				revised := *first
				revised.Revision = 1
				revise(&revised)
				r.submit(&revised, wire.Recovering)
				r.submit(second, wire.Recovering)
				b := r.block(r.Chain(1).Cursor.Number+1, outsideTx(laneA, r.lane(laneA).Mined, first.Call))
				b.Time = uint64(second.NotBefore.Std().Unix())
				r.observe(wire.Observation{Blocks: []wire.Block{b}})
				r.finalize()
				if page, _ := r.Suggest(&wire.ListOutside{Limit: 100}); page[0].InTurn || page[0].Unique || len(page[0].Keys) != 2 {
					r.Errorf("got %+v", page[0])
				}
			})
		})
	}
}

func TestASliceThatWasPostponedBehindAnotherGetsTheLaterTransaction(t *testing.T) {
	run(t, func(r *rig) {
		slice := func(key string, revision uint64, due time.Duration) *order.Spec {
			s := spec(key, calling(spec("slice")))
			s.Revision, s.NotBefore = revision, r.now.Add(due)
			return s
		}
		r.submit(slice("postponed", 0, time.Minute), wire.Saved)
		r.restore()
		var hashes []common.Hash
		for _, s := range []*order.Spec{slice("other", 0, 2*time.Minute), slice("postponed", 1, 3*time.Minute)} {
			r.submit(s, wire.Recovering)
			b := r.block(r.Chain(1).Cursor.Number+1, outsideTx(laneA, r.lane(laneA).Mined, s.Call))
			b.Time = uint64(s.NotBefore.Std().Unix())
			r.observe(wire.Observation{Blocks: []wire.Block{b}})
		}
		r.finalize()
		for _, tx := range r.Outside(1) {
			hashes = append(hashes, tx.Inclusion.Hash)
		}
		if got := r.Pair([]wire.Adopt{{Key: "other"}, {Key: "postponed"}}); got[0].Hash != hashes[0] || got[1].Hash != hashes[1] {
			r.Errorf("got %+v of %v", got, hashes)
		}
	})
}

// pairedInTheOrderMined replays specs, mines their calls a block apart, and reports whether each key is given its own.
func (r *rig) pairedInTheOrderMined(specs ...*order.Spec) bool {
	r.restore()
	var keys []wire.Adopt
	for _, s := range specs {
		r.submit(s, wire.Recovering)
		b := r.block(r.Chain(1).Cursor.Number+1, outsideTx(laneA, r.lane(laneA).Mined, s.Call))
		r.observe(wire.Observation{Blocks: []wire.Block{b}})
		keys = append(keys, wire.Adopt{Key: s.Key})
	}
	r.finalize()
	return slices.EqualFunc(r.Pair(keys), r.Outside(1), func(a wire.Adopt, tx *ledger.Outside) bool { return a.Hash == tx.Inclusion.Hash })
}

func sliceAfter(key, prerequisite string) *order.Spec {
	s := spec(key, calling(spec("slice")))
	s.After = prerequisite
	return s
}

func TestEqualOrdersArePairedBehindTheirPrerequisites(t *testing.T) {
	run(t, func(r *rig) {
		if !r.pairedInTheOrderMined(sliceAfter("{a}9", ""), sliceAfter("{a}10", "{a}9"), sliceAfter("{a}11", "{a}10")) {
			r.Errorf("they were paired by the alphabet")
		}
	})
}

// The wrong transaction is from before its key's prerequisite, so that key would show out_of_turn.
func TestOpenBug138EqualOrdersAfterDifferentPrerequisitesGetTheirOwnTransactions(t *testing.T) {
	knownbug.Expect(t, 138)
	run(t, func(r *rig) {
		if !r.pairedInTheOrderMined(spec("{a}first"), sliceAfter("{a}z", "{a}first"), spec("{a}second"), sliceAfter("{a}y", "{a}second")) {
			r.Errorf("they were paired by the alphabet")
		}
	})
}

// twoRevisionsAreNotInTurn replays a slice whose first revision may have been in force, and have kept it from running.
func (r *rig) twoRevisionsAreNotInTurn(replayed ...uint64) {
	r.restore()
	second := spec("second", calling(spec("slice")))
	second.NotBefore = r.now.Add(time.Minute)
	for _, revision := range replayed {
		first := spec("first", calling(second))
		if first.Revision, first.NotBefore = revision, r.now; revision == 0 {
			first.MinBlock = 1 << 20
		}
		r.submit(first, wire.Recovering)
	}
	r.submit(second, wire.Recovering)
	if r.Version() < 5 {
		r.do(ledger.Op{Raise: 5})
	}
	b := r.block(r.Chain(1).Cursor.Number+1, outsideTx(laneA, r.lane(laneA).Mined, second.Call))
	b.Time = uint64(second.NotBefore.Std().Unix())
	r.observe(wire.Observation{Blocks: []wire.Block{b}})
	if page, _ := r.Suggest(&wire.ListOutside{Limit: 100}); page[0].InTurn {
		r.Errorf("after revisions %v: %+v", replayed, page[0])
	}
}

func TestASliceThatWasReplayedInTwoRevisionsWithOneTimeIsNotInTurn(t *testing.T) {
	for _, replayed := range [][]uint64{{1, 0}, {0, 1}, {2, 1, 0, 3}} {
		run(t, func(r *rig) { r.twoRevisionsAreNotInTurn(replayed...) })
	}
}

func TestOpenBug133ASliceThatWasReplayedInTwoRevisionsAtVersion4IsNotInTurn(t *testing.T) {
	knownbug.Expect(t, 133)
	runAt(t, 4, func(r *rig) { r.twoRevisionsAreNotInTurn(1, 0) })
}
