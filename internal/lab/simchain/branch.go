package simchain

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

// branch builds consecutive blocks that nobody sees until finish. One that is abandoned leaves no trace.
type branch struct {
	m      *miner
	tip    history.Header
	state  *evm.State
	sealed []archive.Sealed

	// The block being built.
	block    *history.Block
	terms    pool.Terms
	env      evm.Env
	crowdGas uint64

	mined    []*pool.Tx
	repooled []*pool.Tx
}

func (m *miner) extend() *branch {
	head := m.blocks.Head(0)
	return m.branchFrom(head.Header, head.State())
}

func (m *miner) branchFrom(tip history.Header, state *evm.State) *branch {
	return &branch{m: m, tip: tip, state: state}
}

func (b *branch) begin(terms pool.Terms) {
	b.terms, b.crowdGas = terms, 0
	b.block = &history.Block{Header: history.Header{
		Number: terms.Number, Parent: b.tip.Hash, BaseFee: terms.BaseFee, TipFloor: terms.TipFloor, GasLimit: terms.GasLimit,
	}}
	b.env = evm.Env{
		Number: terms.Number, Seconds: uint64(max(time.Now().UnixNano(), b.tip.Time) / int64(time.Second)),
		GasLimit: b.m.cfg.headerGas(terms.GasLimit), BaseFee: terms.BaseFee, ExtraGas: terms.ExtraGas, Random: b.tip.Hash, HashOf: b.hashOf,
	}
	b.m.machine.Begin(b.state, b.env)
}

func (b *branch) hashOf(number uint64) common.Hash {
	for _, sealed := range b.sealed {
		if sealed.Block.Number == number {
			return sealed.Block.Hash
		}
	}
	return b.m.blocks.ByNumber(number).Hash
}

// include runs a transaction in the block, or says why it cannot be there.
func (b *branch) include(tx *pool.Tx) error {
	switch {
	case !tx.Pays(b.terms):
		return txpool.ErrUnderpriced
	case b.roomFor(tx) > b.block.GasLimit-min(b.block.GasUsed, b.block.GasLimit):
		return core.ErrGasLimitReached
	case tx.Protected && b.dropIfItReverts(tx):
		return errWouldRevert
	}
	msg := tx.Message(b.terms)
	result, logs, err := b.m.machine.Apply(msg)
	if err != nil {
		return err
	}
	if fee := b.m.cfg.L1FeePerByte * uint64(len(tx.Raw)); fee > 0 {
		b.m.machine.Charge(tx.From, fee)
	}
	b.block.GasUsed += result.UsedGas
	b.block.Txs = append(b.block.Txs, history.Receipt{
		Tx: tx.Tx, Succeeded: !result.Failed(), Outside: tx.Outside, GasUsed: result.UsedGas, Price: msg.GasPrice.Uint64(), Logs: logs,
	})
	b.mined, tx.Protected = append(b.mined, tx), false
	return nil
}

func (b *branch) seal() error {
	b.block.Writes, b.block.Codes = b.m.machine.Changes()
	b.state = b.state.Commit(b.block.Writes, b.block.Codes)
	err := archive.Seal(b.block, b.m.cfg.ChainID, b.env)
	b.tip, b.sealed = b.block.Header, append(b.sealed, archive.Sealed{Block: b.block, State: b.state, Seconds: b.env.Seconds})
	return err
}

// finish seals the last block, writes the branch, and makes it canonical.
func (b *branch) finish() error {
	m := b.m
	if err := b.seal(); err != nil {
		return err
	}
	// A send is flushed after the pool takes it, so the witness may not yet have all that the block has.
	if err := m.fatal(m.witness.Flush()); err != nil {
		return err
	}
	refs, err := m.blocks.Write(b.sealed, m.cfg.Fsync)
	if m.fatal(err) != nil {
		return err
	}
	delete(m.edits, b.tip.Number-m.cfg.StateBlocks)
	return m.movePool(func() { m.blocks.Publish(refs) }, b.mined, b.repooled)
}
