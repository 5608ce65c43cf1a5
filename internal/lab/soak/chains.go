package soak

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
)

const (
	word     = 32
	selector = 4
	// notOurs stands for the order of a no-op, or of a call of the other load.
	notOurs = -1
)

var callSeed = maphash.MakeSeed()

type slot struct {
	from  common.Address
	nonce uint64
}

// tx is a transaction that a chain received, or a journaled call that it never did.
type tx struct {
	slot
	hash    uint64
	arrived int64
	order   int
	// call is a digest of what it does, or zero for a no-op.
	call uint64
	// altered means that it names an order, and is not that order's call.
	altered bool
	// kept is when a node first took it into its pool, or zero.
	kept int64
	// unsent means that only the journal has it. It counts as having arrived when it was signed.
	unsent bool
	// price is the one that was appended.
	price uint64
	// stop, unless zero, is the one that it executes on the venue that keeps those on chain.
	stop uint64
	// members are a carrier's, and seat is set in each of those.
	members []*tx
	seat    *seat
}

type block struct {
	history.Header
	// replaced is when the next block became the head.
	replaced       int64
	timestamp      uint64
	fired, gateLow bool
	mined          []receipt
	venue          []venueCall
}

type receipt struct {
	tx        *tx
	block     *block
	succeeded bool
	// gas is the whole transaction's, and zero for a member.
	gas uint64
	// place counts the block's receipts before it, and the prices were then as these say.
	place          int
	fired, gateLow bool
}

func (b *block) add(t *tx, succeeded bool, gas uint64) {
	b.mined = append(b.mined, receipt{t, b, succeeded, gas, len(b.mined), b.fired, b.gateLow})
	if t.stop != 0 {
		b.venue = append(b.venue, venueCall{by: t, succeeded: succeeded})
	}
}

// chainLog is what the judge needs of a chain's own logs.
type chainLog struct {
	Chain
	orders    []*Order
	txs       map[uint64]*tx
	blocks    map[uint64]*block
	canonical []*block
	// reached holds when the chain first had each height.
	reached []int64
	// guardOwner's transactions are not Kestrel's.
	guardOwner common.Address
}

func newChainLog(c Chain, orders []*Order) *chainLog {
	return &chainLog{Chain: c, orders: orders, txs: map[uint64]*tx{}, blocks: map[uint64]*block{}}
}

func readChains(record *Record) (logs []*chainLog, err error) {
	var reads errgroup.Group
	for _, c := range record.Chains {
		log := newChainLog(c, record.Orders)
		logs, log.guardOwner = append(logs, log), record.GuardOwner
		reads.Go(func() error {
			// The chain may still run. Blocks come second, so they hold whatever became of each arrival.
			if err := history.ReadWitness(c.Dir, log.addArrival); err != nil {
				return err
			}
			log.addUnsent(record)
			return history.ReadBlocks(c.Dir, log.addBlock)
		})
	}
	return logs, reads.Wait()
}

func argument(data []byte, i int) uint64 {
	if end := selector + (i+1)*word; len(data) >= end {
		return binary.BigEndian.Uint64(data[end-8:])
	}
	return 0
}

func (c *chainLog) addArrival(a *history.Arrival) error {
	if a.Verdict == history.Outside || a.From == c.guardOwner {
		return nil
	}
	hash := shortHash(a.Hash)
	var kept int64
	if a.Verdict == history.Pooled {
		kept = a.At
	}
	if known := c.txs[hash]; known != nil {
		known.arrived, known.kept = min(known.arrived, a.At), cmp.Or(known.kept, kept)
		return nil
	}
	t, data := &tx{slot: slot{a.From, a.Nonce}, hash: hash, arrived: a.At, kept: kept, order: notOurs}, a.Data()
	if len(data) > 0 || a.Value != (common.Hash{}) {
		t.call = maphash.Bytes(callSeed, bytes.Join([][]byte{a.To[:], a.Value[:], data}, nil))
	}
	c.recognize(t, a.To, a.Value, data)
	c.txs[hash], t.members = t, c.membersOf(t, a.To, data)
	return nil
}

// recognize finds the order that a call names, if it is one of the run's.
func (c *chainLog) recognize(t *tx, to common.Address, value common.Hash, data []byte) {
	if to == stops.Venue {
		t.stop = argument(data, 0)
		return
	}
	size := int64(argument(data, 3))
	names := map[uint64]uint64{traded: argument(data, 4), wave: uint64(size), gate: uint64(-size)}
	if n := names[argument(data, 2)] - firstLimit; n < uint64(len(c.orders)) {
		o := c.orders[n]
		appended, begins := bytes.CutPrefix(data, o.call())
		if update, ok := perps.DecodeUpdate(appended); ok && o.Kind == pulled && bytes.Equal(appended, update.Signed()) {
			t.price, appended = update.Price, nil
		}
		t.order, t.altered = o.N, o.ChainID != c.ID || to != o.to() || value != (common.Hash{}) || !begins || len(appended) > 0
	}
}

func (c *chainLog) addUnsent(record *Record) {
	for _, t := range record.Unmined[c.ID] {
		if hash := shortHash(t.Hash); c.txs[hash] == nil {
			_ = c.addArrival(&history.Arrival{Tx: t, At: record.Journal[hash].At, Verdict: history.Lost}) // It never fails.
			c.txs[hash].unsent = true
		}
	}
}

func (c *chainLog) addBlock(h *history.Block) error {
	b := &block{Header: h.Header, timestamp: h.Timestamp()}
	b.Ethereum = nil
	if parent := c.blocks[shortHash(h.Parent)]; parent != nil {
		b.fired, b.gateLow = parent.fired, parent.gateLow
		c.canonical[len(c.canonical)-1].replaced = b.Time
	}
	move := perps.SetPrices(wave, nil)[:selector+word]
	for i := range h.Txs {
		if mined := &h.Txs[i]; mined.Succeeded && bytes.HasPrefix(mined.Data(), move) {
			b.fired, b.gateLow = argument(mined.Data(), 3) < middle, argument(mined.Data(), 4) < middle
		} else if t := c.txs[shortHash(mined.Hash)]; t != nil {
			b.add(t, mined.Succeeded, mined.GasUsed)
			b.addMembers(t, mined)
		} else {
			b.addTrader(mined)
		}
	}
	if b.Number == uint64(len(c.reached)) {
		c.reached = append(c.reached, b.Time)
	}
	c.blocks[shortHash(b.Hash)], c.canonical = b, append(c.canonical[:b.Number], b)
	return nil
}
