package simchain

import (
	"cmp"
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

const (
	// outsideGas is the gas limit of a call that the chain makes in someone's name: enough to set every price.
	outsideGas = 8_000_000
	// controlEndpoint is the witness log's number for the control endpoint.
	controlEndpoint = -1
)

// opener is a transaction that waits to open the next slot's block.
type opener struct {
	Outside
	hash common.Hash
	err  error
	done chan struct{}
}

// mineOutside is sim_mineOutside. It cannot hold the miner's lock while it waits for a slot.
func (x *exchange) mineOutside(p *ethjson.Params, out []byte) ([]byte, error) {
	o := &opener{done: make(chan struct{})}
	if p.Strict(0, &o.Outside); p.Err() != nil {
		return nil, p.Err()
	}
	m := x.miner
	m.mining.Lock()
	if o.InSlot {
		m.openers = append(m.openers, o)
	} else {
		o.hash, o.err = m.mineOutside(o.Outside)
		close(o.done)
	}
	m.mining.Unlock()
	select {
	case <-o.done:
		return ethjson.AppendData(out, o.hash[:]), o.err
	case <-x.ctx.Done():
		return nil, errClosed
	}
}

// open includes the openers. What it returns tells them, once the block is served.
func (b *branch) open() (tell func()) {
	openers := b.m.openers
	b.m.openers = nil
	for _, o := range openers {
		o.hash, o.err = b.includeOutside(o.Outside)
	}
	return func() {
		for _, o := range openers {
			o.err = cmp.Or(o.err, context.Cause(b.m.ctx))
			close(o.done)
		}
	}
}

// mineOutside mines one transaction, in a block of its own.
func (m *miner) mineOutside(outside Outside) (common.Hash, error) {
	b := m.extend()
	b.begin(*m.terms.Load())
	hash, err := b.includeOutside(outside)
	if err != nil {
		return hash, err
	}
	b.steady()
	return hash, b.finish()
}

// mineEdit changes the state, in a block of its own.
func (m *miner) mineEdit(change edit) error {
	b := m.extend()
	b.begin(*m.terms.Load())
	change(m.machine)
	m.edits[b.terms.Number] = append(m.edits[b.terms.Number], change)
	b.steady()
	return b.finish()
}

func (b *branch) includeOutside(outside Outside) (common.Hash, error) {
	tx, err := b.outsideTx(outside)
	if err != nil {
		return common.Hash{}, err
	}
	tx.Outside = true
	if err := b.include(tx); err != nil {
		return common.Hash{}, err
	}
	b.m.witness.Add([]history.Arrival{{Tx: tx.Tx, At: time.Now().UnixNano(), Endpoint: controlEndpoint, Verdict: history.Outside}}, nil)
	return tx.Hash, nil
}

func (b *branch) outsideTx(outside Outside) (*pool.Tx, error) {
	if len(outside.Raw) > 0 {
		return b.m.decoder.Decode(outside.Raw, b.terms)
	}
	from, price := cmp.Or(outside.From, Faucet), func(wei uint64) *big.Int { return new(big.Int).SetUint64(wei) }
	raw, err := types.NewTx(&types.DynamicFeeTx{
		ChainID: price(b.m.cfg.ChainID), Nonce: b.m.machine.Nonce(from), To: &outside.To, Data: outside.Data,
		Gas:       min(outsideGas, b.block.GasLimit-b.block.GasUsed),
		GasTipCap: price(b.terms.TipFloor), GasFeeCap: price(2*b.terms.BaseFee + b.terms.TipFloor),
		// The sender is in the signature, so that two senders' calls never share a hash.
		V: common.Big0, R: crypto.Keccak256Hash(from[:]).Big(), S: common.Big1,
	}).MarshalBinary()
	if err != nil {
		return nil, err
	}
	return pool.Restore(raw, from)
}
