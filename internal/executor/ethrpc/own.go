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

// Shards is what the follower of one shard knows of a cluster that has several.
type Shards struct {
	// Of gives the shard of each key of the others.
	Of map[common.Address]int
	// Journal may be given where a large block is likely to hold only Kestrel's transactions.
	Journal AttemptLookup
}

// AttemptLookup returns the hashes of the attempts in each lane's unmined slots below the one given. It may leave any out.
type AttemptLookup func(ctx context.Context, below []order.Slot) ([]common.Hash, error)

var (
	errUnaccounted = errors.New("the journal's attempts do not account for the nonces that the block used")
	errOutsiders   = errors.New("the block has transactions of others, whose receipts hold their tips")
)

// ownReceipts reads only the receipts of the journal's attempts, so that shards do not each read all
// the others'. The signers' nonces before and after the block prove that none is missing, and those of
// the other shards' keys that the rest of its gas is theirs.
func (s scanner) ownReceipts(ctx context.Context, o outline) (scan, error) {
	ctx, cancel := context.WithTimeout(ctx, ownPatience)
	defer cancel()
	next, used, err := s.usedNonces(ctx, o)
	if err != nil {
		return scan{}, err
	}
	var elsewhere []chain.Payment
	outside := len(o.hashes)
	for key, count := range used {
		outside -= int(count)
		if !s.signers[key] {
			elsewhere = append(elsewhere, chain.Payment{From: key})
			delete(used, key)
		}
	}
	if outside > 0 {
		return scan{}, errOutsiders
	}
	attempts, err := s.shards.Journal(ctx, next)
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
	found, rest := map[common.Address]order.Nonce{}, o.GasUsed
	for _, paid := range own.payments {
		found[paid.From]++
		rest -= min(rest, paid.Gas)
	}
	if !maps.Equal(found, used) {
		return scan{}, errUnaccounted
	}
	if len(elsewhere) > 0 {
		elsewhere[0].Gas = rest // Only their sum counts.
	}
	own.payments = append(own.payments, elsewhere...)
	return own, nil
}

// usedNonces returns each signer's first slot after a block, and how many nonces the block used of each
// shard's keys that have any. Asked for the parent's state, a node that is still adding the block may answer from it.
// That would hide our receipts, and orders whose calls have run would fail as nonce_taken. So only an
// endpoint that has the block is asked, and the parent's nonces do not narrow the slots.
func (s scanner) usedNonces(ctx context.Context, o outline) (next []order.Slot, used map[common.Address]order.Nonce, err error) {
	s.mu.Lock()
	has := s.e.Has(o.BlockRef)
	s.mu.Unlock()
	if !has {
		return nil, nil, chain.ErrNotFound
	}
	signers := slices.AppendSeq(slices.Collect(maps.Keys(s.signers)), maps.Keys(s.shards.Of))
	nonces := make([]order.Nonce, 2*len(signers))
	err = s.exchange(ctx, s.e, batch{
		size: len(nonces),
		write: func(r *request, i int) {
			r.query(&chain.Query{Kind: chain.Nonce, From: signers[i/2]}, [...]order.BlockRef{o.BlockRef, {Hash: o.Parent}}[i%2], dialect{})
		},
		read: decoding(func(d *decoder, i int, result *fastjson.Value) { nonces[i] = order.Nonce(d.uint64(result)) }),
	})
	if err != nil {
		return nil, nil, err
	}
	used = map[common.Address]order.Nonce{}
	for i, signer := range signers {
		after, before := nonces[2*i], nonces[2*i+1]
		if i < len(s.signers) {
			next = append(next, order.Slot{Lane: order.LaneID{ChainID: s.profile().ID, Signer: signer}, Nonce: after})
		}
		if after != before {
			used[signer] = after - before
		}
	}
	return next, used, nil
}
