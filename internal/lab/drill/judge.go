package drill

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// blocksPerRead keeps one answer under a node's limit on logs.
const blocksPerRead = 8

// judge holds what clients were told against the contract's logs.
func (d *drill) judge(ctx context.Context) error {
	effects := map[common.Hash][]common.Hash{}
	for _, chain := range d.Cluster.Chains {
		if err := readEffects(ctx, chain.RPC[0], effects); err != nil {
			return fmt.Errorf("reading chain %d: %w", chain.ChainID, err)
		}
	}
	d.Keys = len(d.orders)
	for _, o := range d.orders {
		ran := effects[perps.KeyHash(o.Key)]
		d.expect(len(ran) <= 1, "%s ran %d times: %v", o.Key, len(ran), ran)
		if len(ran) > 0 {
			d.Ran++
		}
		if o.mustNotRun() {
			d.Stopped++
			d.expect(len(ran) == 0, "%s was cancelled, and ran as %v", o.Key, ran)
		}
		if o.last == nil {
			continue
		}
		if o.last.AdoptedBy != "" {
			d.Adopted++
		}
		if o.last.State == client.Confirmed {
			d.expect(len(ran) > 0 && ran[0] == o.last.TxHash, "%s is confirmed as %s, and ran as %v", o.Key, o.last.TxHash, ran)
		} else {
			d.expect(len(ran) == 0, "%s failed with %+v, and ran as %v", o.Key, o.last.Failure, ran)
			d.expect(o.cancelled, "%s is sound, and failed with %+v", o.Key, o.last.Failure)
		}
	}
	return nil
}

// readEffects adds the transactions that executed each key's hash.
func readEffects(ctx context.Context, url string, effects map[common.Hash][]common.Hash) error {
	node, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return err
	}
	defer node.Close()
	head, err := node.BlockNumber(ctx)
	for from := uint64(0); err == nil && from <= head; from += blocksPerRead {
		logs, err := node.FilterLogs(ctx, ethereum.FilterQuery{
			FromBlock: new(big.Int).SetUint64(from), ToBlock: new(big.Int).SetUint64(min(from+blocksPerRead-1, head)), Addresses: []common.Address{perps.Address},
		})
		if err != nil {
			return err
		}
		for i := range logs {
			if executed, ok := perps.DecodeExecuted(logs[i].Address, logs[i].Topics, logs[i].Data); ok {
				effects[executed.KeyHash] = append(effects[executed.KeyHash], logs[i].TxHash)
			}
		}
	}
	return err
}
