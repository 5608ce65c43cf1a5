package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A person may send an order's call from any of the cluster's addresses, and only the shard that has the address sees
// it. So each shard tells the others of its outside transactions, and they hold their orders as for one of their own.
// Those transactions take no part in their recoveries, since Kestrel never sends an order from another shard's address.

const (
	// sharedPerChain is how many of a chain's transactions one piece of news has. They are the newest, since
	// a recovery can have very many, and what a person sends during it comes after those.
	sharedPerChain = 128
	// maxShared bounds the transactions that are kept of one other shard.
	maxShared = 4096
)

// neighbours is what other shards have told this one.
type neighbours struct {
	byShard map[int]*neighbour
	unsaved bool
	// open has their transactions that no key of this shard has adopted, and calls the same by chain.
	open  map[common.Hash]*wire.SharedTx
	calls map[uint64]*callIndex
}

var neighboursKey = []byte{tableMeta, 'n'}

// OutsideNews returns what other shards must know of this one's outside transactions.
func (l *Ledger) OutsideNews() *wire.OutsideNews {
	// A shard that has gone back in time has yet to see again what it once told.
	news := &wire.OutsideNews{Shard: l.shard, Generation: l.Generation(), Index: l.meta.Applied, Whole: !l.Recovering()}
	for _, c := range l.sortedChains() {
		if c.calls.successes == nil {
			continue
		}
		left := sharedPerChain
		c.calls.successes.Reverse(func(tx *Outside) bool {
			news.Txs = append(news.Txs, wire.SharedTx{
				Slot: tx.Slot, Inclusion: tx.Inclusion, Final: l.isFinal(tx), Call: tx.Call, Checksum: tx.Checksum, Summed: tx.Summed, Start: tx.Start,
			})
			left--
			return left > 0
		})
		news.Whole = news.Whole && c.calls.successes.Len() <= sharedPerChain
	}
	return news
}

// Learns reports whether another shard's news would tell the ledger anything.
func (l *Ledger) Learns(news *wire.OutsideNews) bool {
	if max(l.version, l.Version()) < 5 || news.Shard == l.shard || news.Shard < 0 || news.Shard >= l.shards {
		return false
	}
	if known := l.neighbours.byShard[news.Shard]; known != nil {
		return news.Follows(&known.News) && len(news.Txs)+len(known.News.Txs) > 0
	}
	return len(news.Txs) > 0
}

// hearNeighbour replaces what is known of another shard, or adds to it if the news is not whole.
func (l *Ledger) hearNeighbour(news *wire.OutsideNews) {
	if !l.Learns(news) {
		return
	}
	n := &l.neighbours
	old, fresh := cmp.Or(n.byShard[news.Shard], new(neighbour)), &neighbour{News: *news}
	told, listed := news.Txs, map[common.Hash]bool{}
	if fresh.News.Txs = nil; !news.Whole {
		told = slices.Concat(told, old.News.Txs)
	}
	added := false
	for _, tx := range told {
		if hash := tx.Inclusion.Hash; !listed[hash] && len(listed) < maxShared {
			listed[hash], fresh.News.Txs, added = true, append(fresh.News.Txs, tx), added || n.open[hash] == nil
		}
	}
	for _, hash := range old.Adopted {
		if listed[hash] {
			fresh.Adopted = append(fresh.Adopted, hash)
		}
	}
	before := n.open
	n.byShard[news.Shard], n.unsaved = fresh, true
	n.index()
	for hash := range before {
		l.outsideResolved = l.outsideResolved || n.open[hash] == nil
	}
	if added && !l.Recovering() { // A recovery holds every order.
		l.holdSuspects(l.residents(func(o *order.Order) bool { return firstOf(n.making(o.Spec)) != nil }))
	}
}

func (n *neighbours) index() {
	n.open, n.calls = map[common.Hash]*wire.SharedTx{}, map[uint64]*callIndex{}
	for _, shard := range slices.Sorted(maps.Keys(n.byShard)) {
		known := n.byShard[shard]
		for i := range known.News.Txs {
			n.open[known.News.Txs[i].Inclusion.Hash] = &known.News.Txs[i]
		}
		for _, hash := range known.Adopted {
			delete(n.open, hash)
		}
	}
	for _, tx := range n.open {
		chainID := tx.Slot.Lane.ChainID
		n.calls[chainID] = cmp.Or(n.calls[chainID], new(callIndex))
		n.calls[chainID].add(outsideOf(tx))
	}
}

func outsideOf(tx *wire.SharedTx) *Outside {
	return &Outside{Slot: tx.Slot, Inclusion: tx.Inclusion, Call: tx.Call, Checksum: tx.Checksum, Summed: tx.Summed, Start: tx.Start}
}

// making visits other shards' transactions that make a spec's call.
func (n *neighbours) making(spec *order.Spec) iter.Seq[*Outside] {
	if calls := n.calls[spec.ChainID]; calls != nil {
		return calls.making(spec)
	}
	return func(func(*Outside) bool) {}
}

// findAnywhere returns an outside transaction of any shard, or nil.
func (l *Ledger) findAnywhere(hash common.Hash) (tx *Outside, final bool) {
	if tx = l.findOutside(hash); tx != nil {
		return tx, l.isFinal(tx)
	}
	if shared := l.neighbours.open[hash]; shared != nil {
		return outsideOf(shared), shared.Final
	}
	return nil, false
}

// dropAdopted takes a transaction that is now a key's, and reports whether another shard has yet to be told.
func (l *Ledger) dropAdopted(slot order.Slot, hash common.Hash) (elsewhere bool) {
	if tx := l.findOutside(hash); tx != nil {
		l.explainHalt(tx)
		l.dropOutside(slot.Lane.ChainID, hash)
		return false
	}
	if n := &l.neighbours; n.open[hash] != nil {
		for _, known := range n.byShard {
			if slices.ContainsFunc(known.News.Txs, func(tx wire.SharedTx) bool { return tx.Inclusion.Hash == hash }) {
				known.Adopted = append(known.Adopted, hash)
			}
		}
		n.calls[slot.Lane.ChainID].remove(outsideOf(n.open[hash]))
		delete(n.open, hash)
		n.unsaved, l.outsideResolved = true, true
	}
	_, ln := l.lane(slot.Lane)
	return ln == nil
}

// dropAdoptedElsewhere takes the word that keys of other shards have adopted some transactions.
func (l *Ledger) dropAdoptedElsewhere(hashes []common.Hash) {
	for _, hash := range hashes {
		if tx := l.findOutside(hash); tx != nil && l.version >= 5 {
			l.dropAdopted(tx.Slot, hash)
		}
	}
}

// SuggestElsewhere returns, for other shards' outside transactions, the keys of this shard whose call they made.
func (l *Ledger) SuggestElsewhere() (suggestions []wire.Suggestion) {
	n := &l.neighbours
	if len(n.open) == 0 {
		return nil
	}
	byCall := map[chainCall][]candidate{}
	for _, c := range l.candidates(func(spec *order.Spec) bool { return firstOf(n.making(spec)) != nil }) {
		byCall[callOf(c.Spec)] = append(byCall[callOf(c.Spec)], c)
	}
	for _, revisions := range byCall {
		keys := arranged(revisions)
		var likely turn
		likely.name(keys)
		for tx := range n.making(keys[0].Spec) {
			suggestions = append(suggestions, wire.Suggestion{Slot: tx.Slot, Hash: tx.Inclusion.Hash, Keys: likely.keys, MoreKeys: len(keys) - len(likely.keys)})
		}
	}
	return suggestions
}

func (cp *Checkpoint) takeNeighbours(n *neighbours) {
	if !n.unsaved {
		return
	}
	var value []byte
	for _, shard := range slices.Sorted(maps.Keys(n.byShard)) {
		value = encode(value, n.byShard[shard])
	}
	cp.set(neighboursKey, value)
	n.unsaved = false
}

func (n *neighbours) load(disk Disk) {
	n.byShard = map[int]*neighbour{}
	for value := disk.Get(neighboursKey); len(value) > 0; {
		known := new(neighbour)
		value = mustDecode(value, known)
		n.byShard[known.News.Shard] = known
	}
	n.index()
}
