package simchain

import (
	"sync"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const (
	// renderedBlocks is how many blocks keep their JSON, for when several clients follow the head.
	renderedBlocks = 4
	// receiptBytes is about the size of an order's receipt in JSON.
	receiptBytes = 1900

	indexingMessage = "transaction indexing is in progress"
)

var errIndexing = &ethjson.Error{Code: ethjson.CodeServer, Message: indexingMessage, Data: indexingMessage}

// rendering is a block's JSON, each part made when it is first asked for.
type rendering struct {
	header, withHashes, receipts func() ([]byte, error)
}

func (c *Chain) render(block *history.Block) *rendering {
	r, cached := c.rendered.Get(block.Hash)
	if cached {
		return r
	}
	r = &rendering{
		header:     sync.OnceValues(func() ([]byte, error) { return ethjson.AppendHeader(nil, block) }),
		withHashes: sync.OnceValues(func() ([]byte, error) { return ethjson.AppendBlock(nil, block, false) }),
		receipts: sync.OnceValues(func() ([]byte, error) {
			receipts, err := ethjson.NewReceipts(block, c.cfg.L1FeePerByte)
			if err != nil {
				return nil, err
			}
			return ethjson.AppendList(make([]byte, 0, receiptBytes*len(block.Txs)), len(block.Txs), receipts.Append), nil
		}),
	}
	c.rendered.Add(block.Hash, r)
	return r
}

// appendPart appends part of a rendering, or only notes its place if the reply can be written in pieces. A block's
// receipts can be 60 MB, and a collection that begins during so long a copy stops every request until it ends.
func (x *exchange) appendPart(out []byte, part func() ([]byte, error)) ([]byte, error) {
	encoded, err := part()
	if err != nil || !x.inPieces {
		return append(out, encoded...), err
	}
	x.part, x.partAt = encoded, len(out)
	return out, nil
}

// block returns the block that the first argument names, or nil, unless any argument so far was wrong.
func (x *exchange) block(p *ethjson.Params) (*history.Block, error) {
	id := p.Block(0)
	if err := p.Err(); err != nil {
		return nil, err
	}
	ref, err := x.find(id)
	if ref == nil {
		return nil, err
	}
	return x.blocks.Load(ref)
}

func (x *exchange) getHeader(p *ethjson.Params, out []byte) ([]byte, error) {
	block, err := x.block(p)
	if block == nil {
		return ethjson.AppendNull(out), err
	}
	return x.appendPart(out, x.render(block).header)
}

func (x *exchange) getBlock(p *ethjson.Params, out []byte) ([]byte, error) {
	var full bool
	p.JSON(1, &full)
	block, err := x.block(p)
	switch {
	case block == nil:
		return ethjson.AppendNull(out), err
	case full:
		return ethjson.AppendBlock(out, block, true)
	}
	return x.appendPart(out, x.render(block).withHashes)
}

func (x *exchange) getBlockReceipts(p *ethjson.Params, out []byte) ([]byte, error) {
	if x.fault.Indexing {
		return nil, errIndexing
	}
	block, err := x.block(p)
	if block == nil || x.happens(x.fault.NullReceipts) {
		return ethjson.AppendNull(out), err
	}
	return x.appendPart(out, x.render(block).receipts)
}

// minedTx finds the transaction that the first argument names, among the blocks that this request can see.
func (x *exchange) minedTx(p *ethjson.Params) (*history.Block, int, error) {
	hash := p.Hash(0)
	if err := p.Err(); err != nil {
		return nil, 0, err
	}
	if x.fault.Indexing {
		return nil, 0, errIndexing
	}
	block, index, err := x.blocks.FindTx(hash)
	if block == nil || block.Number > x.head().Number {
		return nil, 0, err
	}
	return block, index, nil
}

func (x *exchange) getTransaction(p *ethjson.Params, out []byte) ([]byte, error) {
	// The pool comes first: a transaction that is mined between the two lookups is then found by the second.
	x.mu.Lock()
	waiting := x.pool.Get(p.Hash(0), x.poolView())
	x.mu.Unlock()
	if waiting != nil {
		return ethjson.AppendTx(out, &waiting.Tx, nil, 0)
	}
	block, index, err := x.minedTx(p)
	if block == nil {
		return ethjson.AppendNull(out), err
	}
	return ethjson.AppendTx(out, &block.Txs[index].Tx, block, index)
}

func (x *exchange) getReceipt(p *ethjson.Params, out []byte) ([]byte, error) {
	block, index, err := x.minedTx(p)
	if block == nil || x.happens(x.fault.NullReceipts) {
		return ethjson.AppendNull(out), err
	}
	if !x.receipts.Serves(block) {
		if x.receipts, err = ethjson.NewReceipts(block, x.cfg.L1FeePerByte); err != nil {
			return nil, err
		}
	}
	return x.receipts.Append(out, index), nil
}
