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
	// maxShared and maxSharedBytes bound the transactions that a shard tells of at once.
	maxShared      = 4096
	maxSharedBytes = 2 << 20
	// maxGiven is how many transactions a shard remembers that other shards' keys have adopted, and how many that its own have.
	maxGiven = 1024
)

// neighbours is what other shards have told this one.
type neighbours struct {
	byShard map[int]*neighbour
	// given has this shard's transactions that their keys have adopted. It tells of those too, in case they lose that.
	// Its Taken has the reverse, and adoptions counts those of this process.
	given     wire.OutsideNews
	adoptions uint64
	unsaved   bool
	// open has their transactions that no key of this shard has adopted, and calls the same by chain.
	open  map[common.Hash]*wire.SharedTx
	calls map[uint64]*callIndex
	// untold are the chains on which some of them have more than they can tell.
	untold []uint64
}

var neighboursKey = []byte{tableMeta, 'n'}

// NewsMark changes whenever OutsideNews may.
func (l *Ledger) NewsMark() (mark [3]uint64) {
	mark[0] = l.neighbours.adoptions
	for _, c := range l.chains {
		if mark[0] += c.outsideChanges; len(c.outside) > 0 {
			mark[1] += c.Final
		}
	}
	if l.Recovering() {
		mark[2] = l.Generation()
	}
	return mark
}

// OutsideNews returns what other shards must know of this one's outside transactions.
func (l *Ledger) OutsideNews() *wire.OutsideNews {
	// A shard that has gone back in time has yet to see again what it once told. It vouches for nothing, so the others read for themselves.
	news := &wire.OutsideNews{Shard: l.shard, Generation: l.Generation(), Index: l.meta.Applied, Whole: !l.Recovering(), Txs: slices.Clone(l.neighbours.given.Txs)}
	news.Taken, news.Given = slices.Clone(l.neighbours.given.Taken), l.neighbours.given.Given
	size := news.Msgsize()
	for _, c := range l.sortedChains() {
		if c.calls.successes == nil || l.Recovering() {
			continue
		}
		told := 0
		c.calls.successes.Reverse(func(tx *Outside) bool {
			shared := l.shared(tx)
			if size+shared.Msgsize() > maxSharedBytes || len(news.Txs) == maxShared {
				return false
			}
			news.Txs, size, told = append(news.Txs, shared), size+shared.Msgsize(), told+1
			return true
		})
		if told < c.calls.successes.Len() {
			news.Whole, news.Untold = false, append(news.Untold, c.ID)
		}
	}
	return news
}

func (l *Ledger) shared(tx *Outside) wire.SharedTx {
	return wire.SharedTx{
		Slot: tx.Slot, Inclusion: tx.Inclusion, Final: l.isFinal(tx), Call: tx.Call, Checksum: tx.Checksum, Summed: tx.Summed, Start: tx.Start,
	}
}

// Learns reports whether another shard's news would tell the ledger anything.
func (l *Ledger) Learns(news *wire.OutsideNews) bool {
	if max(l.version, l.Version()) < 5 || news.Shard == l.shard || news.Shard < 0 || news.Shard >= l.shards {
		return false
	}
	if known := l.neighbours.byShard[news.Shard]; known != nil {
		return news.Follows(&known.News) && len(news.Txs)+len(news.Taken)+len(known.News.Txs)+len(known.News.Untold) > 0
	}
	return len(news.Txs)+len(news.Taken) > 0
}

// hearNeighbour replaces what is known of another shard, or adds to it if the news is not whole.
func (l *Ledger) hearNeighbour(news *wire.OutsideNews) {
	if !l.Learns(news) {
		return
	}
	n := &l.neighbours
	old := cmp.Or(n.byShard[news.Shard], new(neighbour))
	fresh := &neighbour{News: *news, Sighted: old.Sighted}
	fresh.News.Txs = l.merged(old.News.Txs, news)
	listed := map[common.Hash]bool{}
	for _, tx := range fresh.News.Txs {
		listed[tx.Inclusion.Hash] = true
	}
	fresh.Adopted = slices.DeleteFunc(slices.Clone(old.Adopted), func(hash common.Hash) bool { return !listed[hash] })
	if l.Recovering() && news.Given > old.News.Given+maxGiven {
		l.recovery.Forgot = true
	}
	n.byShard[news.Shard] = fresh
	l.reviewNeighbours()
	for _, tx := range fresh.News.Txs { // An operator has said so, in a history that this shard has lost.
		if tx.For != "" && n.open[tx.Inclusion.Hash] != nil {
			l.adopt(wire.Adopt{Key: tx.For, Hash: tx.Inclusion.Hash, OtherCall: true, AnyRevision: true, Indexed: true}, byRecovery, nil)
		}
	}
	l.dropAdoptedElsewhere(news.Taken)
}

// reviewNeighbours holds and frees orders by what is now known of other shards.
func (l *Ledger) reviewNeighbours() {
	n := &l.neighbours
	before, untold := n.open, n.untold
	n.index()
	changed := !slices.Equal(untold, n.untold)
	n.unsaved, l.outsideResolved = true, l.outsideResolved || changed || hasMore(before, n.open)
	if (changed || hasMore(n.open, before)) && !l.Recovering() { // A recovery holds every order.
		l.holdSuspects(l.residents(func(o *order.Order) bool { return n.suspect(o.Spec) }))
	}
}

// merged returns what is kept of a shard's transactions. What partial news leaves out stays.
func (l *Ledger) merged(old []wire.SharedTx, news *wire.OutsideNews) (kept []wire.SharedTx) {
	told := map[common.Hash]bool{}
	for _, tx := range news.Txs {
		if !told[tx.Inclusion.Hash] && (tx.For == "" || l.owns(tx.For)) {
			kept = append(kept, tx)
		}
		told[tx.Inclusion.Hash] = true
	}
	if !news.Whole {
		kept = append(kept, without(old, func(tx wire.SharedTx) bool { return told[tx.Inclusion.Hash] })...)
	}
	return kept[:min(len(kept), maxSighted)]
}

// hasMore reports whether a set has a transaction that another lacks.
func hasMore(set, other map[common.Hash]*wire.SharedTx) bool {
	for hash := range set {
		if other[hash] == nil {
			return true
		}
	}
	return false
}

// suspect reports whether another shard's transaction may have made a spec's call. Any may have, where they are too many to tell.
func (n *neighbours) suspect(spec *order.Spec) bool {
	calls := n.calls[spec.ChainID]
	return slices.Contains(n.untold, spec.ChainID) || calls != nil && calls.makes(spec)
}

func (n *neighbours) index() {
	n.open, n.calls, n.untold = map[common.Hash]*wire.SharedTx{}, map[uint64]*callIndex{}, nil
	for _, shard := range slices.Sorted(maps.Keys(n.byShard)) {
		known := n.byShard[shard]
		n.untold = append(n.untold, known.News.Untold...)
		for _, txs := range [][]wire.SharedTx{known.Sighted, known.News.Txs} {
			for i := range txs {
				if txs[i].Inclusion.Ours() {
					n.open[txs[i].Inclusion.Hash] = &txs[i]
				}
			}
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
		c, block := l.chains[shared.Slot.Lane.ChainID], shared.Inclusion.Block
		return outsideOf(shared), shared.Final || c != nil && block.Number <= c.Final && l.Follows(c.ID, block)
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
		adopted := func(tx wire.SharedTx) bool { return tx.Inclusion.Hash == hash }
		for _, known := range n.byShard {
			if slices.ContainsFunc(known.News.Txs, adopted) {
				known.Adopted = append(known.Adopted, hash)
			}
			if slices.ContainsFunc(known.Sighted, adopted) {
				known.Sighted = without(known.Sighted, adopted)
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
func (l *Ledger) dropAdoptedElsewhere(adoptions []wire.Adopt) {
	for _, a := range adoptions {
		if tx := l.findOutside(a.Hash); tx != nil && l.isFinal(tx) && l.version >= 5 {
			n, given := &l.neighbours, l.shared(tx)
			given.For = a.Key
			n.given.Given++
			n.given.Txs, n.unsaved = append(n.given.Txs[max(len(n.given.Txs)+1-maxGiven, 0):], given), true
			l.dropAdopted(tx.Slot, a.Hash)
		}
	}
}

// reserve keeps final transactions for the keys of other shards that are about to adopt them, or with keep unset gives them up.
// It is the one place at which two adoptions of a transaction meet.
func (l *Ledger) reserve(adoptions []wire.Adopt, keep bool) {
	for _, a := range adoptions {
		tx := l.findOutside(a.Hash)
		if tx == nil || l.version < 5 || l.owns(a.Key) || !l.isFinal(tx) || tx.For != "" && tx.For != a.Key {
			continue
		}
		reserved := *tx
		if reserved.For = ""; keep {
			reserved.For = a.Key
		}
		l.chains[tx.Slot.Lane.ChainID].setOutside(a.Hash, &reserved)
	}
}

// dropTaken follows new final blocks, in which a shard that has gone back in time may see such transactions again.
func (l *Ledger) dropTaken() {
	if l.outsideCount() > 0 {
		for _, shard := range slices.Sorted(maps.Keys(l.neighbours.byShard)) {
			l.dropAdoptedElsewhere(l.neighbours.byShard[shard].News.Taken)
		}
	}
}

// noteTaken remembers that a key has adopted another shard's transaction.
func (n *neighbours) noteTaken(a wire.Adopt) {
	if !slices.Contains(n.given.Taken, a) {
		n.given.Taken, n.unsaved = append(n.given.Taken[max(len(n.given.Taken)+1-maxGiven, 0):], a), true
		n.adoptions++
	}
}

func (cp *Checkpoint) takeNeighbours(n *neighbours) {
	if !n.unsaved {
		return
	}
	value := encode(nil, &n.given)
	for _, shard := range slices.Sorted(maps.Keys(n.byShard)) {
		value = encode(value, n.byShard[shard])
	}
	cp.set(neighboursKey, value)
	n.unsaved = false
}

func (n *neighbours) load(disk Disk) {
	n.byShard = map[int]*neighbour{}
	value := disk.Get(neighboursKey)
	if value != nil {
		value = mustDecode(value, &n.given)
	}
	for len(value) > 0 {
		known := new(neighbour)
		value = mustDecode(value, known)
		n.byShard[known.News.Shard] = known
	}
	n.index()
}
