package sim

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These stand in for chain.Client's reads. Each runs on the chain's side of a call, and gives
// false, or unknown answers, where the real one would fail or wait.

func (r *rpcClient) serveRead(at order.BlockRef, queries []chain.Query) []chain.Answer {
	return r.chain.read(at, queries)
}

func (r *rpcClient) serveConfirm(at order.BlockRef, queries []chain.Query) []chain.Answer {
	answers := r.chain.read(at, queries)
	for i := range answers {
		answers[i].Agreed = answers[i].Status != chain.Unknown
	}
	return answers
}

func (r *rpcClient) serveBlocksSoFar(from uint64, count int, signers map[common.Address]bool) (blocks []wire.Block, agreed int, ok bool) {
	blocks, ok = r.chain.blocksFrom(r.head, from, count, signers)
	return blocks, len(blocks), ok
}

func (r *rpcClient) serveConfirmBlocks(from uint64, count int, signers map[common.Address]bool) ([]wire.Block, bool) {
	return r.chain.blocksFrom(r.head, from, count, signers)
}

func (r *rpcClient) serveFinalized() (order.BlockRef, bool) {
	n := r.chain.anyNode()
	if r.chain.FinalByDepth {
		return n.head.ancestor(n.head.Number - min(n.head.Number, r.chain.Confirmations)).BlockRef, true
	}
	return n.final.BlockRef, true
}

func (r *rpcClient) serveNonces(signers []common.Address) ([]chain.Nonces, bool) {
	return r.chain.nonces(signers), true
}

func (r *rpcClient) serveStrangers(_ order.BlockRef, hashes []common.Hash) (strangers []wire.Stranger, ok bool) {
	for _, hash := range hashes {
		tx := r.chain.transactions[hash]
		strangers = append(strangers, wire.Stranger{Hash: hash, Nonce: tx.nonce, Call: tx.call})
	}
	return strangers, true
}
