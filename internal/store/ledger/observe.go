package ledger

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// One endpoint's word moves the cursor and includes orders, since that can be undone as a reorg is.
// Whatever cannot be undone, and what clients see, waits until the blocks under it are agreed.

// Wanted is what a chain's follower must read besides new blocks. See wire.ChainState.
type Wanted struct {
	AgreedTo uint64
	Doubted  []common.Address
	Pools    bool
	Base     bool
	// Confirm is the number of a block that is taken only if it is agreed, or zero.
	Confirm uint64
	// Certain means that nothing of the chain is in doubt.
	Certain bool
	InOrder bool
	// LinksFrom is zero while no block is remembered.
	LinksFrom uint64
}

// Wanted says what a chain's follower must read besides new blocks.
func (l *Ledger) Wanted(chainID uint64) Wanted {
	c := l.chains[chainID]
	w := Wanted{AgreedTo: c.agreedTo(), Confirm: c.Confirm, Base: l.needsBase(c), Certain: l.certain(c), InOrder: c.Fork != 0 || l.Reopened(chainID)}
	if len(c.blocks) > 0 {
		w.LinksFrom = max(c.Final, c.blocks[0].Ref.Number) + 1
	}
	for _, ln := range c.lanes {
		if ln.doubted() {
			w.Doubted = append(w.Doubted, ln.ID.Signer)
		}
		w.Pools = w.Pools || ln.Pending != 0
	}
	return w
}

// leapsHaltsFrom is the first version in which a lane's proved halt is no doubt. A stolen key's stays for ever.
const leapsHaltsFrom = 7

// certain reports whether nothing of a chain is in doubt, so that its lanes' nonces rest on receipts or on an operator's word.
func (l *Ledger) certain(c *chain) bool {
	return l.version >= 4 && !l.Recovering() && c.Halt == "" && c.Fork == 0 && c.Confirm == 0 && len(c.blocks) > 0 && c.newest().Ref == c.Cursor &&
		!slices.ContainsFunc(c.lanes, func(ln *lane) bool {
			return ln.doubted() || ln.Halts.Doubt != none || ln.Halt != "" && l.version < leapsHaltsFrom
		})
}

func (ln *lane) doubted() bool { return ln.Odd || ln.Ahead != 0 || ln.Behind != none }

// observe brings a chain up to what its follower saw. It returns nil for a follower of another epoch.
func (l *Ledger) observe(seen *wire.Observation) *Followed {
	if l.version < 3 {
		return l.observe2(seen)
	}
	c := l.chains[seen.ChainID]
	if c == nil || c.Follower == "" || c.Epoch != seen.Epoch {
		return nil
	}
	if overflows(seen) {
		return stopAt(c.Cursor.Number + 1)
	}
	if len(c.blocks) == 0 && !c.begin(seen) {
		return &Followed{}
	}
	l.beginCoverage(c)
	if l.version >= 4 && seen.Debt != nil {
		c.Debt = *seen.Debt
	}
	if l.version >= order.StoriesFrom {
		c.ObservedAt = l.now
	}
	if l.version >= LastReadFrom {
		c.LastRead = l.telling.LastRead
	}
	followed := l.believe(c, seen)
	l.endAdoptedAgain(c)
	l.reviewDoubts(c)
	l.lapseCarriers(c)
	c.CaughtUp = c.CaughtUp || followed.Compared && l.Recovering() && l.version >= RestartFenceFrom
	if followed.Compared && c.Restarted {
		c.Restarted, c.RestartWindowEnd = false, c.Cursor.Number+restartWindowBlocks
		l.dropRestartFence(c)
	}
	return followed
}

// overflows reports whether a report has a block's number from which the ledger could not count on.
func overflows(seen *wire.Observation) bool {
	return seen.Leap != nil && seen.Leap.To.Number > math.MaxInt64 || seen.Base != nil && seen.Base.At.Number > math.MaxInt64 ||
		slices.ContainsFunc(seen.Blocks, func(b wire.Block) bool { return b.Ref.Number > math.MaxInt64 })
}

// begin starts following at the head. A reorg of that is followed from the final block instead.
func (c *chain) begin(seen *wire.Observation) bool {
	if seen.Final == nil || len(seen.Blocks) == 0 || seen.Blocks[0].Tentative {
		return false
	}
	first := seen.Blocks[0].Ref
	c.Final = min(seen.Final.Number, first.Number-min(seen.Depth, first.Number))
	c.push(first, true)
	return true
}

func (l *Ledger) believe(c *chain, seen *wire.Observation) *Followed {
	if seen.Base != nil {
		l.rebase(c, seen.Base)
	}
	if seen.Tip != nil {
		l.endAt(c, *seen.Tip)
	}
	l.takeBalances(c, seen.Balances)
	next := c.Cursor.Number + 1
	for i := range seen.Blocks {
		if stopped := l.follow(c, &seen.Blocks[i]); stopped != nil {
			return stopped
		}
		next = seen.Blocks[i].Ref.Number + 1
	}
	for _, agreed := range seen.Agreed {
		if stopped := l.agree(c, agreed); stopped != nil {
			return stopped
		}
	}
	if seen.Nonces != nil {
		l.weighNonces(c, seen.Nonces)
	}
	if seen.Leap != nil && l.leap(c, seen.Leap, seen.Depth) {
		next = c.Cursor.Number + 1
	}
	// While the next block lacks parts, some lanes are past the cursor.
	atCursor := seen.At == c.Cursor && c.newest().Ref == c.Cursor
	if atCursor {
		for i := range seen.Accounts {
			l.compare(c, &seen.Accounts[i], seen.Pools)
		}
		l.startLanes(c, seen.Accounts)
	}
	// While the follower catches up, triggers are read ahead of it. Their orders are checked at the head, as any others are.
	fires := atCursor || l.version >= 5 && seen.At.Number > c.Cursor.Number
	overflowed := fires && l.fire(c, seen.Readings, seen.At.Number, c.Cursor.Number)
	if final := seen.Final; final != nil && c.Fork == 0 {
		if b := c.block(final.Number); b != nil && (b.Ref == *final || atCursor && final.Hash == (common.Hash{})) {
			agreed := c.agreedTo()
			number := min(final.Number, agreed-min(seen.Depth, agreed))
			l.proveInferred(c, number)
			l.finalize(c, number)
		}
	}
	return &Followed{Next: min(next, c.Cursor.Number+1), Compared: atCursor && seen.Compared, Overflowed: overflowed}
}

// leap makes every remembered block final, forgets them, and begins again at a later one, as begin does.
func (l *Ledger) leap(c *chain, leap *wire.Leap, depth uint64) bool {
	cursor, final := c.Cursor.Number, min(leap.Final.Number, leap.To.Number-min(depth, leap.To.Number))
	if !l.certain(c) || c.agreedTo() < cursor || final <= cursor {
		return false
	}
	l.proveInferred(c, cursor)
	l.finalize(c, cursor)
	c.blocks, c.Final = nil, final
	c.push(leap.To, true)
	return true
}

func stopAt(next uint64) *Followed { return &Followed{Next: next, Stopped: true} }

// confirm asks for a block again, from endpoints that agree.
func (c *chain) confirm(number uint64) *Followed {
	c.Confirm = number
	return stopAt(number)
}

// agree holds a remembered block against one that is agreed. If they differ, it asks for that one.
func (l *Ledger) agree(c *chain, agreed wire.AgreedBlock) *Followed {
	number := agreed.Ref.Number
	switch b := c.block(number); {
	case b == nil:
	case b.Ref != agreed.Ref:
		return c.confirm(number)
	case b.Tentative && b.Digest != agreed.Digest:
		l.rewind(c, number)
		return c.confirm(number)
	default:
		l.agreed(c, b, agreed.Reached)
	}
	return nil
}

// agreed takes a block, or as much of it as has come, as agreed.
func (l *Ledger) agreed(c *chain, b *block, reached uint64) {
	wasLone := c.isLone(b.Ref)
	if c.changed(b).Tentative = false; wasLone && l.version >= SecondedFrom {
		l.showSeconded(c, b)
	}
	if l.version >= 6 {
		b.Reached = max(b.Reached, reached)
	}
	if b.Ref.Number >= c.Fork {
		c.Fork = 0
	}
	if b.Ref.Number == c.Confirm {
		c.Confirm = 0
	}
	// An alarm also rests on the blocks before its own: a receipt that one of them lacks looks like a nonce used unseen.
	if b.Ref.Number <= c.Final {
		l.prove(c, b, false)
	}
	for i, blocks := 0, c.unfinal(); i < len(blocks) && !blocks[i].Tentative; i++ {
		l.prove(c, &blocks[i], false)
	}
}

// follow makes b the cursor unless it is remembered already, or is a part with more to come. If it
// cannot, it says what it needs.
func (l *Ledger) follow(c *chain, b *wire.Block) *Followed {
	number := b.Ref.Number
	if known := c.block(number); known != nil && known.Ref == b.Ref {
		if b.Tentative {
			return nil
		}
		return l.agree(c, wire.AgreedBlock{Ref: b.Ref, Digest: b.Digest, Reached: b.Reached})
	}
	begun := c.newest()
	fresh := begun.Ref != b.Ref || begun.Digest != b.Digest
	if fresh {
		begun = &block{}
	}
	if b.Part != 0 && b.Part != begun.Parts {
		return stopAt(c.Cursor.Number + 1)
	}
	if fresh {
		if stopped := l.link(c, b); stopped != nil || c.Cursor == b.Ref {
			return stopped
		}
	}
	begun.Parts, c.unsavedFrom = 0, min(c.unsavedFrom, number) // No later part may follow one that fails.
	uses, unexplained := l.explain(c, b, begun)
	if len(unexplained) > 0 {
		return &Followed{Next: number, Explain: unexplained, Stopped: true}
	}
	for _, u := range uses {
		if u.nonce < u.lane.Mined && l.retract(c, u.lane, u.nonce) {
			return stopAt(c.Cursor.Number + 1)
		}
	}
	if l.lacksRecords(c, b, uses) {
		return c.confirm(number)
	}
	if fresh {
		c.push(b.Ref, false)
		c.newest().Tentative, c.newest().Digest = true, b.Digest
	}
	l.take(c, b, uses)
	return nil
}

// take applies a part to the newest block.
func (l *Ledger) take(c *chain, b *wire.Block, uses []use) {
	if !b.Tentative {
		c.takingAgreed = b.Ref
		defer func() { c.takingAgreed = order.BlockRef{} }()
	}
	l.telling.taking = b
	defer func() { l.telling.taking = nil }()
	var outside []*wire.Receipt
	adopted := l.adoptedHashes(c)
	for _, u := range uses {
		if u.adopted = adopted[u.receipt.Hash]; l.consume(c, u) && !u.adopted {
			outside = append(outside, u.receipt)
		}
	}
	l.suspectLostJournal(c, outside)
	if b.More {
		c.newest().Parts = b.Part + 1
	} else {
		c.Cursor = b.Ref
	}
	if !b.Tentative || !c.newest().Tentative {
		l.agreed(c, c.newest(), b.Reached)
	}
}

// link makes b's parent the cursor, or b itself if it can hold nothing of ours. If it cannot, it
// says which block it needs first.
func (l *Ledger) link(c *chain, b *wire.Block) *Followed {
	number, oldest := b.Ref.Number, c.blocks[0].Ref.Number
	parent := c.block(number - 1)
	switch linked := parent != nil && parent.Ref.Hash == b.Parent; {
	case number > c.Cursor.Number+1:
		return stopAt(c.Cursor.Number + 1)
	case linked && number > c.Final:
		l.rewind(c, number)
	case !linked && number > oldest+1: // Step back twice as far.
		return stopAt(number - min(max(c.Cursor.Number+1-number, 1), number-oldest-1))
	case c.Final < oldest && (number > c.Final || number < c.Final && l.version >= 5):
		return stopAt(c.Final)
	case b.Tentative:
		return c.confirm(number)
	case c.Final < oldest:
		// This block was final before any lane started.
		l.rewind(c, oldest)
		c.push(b.Ref, true)
	case !linked:
		c.Fork, c.Unlinked = max(oldest, 1), true
		return c.confirm(oldest + 1)
	default:
		c.Fork, c.Unlinked = number, false
		if !l.forkAccepted(c) && (!b.Sole || c.settledSince(number)) {
			return c.confirm(number)
		}
		l.rewind(c, number)
		c.Fork = 0
	}
	return nil
}
