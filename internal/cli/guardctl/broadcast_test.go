package guardctl_test

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptest"
	"slices"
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

const nextNonce, fairFee, neededGas = 5, 100, 60_000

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
	lowFees
	highFees
	lowGas
	highGas
	noTipMethod
	// far is sound, and takes 3 s over its draft. silent never finishes one.
	far
	silent
	// keepsCheap acknowledges a transaction that pays too little, and never mines it.
	keepsCheap
)

// endpoint is one view of a chain that mines, at once, whatever has the next nonce, enough fees, and gas near the right amount.
type endpoint struct {
	number int
	fault  fault
	mined  *sync.Map
	ended  <-chan struct{}
}

func (endpoint) ChainId() hexutil.Uint64                          { return 1 } //nolint:revive // It names the RPC method.
func (endpoint) GetBalance(common.Address, string) hexutil.Uint64 { return 1e18 }

func (e endpoint) MaxPriorityFeePerGas() (hexutil.Uint64, error) {
	if e.fault == noTipMethod {
		return 0, errors.New("no such method")
	}
	return e.GasPrice(), nil
}

func (e endpoint) GasPrice() hexutil.Uint64 {
	return cmp.Or(map[fault]hexutil.Uint64{lowFees: 1, highFees: 1000 * fairFee}[e.fault], fairFee)
}

func (e endpoint) EstimateGas(map[string]any) hexutil.Uint64 {
	switch e.fault { //nolint:exhaustive // The bad ones answer first.
	case sound:
		time.Sleep(50 * time.Millisecond)
	case far:
		time.Sleep(3 * time.Second)
	case silent:
		<-e.ended
	}
	return cmp.Or(map[fault]hexutil.Uint64{lowGas: neededGas / 2, highGas: 1000 * neededGas}[e.fault], neededGas+hexutil.Uint64(e.number))
}

func (e endpoint) GetTransactionCount(common.Address, string) hexutil.Uint64 {
	return hexutil.Uint64(nextNonce + map[fault]int{behind: -1, inventsNonce: 1}[e.fault])
}

func (e endpoint) SendRawTransaction(raw hexutil.Bytes) error {
	var tx types.Transaction
	switch err := tx.UnmarshalBinary(raw); {
	case err != nil || e.fault == refusesSends:
		return errors.New("refused")
	case tx.GasTipCap().Uint64() < fairFee && e.fault == keepsCheap:
	case tx.GasTipCap().Uint64() < fairFee || tx.GasFeeCap().Uint64() < 2*fairFee || tx.Gas() < neededGas || tx.Gas() > 2*neededGas:
		return errors.New("wrong fees or gas")
	case e.fault == hangsOnSends:
		<-e.ended
	case e.fault != losesSends && tx.Nonce() == nextNonce:
		e.mined.Store(tx.Hash(), tx.GasTipCap().Uint64())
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
		"one refuses sends":              {[]fault{refusesSends, sound, sound}, 0, 1},
		"only one takes sends":           {[]fault{losesSends, hangsOnSends, sound}, 0, 1},
		"a send of two hangs":            {[]fault{hangsOnSends, sound}, 0, 1},
		"one is behind":                  {[]fault{behind, sound, sound}, 0, 1},
		"one invents a nonce":            {[]fault{inventsNonce, sound, sound}, 0, 1},
		"one invents a revert":           {[]fault{showsReverts, sound, sound}, 0, 1},
		"one's fees are low":             {[]fault{lowFees, sound, sound}, 0, 1},
		"one's fees are high":            {[]fault{highFees, sound, sound}, 0, 1},
		"the near one's fees are low":    {[]fault{lowFees, far, far}, 0, 1},
		"the near one's fees are high":   {[]fault{highFees, far, far}, 0, 1},
		"the near one is behind":         {[]fault{behind, far, far}, 0, 1},
		"one of three is far":            {[]fault{inventsNonce, sound, far}, 0, 1},
		"one never finishes a draft":     {[]fault{silent, sound, sound}, 0, 1},
		"one's gas is low":               {[]fault{lowGas, sound, sound}, 0, 1},
		"one's gas is high":              {[]fault{highGas, sound, sound}, 0, 1},
		"one of two has low fees":        {[]fault{lowFees, sound}, 0, 1},
		"one of two has high fees":       {[]fault{highFees, sound}, 0, 1},
		"so it has, and a third is down": {[]fault{highFees, down, sound}, 0, 1},
		"one of two has high gas":        {[]fault{highGas, sound}, 0, 1},
		"one of two has low gas":         {[]fault{lowGas, sound}, 0, 1},
		"a pool keeps the low fees":      {[]fault{lowFees, keepsCheap}, 0, 1},
		"none suggests a tip":            {[]fault{noTipMethod, noTipMethod}, 0, 1},
		"two disagree":                   {[]fault{showsReverts, sound}, 2, 1},
		"one of two is down":             {[]fault{down, sound}, 2, 1},
		"no send is acknowledged":        {[]fault{refusesSends, hangsOnSends}, 2, 0},
		"two show a revert":              {[]fault{showsReverts, showsReverts}, 1, 1},
		"all are down":                   {[]fault{down, down}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mined sync.Map
			var urls []string
			for number, fault := range c.faults {
				node := rpc.NewServer()
				if fault != down {
					if err := node.RegisterName("eth", endpoint{number, fault, &mined, t.Context().Done()}); err != nil {
						t.Fatal(err)
					}
				}
				server := httptest.NewServer(node)
				t.Cleanup(server.Close)
				urls = append(urls, server.URL)
			}
			key, _ := crypto.GenerateKey()
			timeout := 5 * time.Second
			if slices.Contains(c.faults, far) {
				timeout = 20 * time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := guardctl.Request{ChainID: 1, Key: key}.Broadcast(ctx, urls)
			count := 0
			for _, tip := range mined.Range {
				if count++; tip != uint64(fairFee) {
					t.Errorf("it has tipped %d, where %d would do", tip, fairFee)
				}
			}
			if status := cli.ExitStatus(err); status != c.status || count != c.mined {
				t.Errorf("%d mined and status %d, want %d and %d: %v", count, status, c.mined, c.status, err)
			}
		})
	}
}
