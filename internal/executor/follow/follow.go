// Package follow reads one chain on behalf of a whole shard: its blocks, its finality, the signers'
// accounts and the trigger calls. The work grows with new blocks, not with open slots or executors.
//
// A follower only reports. The ledger holds the cursor, links blocks by hash, undoes reorgs and
// says which block it wants next, so a follower can be replaced at any moment. It reports what one
// endpoint shows at once, and waits for their agreement in the background.
package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// idlePeriod is how often a head that has not changed is read again, for new triggers and lanes.
const idlePeriod = time.Second

var errUnconfirmed = errors.New("a block is not confirmed")

// Source is a chain, as ethrpc.Client reads it. Confirm, ConfirmBlocks and OutsideTxs give only what
// endpoints agree on, and may wait long for that.
type Source interface {
	// BlocksSoFar and ConfirmBlocks may return fewer than count, but always one.
	BlocksSoFar(ctx context.Context, from uint64, count int, signers map[common.Address]bool) (blocks []wire.Block, agreed int, err error)
	ConfirmBlocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, error)
	// Headers returns those from a number up to a block without a call, or nil if the blocks must be read.
	Headers(from uint64, last order.BlockRef) []chain.Head
	OutsideTxs(ctx context.Context, block order.BlockRef, hashes []common.Hash) ([]wire.OutsideTx, error)
	Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer
	Confirm(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer
	// Try starts a Read and returns at once. Its answers come within ProbesTimeout, and need not be taken.
	Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer
	// Finalized returns the agreed block that has the "finalized" tag.
	Finalized(ctx context.Context) (order.BlockRef, error)
	Nonces(ctx context.Context, signers []common.Address, thorough bool) (chain.Pools, error)
	// Sole reports whether the chain has only one endpoint.
	Sole() bool
	// Go runs work in the background, for at most the profile's AgreementTimeout.
	Go(work func(context.Context, Source))
	// Together runs reads at once, and returns when all have.
	Together(reads ...func(Source))
}

// Follower is one lease on following one chain. It is not safe for concurrent use.
type Follower struct {
	profile chain.Profile
	source  Source
	// partSize is the count of receipts at which a block's part is full.
	partSize int
	state    *wire.ChainState
	// toldNext is the block that the leader last asked for, which state may have given up on.
	toldNext uint64
	signers  map[common.Address]bool

	probes     probes
	suggestion suggestion
	bids       chain.Sample
	agreement  agreement
	covering   errand[[]wire.Cover]
	// coverer belongs to that errand.
	coverer coverer
	// rest are the parts that did not fit in the last observation.
	rest []wire.Block
	// descent is the search for a base, while the ledger wants one.
	descent  *descent
	finality finality
	leap     leap
	// failed means that the last blocks could not be read, and stateless that the last observation lacks the head's state.
	failed, stateless bool
	// repeated means that the last observation was of a head that had been observed before.
	repeated bool
	// The last observation began at observedAt, with this head.
	observedAt time.Duration
	observed   order.BlockRef
	// quiet counts the blocks in a row that had no receipt of ours.
	quiet int
	// scanAt is when a block must next be read in full, and aheadAt when triggers may next be read far ahead of the blocks.
	scanAt, aheadAt time.Duration
	// waiting means that the last observation left its blocks to the next. cleared is the last that the answer to such a one cleared.
	waiting bool
	cleared uint64
	// watching means that the last observation left its blocks to a later one too, but read the triggers at its head.
	watching bool
	accounts accounts
	balances balances
	overhang overhang
	// announced means that the leader has new triggers to tell of, and fetching that the last observation only asked for them.
	announced, fetching bool
}

// New returns a follower, which must be told the chain's state before anything else.
func New(profile chain.Profile, source Source, partSize int) *Follower {
	return &Follower{profile: profile, source: source, partSize: partSize, probes: newProbes(profile.ViewGas), observedAt: -idlePeriod, accounts: accounts{lookedAt: -accountsPeriod}}
}

// Tell takes the leader's answer to the last observation. It reports whether that got nowhere, so that the next should wait a moment.
func (f *Follower) Tell(state *wire.ChainState) (stuck bool) {
	stuck = !f.waiting && !f.watching && !f.fetching && f.state != nil && state.Chain.Cursor == f.state.Chain.Cursor && state.Next == f.toldNext
	f.state, f.toldNext, f.announced = state, state.Next, false
	if f.waiting && state.Clear {
		f.cleared = f.observed.Number
	}
	if state.Book != nil {
		f.probes.change(state.Book)
	}
	if state.Stopped {
		f.rest = nil
	}
	f.accounts.tell(state)
	f.signers = make(map[common.Address]bool, len(state.Signers))
	for _, signer := range state.Signers {
		f.signers[signer] = true
	}
	f.seekCovers()
	return stuck && !f.probes.listing
}

// FinalError returns why the last observation could not read the final block, or nil. No signed
// order ends while that lasts.
func (f *Follower) FinalError() error { return f.finality.err }

// Due reports whether there is anything to observe.
func (f *Follower) Due(head chain.Head, now time.Duration) bool {
	head = head.ToFollow()
	cursor := f.state.Chain.Cursor
	if head.Number < cursor.Number {
		return f.mayBeShorter(head, now)
	}
	if f.announced || len(f.probes.submitted) > 0 {
		return true
	}
	if f.waiting && head.BlockRef == f.observed && now-f.observedAt < f.profile.BlockTime {
		if gathered := len(f.skippable(head)); gathered > 0 && f.mayGather(gathered+1) {
			return false
		}
	}
	// Each block is read again at most once for the triggers that no client has just given.
	newTrigger := f.probes.unread && !f.repeated || f.probes.listing || f.probes.sweep.hasNews()
	return !f.hasSeen(head) || newTrigger || f.needsWholePass() || now-f.observedAt >= idlePeriod
}

// hasSeen reports whether a head asks for no observation by itself.
func (f *Follower) hasSeen(head chain.Head) bool {
	return head.BlockRef == f.state.Chain.Cursor || f.watching && head.BlockRef == f.observed && f.mayOnlyWatch(f.skippable(head))
}

// needsWholePass reports whether anything but blocks and triggers is to be read or reported.
func (f *Follower) needsWholePass() bool {
	return f.state.Compare || f.state.Stopped || f.stateless || f.accounts.unexplained || f.agreement.ready() || len(f.covering.done)+len(f.balances.done) > 0
}

// Observe reads the chain up to head, or part of the way.
func (f *Follower) Observe(ctx context.Context, head chain.Head, now time.Duration) (*wire.Observation, error) {
	head = head.ToFollow()
	if f.fetching = f.fetchesFirst(head); f.fetching {
		return &wire.Observation{ChainID: f.profile.ID, Epoch: f.state.Chain.Epoch}, nil
	}
	if head.Number < f.state.Chain.Cursor.Number {
		return f.observeShorter(ctx, head, now)
	}
	f.overhang = overhang{}
	headers := f.worthSkipping(head)
	if len(headers) > 0 {
		head = headers[len(headers)-1]
	}
	f.repeated, f.watching = f.hasSeen(head), f.mayOnlyWatch(headers)
	f.observedAt, f.observed = now, head.BlockRef
	seen := &wire.Observation{ChainID: f.profile.ID, Epoch: f.state.Chain.Epoch}
	seen.Suggested, seen.Covers = f.suggested(head.BlockRef, now), f.collectCovers()
	if f.waiting {
		return seen, nil // The answer will say whether an order has come meanwhile.
	}
	if f.watching {
		seen.At = head.BlockRef
		f.probes.read(ctx, f.source, seen, now)
		return seen, nil
	}
	if f.state.Settled != nil {
		return seen, f.findBase(ctx, head, seen)
	}
	f.descent = nil
	if !f.state.Tag {
		f.finality = finality{}
	}
	// The head's state is read beside the blocks, if they are likely to reach it.
	state, look := &wire.Observation{At: head.BlockRef}, f.nextLook(head, now)
	var landing *landing
	if len(f.rest) == 0 {
		landing = f.leap.found
	}
	var err error
	reads := []func(Source){func(source Source) {
		if len(headers) > 0 {
			var found wire.Fingerprint
			f.rest, found = f.skip(ctx, source, headers)
			if look != nil && len(look.some) == 0 {
				look.fingerprint = found
			}
		}
		err = f.readBlocks(ctx, source, head, seen)
	}}
	if f.state.Tag && f.finality.due(head, &f.profile, f.state.Idle, now) {
		reads = append(reads, func(source Source) { f.finality.read(ctx, source, head, now) })
	}
	ahead := f.planState(head, now)
	if ahead || !f.stateless {
		reads = append(reads, func(source Source) { f.probes.read(ctx, source, state, now) })
	}
	if !f.stateless && look.needsRead(len(headers) > 0) {
		reads = append(reads, func(source Source) { f.readAccounts(ctx, source, look, state) })
	}
	f.source.Together(reads...)
	if f.failed = err != nil; f.failed {
		return f.withoutBlocks(seen, state, err)
	}
	if !f.begun() && f.finality.err != nil {
		f.rest = nil
		return nil, fmt.Errorf("no final block is known (if the chain has no \"finalized\" tag, set confirmations): %w", f.finality.err)
	}
	last, whole := f.state.Chain.Cursor, true
	if n := len(seen.Blocks); n > 0 {
		last, whole = seen.Blocks[n-1].Ref, !seen.Blocks[n-1].More
	}
	seen.Final = f.finality.reached(last, head)
	f.countQuiet(seen.Blocks)
	reached := !f.stateless && last == head.BlockRef && whole
	if reached || ahead {
		seen.At, seen.Readings, seen.Unreadable, seen.Book = state.At, state.Readings, state.Unreadable, state.Book
	}
	if reached {
		seen.Accounts, seen.Pools, seen.Unheard, seen.Compared = state.Accounts, state.Pools, state.Unheard, state.Compared
		if look != nil {
			f.accounts.take(look, seen.At, now)
		}
	}
	f.confirmFirstNonces(seen, now)
	f.seekBalances(seen, now)
	f.seekAgreement(seen, now)
	f.seekLeap(landing, head, seen, now)
	return seen, nil
}

// withoutBlocks returns what is left to report once blocks could not be read. Stops do not wait for those.
func (f *Follower) withoutBlocks(seen, state *wire.Observation, err error) (*wire.Observation, error) {
	if errors.Is(err, errUnconfirmed) {
		f.state = goingOn(f.state)
	} else if len(state.Readings) > 0 && f.begun() && state.At.Number > f.state.Chain.Cursor.Number {
		seen.At, seen.Readings, seen.Unreadable, seen.Book = state.At, state.Readings, state.Unreadable, state.Book
		return seen, nil
	}
	return nil, err
}

// planState sets stateless. Stops must not wait for blocks that are many or cannot be read, so it reports whether their triggers are read at the head all the same.
func (f *Follower) planState(head chain.Head, now time.Duration) (ahead bool) {
	far := f.begun() && head.Number >= f.state.Next+chain.MaxBlocks
	f.stateless, ahead = f.failed || far, (far || f.failed && f.begun()) && now >= f.aheadAt
	if ahead {
		f.aheadAt = now + idlePeriod
	}
	return ahead
}

func (f *Follower) begun() bool { return f.state.Chain.Cursor.Hash != (common.Hash{}) }

func (f *Follower) readBlocks(ctx context.Context, source Source, head chain.Head, seen *wire.Observation) error {
	if len(f.rest) == 0 && (head.BlockRef != f.state.Chain.Cursor || f.state.Confirm) {
		blocks, err := f.nextBlocks(ctx, source, head)
		if err != nil {
			return err
		}
		if len(f.state.Explain) > 0 {
			if blocks, err = explain(ctx, source, blocks); len(blocks) == 0 {
				return err
			}
		}
		size := f.partSize
		if f.state.InOrder {
			size = inOrderSize
		}
		f.rest, f.scanAt = inParts(blocks, size), f.observedAt+scanPeriod
	}
	seen.Blocks, f.rest = oneObservation(f.rest)
	for i := range seen.Blocks {
		if b := &seen.Blocks[i]; !b.More && b.Load != nil {
			seen.Loads = append(seen.Loads, *b.Load)
		}
	}
	return nil
}

func (f *Follower) nextBlocks(ctx context.Context, source Source, head chain.Head) (blocks []wire.Block, err error) {
	from, agreed := min(f.state.Next, head.Number), 1
	shorter := head.Number < f.state.Chain.Cursor.Number
	if shorter {
		from = max(from, f.state.Chain.Final+1)
	}
	switch {
	case !f.begun():
		if blocks, err = source.ConfirmBlocks(ctx, head.Number, 1, f.signers); err == nil {
			blocks[0].Receipts = nil // No lane has started.
		}
	case f.state.Confirm || shorter:
		if blocks, err = source.ConfirmBlocks(ctx, from, 1, f.signers); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnconfirmed, err)
		}
	default:
		from = min(from, f.firstToRead(head))
		blocks, agreed, err = source.BlocksSoFar(ctx, from, int(min(head.Number+1-from, chain.MaxBlocks)), f.signers)
	}
	for i := range blocks {
		blocks[i].Tentative, blocks[i].Digest, blocks[i].Sole = i >= agreed, digest(blocks[i].Receipts), source.Sole()
		f.bids.Take(blocks[i].Load)
	}
	return blocks, err
}

// goingOn gives up on a block that could not be confirmed. The endpoint that led to it may be alone on its fork.
func goingOn(state *wire.ChainState) *wire.ChainState {
	on := *state
	on.Next, on.Confirm, on.Explain = state.Chain.Cursor.Number+1, false, nil
	return &on
}

// explain gives each receipt its transaction, and returns as many of the blocks as it could do that for.
func explain(ctx context.Context, source Source, blocks []wire.Block) ([]wire.Block, error) {
	for i, b := range blocks {
		if len(b.Receipts) == 0 {
			continue
		}
		hashes := make([]common.Hash, len(b.Receipts))
		for j := range b.Receipts {
			hashes[j] = b.Receipts[j].Hash
		}
		txs, err := source.OutsideTxs(ctx, b.Ref, hashes)
		if err != nil {
			return blocks[:i], fmt.Errorf("the transactions of block %d: %w", b.Ref.Number, err)
		}
		for j := range b.Receipts {
			b.Receipts[j].Tx = txs[j].Summary(b.Receipts[j].Signer)
		}
	}
	return blocks, nil
}
