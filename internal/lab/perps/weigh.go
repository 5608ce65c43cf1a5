package perps

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// Weigh returns the gas that some calls use on a new venue, when each transaction takes further calls until it has used fill gas.
// So a fill of zero sends each alone, and any other makes bare batches: their multicall has no code, and costs nothing itself.
// extra is what the chain adds to each transaction.
func Weigh(venue common.Address, calls [][]byte, fill, extra uint64) (total uint64, err error) {
	db, err := newVenue()
	if err != nil {
		return 0, err
	}
	block := vm.BlockContext{CanTransfer: core.CanTransfer, Transfer: core.Transfer, BlockNumber: new(big.Int), Random: new(common.Hash)}
	evm := vm.NewEVM(block, db, params.MergedTestChainConfig, vm.Config{})
	rules, sender, noValue := params.MergedTestChainConfig.Rules(block.BlockNumber, true, 0), common.Address{1}, new(uint256.Int)
	var used uint64
	for i, data := range calls {
		if used == 0 {
			used = params.TxGas + extra
			db.Prepare(rules, sender, block.Coinbase, &venue, vm.ActivePrecompiles(rules), nil)
		}
		intrinsic, err := core.IntrinsicGas(data, nil, nil, sender, &venue, noValue, rules)
		if err != nil {
			return 0, err
		}
		_, left, err := evm.Call(sender, venue, data, vm.NewGasBudget(VenueGas, 0), noValue)
		if err != nil {
			return 0, fmt.Errorf("call %d: %w", i, err)
		}
		used += intrinsic - params.TxGas + VenueGas - left.ExecutionGas
		if used >= fill || i == len(calls)-1 {
			total += used - min(db.GetRefund(), used/params.RefundQuotientEIP3529)
			used = 0
			db.Finalise(rules)
		}
	}
	return total, nil
}

func newVenue() (*state.StateDB, error) {
	db, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return nil, err
	}
	accounts := Venue()
	accounts[Address] = Contract{Code(), Storage()}
	for address, c := range accounts {
		db.SetCode(address, c.Code, tracing.CodeChangeGenesis)
		for slot, value := range c.Storage {
			db.SetState(address, slot, value)
		}
	}
	db.Finalise(params.Rules{})
	return db, nil
}
