package test_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/check"
	"github.com/kestrel-perps/kestrel/internal/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// sizer is one way to choose the gas limits of a batch. It counts its calls and its round trips.
type sizer struct {
	n            *node
	reader       *chain.Client
	head         chain.Head
	calls, trips int
	last, slot   uint64
	took         time.Duration
}

func (s *sizer) gas() check.Gas {
	return check.Gas{Head: &s.head, Most: params.MaxTxGas, SlotPrice: s.slot}
}

func (s *sizer) estimates(batch [][]byte, limit func(uint64, []byte) uint64, args ...any) (limits []uint64, err error) {
	s.trips++
	for _, data := range batch {
		var gas hexutil.Uint64
		s.calls++
		call := map[string]any{"from": bank, "to": awkward, "data": hexutil.Bytes(data)}
		if err := s.n.Client.Client().Call(&gas, "eth_estimateGas", append([]any{call}, args...)...); err != nil {
			return nil, err
		}
		limits = append(limits, limit(uint64(gas), data))
	}
	return limits, nil
}

func (s *sizer) simulated(batch [][]byte, verify bool) ([]uint64, error) {
	limits, tried := make([]uint64, len(batch)), make([]uint64, len(batch))
	for open := len(batch); open > 0; {
		var plan check.Plan
		sizing, at, places := check.Sizing{Gas: s.gas()}, map[int]int{}, map[int]int{}
		for i, data := range batch {
			if call := (order.Call{To: awkward, Data: data}); limits[i] == 0 {
				at[i] = plan.Add(chain.Query{Kind: chain.Estimate, From: bank, Call: call})
				places[i] = sizing.Add(&plan, bank, call, max(tried[i], s.last), s.head.Time+1)
			}
		}
		answers := s.reader.Read(s.n.t.Context(), s.head.BlockRef, plan.Queries)
		s.calls, s.trips = s.calls+len(answers), s.trips+1
		last := s.last
		for i := range at {
			trial := check.Trial{Data: batch[i], Estimate: answers[at[i]].Number.Uint64(), Tried: max(tried[i], last), Own: tried[i] != 0}
			if sizing.Fill(&trial, places[i], answers); trial.Ample == nil {
				return nil, fmt.Errorf("%+v", answers)
			}
			limit, sign := sizing.Limit(trial)
			if !verify {
				limit, sign = s.gas().Margin(max(trial.Estimate, trial.Ample.GasUsed), batch[i]), true
			}
			if tried[i] = limit; sign {
				limits[i], s.last, open = limit, limit, open-1
			}
		}
		if !verify {
			s.calls--
		} else if open > 0 {
			s.last = 0
		}
	}
	return limits, nil
}

var sizers = map[string]func(*sizer, [][]byte) ([]uint64, error){
	"1 old margin": func(s *sizer, batch [][]byte) ([]uint64, error) {
		return s.estimates(batch, func(gas uint64, _ []byte) uint64 { return gas + gas/4 + 40_000 }, "latest")
	},
	"2 wide margin": func(s *sizer, batch [][]byte) ([]uint64, error) {
		return s.estimates(batch, func(gas uint64, data []byte) uint64 { return s.gas().Blind(gas, data, false) }, "latest")
	},
	"3 pending": func(s *sizer, batch [][]byte) ([]uint64, error) { return s.estimates(batch, s.gas().Margin, "pending") },
	"4 overrides": func(s *sizer, batch [][]byte) ([]uint64, error) {
		next := map[string]any{"number": hexutil.Uint64(s.head.Number + 1), "time": hexutil.Uint64(s.head.Time + 1)}
		return s.estimates(batch, s.gas().Margin, "latest", map[string]any{}, next)
	},
	"5 one simulation":  func(s *sizer, batch [][]byte) ([]uint64, error) { return s.simulated(batch, false) },
	"6 two simulations": func(s *sizer, batch [][]byte) ([]uint64, error) { return s.simulated(batch, true) },
}

// TestGasOptions mines ten blocks of four calls each, with the limits that each option chooses.
func TestGasOptions(t *testing.T) {
	kinds := map[string]func(*testing.T) *node{"geth": startGeth, "amsterdam": startAmsterdam, "anvil": nodes["anvil"], "simulator": startSimulated}
	for kind, start := range kinds {
		for contract, code := range map[string][]byte{"plain": guarded(), "upkeep": upkeep(), "gated": gated()} {
			for name, size := range sizers {
				t.Run(kind+"/"+contract+"/"+name, func(t *testing.T) {
					t.Parallel()
					n := start(t)
					n.deploy(code)
					n.mine()
					profile, _, _ := chain.DefaultProfile(must.Get(n.ChainID(t.Context())).Uint64())
					s := &sizer{n: n, reader: chain.New(profile, []string{n.url}, slog.New(slog.DiscardHandler), prometheus.NewRegistry(), nil)}
					go s.reader.Run(t.Context())
					lost, reserved := 0, uint64(0)
					for round := range 10 {
						eventually(t, "the head is known", func() (ok bool) {
							s.head, ok = s.reader.Current()
							return ok && s.head.Number == n.head().Number.Uint64()
						})
						s.slot = s.reader.Read(t.Context(), s.head.BlockRef, []chain.Query{{Kind: chain.SlotPrice}})[0].Number.Uint64()
						var batch [][]byte
						for i := range 4 {
							batch = append(batch, awkwardData(fmt.Sprint(round, "-", i)))
						}
						began := time.Now()
						limits, err := size(s, batch)
						if s.took += time.Since(began); err != nil {
							fmt.Printf("OPTION %s %s %s: refused: %.150v\n", kind, contract, name, err)
							return
						}
						for i := range batch {
							n.send(1, types.DynamicFeeTx{To: &awkward, Data: batch[i], Gas: limits[i]})
							reserved += limits[i]
						}
						n.mine()
						for i := range batch {
							if !n.tookEffect(fmt.Sprint(round, "-", i)) {
								lost++
							}
						}
					}
					fmt.Printf("OPTION %s %s %s: lost %d of 40, mean limit %d, %.2f calls an order, %.1f round trips a batch, slot %d\n",
						kind, contract, name, lost, reserved/40, float64(s.calls)/40, float64(s.trips)/10, s.slot)
				})
			}
		}
	}
}
