package chaos

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// ambiguous is the stated case: 2% of sends hang, and half of those never arrive.
var ambiguous = simchain.SendFaults{HangLanded: 0.01, HangLost: 0.01}

func onChain(chainID uint64, blocks bool, format string, args ...any) audit.Fault {
	return audit.Fault{Name: fmt.Sprintf("chain %d: %s", chainID, fmt.Sprintf(format, args...)), ChainID: chainID, Blocking: blocks}
}

// onEndpoint is a fault of one endpoint, or of all. If it blocks, a gap's 60 s only stand still.
func onEndpoint(chainID uint64, blocks bool, endpoint int, faults simchain.EndpointFaults) audit.Fault {
	f := onChain(chainID, blocks, "endpoint %d %s", endpoint, describe(faults))
	f.Suspends, f.Lags = true, faults.MayDelayBlocks()
	if endpoint != simchain.AllEndpoints {
		f.Endpoint = &endpoint
	}
	return f
}

func describe(faults any) string {
	text, _ := json.Marshal(faults) // Numbers and strings always encode.
	return string(text)
}

func defaultFinality(chainID uint64) uint64 { return simchain.Default(chainID).FinalityDepth }

func (t *trial) finality(chainID uint64) uint64 {
	if t.Model != "" {
		return t.configs[0].FinalityDepth
	}
	return defaultFinality(chainID)
}

func (d dice) sendFaults() simchain.SendFaults {
	return pick(d, ambiguous, ambiguous,
		simchain.SendFaults{ErrorLanded: 0.1, ErrorLost: 0.1}, simchain.SendFaults{Drop: 0.05}, simchain.SendFaults{DropKnown: 0.01},
		simchain.SendFaults{HangLanded: 0.05, HangLost: 0.05, ErrorLanded: 0.05, ErrorLost: 0.05, Drop: 0.05})
}

func (d dice) winner() simchain.Winner {
	return pick(d, simchain.WinnerPooled, simchain.WinnerFirst, simchain.WinnerLast, simchain.WinnerRandom)
}

// reorg stops short of any scenario's finality.
func (d dice) reorg(chainID uint64) simchain.Reorg {
	return simchain.Reorg{
		Depth: 1 + d.Uint64N(defaultFinality(chainID)-1), Winner: d.winner(),
		Orphans: pick(d, simchain.OrphansRemined, simchain.OrphansReordered, simchain.OrphansForgotten, simchain.OrphansMixed),
	}
}

func (t *trial) harmChain(d dice, chainID uint64) {
	chain, signer, span := t.chains[chainID], pick(d, t.info.Addresses...), d.span()
	switch d.IntN(10) {
	case 0, 1:
		reorg := d.reorg(chainID)
		// A price that moves in the new branch makes some orphaned orders revert.
		if market := load.Markets + d.Uint64N(4); d.coin() {
			reorg.First = []simchain.Outside{{To: perps.Address, Data: perps.SetPrice(market, perps.InitialPrice(market)*pick[uint64](d, 8, 12)/10)}}
		}
		t.fault(onChain(chainID, false, "reorg of %d, orphans %q, winner %q", reorg.Depth, reorg.Orphans, reorg.Winner), func() {
			t.mineFinality(chainID, true)
			t.check(second(chain.Reorg(t.ctx, reorg)))
		})
	case 2:
		hold := simchain.Hold{Sender: signer, OutbidPercent: pick[uint64](d, 0, 10, 50)}
		t.fault(onChain(chainID, true, "hold %s for %s", describe(hold), 3*span), func() {
			t.check(second(chain.Hold(t.ctx, hold)))
			t.sleep(3 * span)
			t.check(chain.Release(t.ctx, signer))
		})
	case 3:
		drop := simchain.Drop{Sender: signer, Times: 1 + d.IntN(3), StillKnown: d.coin()}
		t.fault(onChain(chainID, false, "drop %s and empty the pool", describe(drop)), func() {
			t.check(second(chain.Drop(t.ctx, drop)))
			t.sleep(span)
			t.check(second(chain.EmptyPool(t.ctx)))
		})
	case 4:
		t.fault(onChain(chainID, true, "drain %s for %s", signer, span), func() {
			balance, err := chain.SetBalance(t.ctx, signer, new(big.Int))
			if t.sleep(span); t.check(err) {
				t.check(second(chain.SetBalance(t.ctx, signer, balance)))
				t.mineFinality(chainID, false)
			}
		})
	default:
		t.standingFaults(d, chainID, span)
	}
}

// mineFinality mines enough blocks to make the head final, so that no reorg undoes it. With
// onlyIfYoung, it does so only for a chain too short for a reorg.
func (t *trial) mineFinality(chainID uint64, onlyIfYoung bool) {
	status, err := t.chains[chainID].Status(t.ctx)
	if t.check(err) && (!onlyIfYoung || status.Head < t.finality(chainID)) {
		t.check(second(t.chains[chainID].Mine(t.ctx, int(t.finality(chainID)))))
	}
}

func (t *trial) standingFaults(d dice, chainID uint64, span time.Duration) {
	ramp := simchain.Duration(span / 2)
	faults := pick(d,
		simchain.Faults{Send: d.sendFaults()},
		simchain.Faults{ReorgEvery: simchain.Duration(time.Second + span/4), Reorg: d.reorg(chainID)},
		simchain.Faults{FeeSpike: simchain.FeeSpike{BaseFeeFactor: pick(d, 10.0, 100, 400, 2000), TipFloorFactor: pick(d, 1.0, 10, 100), Ramp: ramp}},
		simchain.Faults{FeeSpike: simchain.FeeSpike{TipFloorFactor: 20, BaseFeeFactor: 1}, SuggestedFeeFactor: 0.5},
		simchain.Faults{Halt: true}, simchain.Faults{HaltInclusion: true},
		simchain.Faults{GasLimit: pick[uint64](d, perps.OrderGas-1, 20*perps.OrderGas)})
	if faults.Winner = d.winner(); d.coin() {
		faults.Send = d.sendFaults()
	}
	halts := faults.Halt || faults.HaltInclusion
	f := onChain(chainID, halts || faults.GasLimit > 0 || faults.FeeSpike.BaseFeeFactor > 1, "%s for %s", describe(faults), span)
	f.Suspends = halts
	t.fault(f, func() {
		t.mineFinality(chainID, true)
		t.check(t.chains[chainID].SetFaults(t.ctx, faults))
		t.sleep(span)
		t.check(t.chains[chainID].SetFaults(t.ctx, simchain.Faults{}))
	})
}

func (t *trial) harmEndpoints(d dice, chainID uint64) {
	endpoint, span := pick(d, 0, 1, simchain.AllEndpoints), d.span()
	if d.IntN(3) == 0 {
		t.lieAWhile(d, chainID, span)
		return
	}
	faults := pick(d,
		simchain.EndpointFaults{Down: true}, simchain.EndpointFaults{Paused: true},
		simchain.EndpointFaults{Delay: simchain.Duration(pick(d, 20*time.Millisecond, 300*time.Millisecond, time.Second))},
		simchain.EndpointFaults{RateLimit: pick(d, 20.0, 500)},
		simchain.EndpointFaults{Lag: 1 + d.Uint64N(3), LagVaries: d.coin(), SeparatePool: d.coin()},
		simchain.EndpointFaults{NullReceipts: 0.5}, simchain.EndpointFaults{Indexing: true},
		simchain.EndpointFaults{ShuffleBatches: true, PartialBatches: 0.2}, simchain.EndpointFaults{BatchLimit: 10},
		simchain.EndpointFaults{Send: d.sendFaults()}, simchain.EndpointFaults{Send: simchain.SendFaults{Drop: 1}},
		simchain.EndpointFaults{FinalStuck: true, SuggestedTip: wildTip}, simchain.Provider(10_000),
		// Kestrel signs no transaction that a chain without EIP-1559 would take.
		simchain.EndpointFaults{Dialect: pick(d, slices.DeleteFunc(slices.Clone(simchain.Dialects), isLegacy)...), BatchLimit: pick(d, 0, 10)})
	t.fault(onEndpoint(chainID, endpoint == simchain.AllEndpoints || t.mayHoldOrders(faults), endpoint, faults), func() {
		t.check(t.chains[chainID].SetEndpointFaults(t.ctx, endpoint, faults))
		t.sleep(span)
		t.check(t.chains[chainID].SetEndpointFaults(t.ctx, endpoint, simchain.EndpointFaults{}))
	})
}

func isLegacy(dialect simchain.Dialect) bool { return dialect == simchain.DialectLegacy }

// useKey spends one of a signer's nonces behind Kestrel's back.
func (t *trial) useKey(chainID uint64, signer common.Address, byDelegation bool) {
	if byDelegation {
		t.check(second(t.chains[chainID].Delegate(t.ctx, signer, common.Address{})))
	} else {
		t.check(second(t.chains[chainID].MineOutside(t.ctx, simchain.Outside{From: signer, To: simchain.Faucet})))
	}
}

func second[T any](_ T, err error) error { return err }
