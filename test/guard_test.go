package test_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestGuardedOrdersOnChainsThatWeDidNotWrite(t *testing.T) {
	t.Parallel()
	for kind, start := range nodes {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := start(t)
			d := startGuarded(n)
			cursor := must.Get(d.api.Cursor(d.ctx()))
			stop := d.skippedStop()
			n.keepMining()
			d.mixedBurst()
			d.enforcedLimits()
			d.movePrice(stopPrice)
			d.reach(client.Confirmed, stop)
			d.auditMembers()
			d.auditShares()
			d.auditEnds(cursor)
		})
	}
}

const stopMarket, stopPrice = 1, 2400

// startGuarded mines until the guard is deployed and every lane is healthy.
func startGuarded(n *node, flags ...string) *dev {
	d := startDev(n, n.url, append(flags, "--guard", "--confirmations", "2", "--shards", "2")...)
	n.fund(append(d.info.Addresses, d.info.GuardOwner))
	n.mine()
	eventually(n.t, "the guard is sent", func() bool { return must.Get(n.PendingNonceAt(d.ctx(), d.info.GuardOwner)) > 0 })
	n.mine()
	d.lanesSay(client.Healthy)
	return d
}

func (d *dev) movePrice(price uint64) {
	d.node.send(50, types.DynamicFeeTx{To: &perps.Address, Data: perps.SetPrice(stopMarket, price), Gas: 100_000})
}

// skippedStop has a stop's price move back in the block that mines its carrier. The stop must rest again.
func (d *dev) skippedStop() string {
	stop := d.trade("stop")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(stopMarket), Op: client.Lte, Value: client.Int(stopPrice)}
	d.movePrice(stopPrice)
	d.node.mine()
	d.delivered("original", d.submit(stop)...)
	sent := d.order(stop.Key)
	eventually(d.t, "its carrier is pending", func() bool { return must.Get(d.node.PendingNonceAt(d.ctx(), sent.Signer)) > *sent.Nonce })
	d.movePrice(stopPrice + 1)
	d.node.mine()
	eventually(d.t, "the stop rests again", func() bool { return d.order(stop.Key).State == client.Waiting })
	// A slow machine can outlast the carrier's time.
	if try := d.order(stop.Key).Tries[0]; try.Outcome != "skipped" || try.SkipReason != "condition_false" && try.SkipReason != "time_passed" {
		d.t.Fatalf("its first try is %+v", try)
	}
	return stop.Key
}

// mixedBurst submits sound orders together with ones that fail in each way.
func (d *dev) mixedBurst() {
	sound := d.trades("trade", 60)
	sound[0].Postconditions = []client.Condition{{To: perps.Address, Data: perps.Fills(trader, 0), Op: client.Gt, Value: "0"}}
	untrue, reverts, undone := d.trade("untrue"), d.trade("reverts"), d.trade("undone")
	untrue.Preconditions[0].Op = client.Lt
	reverts.Data = perps.Execute(perps.KeyHash(reverts.Key), trader, 0, 0, 0)
	undone.Postconditions = []client.Condition{{To: perps.Address, Data: perps.Fills(trader, 0), Op: client.Eq, Value: "0"}}
	keys := d.submit(slices.Concat(sound[:30], []client.Request{untrue, reverts, undone}, sound[30:])...)
	d.reach(client.Confirmed, slices.Concat(keys[:30], keys[33:])...)
	d.fails(untrue.Key, "precondition_failed")
	contains(d.t, d.fails(reverts.Key, "simulation_reverted").Failure.Detail, "zero size")
	contains(d.t, d.reach(client.Failed, undone.Key).Failure.Detail, "postconditions[0]")
}

// auditMembers holds each confirmed order against its carrier's receipt.
func (d *dev) auditMembers() {
	carriers, confirmed, shared := d.minedByHash(), 0, false
	for _, key := range d.keys {
		o := must.Get(d.api.OrderWithLogs(d.ctx(), key))
		if o.State != client.Confirmed {
			continue
		}
		confirmed++
		tx, ok := carriers[o.TxHash]
		if !ok || *tx.To() != d.info.Chains[0].Guard || tx.receipt.BlockHash != o.BlockHash || tx.from != o.Signer || tx.Nonce() != *o.Nonce || len(o.Logs) != 1 {
			d.t.Fatalf("%s is %+v\nand the chain has %+v", key, o, tx.receipt)
		}
		if trade, _ := perps.DecodeExecuted(o.Logs[0].Address, o.Logs[0].Topics, o.Logs[0].Data); trade.KeyHash != perps.KeyHash(key) {
			d.t.Fatalf("%s shows another's log", key)
		}
		found := must.Get(d.api.Transaction(d.ctx(), o.TxHash))
		if uint64(len(found.Members)) != o.Carrier.Size || found.Members[o.Carrier.Place].Key != key || found.Key != found.Members[0].Key {
			d.t.Fatalf("the hash of %s finds %+v", key, found)
		}
		shared = shared || o.Carrier.Size > 1
	}
	if fills := d.fillsOn(d.node.Client); fills != confirmed || !shared {
		d.t.Fatalf("%d orders confirmed in %d transactions, and made %d trades", confirmed, len(carriers), fills)
	}
}

// auditShares wants the orders' fees to add up to the carriers', to the wei.
func (d *dev) auditShares() {
	eventually(d.t, "the shares add up", func() bool {
		unshared := new(big.Int)
		for hash, tx := range d.minedByHash() {
			if !d.probes(hash, tx) {
				unshared.Add(unshared, new(big.Int).Mul(number(tx.receipt.GasUsed), tx.receipt.EffectiveGasPrice))
			}
		}
		for _, key := range d.keys {
			unshared.Sub(unshared, d.order(key).FeePaid.Big())
		}
		for _, lane := range must.Get(d.api.Lanes(d.ctx())) {
			for row, err := range d.api.Journal(d.ctx(), lane.ChainID, lane.Signer, 0) {
				unshared.Sub(unshared, must.Get(row, err).UnsharedFee.Big())
			}
		}
		return unshared.Sign() == 0
	})
}

// auditEnds wants an event for each order's end, as the order shows it, and none for a carrier.
func (d *dev) auditEnds(cursor string) {
	ended := map[string]bool{}
	for event, err := range d.api.Events(d.ctx(), cursor) {
		must.Do(d.t, err)
		o := d.order(event.Key)
		if len(o.Members) > 0 || event.State.Ended() && (event.State != o.State || event.BlockHash != o.BlockHash || event.GasUsed != o.GasUsed) {
			d.t.Fatalf("%+v is told of %+v", event, o)
		}
		if event.State.Ended() && slices.Contains(d.keys, event.Key) {
			ended[event.Key] = true
		}
		if len(ended) == len(d.keys) {
			return
		}
	}
}
