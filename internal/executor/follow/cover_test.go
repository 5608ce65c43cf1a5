package follow

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// theirChain has some calls of one address in each of some blocks. A call's hash is its nonce.
type theirChain struct {
	Source
	calls map[uint64]int
	// stateless means that no nonce can be read, and reads counts the blocks that were.
	stateless bool
	reads     int
	// prunedBelow is the first block that has its state. quota, unless zero, is how many runs get through together.
	prunedBelow  uint64
	quota, spent int
	coverer
	// trips counts the round trips that were made one after another, and together means that several are being made as one.
	trips    int
	together bool
}

func (c *theirChain) trip() {
	if !c.together {
		c.trips++
	}
}

func (c *theirChain) Together(reads ...func(Source)) {
	c.trip()
	c.together, c.spent = true, 0
	for _, read := range slices.Backward(reads) {
		read(c)
	}
	c.together = false
}

var theirLane = order.LaneID{ChainID: 1, Signer: common.Address{1}}

func theirBlock(number uint64) order.BlockRef {
	return order.BlockRef{Number: number, Hash: common.Hash{1}}
}

func (c *theirChain) nonceAfter(block uint64) (nonce int) {
	for number, count := range c.calls {
		if number <= block {
			nonce += count
		}
	}
	return nonce
}

func (c *theirChain) Confirm(_ context.Context, at order.BlockRef, _ []chain.Query) []chain.Answer {
	c.trip()
	answers := make([]chain.Answer, 1)
	if !c.stateless && at.Number >= c.prunedBelow {
		answers[0].Status = chain.Answered
		answers[0].Number.SetUint64(uint64(c.nonceAfter(at.Number)))
	}
	return answers
}

func (c *theirChain) ConfirmBlocks(_ context.Context, from uint64, count int, signers map[common.Address]bool) (blocks []wire.Block, _ error) {
	if signers != nil && !signers[theirLane.Signer] {
		return nil, errors.New("another address is asked for")
	}
	c.trip()
	if c.spent++; c.quota > 0 && c.together && c.spent > c.quota {
		return nil, errors.New("rate limited")
	}
	for number := from; len(blocks) < count; number++ {
		b := wire.Block{Ref: theirBlock(number), Parent: theirBlock(number - 1).Hash}
		for nonce := c.nonceAfter(number - 1); nonce < c.nonceAfter(number); nonce++ {
			b.Receipts = append(b.Receipts, wire.Receipt{Signer: theirLane.Signer, Hash: common.Hash{byte(nonce), byte(nonce >> 8)}})
		}
		blocks, c.reads = append(blocks, b), c.reads+1
	}
	return blocks, nil
}

func (c *theirChain) OutsideTxs(_ context.Context, _ order.BlockRef, hashes []common.Hash) (txs []wire.OutsideTx, _ error) {
	c.trip()
	for _, hash := range hashes {
		txs = append(txs, wire.OutsideTx{Hash: hash, Nonce: order.Nonce(hash[0]) + order.Nonce(hash[1])<<8, Call: order.Call{Data: make([]byte, order.MaxStem)}})
	}
	return txs, nil
}

func TestEachCallOfAnotherShardIsSightedOnceInAsFewBlocksAsTheNoncesAllow(t *testing.T) {
	const cursor = 1000
	for name, c := range map[string]struct {
		theirChain
		mostReads int
	}{
		"no call":                       {theirChain{}, 0},
		"its last calls":                {theirChain{calls: map[uint64]int{2: 3, 5: 1}}, chain.MaxBlocks},
		"a late call":                   {theirChain{calls: map[uint64]int{2: 3, 990: 1}}, 5 * chain.MaxBlocks},
		"calls far apart":               {theirChain{calls: map[uint64]int{300: 1, 301: 1, 700: 1}}, cursor / 4},
		"a late call, and no old state": {theirChain{calls: map[uint64]int{930: 1}, prunedBelow: cursor - 128}, 5 * chain.MaxBlocks},
		"an old call, and no old state": {theirChain{calls: map[uint64]int{500: 1, 999: 1}, prunedBelow: cursor - 128}, cursor + 2*chain.MaxBlocks},
		"more than a cover":             {theirChain{calls: map[uint64]int{2: 2500}}, 4 * chain.MaxBlocks},
		"nonces cannot be read":         {theirChain{calls: map[uint64]int{2: 3}, stateless: true}, cursor},
	} {
		gap := wire.Uncovered{ChainID: 1, From: 1, Signers: []common.Address{theirLane.Signer}, Next: []order.Slot{{Lane: theirLane}}}
		var nonces []order.Nonce
		for gap.From <= cursor {
			cover := c.read(t.Context(), &c.theirChain, gap, theirBlock(cursor))
			if cover == nil || cover.Msgsize() > 2*maxCoverBytes {
				t.Fatalf("%s: it gets nowhere from block %d", name, gap.From)
			}
			for _, tx := range cover.Txs {
				nonces = append(nonces, tx.Slot.Nonce)
			}
			gap.From, gap.Next = cover.Through.Number+1, cover.Next
		}
		if want := c.nonceAfter(cursor); len(nonces) != want || len(slices.Compact(nonces)) != want || c.reads > c.mostReads {
			t.Errorf("%s: it sights %d of %d calls, in %d blocks", name, len(nonces), want, c.reads)
		}
	}
}

// readAll returns how many round trips it takes to account for some blocks.
func (c *theirChain) readAll(t *testing.T, blocks uint64) int {
	gap := wire.Uncovered{ChainID: 1, From: 1, Signers: []common.Address{theirLane.Signer}, Next: []order.Slot{{Lane: theirLane}}}
	for gap.From <= blocks {
		cover := c.read(t.Context(), c, gap, theirBlock(blocks))
		gap.From, gap.Next = cover.Through.Number+1, cover.Next
	}
	return c.trips
}

// A round trip may take as long as a block does, and orders wait for all that is unread.
func TestBlocksThatEachHaveACallAreReadInFewRoundTrips(t *testing.T) {
	c := theirChain{calls: map[uint64]int{}}
	for number := range uint64(chain.MaxBlocks) {
		c.calls[1+number] = 1
	}
	if trips := c.readAll(t, chain.MaxBlocks); trips > 3 {
		t.Errorf("it takes %d", trips)
	}
}

func TestOneCallAtTheEndOfALongOutageIsFoundWithoutReadingAllOfIt(t *testing.T) {
	c := theirChain{calls: map[uint64]int{9990: 1}, prunedBelow: 10_000 - 128}
	if c.readAll(t, 10_000); c.reads > 100 {
		t.Errorf("orders wait while %d blocks are read", c.reads)
	}
}

// The quota refuses the first runs, so that all the others are read in vain.
func TestBehindAQuotaMostBlocksAreNotReadAgainAndAgain(t *testing.T) {
	c := theirChain{stateless: true, quota: 6}
	if c.readAll(t, 10_000); c.reads > 20_000 {
		t.Errorf("it reads %d", c.reads)
	}
}

// The nonces say that there is a call, and no node has the state that would say in which block.
func TestOpenBug105OneCallInTheMiddleOfALongOutageIsFoundWithoutReadingUpToIt(t *testing.T) {
	knownbug.Expect(t, 105, `orders wait while \d+ blocks are read`)
	c := theirChain{calls: map[uint64]int{5000: 1}, prunedBelow: 10_000 - 128}
	if c.readAll(t, 10_000); c.reads > 1000 {
		t.Errorf("orders wait while %d blocks are read", c.reads)
	}
}
