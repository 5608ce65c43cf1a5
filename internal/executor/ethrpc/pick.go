package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Behind a quota, a block with few transactions of the cluster's is read with its senders, and only those receipts are picked.
// Two endpoints must agree on them as on any others, so one that leaves a transaction out hides nothing.

// picks is false for a reader with no signers, which may only be testing the endpoint's receipts.
func (s scanner) picks() (picks bool) {
	s.locked(func(time.Time) { picks = len(s.signers) > 0 && s.e.Budget.ChoosePicking(s.profile().BlockTime) })
	return picks
}

func (s scanner) starved() (starved bool) {
	s.locked(func(time.Time) { starved = s.e.Budget.Starved(s.profile().BlockTime) })
	return starved
}

// choosePicked marks the blocks to read so. Only the last one's bids set a price, and only if it is near the head.
// A starved follower does without them, since no order goes while it is far behind.
func (s scanner) choosePicked(outlines []outline) {
	if !s.picks() {
		return
	}
	starved := s.starved()
	s.locked(func(time.Time) {
		if starved {
			s.e.bids = chain.Sample{}
		}
		for i := range outlines {
			o := &outlines[i]
			setsPrice := i == len(outlines)-1 && o.Number+chain.MaxBlocks > s.e.Head() && !starved
			o.picked = o.size() > 0 && (!setsPrice || s.e.bids.StandsFor(o.Head, s.profile()))
		}
	})
}

func (s scanner) isOurs(sender common.Address) bool {
	_, elsewhere := s.shards.Of[sender]
	return elsewhere || s.signers[sender]
}

func (s scanner) scanOrPick(ctx context.Context, o outline) (scan, error) {
	if o.picked {
		found, few, err := s.pick(ctx, o)
		if few && err == nil || errors.Is(err, errRateLimited) {
			return found, err
		}
	}
	return s.scan(ctx, o, s.readsByHash(o))
}

// pick reads nothing more of a block that turns out to have many of ours.
func (s scanner) pick(ctx context.Context, o outline) (found scan, few bool, err error) {
	write := func(r *request) { r.method("eth_getBlockByHash").hex(o.Hash[:]).text(",true") }
	hashes, err := fetchFrom(ctx, s.Client, s.e, true, write, func(d *decoder, block *fastjson.Value) (ours []common.Hash) {
		txs := block.GetArray("transactions")
		d.require(d.ref(block) == o.BlockRef && len(txs) > 0 && (o.unlisted || len(txs) == len(o.hashes)))
		for i, tx := range txs {
			d.require(d.uint64(tx.Get("transactionIndex")) == uint64(i))
			if s.isOurs(d.address(tx.Get("from"))) {
				ours = append(ours, d.hash(tx.Get("hash")))
			}
		}
		return ours
	})
	s.locked(func(time.Time) { few = s.e.Budget.Plan.WorthPicking(len(hashes)) })
	if err == nil && few {
		found, err = s.complete(ctx, s.newScan(o.Hash, hashes))
	}
	if err != nil {
		return scan{}, few, fmt.Errorf("receipts of block %d: %w", o.Number, err)
	}
	found.receipts = slices.DeleteFunc(found.receipts, func(r wire.Receipt) bool { return !s.signers[r.Signer] })
	return found, few, s.price(ctx, &found)
}

// loadOf measures a block, and notes what it shows of how to read the next.
func (s scanner) loadOf(block chain.Head, payments []chain.Payment) *wire.Load {
	load, ours := chain.LoadOf(block, payments, s.signers, s.shards.Of), 0
	for _, paid := range payments {
		if s.isOurs(paid.From) {
			ours++
		}
	}
	s.locked(func(time.Time) {
		s.e.bids.Take(load)
		s.e.bids.Complete(load)
		s.e.Budget.Followed(ours)
	})
	return load
}
