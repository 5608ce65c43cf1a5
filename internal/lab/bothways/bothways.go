// Package bothways runs one small cascade of stops twice, as plain orders and through a guard, and tells what each cost.
// It is for a first look. Package bench measures.
package bothways

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"path/filepath"
	"text/tabwriter"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// Stops is the size of the cascade.
	Stops = 200

	chainID, market = 9001, 0
	stopPrice       = 2400
)

// cost is what the chain shows of one cascade.
type cost struct {
	transactions int
	gas          uint64
}

// Run keeps its two clusters under dir. It fails unless each stop trades once in each.
func Run(ctx context.Context, dir string, out io.Writer) error {
	ways := []string{"plain", "guarded"}
	costs := make([]cost, len(ways))
	group, ctx := errgroup.WithContext(ctx)
	for i, way := range ways {
		group.Go(func() (err error) {
			costs[i], err = cascade(ctx, filepath.Join(dir, way), way == "guarded")
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "  \ttrades\ttransactions\tgas for each trade") // Flush reports errors.
	for i, way := range ways {
		_, _ = fmt.Fprintf(table, "  %s\t%d\t%d\t%d\n", way, Stops, costs[i].transactions, costs[i].gas/Stops)
	}
	return table.Flush()
}

func cascade(ctx context.Context, dir string, guarded bool) (paid cost, err error) {
	cluster, err := devnet.Start(ctx, devnet.Options{
		Dir: dir, Chains: []simchain.Config{simchain.Default(chainID)},
		Layout: devnet.Layout{Stores: 1, Signers: 1, Executors: 1, Keys: 1, Allow: []common.Address{perps.VenueAddress}, Guard: guarded},
	})
	if err != nil {
		return paid, err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	info := cluster.Info()
	hashes, err := fire(ctx, info)
	if err != nil {
		return paid, err
	}
	return tally(ctx, info.Chains[0].Control, hashes)
}

func stop(n int) client.Request {
	key, trader := fmt.Sprintf("{trader-%d}stop", n), common.BigToAddress(big.NewInt(int64(1<<20+n)))
	return client.Request{
		Key: key, ChainID: chainID, To: perps.VenueAddress, GasLimit: perps.VenueGas, Data: perps.Execute(perps.KeyHash(key), trader, market, -1, 0),
		Trigger: &client.Condition{To: perps.Address, Data: perps.Price(market), Op: client.Lte, Value: client.Int(stopPrice)},
	}
}

// fire rests the stops, drops the price, and returns the transactions in which they have confirmed.
func fire(ctx context.Context, info devnet.Info) (map[common.Hash]bool, error) {
	api, err := client.New(client.Config{URLs: info.API, Token: info.Token})
	if err != nil {
		return nil, err
	}
	defer api.Close()
	stops := make([]client.Request, Stops)
	for n := range stops {
		stops[n] = stop(n)
	}
	if _, err := api.SubmitBatch(ctx, stops); err != nil {
		return nil, err
	}
	chain, err := simchain.NewControl(info.Chains[0].Control)
	if err != nil {
		return nil, err
	}
	if _, err := chain.MineOutside(ctx, simchain.Outside{To: perps.Address, Data: perps.SetPrice(market, stopPrice)}); err != nil {
		return nil, err
	}
	hashes := map[common.Hash]bool{}
	for _, stop := range stops {
		ended, err := api.Wait(ctx, stop.Key, client.Confirmed)
		if err != nil {
			return nil, err
		}
		if ended.Failure != nil {
			return nil, fmt.Errorf("%s failed: %s", stop.Key, ended.Failure.Reason)
		}
		hashes[ended.TxHash] = true
	}
	return hashes, nil
}

// tally reads the transactions' receipts.
func tally(ctx context.Context, url string, hashes map[common.Hash]bool) (paid cost, err error) {
	chain, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return paid, err
	}
	defer chain.Close()
	trades, traded := 0, map[common.Hash]bool{}
	for hash := range hashes {
		receipt, err := chain.TransactionReceipt(ctx, hash)
		if err != nil {
			return paid, err
		}
		paid.transactions++
		paid.gas += receipt.GasUsed
		for _, log := range receipt.Logs {
			if trade, ok := perps.DecodeExecuted(log.Address, log.Topics, log.Data); ok {
				trades++
				traded[trade.KeyHash] = true
			}
		}
	}
	if trades != Stops || len(traded) != Stops {
		return paid, fmt.Errorf("%d stops made %d trades, of %d keys", Stops, trades, len(traded))
	}
	return paid, nil
}
