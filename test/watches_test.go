package test_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// watched is a cluster beside a venue whose stops are on chain. No client submits anything.
type watched struct {
	*cluster
	node   *ethclient.Client
	lastID uint64
}

func (w *watched) mine(data []byte) {
	must.Get(w.control().MineOutside(w.ctx(), simchain.Outside{To: stops.Venue, Data: data}))
}

func (w *watched) place() (id uint64) {
	w.mine(stops.Place(0, -1, 2400, 2000))
	w.lastID++
	return w.lastID
}

// shows waits until a stop is armed at a trigger, or with none until it is closed.
func (w *watched) shows(id uint64, trigger client.Amount) {
	eventually(w.t, fmt.Sprintf("stop %d has the trigger %q", id, trigger), func() bool {
		s, err := w.api.Subject(w.ctx(), devnet.StopsWatch, fmt.Sprint(id))
		return err == nil && (trigger == "" && s.Subject.State == "closed" || s.Subject.State == "armed" && s.Runs[0].Trigger.Value == trigger)
	})
}

// setFaults has one endpoint drop every log, another invent some, and the third give few at a time.
func (w *watched) setFaults(finalStuck bool) {
	for place, faults := range []simchain.EndpointFaults{{DropLogs: true}, {InventLogs: true}, {LogRange: 3}} {
		faults.FinalStuck = finalStuck
		must.Do(w.t, w.control().SetEndpointFaults(w.ctx(), place, faults))
	}
}

// trades returns the price of each stop's trades, by the chain's own logs.
func (w *watched) trades() map[uint64][]uint64 {
	trades := map[uint64][]uint64{}
	query := ethereum.FilterQuery{FromBlock: common.Big0, Addresses: []common.Address{stops.Venue}, Topics: [][]common.Hash{{stops.Topic("Executed")}}}
	for _, log := range must.Get(w.node.FilterLogs(w.ctx(), query)) {
		id := log.Topics[1].Big().Uint64()
		trades[id] = append(trades[id], common.BytesToHash(log.Data[32:]).Big().Uint64())
	}
	return trades
}

// auditCalls requires that every call of Kestrel's took the route and succeeded. The venue refuses a second trade, which would show here.
func (w *watched) auditCalls(route common.Address) {
	for n := range must.Get(w.node.BlockNumber(w.ctx())) + 1 {
		var receipts []struct {
			From, To common.Address
			Status   hexutil.Uint64
			Logs     []*types.Log
		}
		must.Do(w.t, w.node.Client().CallContext(w.ctx(), &receipts, "eth_getBlockReceipts", hexutil.Uint64(n)))
		for _, r := range receipts {
			refused := slices.ContainsFunc(r.Logs, func(log *types.Log) bool {
				record, err := carried.DecodeRecord(log.Data)
				return log.Address == route && route != stops.Venue && err == nil && record.Outcome == carried.Reverted
			})
			if slices.Contains(w.info.Addresses, r.From) && r.To != r.From && (r.To != route || r.Status != 1 || refused) {
				w.t.Errorf("block %d has a call that was refused, or took another route: %+v", n, r)
			}
		}
	}
}

func TestAWatchTradesEachOpenStopOnce(t *testing.T) {
	t.Parallel()
	for name, guarded := range map[string]bool{"plain": false, "guarded": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chain := simchain.Default(simulatedID).WithSpareEndpoint()
			chain.StateBlocks = 4000 // The reorg is as deep as a slow machine makes it.
			layout := devnet.Layout{Stores: 1, Signers: 1, Executors: 3, Keys: 2, Shards: 2, Stops: true, Guard: guarded}
			started := devnettest.Start(t, devnet.Options{Layout: layout, Chains: []simchain.Config{chain}})
			w := &watched{cluster: &cluster{started, newUser(t, started.Info())}, node: must.Get(ethclient.Dial(started.Info().Chains[0].Control))}
			defer w.node.Close()

			old, cancelled, revived, restored, lowered := w.place(), w.place(), w.place(), w.place(), w.place()
			w.awaitFinal(1)
			w.setFaults(true)
			must.Do(t, started.WatchStops(w.ctx()))
			w.shows(revived, "2400")
			w.shows(restored, "2400")
			w.mine(stops.Cancel(cancelled))
			w.mine(stops.Update(lowered, 2100, 2000))

			fork := must.Get(w.node.BlockNumber(w.ctx()))
			w.mine(stops.Cancel(revived))
			w.mine(stops.Update(restored, 2100, 2000))
			w.shows(revived, "")
			w.shows(restored, "2100")
			must.Do(t, w.control().SetFaults(w.ctx(), simchain.Faults{Halt: true}))
			depth := must.Get(w.node.BlockNumber(w.ctx())) - fork
			must.Get(w.control().Reorg(w.ctx(), simchain.Reorg{Depth: depth, Orphans: simchain.OrphansForgotten}))
			must.Do(t, w.control().SetFaults(w.ctx(), simchain.Faults{}))
			w.shows(revived, "2400")
			w.shows(restored, "2400")
			w.setFaults(false)

			must.Do(t, w.Kill(w.follower(0, layout.Shards)))
			want := map[uint64][]uint64{old: {2300}, revived: {2300}, restored: {2300}}
			for range 10 {
				want[w.place()] = []uint64{2300}
			}
			w.mine(stops.SetPrice(0, 2300))
			eventually(t, "the stops have traded", func() bool { return len(w.trades()) >= len(want) })
			traded := must.Get(w.node.BlockNumber(w.ctx()))
			eventually(t, "those trades are final", func() bool { return must.Get(w.control().Status(w.ctx())).Finalized > traded+4 })
			if got := w.trades(); !maps.EqualFunc(got, want, slices.Equal) {
				t.Errorf("the stops traded at %v, want %v", got, want)
			}
			w.auditCalls(cmp.Or(w.info.Chains[0].Guard, stops.Venue))
		})
	}
}
