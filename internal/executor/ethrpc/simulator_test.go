package ethrpc

import (
	"context"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func startSimulator(t testing.TB, chainID uint64) (*running, *simchain.Control) {
	return startEndpoints(t, chainID, 2)
}

func startEndpoints(t testing.TB, chainID uint64, count int) (*running, *simchain.Control) {
	config := simchain.Default(chainID)
	config.Endpoints = slices.Repeat(config.Endpoints[:1], count)
	config.Fund = []common.Address{testSigner}
	sim := must.Get(simchain.Start(config, t.TempDir()))
	t.Cleanup(func() { _ = sim.Close() })
	c := start(t, profileOf(chainID), sim.URLs()...)
	for i := range count {
		eventually(t, "each endpoint is well", func() bool {
			head, _ := c.Current()
			return head.Number > 4 && c.isWell(i)()
		})
	}
	return c, sim.Control()
}

// favourite returns the index of the endpoint that a new signer's sends would go to.
func (r *running) favourite() (place int) {
	r.locked(func(now time.Time) {
		place = r.set.Route(common.BigToAddress(big.NewInt(now.UnixNano())), endpoint.Span{}, false, nil, now).Place
	})
	return place
}

var endpointFaults = []struct {
	name   string
	faults simchain.EndpointFaults
}{
	{"down", simchain.EndpointFaults{Down: true}},
	{"paused", simchain.EndpointFaults{Paused: true}},
	{"slow", simchain.EndpointFaults{Delay: simchain.Duration(2 * time.Second)}},
	{"rate-limited", simchain.EndpointFaults{RateLimit: 0.1}},
	{"behind", simchain.EndpointFaults{Lag: 1000}},
	{"partial", simchain.EndpointFaults{PartialBatches: 1, ShuffleBatches: true}},
}

func endpointFault(name string) simchain.EndpointFaults {
	for _, fault := range endpointFaults {
		if fault.name == name {
			return fault.faults
		}
	}
	panic(name)
}

func TestOneBadEndpointIsAvoidedUntilWell(t *testing.T) {
	for _, tc := range endpointFaults {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			c, control := startSimulator(t, 9001)
			bad := c.favourite()
			must.Do(t, control.SetEndpointFaults(t.Context(), bad, tc.faults))
			fault, _ := c.Current()
			eventually(t, "reads go on, and the endpoint is avoided", func() bool {
				head, ok := c.Current()
				if !ok || c.Check(t.Context(), head.BlockRef, nonceQueries(50), time.Second)[49].Status != chain.Answered {
					return false
				}
				return head.Number > fault.Number+4 && c.favourite() != bad && (tc.name == "slow" || !c.isWell(bad)())
			})
			eventually(t, "a send gets through", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				return c.Send(ctx, testSigner, [][]byte{signed(9001, priced(0, echo, nil))}, false).Classes[0] == chain.Acknowledged
			})
			must.Do(t, control.Heal(t.Context()))
			eventually(t, "the endpoint is well again", c.isWell(bad))
		})
	}
}

func TestHaltedChainIsNotCurrentButCanBeFollowed(t *testing.T) {
	t.Parallel()
	c, control := startSimulator(t, 9001)
	must.Do(t, control.SetFaults(t.Context(), simchain.Faults{Halt: true}))
	eventually(t, "the head expires", func() bool { _, ok := c.Current(); return !ok })
	eventually(t, "blocks are served", func() bool { _, err := c.Blocks(t.Context(), 1, 3, ours, nil); return err == nil })
	before := c.onHeads.Load()
	must.Do(t, control.Heal(t.Context()))
	eventually(t, "a head is announced", func() bool { _, ok := c.Current(); return ok && c.onHeads.Load() > before })
}

func TestAReceiptWithoutAPriceTakesItsTransactions(t *testing.T) {
	t.Parallel()
	c, control := startSimulator(t, 9001)
	c.Send(t.Context(), testSigner, [][]byte{signed(9001, priced(0, echo, nil))}, false)
	var mined wire.Block
	eventually(t, "it is mined", func() bool {
		if blocks, _ := c.Blocks(t.Context(), mined.Ref.Number+1, 1, ours, nil); len(blocks) > 0 { // An error is tried again.
			mined = blocks[0]
		}
		return len(mined.Receipts) > 0
	})
	must.Do(t, control.SetEndpointFaults(t.Context(), simchain.AllEndpoints, simchain.EndpointFaults{Dialect: simchain.DialectNoPrice}))
	eventually(t, "its fee is the same", func() bool {
		blocks, _ := c.Blocks(t.Context(), mined.Ref.Number, 1, ours, nil)
		return len(blocks) > 0 && blocks[0].Receipts[0].Fee == mined.Receipts[0].Fee
	})
}

func TestEveryReceiptIsFoundThroughFaults(t *testing.T) {
	t.Parallel()
	c, control := startSimulator(t, 9002)
	const count = 900
	var raws [][]byte
	for nonce := range uint64(count) {
		raws = append(raws, signed(9002, priced(nonce, echo, nil)))
	}
	cheap := priced(count, echo, nil)
	cheap.GasFeeCap, cheap.GasTipCap = big.NewInt(1), big.NewInt(1)
	sent := c.Send(t.Context(), testSigner, append(raws, signed(9002, cheap)), false)
	if !slices.Equal(sent.Classes, append(slices.Repeat([]chain.Class{chain.Acknowledged}, count), chain.Cheap)) || sent.Pending != count {
		t.Fatalf("%+v", sent)
	}
	must.Do(t, control.SetEndpointFaults(t.Context(), simchain.AllEndpoints,
		simchain.EndpointFaults{NullReceipts: 0.7, ShuffleBatches: true, PartialBatches: 0.2, Lag: 3, LagVaries: true}))
	found, next := 0, uint64(0)
	eventually(t, "every receipt is found, and a block is final", func() bool {
		blocks, _ := c.Blocks(t.Context(), next, 5, ours, nil) // An error is tried again.
		for _, block := range blocks {
			found, next = found+len(block.Receipts), next+1
		}
		final, _ := c.Finalized(t.Context())
		return found == count && final.Number > 0
	})
}
