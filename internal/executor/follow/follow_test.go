package follow_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The contracts that probes call.
var (
	prompt    = common.Address{1}
	slow      = common.Address{2}
	reverting = common.Address{3}
	empty     = common.Address{4}
	valueless = common.Address{6}
)

const (
	maxBatch = 100
	// A call with manyOrders is read at every block, however far it is.
	manyOrders = 8
)

var errTimeout = errors.New("timed out")

// A trigger that is read rightly is worth 1. So it has crossed one of these bounds, and not the other.
var holding, resting = wire.Bound{Op: order.Eq, Value: uint256.Int{1}}, wire.Bound{Op: order.Gt, Value: uint256.Int{2}}

// rig is a follower with its chain and its ledger. Each pass sees one new block.
type rig struct {
	// guarded is wire.Watch's.
	guarded bool
	follow.Source
	*follow.Follower
	t     testing.TB
	state wire.ChainState
	// triggers are the calls on which orders rest. The follower has been told of those in told, by so many messages.
	triggers []order.Probe
	told     map[common.Hash]bool
	messages uint64
	// orders rest on each new trigger, with bound. heard has each one's newest reading.
	orders int
	bound  wire.Bound
	heard  map[common.Hash]uint256.Int
	head   uint64
	now    time.Duration
	// capacity is how many calls of one read are answered in time.
	capacity int
	// tentative blocks come from one endpoint, and errands wait for the other.
	tentative bool
	errands   []func(context.Context, follow.Source)
	// held counts the passes that waited for a timeout.
	held       int
	finalErr   error
	finalReads int
	receipts   []wire.Receipt
	// late is a block whose transactions are not fetched in time.
	late order.BlockRef
	// final is the final block. While it is nil, that is ahead of the head with which the pass began.
	final *order.BlockRef
}

func ref(number uint64) order.BlockRef {
	return order.BlockRef{Number: number, Hash: common.Hash{1, byte(number)}}
}

func rival(number uint64) order.BlockRef {
	return order.BlockRef{Number: number, Hash: common.Hash{2, byte(number)}}
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, head: 1, capacity: 1 << 20, state: wire.ChainState{Chain: order.Chain{Cursor: ref(1)}, Next: 2, AgreedTo: 1, Tag: true}}
	r.Follower = follow.New(chain.Profile{}, r, follow.PartSize)
	r.orders, r.bound, r.heard = 1, resting, map[common.Hash]uint256.Int{}
	return r
}

func (r *rig) watch(to common.Address, count int) {
	for i := range count {
		r.triggers = append(r.triggers, order.Probe{To: to, Data: binary.AppendUvarint(nil, uint64(i))})
	}
}

// tell gives the follower what a leader would: how the triggers have changed. Their orders rest on when they hold.
func (r *rig) tell() {
	state, book := r.state, map[common.Hash]bool{}
	state.Book = &wire.BookChanges{Number: r.messages}
	for _, probe := range r.triggers {
		digest := probe.Digest()
		if book[digest] = true; !r.told[digest] {
			state.Book.Watches = append(state.Book.Watches, wire.Watch{Probe: probe, Orders: r.orders, Bounds: []wire.Bound{r.bound}, Guarded: r.guarded})
		}
	}
	for digest := range r.told {
		if !book[digest] {
			state.Book.Gone = append(state.Book.Gone, digest)
		}
	}
	r.told, r.messages = book, r.messages+1
	r.Tell(&state)
}

func (r *rig) observe() (*wire.Observation, error) {
	r.head++
	r.tell()
	return r.Observe(r.t.Context(), chain.Head{BlockRef: ref(r.head)}, r.now)
}

func (r *rig) passes(count int) (seen *wire.Observation) {
	for range count {
		var err error
		if seen, err = r.observe(); err != nil {
			r.t.Fatal(err)
		}
		r.state.Chain.Cursor, r.state.Next = ref(r.head), r.head+1
		for _, reading := range seen.Readings {
			r.heard[reading.Probe] = reading.Value
		}
	}
	return seen
}

// timedPasses lets time go by, as the sweep of a large book needs.
func (r *rig) timedPasses(count int) (seen *wire.Observation) {
	for range count {
		r.now += passTime
		seen = r.passes(1)
	}
	return seen
}

func (r *rig) expect(seen *wire.Observation, read, unreadable int) {
	r.t.Helper()
	if lacking := len(seen.Unreadable) + seen.Book.Unlisted; len(seen.Readings) != read || lacking != unreadable {
		r.t.Fatalf("%d were read and %d were not, want %d and %d", len(seen.Readings), lacking, read, unreadable)
	}
}

func (*rig) Headers(uint64, order.BlockRef) []chain.Head { return nil }

func (r *rig) Sole() bool { return false }

func (r *rig) Go(work func(context.Context, follow.Source)) { r.errands = append(r.errands, work) }

func (r *rig) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(r)
	}
}

func (r *rig) BlocksSoFar(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, int, error) {
	blocks, err := r.ConfirmBlocks(ctx, from, count, signers)
	if r.tentative {
		return blocks, 0, err
	}
	return blocks, len(blocks), err
}

func (r *rig) ConfirmBlocks(_ context.Context, from uint64, count int, _ map[common.Address]bool) (blocks []wire.Block, _ error) {
	for i := range uint64(count) {
		blocks = append(blocks, wire.Block{Ref: ref(from + i), Receipts: r.receipts, Load: &wire.Load{Block: from + i}})
	}
	return blocks, nil
}

func (r *rig) Finalized(context.Context) (order.BlockRef, error) {
	r.finalReads++
	return *cmp.Or(r.final, new(ref(r.head+2))), r.finalErr
}

func (r *rig) OutsideTxs(_ context.Context, block order.BlockRef, hashes []common.Hash) (outsideTxs []wire.OutsideTx, _ error) {
	if block == r.late {
		return nil, errTimeout
	}
	data := make([]byte, 127<<10)
	for i, hash := range hashes {
		if outsideTxs = append(outsideTxs, wire.OutsideTx{Hash: hash}); i < 100 {
			outsideTxs[i].Call.Data = data
		}
	}
	return outsideTxs, nil
}

func (r *rig) answer(queries []chain.Query) (answers []chain.Answer) {
	for batch := range slices.Chunk(queries, maxBatch) {
		late := len(answers) >= r.capacity || slices.ContainsFunc(batch, func(q chain.Query) bool { return q.Call.To == slow })
		for _, q := range batch {
			answer := chain.Answer{Status: chain.Answered, Data: common.Hash{31: 1}.Bytes()}
			switch {
			case late:
				answer = chain.Answer{Detail: errTimeout.Error()}
			case q.Call.To == reverting:
				answer = chain.Answer{Status: chain.Reverted, Detail: "paused"}
			case q.Call.To == empty:
				answer.Data = nil
			case q.Call.To == valueless:
				answer = chain.Answer{Limit: chain.NoMethod, Detail: "it reads the gas price"}
			}
			answers = append(answers, answer)
		}
	}
	return answers
}

func (r *rig) Read(_ context.Context, _ order.BlockRef, queries []chain.Query) []chain.Answer {
	answers := r.answer(queries)
	if slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown }) {
		r.held++
	}
	return answers
}

func (r *rig) Try(_ order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	answers := make(chan []chain.Answer, 1)
	answers <- r.answer(queries)
	return answers
}

func TestASlowTriggerHoldsUpNeitherOthersNorBlocks(t *testing.T) {
	r := newRig(t)
	r.watch(slow, 1)
	r.watch(prompt, 199)
	r.expect(r.passes(3), 199, 1)
	if r.expect(r.passes(20), 199, 1); r.held != 1 {
		t.Fatalf("%d passes waited for it", r.held)
	}
	r.triggers = r.triggers[1:]
	r.expect(r.passes(1), 199, 0)
}

func TestManySlowTriggersDoNotDelayRecoveryFromAFault(t *testing.T) {
	r := newRig(t)
	r.watch(slow, 1000)
	r.watch(prompt, 200)
	r.expect(r.timedPasses(100), 200, 1000)
	r.capacity = 0
	r.expect(r.timedPasses(1), 0, 1200)
	r.capacity = 1 << 20
	r.expect(r.timedPasses(3), 200, 1000)
}

func TestManyTriggersWithoutAValueDoNotDelayRecoveryFromAFault(t *testing.T) {
	for _, before := range []int{1, 10} {
		for _, outage := range []int{1, 10} {
			r := newRig(t)
			r.watch(valueless, 2000)
			r.watch(prompt, 20)
			r.timedPasses(before)
			r.capacity = 0
			if read := r.timedPasses(outage).Readings; len(read) > 0 {
				t.Fatalf("%d were read in the outage", len(read))
			}
			r.capacity = 1 << 20
			r.expect(r.timedPasses(7), 20, 2000)
		}
	}
}

func TestTriggersAreSoonReadAgainAfterAnOutage(t *testing.T) {
	r := newRig(t)
	r.bound = holding
	r.watch(prompt, 10_000)
	r.capacity = 0
	if seen := r.timedPasses(50); len(r.heard) > 0 || len(seen.Unreadable) == 0 {
		t.Fatalf("in the outage %d were read, and %d are named as unreadable", len(r.heard), len(seen.Unreadable))
	}
	r.capacity = 1 << 20
	if seen := r.timedPasses(8); len(r.heard) != 10_000 || len(seen.Unreadable) > 0 {
		t.Fatalf("%d were read, and %d are named as unreadable", len(r.heard), len(seen.Unreadable))
	}
}

func TestAnEndpointTooSlowForAllTriggersReadsEachInTurn(t *testing.T) {
	// The sweep reads a call that holds twice, so it takes a pass more.
	for orders, passes := range map[int]int{manyOrders: 4, 1: 5} {
		r := newRig(t)
		r.orders, r.bound, r.capacity = orders, holding, 300
		r.watch(prompt, 1000)
		if r.timedPasses(passes); len(r.heard) != 1000 {
			t.Errorf("with %d orders on each, %d were ever read", orders, len(r.heard))
		}
	}
}

func TestATriggerWithoutAValueIsReported(t *testing.T) {
	r := newRig(t)
	r.watch(reverting, 1)
	r.watch(empty, 1)
	r.watch(valueless, 1)
	want := []wire.Unreadable{
		{Probe: r.triggers[0].Digest(), Detail: "its call reverted: paused"},
		{Probe: r.triggers[1].Digest(), Detail: "its call returned 0 bytes, too few for word 0"},
		{Probe: r.triggers[2].Digest(), Detail: "its call has no value: it reads the gas price"},
	}
	if got := r.passes(1).Unreadable; !slices.Equal(got, want) {
		t.Fatalf("%+v", got)
	}
}

func TestFinalityThatIsAlwaysAheadOfTheBlocksStillAdvances(t *testing.T) {
	r, final := newRig(t), uint64(0)
	for range 20 {
		if seen := r.passes(1); seen.Final != nil && seen.Final.Number <= r.head {
			final = seen.Final.Number
		}
	}
	if final+2 < r.head {
		t.Fatalf("block %d is final, and %d the head", final, r.head)
	}
	r.finalErr = errTimeout
	if r.passes(1); !errors.Is(r.FinalError(), errTimeout) {
		t.Fatal("a failure to read the final block is not reported")
	}
}

func TestBlocksOfAnotherForkThanTheHeadAreReportedButNotAsFinal(t *testing.T) {
	r := newRig(t)
	r.final = new(ref(2))
	r.Tell(&r.state)
	for _, head := range []order.BlockRef{rival(3), ref(3)} {
		seen, err := r.Observe(t.Context(), chain.Head{BlockRef: head}, 0)
		if err != nil || len(seen.Blocks) != 2 || (seen.Final != nil) != (head == ref(3)) {
			t.Errorf("at head %v: %+v, %v", head, seen, err)
		}
	}
}

// The head may be orphaned while the final block is read. A ledger that began with it as final could
// never find the fork.
func TestFollowingDoesNotStartAtAHeadThatFinalityHasOvertaken(t *testing.T) {
	for _, final := range []order.BlockRef{rival(2), ref(3)} {
		r := newRig(t)
		r.state.Chain.Cursor, r.final = order.BlockRef{}, &final
		if seen := must.Get(r.observe()); seen.Final != nil {
			t.Errorf("it starts at block 2 with %v as final", seen.Final)
		}
		r.final = nil
		if seen := must.Get(r.observe()); seen.Final == nil || *seen.Final != final {
			t.Errorf("at block 3 it reports %v as final, not %v", seen.Final, final)
		}
	}
}

func TestABlockOfAnySizeIsReportedInBoundedParts(t *testing.T) {
	r := newRig(t)
	r.receipts, r.state.Explain = make([]wire.Receipt, 100_000), []common.Hash{{}}
	r.Tell(&r.state)
	for reported := 0; reported < len(r.receipts); {
		seen := must.Get(r.Observe(t.Context(), chain.Head{BlockRef: ref(2)}, 0))
		if len(seen.Blocks) == 0 {
			t.Fatalf("no part came after %d receipts", reported)
		}
		for _, part := range seen.Blocks {
			unexplained := slices.ContainsFunc(part.Receipts, func(r wire.Receipt) bool { return r.Tx == nil })
			if part.Skipped != reported || unexplained || part.Msgsize() > 1<<20 || seen.Msgsize() > 16<<20 {
				t.Fatalf("after %d receipts came a part of %d bytes that skips %d, in %d", reported, part.Msgsize(), part.Skipped, seen.Msgsize())
			}
			reported += len(part.Receipts)
		}
		if whole := reported == len(r.receipts); (seen.At == ref(2)) != whole || (len(seen.Loads) == 1) != whole {
			t.Fatalf("after %d receipts it is at %v, with the loads %v", reported, seen.At, seen.Loads)
		}
	}
}

func TestMoreBlocksOfOutsideTxsThanOnePassCanFetchAreReported(t *testing.T) {
	r := newRig(t)
	r.receipts, r.state.Explain, r.head, r.late = make([]wire.Receipt, 1), []common.Hash{{}}, 5, ref(4)
	if seen := must.Get(r.observe()); len(seen.Blocks) != 2 || seen.At != (order.BlockRef{}) {
		t.Fatalf("%+v", seen)
	}
}

// behind is a chain whose second endpoint has no block until the follower has moved on.
type behind struct{ *rig }

func (b behind) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(b)
	}
}

func (behind) Nonces(_ context.Context, signers []common.Address, _ bool) (chain.Pools, error) {
	return chain.Pools{Highest: make([]order.Nonce, len(signers)), Seconded: make([]order.Nonce, len(signers))}, nil
}

func (b behind) Confirm(_ context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	if at.Number == b.head {
		return make([]chain.Answer, len(queries))
	}
	return b.answer(queries)
}

func TestANewLaneStartsOnceAnEndpointThatIsBehindAgrees(t *testing.T) {
	r := newRig(t)
	r.Follower = follow.New(chain.Profile{}, behind{r}, follow.PartSize)
	r.state.Signers, r.state.Unstarted = []common.Address{{1}}, []common.Address{{1}}
	if seen := r.passes(3); seen.Accounts[0].Quiet {
		t.Fatalf("%+v", seen.Accounts)
	}
	r.errands[0](t.Context(), behind{r})
	if seen := r.passes(1); !seen.Accounts[0].Quiet {
		t.Fatalf("%+v", seen.Accounts)
	}
}

func TestBlocksDoNotWaitForAnEndpointThatHasNotAgreed(t *testing.T) {
	r := newRig(t)
	r.tentative, r.receipts = true, make([]wire.Receipt, 1)
	first := r.passes(1).Blocks[0]
	if seen := r.passes(5); !seen.Blocks[0].Tentative || len(seen.Agreed) > 0 || len(r.errands) != 6 {
		t.Fatalf("%+v, with %d reads in the background", seen, len(r.errands))
	}
	r.errands[0](t.Context(), r)
	if got := r.passes(1).Agreed; !slices.Equal(got, []wire.AgreedBlock{{Ref: first.Ref, Digest: first.Digest}}) {
		t.Fatalf("%+v", got)
	}
	// What the ledger did not take is asked for again.
	r.passes(1)
	for _, errand := range r.errands[1:] {
		errand(t.Context(), r)
	}
	if got := r.passes(1).Agreed; !slices.ContainsFunc(got, func(b wire.AgreedBlock) bool { return b.Ref == first.Ref }) {
		t.Fatalf("%+v", got)
	}
}

func TestAgreedBlocksDoNotInterruptTheSearchForAFork(t *testing.T) {
	r := newRig(t)
	r.passes(3 * chain.MaxBlocks)
	r.state.AgreedTo, r.tentative, r.receipts = r.head, true, make([]wire.Receipt, 1)
	r.passes(1)
	r.errands[len(r.errands)-1](t.Context(), r)
	r.state.Next, r.state.Stopped, r.tentative = 2, true, false
	if seen := r.passes(1); len(seen.Blocks) != chain.MaxBlocks || len(seen.Agreed) > 0 {
		t.Fatalf("%d blocks come with %+v", len(seen.Blocks), seen.Agreed)
	}
}

func TestAgreementKeepsUpBesideAnEndpointThatTakesThirtyBlocksToAnswer(t *testing.T) {
	const delay = 30
	r, agreed := newRig(t), map[uint64]bool{}
	r.tentative = true
	var asked [delay][]func(context.Context, follow.Source)
	for pass := range 240 {
		for _, errand := range asked[pass%delay] {
			errand(t.Context(), r)
		}
		for _, b := range r.passes(1).Agreed {
			agreed[b.Ref.Number] = true
		}
		for agreed[r.state.AgreedTo+1] {
			r.state.AgreedTo++
		}
		if asked[pass%delay], r.errands = r.errands, nil; r.head-r.state.AgreedTo > 2*delay+1 {
			t.Fatalf("block %d is agreed, and %d the head", r.state.AgreedTo, r.head)
		}
	}
}

func TestFinalityIsReadSeldomButOftenEnoughToShowASilentEndpoint(t *testing.T) {
	for name, tc := range map[string]struct {
		depth uint64
		idle  bool
		reads int
	}{"quick": {3, false, 80}, "quick, with no order waiting": {3, true, 10}, "slow": {3200, false, 10}} {
		r := newRig(t)
		r.Follower = follow.New(chain.Profile{BlockTime: time.Second, EmptyBlocks: true}, r, follow.PartSize)
		r.head, r.state.Chain.Cursor, r.state.Next, r.state.Idle = 3200, ref(3200), 3201, tc.idle
		for range 80 {
			r.final, r.now = new(ref(r.head-tc.depth)), r.now+time.Second
			reads := r.finalReads
			if seen := r.passes(1); r.finalReads > reads && (seen.Final == nil || *seen.Final != *r.final) {
				t.Fatalf("%s: %v was read, and %v is reported", name, *r.final, seen.Final)
			}
		}
		if r.finalReads != tc.reads {
			t.Errorf("%s: it was read %d times in 80 s", name, r.finalReads)
		}
	}
}

func TestANewTriggerIsReadWithoutWaitingForABlockButOnceABlock(t *testing.T) {
	r := newRig(t)
	r.passes(1)
	head := chain.Head{BlockRef: ref(r.head)}
	for i, want := range []bool{false, true, false} {
		r.watch(common.Address{9, byte(i)}, i)
		if r.tell(); r.Due(head, 0) != want {
			t.Fatalf("after %d new triggers, due should be %t", i, want)
		}
		if want {
			r.expect(must.Get(r.Observe(t.Context(), head, 0)), 1, 0)
		}
	}
}
