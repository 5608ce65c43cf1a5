// Package pool holds the transactions that wait for a block, by geth's rules or a sequencer's, and says when each
// becomes includable.
//
// A Pool is not safe for concurrent use. It reads no clock and does no I/O.
package pool

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const (
	// guaranteedPerSender is how many transactions a sender keeps however full the pool is, up to twice its size.
	guaranteedPerSender = 16
	// replacementPercent is how much more a replacement must pay.
	replacementPercent = 10
)

// Rules are fixed for a chain's life.
type Rules struct {
	Size, PerSender, Gapped, GappedPerSender int
	Sequencer, Auction                       bool
	InclusionBlocks                          uint64
}

// firstCome reports whether transactions go in order of arrival, and none can be replaced.
func (r Rules) firstCome() bool { return r.Sequencer && !r.Auction }

// Terms are what the next block demands.
type Terms struct {
	Number, BaseFee, TipFloor, GasLimit, ExtraGas uint64
}

// State is the state after the head block.
type State interface {
	Nonce(common.Address) uint64
	Balance(common.Address) uint256.Int
	Code(common.Address) []byte
}

// Pool is the transactions that wait.
type Pool struct {
	rules Rules
	rand  *rand.Rand
	state State
	terms Terms

	senders  []*sender // in order of first arrival, so that one seed gives one outcome
	bySender map[common.Address]*sender
	size     int // transactions
	pending  int // those of them with no gap ahead
	arrivals uint64

	holds  map[common.Address]*Hold
	drops  map[common.Address]*drop
	ghosts lru.BasicLRU[common.Hash, struct{}]
	rivals lru.BasicLRU[slot, []*Tx]

	includables []history.Includable
	stays       []history.Stay
}

// sender is one account's transactions.
type sender struct {
	address   common.Address
	nonce     uint64 // at the head
	balance   uint256.Int
	delegated bool

	pending    []*Tx       // consecutive nonces from nonce
	cost       uint256.Int // of pending
	includable int         // how many of pending are
	reported   int         // how many of those have been witnessed
	gapped     []*Tx       // by nonce
	misfit     bool        // one was decoded just before the terms changed, and does not fit the new ones
}

func (s *sender) nextNonce() uint64 { return s.nonce + uint64(len(s.pending)) }

// recheckFrom forgets that pending[i] and those behind it were includable.
func (s *sender) recheckFrom(i int) {
	s.includable, s.reported = min(s.includable, i), min(s.reported, i)
}

// popIfFirst moves the sender past a mined transaction, if that is the first pending one.
func (s *sender) popIfFirst(tx *Tx) {
	if len(s.pending) > 0 && s.pending[0] == tx {
		s.pending[0] = nil
		s.pending, s.nonce = s.pending[1:], s.nonce+1
		s.includable, s.reported = max(s.includable-1, 0), max(s.reported-1, 0)
		s.cost.Sub(&s.cost, &tx.cost)
	}
}

// untroubled reports whether all the sender's transactions are includable, and its balance covers them.
func (s *sender) untroubled() bool {
	return s.includable == len(s.pending) && len(s.gapped) == 0 && !s.misfit && !s.cost.Gt(&s.balance)
}

func (s *sender) findGapped(nonce uint64) (int, bool) {
	return slices.BinarySearchFunc(s.gapped, nonce, func(tx *Tx, nonce uint64) int { return cmp.Compare(tx.Nonce, nonce) })
}

// at returns the transaction that has a nonce, or nil.
func (s *sender) at(nonce uint64) *Tx {
	if nonce >= s.nonce && nonce < s.nextNonce() {
		return s.pending[nonce-s.nonce]
	}
	if i, found := s.findGapped(nonce); found {
		return s.gapped[i]
	}
	return nil
}

// New returns an empty pool, ready for Reset.
func New(rules Rules, random *rand.Rand) *Pool {
	return &Pool{
		rules: rules, rand: random, bySender: map[common.Address]*sender{},
		holds: map[common.Address]*Hold{}, drops: map[common.Address]*drop{},
		ghosts: lru.NewBasicLRU[common.Hash, struct{}](maxGhosts), rivals: lru.NewBasicLRU[slot, []*Tx](maxRivalSlots),
	}
}

// Size counts the transactions without and with a gap ahead.
func (p *Pool) Size() (pending, gapped int) { return p.pending, p.size - p.pending }

// Everywhere is the set of all endpoints.
const Everywhere = ^uint64(0)

// Get returns a waiting transaction, if one of the endpoints, a bit each, has seen it. It searches the whole pool:
// lookups are rare, and sends would wait while each block's transactions left an index by hash.
func (p *Pool) Get(hash common.Hash, endpoints uint64) *Tx {
	for _, s := range p.senders {
		for _, txs := range [...][]*Tx{s.pending, s.gapped} {
			if i := slices.IndexFunc(txs, func(tx *Tx) bool { return tx.Hash == hash && tx.seenBy&endpoints != 0 }); i >= 0 {
				return txs[i]
			}
		}
	}
	return nil
}

// Seen reports whether tx's bytes are waiting, and one of the endpoints has seen them.
func (p *Pool) Seen(tx *Tx, endpoints uint64) bool {
	own := p.find(tx)
	return own != nil && own.seenBy&endpoints != 0
}

// find returns the waiting transaction that has tx's bytes, or nil.
func (p *Pool) find(tx *Tx) *Tx {
	if tx.pooled {
		return tx
	}
	if s := p.bySender[tx.From]; s != nil {
		if own := s.at(tx.Nonce); own != nil && own.same(tx) {
			return own
		}
	}
	return nil
}

// PendingNonce is the first nonce that is neither mined nor waiting, as far as the endpoints have seen.
func (p *Pool) PendingNonce(address common.Address, endpoints uint64) uint64 {
	s := p.bySender[address]
	if s == nil {
		return p.state.Nonce(address)
	}
	if endpoints != Everywhere {
		if i := slices.IndexFunc(s.pending, func(tx *Tx) bool { return tx.seenBy&endpoints == 0 }); i >= 0 {
			return s.pending[i].Nonce
		}
	}
	return s.nextNonce()
}

// TakeIncludables returns the transactions that have become includable since it was last called. The slice is valid
// until the pool next changes.
func (p *Pool) TakeIncludables() []history.Includable {
	taken := p.includables
	p.includables = p.includables[:0]
	return taken
}

// TakeStays returns the stays that have ended since it was last called, as ending now. The slice is valid until the pool next changes.
func (p *Pool) TakeStays(now int64) []history.Stay {
	taken := p.stays
	for i := range taken {
		taken[i].Until = now
	}
	p.stays = p.stays[:0]
	return taken
}

// Reset moves the pool to a new head, or to new terms. Orphans that the new state still lacks join it.
func (p *Pool) Reset(state State, terms Terms, mined, orphans []*Tx, now int64) {
	p.terms.Number = terms.Number
	sameTerms := p.terms == terms
	p.state, p.terms = state, terms
	for _, tx := range mined {
		p.witness(tx, now)
		if own := p.find(tx); own != nil {
			p.leave(own)
			p.bySender[own.From].popIfFirst(own)
			p.rememberWinner(tx)
		}
	}
	for _, tx := range orphans {
		s := p.sender(tx.From)
		tx.seenBy, tx.enteredAt, s.gapped = Everywhere, now, append(s.gapped, tx)
		p.enter(tx)
	}
	p.pending = 0
	for _, s := range p.senders {
		// Sends wait for this, and a large pool takes milliseconds to read, so it is read only where it may have changed.
		expected := s.nonce
		if p.load(s); sameTerms && s.nonce == expected && s.untroubled() && p.holds[s.address] == nil {
			p.pending += len(s.pending)
		} else {
			p.rebuild(s, now)
		}
	}
	p.settle(now, p.senders...)
	p.senders = slices.DeleteFunc(p.senders, func(s *sender) bool {
		idle := len(s.pending)+len(s.gapped) == 0
		if idle {
			delete(p.bySender, s.address)
		}
		return idle
	})
}

func (p *Pool) sender(address common.Address) *sender {
	s := p.bySender[address]
	if s == nil {
		s = &sender{address: address}
		p.load(s)
		p.bySender[address], p.senders = s, append(p.senders, s)
	}
	return s
}

func (p *Pool) load(s *sender) {
	s.nonce, s.balance, s.delegated = p.state.Nonce(s.address), p.state.Balance(s.address), len(p.state.Code(s.address)) > 0
}

// rebuild sorts a sender's transactions afresh: it puts all that are still valid behind a gap, then closes the gap.
func (p *Pool) rebuild(s *sender, now int64) {
	all := slices.Concat(s.pending, s.gapped)
	slices.SortStableFunc(all, func(a, b *Tx) int { return cmp.Compare(a.Nonce, b.Nonce) })
	s.pending, s.cost, s.includable, s.reported, s.misfit = nil, uint256.Int{}, 0, 0, false
	s.gapped = p.filter(all, func(tx *Tx) bool {
		return tx.Nonce >= s.nonce && !tx.abandoned && !tx.cost.Gt(&s.balance) && tx.fits(p.terms) &&
			(!p.rules.Sequencer || tx.Pays(p.terms))
	})
	p.advance(s, now)
	if p.rules.Sequencer {
		// It has no mempool: behind a gap there are only sends that have yet to be answered.
		s.gapped = p.filter(s.gapped, func(tx *Tx) bool { return len(tx.waiters) > 0 })
	}
	p.trimGapped(s, p.rules.GappedPerSender)
	if hold := p.holds[s.address]; hold != nil && hold.Nonce < s.nonce && !hold.covers(s.nonce) {
		hold.end(now)
	}
}

func (p *Pool) filter(txs []*Tx, keep func(*Tx) bool) []*Tx {
	return slices.DeleteFunc(txs, func(tx *Tx) bool {
		if keep(tx) {
			return false
		}
		p.evict(tx)
		return true
	})
}

// advance makes pending whatever no longer has a gap ahead, and includable whatever may be mined.
func (p *Pool) advance(s *sender, now int64) {
	for {
		for s.includable < len(s.pending) && !p.held(s.pending[s.includable], now) && s.pending[s.includable].Pays(p.terms) {
			s.includable++
		}
		blocked := p.rules.Sequencer && s.includable < len(s.pending)
		if blocked || len(s.gapped) == 0 || s.gapped[0].Nonce != s.nextNonce() {
			return
		}
		tx := s.gapped[0]
		s.gapped, s.pending = s.gapped[1:], append(s.pending, tx)
		s.cost.Add(&s.cost, &tx.cost)
		p.pending++
		tx.answer(nil)
	}
}

// settle enforces the pool's limits, and only then reports what has become includable: a transaction that is dropped
// as it arrives never was.
func (p *Pool) settle(now int64, changed ...*sender) {
	for _, s := range changed {
		for p.rules.PerSender > 0 && len(s.pending) > p.rules.PerSender {
			p.dropLast(s)
		}
	}
	p.trim()
	for _, s := range changed {
		for ; s.reported < s.includable; s.reported++ {
			p.witness(s.pending[s.reported], now)
		}
	}
}

func (p *Pool) witness(tx *Tx, now int64) {
	if !tx.witnessed {
		tx.witnessed = true
		p.includables = append(p.includables, history.Includable{Hash: tx.Hash, At: now})
	}
}

// trim silently drops what is over the pool's limits: the last transactions of the senders that have most.
func (p *Pool) trim() {
	for p.pending > p.rules.Size {
		s := slices.MaxFunc(p.senders, func(a, b *sender) int { return cmp.Compare(len(a.pending), len(b.pending)) })
		if len(s.pending) <= guaranteedPerSender && p.pending <= 2*p.rules.Size {
			break
		}
		p.dropLast(s)
	}
	for p.size-p.pending > p.rules.Gapped {
		s := slices.MaxFunc(p.senders, func(a, b *sender) int { return cmp.Compare(len(a.gapped), len(b.gapped)) })
		p.trimGapped(s, len(s.gapped)-1)
	}
}

func (p *Pool) dropLast(s *sender) {
	last := len(s.pending) - 1
	s.cost.Sub(&s.cost, &s.pending[last].cost)
	p.evict(s.pending[last])
	s.pending = s.pending[:last]
	s.recheckFrom(last)
	p.pending--
}

func (p *Pool) trimGapped(s *sender, keep int) {
	for ; len(s.gapped) > keep; s.gapped = s.gapped[:len(s.gapped)-1] {
		p.evict(s.gapped[len(s.gapped)-1])
	}
}

// evict forgets a transaction that the caller takes out of its sender's lists.
func (p *Pool) evict(tx *Tx) {
	if len(tx.waiters) > 0 {
		tx.answer(p.outOfOrder(tx))
	}
	if tx.pooled {
		p.leave(tx)
		p.rememberRival(tx)
		p.stays = append(p.stays, history.Stay{Sender: tx.From, Nonce: tx.Nonce, Hash: tx.Hash, From: tx.enteredAt})
	}
}

func (p *Pool) enter(tx *Tx) { tx.pooled, p.size = true, p.size+1 }
func (p *Pool) leave(tx *Tx) { tx.pooled, p.size = false, p.size-1 }

// Empty forgets every transaction and returns how many there were.
func (p *Pool) Empty() int {
	count := p.size
	for _, s := range p.senders {
		p.filter(slices.Concat(s.pending, s.gapped), func(*Tx) bool { return false })
	}
	p.senders, p.pending = nil, 0
	clear(p.bySender)
	return count
}
