package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// loadChunk is how many orders are read from the disk at a time.
const loadChunk = 8192

// Open returns the ledger that a disk holds, which is a new one if the disk is empty.
func Open(disk Disk, shard, shards int) (*Ledger, error) {
	l := &Ledger{
		disk: disk, shard: shard, shards: shards, meta: meta{Shards: shards},
		Ending:     Ending{LongBacklog: LongBacklog, PerApply: settlementsPerApply, Each: backlogPace},
		chains:     map[uint64]*chain{},
		orders:     orderCache{byID: entries{}},
		queues:     queues{},
		groups:     map[string]*cachedGroup{},
		ran:        map[string]*cachedCalls{},
		timers:     NewTree(timer.before),
		ocoSets:    setIndex{},
		ocoDoubts:  setIndex{},
		dependents: dependents{byPrerequisite: map[string]map[order.ID]struct{}{}, unagreed: map[string]struct{}{}},
	}
	if value := disk.Get([]byte{tableMeta}); value != nil {
		if value[0] > Format {
			return nil, fmt.Errorf("the store's data is of version %d, and this build of Kestrel reads up to version %d: upgrade it", value[0], Format)
		}
		mustDecode(value[1:], &l.meta)
	}
	if value := disk.Get(lineageKey); value != nil {
		mustDecode(value, &l.lineage)
	}
	if l.meta.Shards != shards {
		return nil, fmt.Errorf("the store's data is from a cluster of %d shards, but the configuration has %d: the count cannot change", l.meta.Shards, shards)
	}
	l.events.taken = l.meta.LastEvent
	l.recovery.load(disk)
	l.neighbours.load(disk)
	l.watches.load(disk)
	l.loadChains()
	l.loadResidentOrders(l.loadLanes())
	l.loadIdle()
	l.skipIdleReviews()
	return l, nil
}

func (l *Ledger) loadChains() {
	for _, value := range scanTable(l.disk, tableChain) {
		c := &chain{unsavedFrom: math.MaxUint64}
		mustDecode(value, &c.Chain)
		l.chains[c.ID] = c
		l.loadFollowing(c)
		for _, value := range l.disk.Scan(numberKey(tableBlock, c.ID), numberKey(tableBlock, c.ID, math.MaxUint64)) {
			var b block
			mustDecode(value, &b)
			c.blocks = append(c.blocks, b)
		}
		if len(c.blocks) > 0 {
			c.savedFrom, c.savedTo = c.blocks[0].Ref.Number, c.newest().Ref.Number+1
		}
	}
}

// loadLanes returns the orders that are in a block and can stay on disk, sorted.
func (l *Ledger) loadLanes() (included []order.ID) {
	for _, value := range scanTable(l.disk, tableLane) {
		ln := new(lane)
		mustDecode(value, &ln.laneRecord)
		ln.pace = ln.SavedPace
		c := l.chains[ln.ID.ChainID]
		c.addLane(ln)
		l.unsettled = l.unsettled || ln.Final < ln.SettleTo
		ln.ids = make([]order.ID, ln.Next-ln.Base)
		for key, id := range l.disk.Scan(slotKey(order.Slot{Lane: ln.ID, Nonce: ln.Base}), slotKey(order.Slot{Lane: ln.ID, Nonce: ln.Next})) {
			ln.ids[order.Nonce(lastNumber(key))-ln.Base] = decodeID(id)
		}
		if ln.TakenBelow <= ln.Final {
			included = append(included, ln.ids[ln.Final-ln.Base:min(ln.Mined, ln.Next)-ln.Base]...)
		}
	}
	slices.Sort(included)
	return included
}

func (l *Ledger) loadResidentOrders(included []order.ID) {
	var ids []order.ID
	for _, value := range scanTable(l.disk, tableOpen) {
		id := decodeID(value)
		if _, onDisk := slices.BinarySearch(included, id); !onDisk {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for chunk := range slices.Chunk(ids, loadChunk) {
		for _, o := range readOrders(l.disk, chunk) {
			if resident(o) {
				l.orders.measure(l.orders.add(o))
				l.reindex(nil, o)
				l.queues.changed(nil, o)
			}
		}
	}
}
