package follow_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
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

// sequencer is a chain with four blocks a second, whose accounts have a fingerprint.
type sequencer struct {
	*rig
	truth wire.Fingerprint
	// alone means that only one endpoint gives it.
	alone               bool
	gasUsed             uint64
	scans, fingerprints int
	bids                []wire.Bid
}

func newSequencer(t *testing.T, chainID uint64) *sequencer {
	s := &sequencer{rig: newRig(t), truth: wire.Fingerprint{Nonces: uint256.Int{1}}}
	s.Follower = follow.New(chain.Profile{ID: chainID, BlockTime: 250 * time.Millisecond, SteadyFinality: true}, s, follow.PartSize)
	s.state.Signers, s.state.Accounts, s.state.Clear = []common.Address{{1}}, s.truth, true
	s.blocks(8)
	return s
}

// blocks makes some, and returns the last observation.
func (s *sequencer) blocks(count int) (seen *wire.Observation) {
	s.scans, s.fingerprints = 0, 0
	for range count {
		s.now += 250 * time.Millisecond
		if seen = must.Get(s.observe()); len(seen.Blocks) > 0 {
			s.state.Chain.Cursor = seen.Blocks[len(seen.Blocks)-1].Ref
			s.state.Next = s.state.Chain.Cursor.Number + 1
		}
	}
	return seen
}

func (s *sequencer) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(s)
	}
}

func (s *sequencer) Headers(from uint64, last order.BlockRef) (headers []chain.Head) {
	for n := from; n <= last.Number; n++ {
		headers = append(headers, chain.Head{BlockRef: ref(n), Parent: ref(n - 1).Hash, GasUsed: s.gasUsed, GasLimit: 100})
	}
	return headers
}

func (s *sequencer) BlocksSoFar(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, int, error) {
	s.scans += count
	blocks, agreed, err := s.rig.BlocksSoFar(ctx, from, count, signers)
	for i := range blocks {
		blocks[i].Load.Bids = s.bids
	}
	return blocks, agreed, err
}

func (s *sequencer) Read(_ context.Context, _ order.BlockRef, queries []chain.Query) []chain.Answer {
	answers := s.answer(queries)
	if last := len(queries) - 1; queries[last].Kind == chain.Fingerprint {
		s.fingerprints++
		answers[last].Data, answers[last].Agreed = append(s.truth.Balances.PaddedBytes(32), s.truth.Nonces.PaddedBytes(32)...), !s.alone
	}
	return answers
}

const arbitrum = 42161

func TestBlocksAreSkippedOnlyWhileNoNonceHasMoved(t *testing.T) {
	s := newSequencer(t, arbitrum)
	if b := s.blocks(12).Blocks[0]; s.scans != 0 || s.fingerprints != 12 || b.Ref != ref(s.head) || b.Tentative || b.Load.Block != s.head {
		t.Fatalf("%+v, after %d scans and %d fingerprints", b, s.scans, s.fingerprints)
	}
	s.alone = true
	if b := s.blocks(1).Blocks[0]; !b.Tentative {
		t.Error("one endpoint's word counts as agreement")
	}
	s.truth.Nonces[0], s.receipts = 2, make([]wire.Receipt, 1)
	if b := s.blocks(1).Blocks[0]; len(b.Receipts) != 1 {
		t.Error("a receipt was skipped")
	}
	s.state.Accounts, s.receipts = wire.Fingerprint{}, nil
	if s.blocks(12); s.scans != 12 {
		t.Errorf("%d of 12 blocks were read while the ledger had doubts", s.scans)
	}
}

func TestAnIdleChainStillHasABlockReadNowAndThen(t *testing.T) {
	s := newSequencer(t, arbitrum)
	if s.blocks(65 * 4); s.scans != 2 {
		t.Errorf("%d were read in 65 s", s.scans)
	}
}

func TestABlockWhoseTipsMatterIsNotSkipped(t *testing.T) {
	for _, c := range []struct {
		chainID, gasUsed uint64
		want             int
	}{{arbitrum, 1e6, 0}, {arbitrum, 16e6, 4}, {8453, 50, 4}} {
		s := newSequencer(t, c.chainID)
		s.gasUsed = c.gasUsed
		if s.blocks(4); s.scans != c.want {
			t.Errorf("%+v: %d were read", c, s.scans)
		}
	}
}

// play makes a block for each letter, and lets the follower do all that is due. An 'x' has a receipt of ours, whose slot is
// open from just before it. It returns how many blocks each observation had, with an 's' if they were skipped.
func (s *sequencer) play(blocks string) (observed []string) {
	for _, letter := range blocks {
		s.now, s.head, s.receipts = s.now+250*time.Millisecond, s.head+1, nil
		if letter == 'x' {
			s.state.Clear, s.receipts = false, make([]wire.Receipt, 1)
		}
		for head := (chain.Head{BlockRef: ref(s.head)}); s.Due(head, s.now); s.Tell(new(s.state)) {
			scans := s.scans
			seen := must.Get(s.Observe(s.t.Context(), head, s.now))
			if len(seen.Blocks) == 0 {
				continue
			}
			s.state.Chain.Cursor = seen.Blocks[len(seen.Blocks)-1].Ref
			s.state.Next, s.state.Clear = s.state.Chain.Cursor.Number+1, s.state.Clear || s.scans > scans
			observed = append(observed, fmt.Sprint(len(seen.Blocks), map[bool]string{true: "s"}[s.scans == scans]))
		}
	}
	return observed
}

func TestBlocksAreGatheredOnlyWhileNothingWaitsForThem(t *testing.T) {
	for _, c := range []struct {
		name, blocks, want    string
		steady, idle, trigger bool
	}{
		{name: "no order", blocks: "......", want: "3s 3s", steady: true, idle: true},
		{name: "an order waits for quick finality", blocks: "...", want: "1s 1s 1s", steady: true},
		{name: "between orders", blocks: "x..x.xx....x", want: "1 2s 1 1s 1 1 3s 1s 1"},
		{name: "a trigger rests", blocks: "......", want: "3s 3s", idle: true, trigger: true},
		{name: "a trigger rests, and an order waits for quick finality", blocks: "...", want: "1s 1s 1s", steady: true, trigger: true},
	} {
		s := newSequencer(t, arbitrum)
		s.Follower = follow.New(chain.Profile{ID: arbitrum, BlockTime: 250 * time.Millisecond, SteadyFinality: c.steady}, s, follow.PartSize)
		if c.trigger {
			s.watch(prompt, 1)
		}
		s.state.Clear = false
		s.blocks(8)
		s.state.Clear, s.state.Idle = true, c.idle
		s.Tell(new(s.state))
		if got := strings.Join(s.play(c.blocks), " "); got != c.want {
			t.Errorf("%s: it observed %q, want %q", c.name, got, c.want)
		}
	}
}

func TestTriggersAreReadAtEachBlockThatIsGathered(t *testing.T) {
	s := newSequencer(t, arbitrum)
	s.watch(prompt, 1)
	s.state.Idle = true
	for range 6 {
		if seen := s.blocks(1); seen.At != ref(s.head) || len(seen.Readings) != 1 || s.fingerprints != min(len(seen.Blocks), 1) {
			t.Fatalf("at block %d, %d fingerprints came with %+v", s.head, s.fingerprints, seen)
		}
	}
	s.blocks(1)
	head := chain.Head{BlockRef: ref(s.head)}
	if stuck := s.Tell(new(s.state)); stuck || s.Due(head, s.now) {
		t.Error("it does not simply wait for the next block")
	}
	s.state.Idle, s.state.Clear = false, false // The trigger has fired.
	if s.Tell(new(s.state)); !s.Due(head, s.now) || len(must.Get(s.Observe(t.Context(), head, s.now)).Blocks) != 1 {
		t.Error("the blocks do not follow at once")
	}
}

func TestGatheringBesideTriggersReadsNoMoreBlocksForTheirTips(t *testing.T) {
	s := newSequencer(t, 8453)
	s.watch(prompt, 1)
	s.state.Idle, s.gasUsed, s.bids = true, 20, []wire.Bid{{Gas: 20}}
	s.blocks(12)
	if s.blocks(48); s.scans != 4 || s.fingerprints > 24 {
		t.Errorf("in 12 s it read %d blocks and %d fingerprints", s.scans, s.fingerprints)
	}
}

func TestEachAccountIsSpotCheckedInTurn(t *testing.T) {
	s := newSequencer(t, 8453)
	s.state.Signers = []common.Address{{1}, {2}}
	var read []common.Address
	for range 65 * 4 {
		for _, account := range s.blocks(1).Accounts {
			read = append(read, account.Signer)
		}
	}
	if !slices.Equal(read, []common.Address{{1}, {2}, {1}}) {
		t.Errorf("in 65 s it read %v", read)
	}
}

func TestAccountsAreReadOnlyWhenTheyDifferFromTheLedgers(t *testing.T) {
	s := newSequencer(t, 8453)
	s.gasUsed = 50
	var read []int
	for block := range 64 {
		switch block {
		case 10: // Someone funds a key.
			s.truth.Balances[0] = 100
		case 45: // The endpoint gives no fingerprint.
			s.truth = wire.Fingerprint{}
		}
		if len(s.blocks(1).Accounts) > 0 {
			read, s.state.Accounts.Balances = append(read, block), s.truth.Balances
		}
	}
	if want := []int{17, 50, 59}; !slices.Equal(read, want) {
		t.Errorf("they were read at blocks %v, want %v", read, want)
	}
}
