package follow_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// lensRig is a rig whose triggers are all worth 1, unless inLens says otherwise of a read through the lens.
type lensRig struct {
	*rig
	inLens func(q *chain.Query, a *chain.Answer)
	behind bool
	// slowInTurn, if set, tells a query that leaves a whole comparison unanswered.
	slowInTurn func(chain.Query) bool
	// reverts makes the rig's own function revert both ways.
	reverts bool
	// kinds is what each direct call was charged to.
	kinds []quota.Kind
	// views and direct count the queries of each kind.
	views, direct int
}

func newLensRig(t *testing.T, profile chain.Profile, triggers int) *lensRig {
	r := &lensRig{rig: newRig(t), inLens: func(*chain.Query, *chain.Answer) {}}
	r.Follower = follow.New(profile, r, follow.PartSize)
	for i := range triggers {
		r.triggers = append(r.triggers, order.Probe{To: prompt, Data: []byte{1, 2, 3, 4, byte(i), byte(i >> 8)}})
	}
	return r
}

func (r *lensRig) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(r)
	}
}

func (r *lensRig) Read(ctx context.Context, _ order.BlockRef, queries []chain.Query) (answers []chain.Answer) {
	for i := range queries {
		a := chain.Answer{Status: chain.Answered, Agreed: true, Behind: r.behind, Data: common.Hash{31: 1}.Bytes()}
		if r.reverts && bytes.HasPrefix(queries[i].Call.Data, []byte{1}) {
			a.Status = chain.Reverted
		}
		if q := &queries[i]; q.ViewGas != 0 {
			r.views++
			r.inLens(q, &a)
		} else if q.Kind == chain.Call {
			r.direct++
			r.kinds = append(r.kinds, quota.KindOf(ctx))
		}
		answers = append(answers, a)
	}
	return answers
}

func (r *lensRig) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	answers := make(chan []chain.Answer, 1)
	if r.slowInTurn != nil && slices.ContainsFunc(queries, r.slowInTurn) {
		answers <- make([]chain.Answer, len(queries))
	} else {
		answers <- r.Read(r.t.Context(), at, queries)
	}
	return answers
}

// seconds makes one pass a second, and reports whether the last gave every trigger its true value.
func (r *lensRig) seconds(count int) (right bool) {
	for range count {
		r.now += time.Second
		seen := r.passes(1)
		right = len(seen.Readings) == len(r.triggers) && !slices.ContainsFunc(seen.Readings, func(read wire.Reading) bool { return !read.Value.Eq(uint256.NewInt(1)) })
	}
	return right
}

// isSwept makes a pass, and reports whether every trigger of a large book has lately had a value, and the near ones their true one.
func (r *lensRig) isSwept() bool {
	r.now += time.Second
	seen := r.passes(1)
	return len(seen.Unreadable) == 0 && seen.Book.Oldest <= 8*time.Second && len(seen.Readings) > 0 && r.heardRightly() == len(r.heard)
}

func (r *lensRig) heardRightly() (count int) {
	for _, value := range r.heard {
		if value == holding.Value {
			count++
		}
	}
	return count
}

// newSharedLensRig has triggers that are all read at every block, even directly.
func newSharedLensRig(t *testing.T, triggers int) *lensRig {
	r := newLensRig(t, chain.Profile{}, triggers)
	r.orders = manyOrders
	return r
}

// Bug 140: each took a call a block.
func TestRestingTriggersTakeFewDirectReads(t *testing.T) {
	const seconds = 100
	r := newLensRig(t, chain.Profile{}, 2000)
	r.seconds(seconds - 1)
	if right := r.isSwept(); !right || r.direct == 0 || r.direct > 9*seconds {
		t.Errorf("right is %t, after %d direct reads", right, r.direct)
	}
}

func TestATriggerThatTheLensMisreadsIsReadDirectly(t *testing.T) {
	const triggers = 200
	for name, misread := range map[string]func(*chain.Answer){
		"it reverts":          func(a *chain.Answer) { a.Status = chain.Reverted },
		"it catches a write":  func(a *chain.Answer) { a.Data, a.GasUsed = make([]byte, 32), 990_000 },
		"the lens cannot run": func(a *chain.Answer) { *a = chain.Answer{Limit: chain.OutOfGas} },
		"it gives no sign":    func(a *chain.Answer) { a.Data = make([]byte, 32) },
	} {
		r, lone := newSharedLensRig(t, triggers), newLensRig(t, chain.Profile{}, triggers)
		r.inLens = func(_ *chain.Query, a *chain.Answer) { misread(a) }
		lone.inLens, lone.bound = r.inLens, holding
		if lone.seconds(12); lone.heardRightly() != triggers {
			t.Errorf("%s: with one order on each, %d have fired after 12 s", name, lone.heardRightly())
		}
		if !r.seconds(2) {
			t.Errorf("%s: a whole function is still misread at the second block", name)
		}
		if name == "it gives no sign" { // That function stays out of the lens.
			r = newSharedLensRig(t, triggers)
		}
		r.inLens = func(*chain.Query, *chain.Answer) {}
		r.seconds(100)
		if r.direct = 0; !r.seconds(1) || r.direct > triggers/4 {
			t.Errorf("%s: once that has ended, a block takes %d direct reads", name, r.direct)
		}
		r.inLens = func(q *chain.Query, a *chain.Answer) {
			if q.Call.Data[4] == triggers-1 {
				misread(a)
			}
		}
		if !r.seconds(65) {
			t.Errorf("%s: one trigger that begins to be misread is not found", name)
		}
	}
}

func TestGuardedTriggersAreComparedOnlyOnceForEachFunction(t *testing.T) {
	r := newLensRig(t, chain.Profile{}, 2000)
	r.guarded = true
	if r.seconds(99); !r.isSwept() || r.direct != 2 {
		t.Errorf("100 s took %d direct reads", r.direct)
	}
	r.guarded, r.direct = false, 0
	clear(r.told) // Each gets a plain order too.
	if r.seconds(40); r.direct < 7*40 {
		t.Errorf("beside plain orders, 40 s took %d direct reads", r.direct)
	}
}

// An oracle may serve address zero and the guard, and not the lens.
func TestAGuardedTriggerThatTheLensMisreadsIsReadDirectly(t *testing.T) {
	for name, c := range map[string]struct {
		misread func(*chain.Answer)
		from    byte
	}{
		"one reverts":               {func(a *chain.Answer) { a.Status = chain.Reverted }, 19},
		"one lacks gas":             {func(a *chain.Answer) { a.Status, a.Limit = chain.Reverted, chain.OutOfGas }, 19},
		"all differ without a sign": {func(a *chain.Answer) { a.Data = make([]byte, 32) }, 0},
	} {
		r := newSharedLensRig(t, 20)
		r.guarded, r.inLens = true, func(q *chain.Query, a *chain.Answer) {
			if q.Call.Data[4] >= c.from {
				c.misread(a)
			}
		}
		if !r.seconds(2) {
			t.Errorf("%s: it is still misread at the second block", name)
		}
	}
}

// A flag that is false for everyone looks the same both ways until the moment when it matters.
func TestAFunctionThatHasDifferedWithNoSignStaysOutOfTheLens(t *testing.T) {
	r := newSharedLensRig(t, 200)
	misread := byte(0)
	r.inLens = func(q *chain.Query, a *chain.Answer) {
		if q.Call.Data[4] == misread {
			a.Data = make([]byte, 32)
		}
	}
	r.seconds(100)
	if misread = 150; !r.seconds(1) {
		t.Error("a second trigger of that function is misread")
	}
}

// Trailing stops and new positions bring new triggers all the time.
func TestNewTriggersDoNotKeepOldOnesFromTheirTurn(t *testing.T) {
	r := newLensRig(t, chain.Profile{}, 1)
	r.bound = holding
	r.seconds(2)
	r.bound = resting
	r.inLens = func(q *chain.Query, a *chain.Answer) {
		if q.Call.Data[0] == 1 {
			a.Data = make([]byte, 32)
		}
	}
	const eachSecond, seconds = 12, 100
	for second := range seconds {
		for i := range eachSecond {
			r.triggers = append(r.triggers, order.Probe{To: prompt, Data: []byte{5, 6, 7, 8, byte(second), byte(i)}})
		}
		r.seconds(1)
	}
	clear(r.heard)
	if r.seconds(1); r.heard[r.triggers[0].Digest()] != holding.Value {
		t.Errorf("after %d s the oldest trigger is still misread", seconds)
	}
}

func TestASlowTriggerKeepsNoOtherFromBeingCompared(t *testing.T) {
	r := newLensRig(t, chain.Profile{}, 3)
	r.inLens = func(_ *chain.Query, a *chain.Answer) { a.Data = make([]byte, 32) }
	r.slowInTurn = func(q chain.Query) bool { return q.Kind == chain.Call && q.Call.Data[4] == 0 }
	if !r.seconds(15) {
		t.Error("the others are still misread")
	}
}

// A stop that the lens fires is not resting while it is checked, so its trigger goes and comes back.
func TestAStopThatTheLensFiresWronglyDoesNotFireAtEveryBlock(t *testing.T) {
	for name, gasUsed := range map[string]uint64{"it catches a write": 990_000, "it gives no sign": 0} {
		r := newLensRig(t, chain.Profile{}, 1)
		r.inLens = func(_ *chain.Query, a *chain.Answer) { a.Data, a.GasUsed = make([]byte, 32), gasUsed }
		trigger, fired := r.triggers, 0
		for range 20 {
			r.now += time.Second
			if seen := r.passes(1); len(seen.Readings) > 0 && seen.Readings[0].Value.IsZero() {
				fired, r.triggers = fired+1, nil
			} else {
				r.triggers = trigger
			}
		}
		if fired > 1 || !r.seconds(1) {
			t.Errorf("%s: it has fired %d times", name, fired)
		}
	}
}

// A stale oracle makes every position's trigger revert. Their direct calls once used up a quota, and no other stop fired.
func TestTriggersThatRevertBothWaysStayInTheLens(t *testing.T) {
	const triggers = 2000
	r := newLensRig(t, chain.Profile{}, triggers)
	r.seconds(2)
	r.reverts = true
	for second := range 100 {
		r.direct = 0
		if r.seconds(1); r.direct > triggers/20 {
			t.Fatalf("in second %d they take %d direct reads", second, r.direct)
		}
	}
	r.reverts = false
	if r.seconds(2); !r.isSwept() {
		t.Error("they have no value once that has passed")
	}
}

func TestATriggerThatRevertsOnlyInTheLensIsFoundBehindAStaleOracle(t *testing.T) {
	r := newLensRig(t, chain.Profile{}, 2000)
	r.seconds(1)
	r.bound, r.triggers = holding, append(r.triggers, order.Probe{To: prompt, Data: []byte{5, 6, 7, 8}})
	r.seconds(2)
	r.reverts = true
	r.inLens = func(_ *chain.Query, a *chain.Answer) { a.Status = chain.Reverted }
	r.seconds(1)
	r.now += time.Second
	if read := r.passes(1).Readings; len(read) != 1 {
		t.Errorf("%d have a value", len(read))
	}
}

func TestManyDirectCallsLeaveTheBudgetForFollowingToTheLens(t *testing.T) {
	for triggers, want := range map[int]quota.Kind{3: quota.Follow, 2000: quota.Sweep} {
		r := newSharedLensRig(t, triggers)
		r.inLens = func(_ *chain.Query, a *chain.Answer) { a.GasUsed = 990_000 }
		r.seconds(2)
		r.Tell(&r.state)
		r.kinds = nil
		must.Get(r.Observe(quota.With(t.Context(), quota.Follow), chain.Head{BlockRef: ref(r.head + 1)}, r.now))
		if len(r.kinds) == 0 || r.kinds[0] != want {
			t.Errorf("%d direct calls are charged to %v", triggers, r.kinds)
		}
	}
}

func TestAViewIsNeverReadDirectly(t *testing.T) {
	byChain, byTrigger := newLensRig(t, chain.Profile{ViewGas: 50_000}, 1), newLensRig(t, chain.Profile{}, 1)
	byTrigger.triggers[0].ViewGas = 50_000
	for _, r := range []*lensRig{byChain, byTrigger} {
		r.inLens = func(q *chain.Query, a *chain.Answer) {
			if a.Status = chain.Reverted; q.ViewGas != 50_000 {
				t.Errorf("it has %d gas", q.ViewGas)
			}
		}
		if r.seconds(100) || r.direct > 0 {
			t.Errorf("it has had %d direct reads", r.direct)
		}
	}
}

// Bug 159.
func TestATriggerIsReportedAgainAtOneBlockAndReadAgainOnlyIfThatCouldDiffer(t *testing.T) {
	for name, c := range map[string]struct {
		feed   *order.Feed
		behind bool
	}{"plain": {}, "with a source's bytes": {feed: &order.Feed{}}, "read at an earlier block": {behind: true}} {
		r := newLensRig(t, chain.Profile{ViewGas: 50_000}, 3)
		r.behind, r.triggers[0].Append = c.behind, c.feed
		r.seconds(1)
		r.views = 0
		r.Tell(&r.state)
		r.expect(must.Get(r.Observe(t.Context(), chain.Head{BlockRef: ref(r.head)}, r.now+time.Second)), 3, 0)
		if (r.views == 0) != (name == "plain") {
			t.Errorf("%s: %d were read again", name, r.views)
		}
	}
}
