package ethrpc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// minShared is the size of block from which its signers' nonces cost little beside its receipts.
	minShared = 512
	// ownPatience leaves time to read the block whole instead.
	ownPatience = 5 * time.Second
)

// AttemptLookup returns the hashes of the attempts in each lane's unmined slots below the one given. It may leave any out.
type AttemptLookup func(ctx context.Context, below []order.Slot) ([]common.Hash, error)

var errUnaccounted = errors.New("the journal's attempts do not account for the nonces that the block used")

// ownReceipts reads only the receipts of the journal's attempts, so that shards do not each read all
// the others'. The signers' nonces before and after the block prove that none is missing.
func (s scanner) ownReceipts(ctx context.Context, o outline) (scan, error) {
	ctx, cancel := context.WithTimeout(ctx, ownPatience)
	defer cancel()
	next, used, err := s.usedNonces(ctx, o)
	if err != nil {
		return scan{}, err
	}
	attempts, err := s.journal(ctx, next)
	if err != nil {
		return scan{}, err
	}
	ours := make(map[common.Hash]bool, len(attempts))
	for _, hash := range attempts {
		ours[hash] = true
	}
	hashes := slices.DeleteFunc(slices.Clone(o.hashes), func(hash common.Hash) bool { return !ours[hash] })
	own, err := s.complete(ctx, s.newScan(o.Hash, hashes))
	if err != nil {
		return scan{}, err
	}
	found := map[common.Address]order.Nonce{}
	for i := range own.receipts {
		found[own.receipts[i].Signer]++
	}
	if !maps.Equal(found, used) {
		return scan{}, errUnaccounted
	}
	return own, nil
}

// usedNonces returns each signer's first slot after a block, and how many nonces the block used of each
// that has any. Asked for the parent's state, a node that is still adding the block may answer from it.
// That would hide our receipts, and orders whose calls have run would fail as nonce_taken. So only an
// endpoint that has the block is asked, and the parent's nonces do not narrow the slots.
func (s scanner) usedNonces(ctx context.Context, o outline) (next []order.Slot, used map[common.Address]order.Nonce, err error) {
	s.mu.Lock()
	has := s.e.has(o.BlockRef)
	s.mu.Unlock()
	if !has {
		return nil, nil, chain.ErrNotFound
	}
	signers := slices.Collect(maps.Keys(s.signers))
	nonces := make([]order.Nonce, 2*len(signers))
	err = s.exchange(ctx, s.e, batch{
		size: len(nonces),
		write: func(r *request, i int) {
			r.query(&chain.Query{Kind: chain.Nonce, From: signers[i/2]}, [...]order.BlockRef{o.BlockRef, {Hash: o.parent}}[i%2], false)
		},
		read: decoding(func(d *decoder, i int, result *fastjson.Value) { nonces[i] = order.Nonce(d.uint64(result)) }),
	})
	if err != nil {
		return nil, nil, err
	}
	used = map[common.Address]order.Nonce{}
	for i, signer := range signers {
		after, before := nonces[2*i], nonces[2*i+1]
		next = append(next, order.Slot{Lane: order.LaneID{ChainID: s.profile().ID, Signer: signer}, Nonce: after})
		if after != before {
			used[signer] = after - before
		}
	}
	return next, used, nil
}
