package simchain

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

// callGasCap is geth's limit on the gas of an eth_call.
const callGasCap = 50_000_000

func (x *exchange) gasCap() uint64 { return cmp.Or(x.fault.GasCap, callGasCap) }

var (
	errNoHeader        = errors.New("header not found")
	errNoHeaderForHash = errors.New("header for hash not found")
	errNotCanonical    = errors.New("hash is not currently canonical")
)

// head is the newest block that this request can see.
func (x *exchange) head() *archive.Ref { return x.blocks.Head(x.lag) }

// behind is the block that trails this request's head by depth, or trailed it when finality stuck.
func (x *exchange) behind(depth uint64) *archive.Ref {
	if at := x.fault.onset.number; x.fault.FinalStuck {
		return x.blocks.ByNumber(at - min(at, x.lag+depth))
	}
	return x.blocks.Head(x.lag + depth)
}

// find returns the block that id names, or nil if this request cannot see it.
func (x *exchange) find(id ethjson.BlockID) (*archive.Ref, error) {
	var ref *archive.Ref
	switch {
	case id.ByHash:
		ref = x.byHash(id.Hash)
	case id.Number >= 0:
		ref = x.blocks.ByNumber(uint64(id.Number))
	case id.Number == rpc.EarliestBlockNumber:
		return x.blocks.ByNumber(0), nil
	case id.Number == rpc.FinalizedBlockNumber && x.fault.Lie != LieFinal:
		return x.behind(x.cfg.FinalityDepth), nil
	case id.Number == rpc.SafeBlockNumber:
		return x.behind(x.cfg.FinalityDepth / 2), nil
	default:
		return x.head(), nil
	}
	if ref == nil || x.lag > 0 && ref.Number > x.head().Number {
		return nil, nil
	}
	if id.RequireCanonical && !x.blocks.Canonical(ref) {
		return nil, errNotCanonical
	}
	return ref, nil
}

// state returns the block that argument i names and the state after it, unless any argument so far was wrong.
func (x *exchange) state(p *ethjson.Params, i int) (*archive.Ref, *evm.State, error) {
	id := p.Block(i)
	if err := p.Err(); err != nil {
		return nil, nil, err
	}
	ref, err := x.find(id)
	switch {
	case err != nil:
		return nil, nil, err
	case ref == nil && id.ByHash:
		return nil, nil, errNoHeaderForHash
	case ref == nil:
		return nil, nil, errNoHeader
	}
	state := ref.State()
	if x.fault.forked(ref.Number) {
		state = x.fault.onset.state
	}
	if kept := x.fault.StateBlocks; state == nil || kept > 0 && ref.Number+kept <= x.head().Number {
		return nil, nil, fmt.Errorf("historical state %x is not available", ref.Hash)
	}
	return ref, state, nil
}

func (x *exchange) getBalance(p *ethjson.Params, out []byte) ([]byte, error) {
	address := p.Address(0)
	_, state, err := x.state(p, 1)
	if err != nil {
		return nil, err
	}
	balance := state.Balance(address)
	return append(append(append(out, '"'), balance.Hex()...), '"'), nil
}

func (x *exchange) getCode(p *ethjson.Params, out []byte) ([]byte, error) {
	address := p.Address(0)
	_, state, err := x.state(p, 1)
	if err != nil {
		return nil, err
	}
	return ethjson.AppendData(out, state.Code(address)), nil
}

func (x *exchange) getStorageAt(p *ethjson.Params, out []byte) ([]byte, error) {
	address, slot := p.Address(0), p.Word(1)
	_, state, err := x.state(p, 2)
	if err != nil {
		return nil, err
	}
	return ethjson.AppendData(out, state.Storage(address, slot).Bytes()), nil
}

func (x *exchange) getTransactionCount(p *ethjson.Params, out []byte) ([]byte, error) {
	address := p.Address(0)
	_, state, err := x.state(p, 1)
	if err != nil {
		return nil, err
	}
	nonce := state.Nonce(address)
	if p.Block(1).Number == rpc.PendingBlockNumber && x.poolView() != 0 {
		x.mu.Lock()
		// A separate pool that is blocks behind has a gap where the hidden blocks' transactions should be.
		if !x.fault.SeparatePool || nonce == x.blocks.Head(0).State().Nonce(address) {
			nonce = x.pool.PendingNonce(address, x.poolView())
		}
		x.mu.Unlock()
	}
	return ethjson.AppendQuantity(out, nonce), nil
}

// poolView is the set of endpoints whose transactions this request can see.
func (x *exchange) poolView() uint64 {
	switch {
	case x.cfg.Pool.Private || x.isRelay() || x.fault.Dialect == DialectNoPending:
		return 0
	case x.fault.SeparatePool:
		return x.bit
	}
	return pool.Everywhere &^ x.cfg.relayBits()
}

// beginCall reads the arguments of eth_call or eth_estimateGas. block may replace the number, the time and the base fee.
// The caller retires the machine.
func (x *exchange) beginCall(p *ethjson.Params, block ethjson.SimulatedBlock) (*evm.Machine, *core.Message, error) {
	message := p.Message(0, x.cfg.ChainID)
	ref, state, err := x.state(p, 1)
	if err != nil {
		return nil, nil, err
	}
	machine, baseFee := x.machines.Get().(*evm.Machine), uint64(*cmp.Or(block.BaseFee, new(hexutil.Uint64(ref.BaseFee))))
	machine.Begin(state, evm.Env{
		Number: cmp.Or(uint64(block.Number), ref.Number), Seconds: cmp.Or(uint64(block.Time), ref.Seconds), GasLimit: x.cfg.headerGas(ref.GasLimit), BaseFee: baseFee,
		ExtraGas: x.terms.Load().ExtraGas, Random: ref.Parent, ShowsBaseFee: x.fault.Dialect == DialectBaseFee,
		HashOf: func(number uint64) common.Hash { return x.blocks.Ancestor(ref, min(number, ref.Number)) },
	})
	msg := message.Priced(baseFee)
	if x.cfg.Model != "" {
		x.checks.note(msg.Data, ref.Hash, 1)
	} else {
		x.checks.note(msg.Data, ref.Hash, roomySample)
	}
	return machine, msg, nil
}

func (x *exchange) ethCall(p *ethjson.Params, out []byte) ([]byte, error) {
	overrides, block := p.Overrides(2), p.BlockOverrides(3)
	if block.Number != 0 {
		return nil, ethjson.InvalidParams("only a block's time and base fee can be overridden")
	} else if (overrides != nil || block.Time != 0 || block.BaseFee != nil) && x.fault.Dialect == DialectNoOverrides {
		return nil, p.Expect(1, 2)
	}
	machine, msg, err := x.beginCall(p, block)
	if err != nil {
		return nil, err
	}
	defer x.retire(machine)
	msg.GasLimit = min(cmp.Or(msg.GasLimit, x.gasCap()), x.gasCap())
	if x.cfg.L1FeePerByte > 0 && msg.To != nil && *msg.To == feeOracle {
		machine.Override(feeOracle, new(feeOracleCode(x.cfg.L1FeePerByte)), nil)
	}
	if x.fault.Lie == LieContracts && !x.callsContract(p) {
		x.zeroNamedContracts(machine, msg.Data)
	}
	for address, override := range overrides {
		applyOverride(machine, address, override)
	}
	result, err := machine.Call(msg)
	switch {
	case err != nil:
		return nil, fmt.Errorf("err: %w (supplied gas %d)", err, msg.GasLimit)
	case result.Failed():
		return nil, executionError(result)
	}
	return ethjson.AppendData(out, result.ReturnData), nil
}

func applyOverride(machine *evm.Machine, address common.Address, override ethjson.Override) {
	machine.Override(address, (*[]byte)(override.Code), (*uint256.Int)(override.Balance))
	for slot, value := range override.StateDiff {
		machine.OverrideSlot(address, slot, value)
	}
}

func (x *exchange) estimateGas(p *ethjson.Params, out []byte) ([]byte, error) {
	overrides, block := p.Overrides(2), p.BlockOverrides(3)
	if overrides != nil && x.fault.Dialect == DialectNoOverrides {
		return nil, p.Expect(1, 2)
	}
	machine, msg, err := x.beginCall(p, block)
	if err != nil {
		return nil, err
	}
	defer x.retire(machine)
	gas, failed, err := machine.Estimate(msg, func() {
		for address, override := range overrides {
			applyOverride(machine, address, override)
		}
	})
	if failed != nil {
		return nil, executionError(failed)
	}
	return ethjson.AppendQuantity(out, gas), err
}

func executionError(result *core.ExecutionResult) error {
	if !errors.Is(result.Err, vm.ErrExecutionReverted) {
		return result.Err
	}
	message := result.Err.Error()
	if reason, err := abi.UnpackRevert(result.ReturnData); err == nil {
		message += ": " + reason
	}
	return &ethjson.Error{Code: ethjson.CodeReverted, Message: message, Data: hexutil.Encode(result.ReturnData)}
}
