package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/treasury"
)

// Ledger is one shard's state.
type Ledger struct {
	Ending Ending

	disk          Disk
	shard, shards int
	meta          meta
	lineage       lineage
	sums          sums
	minutes       minutes
	chains        map[uint64]*chain

	orders orderCache
	queues queues
	groups map[string]*cachedGroup
	// ran holds the rows of tableRan that have changed since the last saved checkpoint.
	ran    map[string]*cachedCalls
	events eventLog
	// unlisted are the rows of hashes and slots that orders have lost by shrinking, since the last checkpoint was taken.
	unlisted [][]byte
	// recovery is zero unless the store has ever gone back in time.
	recovery   recovery
	neighbours neighbours
	watches    watches
	// checkpoints counts those taken, and saved those written.
	checkpoints, saved uint64
	// sureTime is that of the last command of this process whose time was not disputed.
	sureTime order.Time

	// These index the orders that are in memory for certain. Only reindex changes them.
	timers     *btree.BTreeG[timer]
	rests      rests
	ocoSets    setIndex
	ocoDoubts  setIndex
	dependents dependents
	// unsettled means that some lane may have final slots whose orders have not ended.
	unsettled bool

	// These belong to the command being applied. version is its format: replicas replay entries
	// that others applied with an older build, so an entry keeps the effect that its format gave it.
	version uint8
	// now dates records, and time decides what becomes of orders.
	now     order.Time
	time    order.Interval
	changes []Change
	// showSoFar gives them to ApplyInSteps's caller.
	showSoFar func()
	// superseded counts the members of oco sets that it has stopped.
	superseded int
	// unminedByTag is what unminedCalls has listed, by chain.
	unminedByTag map[uint64]map[string][]*order.Order
	// by is the token behind the operation being applied.
	by      string
	telling telling
	// lastChapter only saves work.
	lastChapter lastChapter
	// outsideResolved means that an outside transaction has been adopted, dismissed or undone.
	outsideResolved bool
}

// chain is a chain's state with its lanes and remembered blocks.
type chain struct {
	order.Chain
	// lanes is sorted by signer. A search of it would miss the processor's cache at each step.
	lanes    []*lane
	bySigner map[common.Address]*lane
	// blocks are consecutive. They end with the cursor, or with the block after it while that lacks parts.
	// Those from unsavedFrom on are not in a checkpoint.
	blocks      []block
	unsavedFrom uint64
	// savedFrom and savedTo bound the block numbers that checkpoints hold.
	savedFrom, savedTo uint64
	triggers           triggers
	// takingAgreed is set only while the receipts of a block that came agreed are applied.
	takingAgreed order.BlockRef
	following
}

// lane is a lane's state with its recent slots.
type lane struct {
	laneRecord
	// ids[i] is the order at nonce Base+i, or zero where an outside transaction had the nonce. It ends at Next.
	ids []order.ID
	// pace is SavedPace with what this process has applied before version 7.
	pace treasury.Pace
}

func (l *lane) orderAt(nonce order.Nonce) order.ID {
	if nonce < l.Base || nonce >= l.Next {
		return 0
	}
	return l.ids[nonce-l.Base]
}

// addLane takes one that the chain lacks.
func (c *chain) addLane(ln *lane) {
	at, _ := slices.BinarySearchFunc(c.lanes, ln.ID.Signer, func(l *lane, s common.Address) int { return l.ID.Signer.Cmp(s) })
	if c.lanes = slices.Insert(c.lanes, at, ln); c.bySigner == nil {
		c.bySigner = map[common.Address]*lane{}
	}
	c.bySigner[ln.ID.Signer] = ln
}

func (c *chain) lane(signer common.Address) *lane { return c.bySigner[signer] }

// chain returns a chain's state, which exists from its first mention.
func (l *Ledger) chain(id uint64) *chain {
	c := l.chains[id]
	if c == nil {
		c = &chain{Chain: order.Chain{ID: id, Mode: order.Active}}
		l.chains[id] = c
	}
	return c
}

func (l *Ledger) lane(id order.LaneID) (*chain, *lane) {
	if c := l.chains[id.ChainID]; c != nil {
		return c, c.lane(id.Signer)
	}
	return nil, nil
}

func (l *Ledger) sortedChains() []*chain {
	return slices.SortedFunc(maps.Values(l.chains), func(a, b *chain) int { return cmp.Compare(a.ID, b.ID) })
}

// Applied returns the index of the last log entry applied.
func (l *Ledger) Applied() uint64 { return l.meta.Applied }

// Keys returns how many keys have ever been used.
func (l *Ledger) Keys() uint64 { return uint64(l.meta.LastOrder) }

// Counts returns how many orders are in each state, indexed by order.State.
func (l *Ledger) Counts() [order.Failed + 1]uint64 { return l.meta.Counts }

// SpecBytes estimates the memory that orders take.
func (l *Ledger) SpecBytes() int { return l.orders.specBytes }

// Chain returns a chain's live state, or nil. The caller must not change it.
func (l *Ledger) Chain(id uint64) *order.Chain {
	if c := l.chains[id]; c != nil {
		return &c.Chain
	}
	return nil
}

// Lanes returns every lane's live state, in order. The caller must not change them.
func (l *Ledger) Lanes() []*order.Lane {
	var lanes []*order.Lane
	for _, c := range l.sortedChains() {
		lanes = slices.Grow(lanes, len(c.lanes))
		for _, ln := range c.lanes {
			lanes = append(lanes, &ln.Lane)
		}
	}
	return lanes
}

// At returns what a slot holds that is not long final, or nil. See Order.InSlot.
func (l *Ledger) At(slot order.Slot) *order.Order {
	if _, ln := l.lane(slot.Lane); ln != nil {
		return l.inSlot(ln, slot.Nonce)
	}
	return nil
}

// Orphaned reports whether the followed chain has another block at that height, or one that it no longer remembers.
func (l *Ledger) Orphaned(chainID uint64, ref order.BlockRef) bool {
	c := l.chains[chainID]
	if b := c.block(ref.Number); b != nil {
		return b.Ref != ref
	}
	return ref.Number < c.Cursor.Number
}

// Queued returns the due orders that have no slot, oldest first.
func (l *Ledger) Queued() []*order.Order {
	queued := make([]*order.Order, 0, l.meta.Counts[order.Queued])
	for o := range l.orders.byID.all {
		if len(queued) == cap(queued) {
			break
		}
		if o.State == order.Queued {
			queued = append(queued, o)
		}
	}
	slices.SortFunc(queued, func(a, b *order.Order) int { return cmp.Compare(a.ID, b.ID) })
	return queued
}
