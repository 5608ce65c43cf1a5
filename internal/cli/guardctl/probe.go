package guardctl

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// Lists reports whether one of the cluster's keys is a keeper.
func (in *Inspection) Lists(key common.Address) bool {
	return in.isGuard && !slices.Contains(in.Unlisted, key)
}

// tryRefund has the guard return one wei to a keeper that has code. A state override gives it the funds, since it may have none yet.
func (in *Inspection) tryRefund(ctx context.Context, node *ethclient.Client, guard, keeper common.Address) error {
	if code, err := node.CodeAt(ctx, keeper, nil); err != nil || len(code) == 0 {
		return err
	}
	call := map[string]any{
		"from": keeper, "to": guard, "value": "0x1", "gas": hexutil.Uint64(contracts.LeastProbeGas), "data": hexutil.Bytes(contracts.Probe(contracts.LeastProbeGas)),
	}
	funds := map[common.Address]any{keeper: map[string]any{"balance": (*hexutil.Big)(big.NewInt(params.Ether))}}
	err := node.Client().CallContext(ctx, new(hexutil.Bytes), "eth_call", call, "latest", funds)
	if data, reverted := ethclient.RevertErrorData(err); reverted && contracts.RefundFailed(string(data)) {
		in.fault("%s", chain.RefusesRefund(keeper))
		return nil
	}
	return err
}

// TryGas reports whether an endpoint gives a simulation the gas that the checks of guarded orders need. No error repeats the URL.
func TryGas(ctx context.Context, url string, rules *policy.Rules, keeper common.Address) (needs uint64, given bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, inspectLimit)
	defer cancel()
	node, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return 0, false, errors.New(WithoutURL(err))
	}
	defer node.Close()
	var head struct{ GasLimit hexutil.Uint64 } // Not every chain's header is Ethereum's.
	if err := node.Client().CallContext(ctx, &head, "eth_getBlockByNumber", "latest", false); err != nil {
		return 0, false, errors.New(WithoutURL(err))
	}
	needs = rules.NeedsCap(uint64(head.GasLimit))
	returned, err := node.CallContract(ctx, ethereum.CallMsg{From: keeper, To: &rules.Guard, Gas: needs, Data: contracts.Probe(needs)}, nil)
	if err != nil {
		return needs, false, errors.New(WithoutURL(err))
	}
	return needs, contracts.ProbeOutcome(returned) == contracts.NoCode, nil
}
