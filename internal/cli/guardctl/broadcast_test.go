package guardctl_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
)

const nextNonce = 5

type fault int

const (
	sound fault = iota
	down
	refusesSends
	losesSends
	hangsOnSends
	behind
	inventsNonce
	showsReverts
)

// endpoint is one view of a chain that mines, at once, whatever has the next nonce.
type endpoint struct {
	fault fault
	mined *sync.Map
	ended <-chan struct{}
}

func (endpoint) ChainId() hexutil.Uint64                          { return 1 } //nolint:revive // It names the RPC method.
func (endpoint) GasPrice() hexutil.Uint64                         { return 1 }
func (endpoint) MaxPriorityFeePerGas() hexutil.Uint64             { return 1 }
func (endpoint) GetBalance(common.Address, string) hexutil.Uint64 { return 1e18 }
func (e endpoint) EstimateGas(map[string]any) hexutil.Uint64      { return 60_000 + hexutil.Uint64(e.fault) }

func (e endpoint) GetTransactionCount(common.Address, string) hexutil.Uint64 {
	return hexutil.Uint64(nextNonce + map[fault]int{behind: -1, inventsNonce: 1}[e.fault])
}

func (e endpoint) SendRawTransaction(raw hexutil.Bytes) error {
	var tx types.Transaction
	switch err := tx.UnmarshalBinary(raw); {
	case err != nil || e.fault == refusesSends:
		return errors.New("refused")
	case e.fault == hangsOnSends:
		<-e.ended
	case e.fault != losesSends && tx.Nonce() == nextNonce:
		e.mined.Store(tx.Hash(), true)
	}
	return nil
}

func (e endpoint) GetTransactionReceipt(hash common.Hash) any {
	if _, mined := e.mined.Load(hash); !mined || e.fault == behind {
		return nil
	}
	receipt := &types.Receipt{TxHash: hash, Logs: []*types.Log{}}
	if e.fault != showsReverts {
		receipt.Status = types.ReceiptStatusSuccessful
	}
	return receipt
}

func TestOneBadEndpointNeitherStopsATransactionNorDecidesItsOutcome(t *testing.T) {
	for name, c := range map[string]struct {
		faults        []fault
		status, mined int
	}{
		"one refuses sends":       {[]fault{refusesSends, sound, sound}, 0, 1},
		"only one takes sends":    {[]fault{losesSends, hangsOnSends, sound}, 0, 1},
		"a send of two hangs":     {[]fault{hangsOnSends, sound}, 0, 1},
		"one is behind":           {[]fault{behind, sound, sound}, 0, 1},
		"one invents a nonce":     {[]fault{inventsNonce, sound, sound}, 0, 1},
		"one invents a revert":    {[]fault{showsReverts, sound, sound}, 0, 1},
		"two disagree":            {[]fault{showsReverts, sound}, 2, 1},
		"one of two is down":      {[]fault{down, sound}, 2, 1},
		"no send is acknowledged": {[]fault{refusesSends, hangsOnSends}, 2, 0},
		"two show a revert":       {[]fault{showsReverts, showsReverts}, 1, 1},
		"all are down":            {[]fault{down, down}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mined sync.Map
			var urls []string
			for _, fault := range c.faults {
				node := rpc.NewServer()
				if fault != down {
					if err := node.RegisterName("eth", endpoint{fault, &mined, t.Context().Done()}); err != nil {
						t.Fatal(err)
					}
				}
				server := httptest.NewServer(node)
				t.Cleanup(server.Close)
				urls = append(urls, server.URL)
			}
			key, _ := crypto.GenerateKey()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := guardctl.Request{ChainID: 1, Key: key}.Broadcast(ctx, urls)
			count := 0
			for range mined.Range {
				count++
			}
			if status := cli.ExitStatus(err); status != c.status || count != c.mined {
				t.Errorf("%d mined and status %d, want %d and %d: %v", count, status, c.mined, c.status, err)
			}
		})
	}
}
