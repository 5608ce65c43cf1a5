package evm

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// estimateSlack is by how much an estimate may exceed the least that works. It is geth's, so estimates are no tighter
// and no looser than a real node's.
const estimateSlack = 0.015

// Estimate returns a gas limit at which msg succeeds. If msg fails with all the gas it may have, for a reason other
// than gas, Estimate returns that result instead.
// It calls override before each run, since a run forgets what was overridden.
func (m *Machine) Estimate(msg *core.Message, override func()) (gas uint64, failed *core.ExecutionResult, err error) {
	override()
	enough, err := m.allowance(msg)
	if err != nil {
		return 0, nil, err
	}
	msg.GasLimit = enough
	result, err := m.Call(msg)
	switch {
	case errors.Is(err, core.ErrIntrinsicGas), err == nil && errors.Is(result.Err, vm.ErrOutOfGas):
		return 0, nil, fmt.Errorf("gas required exceeds allowance (%d)", enough)
	case err != nil:
		return 0, nil, fmt.Errorf("failed with %d gas: %w", enough, err)
	case result.Failed():
		return 0, result, nil
	case len(msg.Data) == 0 && result.UsedGas == params.TxGas+m.env.ExtraGas:
		return result.UsedGas, nil, nil
	}

	tooLittle := result.UsedGas - 1
	// Most calls need only what they used, a stipend, and the 64th that a nested call holds back.
	guess := min((result.MaxUsedGas+params.CallStipend)*64/63, enough)
	for float64(enough-tooLittle) >= estimateSlack*float64(enough) {
		msg.GasLimit = guess
		override()
		if result, err := m.Call(msg); err != nil || result.Failed() {
			tooLittle = guess
		} else {
			enough = guess
		}
		guess = min((tooLittle+enough)/2, 2*tooLittle)
	}
	return enough, nil, nil
}

// allowance is the most gas that msg may have and can pay for.
func (m *Machine) allowance(msg *core.Message) (uint64, error) {
	gas := m.env.GasLimit
	if msg.GasLimit >= params.TxGas {
		gas = msg.GasLimit
	}
	gas = min(gas, params.MaxTxGas)
	if msg.GasFeeCap.IsZero() {
		return gas, nil
	}
	balance := m.db.GetBalance(msg.From)
	if !balance.Gt(msg.Value) {
		return 0, core.ErrInsufficientFundsForTransfer
	}
	if affordable := new(uint256.Int).Div(balance.Sub(balance, msg.Value), msg.GasFeeCap); affordable.LtUint64(gas) {
		return affordable.Uint64(), nil
	}
	return gas, nil
}
