package chaos

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// Liquidation names the scenario that `kestrel demo` ends with.
const Liquidation = "liquidation"

// A flood fills at least floodBlocks blocks, and those of floodTime.
const floodBlocks, floodTime = 6, 8 * time.Second

// heavy returns an account's next order, which uses the gas of a real one.
func (t *trial) heavy(account string, priority client.Priority) client.Request {
	c, n := t.configs[0], t.nextNumber()
	key, gas := fmt.Sprintf("{%s}%s-%x-%d", account, priority, t.Seed, n), c.Rules().OrderGas
	return client.Request{
		Key: key, ChainID: c.ChainID, Priority: priority, To: perps.Address, GasLimit: gas + gas/20,
		Data:          perps.Heavy(perps.Execute(perps.KeyHash(key), common.BytesToAddress([]byte(account)), n%load.Markets, 1, 0), gas-c.ExtraGas),
		Preconditions: []client.Condition{{To: perps.Address, Data: perps.Price(n % load.Markets), Op: client.Gt, Value: "0"}},
	}
}

func (t *trial) submit(orders ...client.Request) {
	ctx, cancel := context.WithTimeout(t.ctx, audit.GapLimit)
	defer cancel()
	t.check(second(t.api.SubmitBatch(ctx, orders)))
}

// flood tops one account's orders up until the queue holds several blocks, and returns the key of the last.
func (t *trial) flood() (last string) {
	rules, queued := t.configs[0].Rules(), uint64(0)
	t.awaitStatus("the queue is counted", func(s *client.Status) error {
		queued = s.Counts.Queued
		return nil
	})
	want := uint64(max(floodBlocks, floodTime/rules.BlockTime)) * rules.Limit / rules.OrderGas
	orders := make([]client.Request, max(1, want-min(want, queued)))
	for i := range orders {
		orders[i] = t.heavy("whale", client.Normal)
	}
	t.submit(orders...)
	return orders[len(orders)-1].Key
}

// overtake submits an order, which must be mined while an older one of the flood still waits.
func (t *trial) overtake(order client.Request, older string) {
	start := time.Now()
	t.submit(order)
	mined, ok := t.awaitOrder(order.Key, "is mined", isMined)
	took := time.Since(start).Round(10 * time.Millisecond)
	if behind, read := t.awaitOrder(older, "is read", anyOrder); ok && read && t.expect(!isMined(behind) || behind.BlockNumber > mined.BlockNumber,
		"%s was mined in block %d, and did not pass %s, in block %d", order.Key, mined.BlockNumber, older, behind.BlockNumber) {
		t.logf("%s passed the flood: it is in block %d, after %s", order.Key, mined.BlockNumber, took)
	}
}

func anyOrder(*client.Order) bool { return true }

func isMined(o *client.Order) bool { return o.Outcome == "succeeded" }

// failWhileFull keeps a flood in the queue through each fault. An urgent order must pass it during the fault, and
// another account's after it. Nothing may be replaced by a no-op.
func failWhileFull(t *trial) {
	t.wantsNoNoops = true
	chainID, signer := t.chainIDs[0], t.cluster.Names(devnet.RoleSigner)[0]
	low := t.heavy("whale", client.Low) // Its tag puts it on the flood's shard.
	t.flood()
	t.submit(low)
	urgent := func(older string) { t.overtake(t.heavy("liquidator", client.Urgent), older) }
	down := func(name, older string) {
		t.fault(survivable("kill %s", name), func() {
			t.check(t.cluster.Kill(name))
			urgent(older)
			t.check(t.cluster.Restart(name))
		})
		t.awaitReady(name)
	}
	paused := func(name, older string) {
		t.fault(survivable("pause %s", name), func() {
			t.check(t.cluster.Pause(name))
			urgent(older)
			t.check(t.cluster.Resume(name))
		})
	}
	faults := []func(older string){
		func(older string) { down(t.leader(0), older) },
		func(older string) { paused(t.holder(0), older) },
		func(older string) {
			t.fault(onChain(chainID, false, "reorg of 2 that forgets its transactions"), func() {
				t.mineFinality(chainID, true)
				t.check(second(t.chains[chainID].Reorg(t.ctx, simchain.Reorg{Depth: 2, Orphans: simchain.OrphansForgotten})))
				urgent(older)
			})
		},
		func(older string) { down(t.holder(1), older) },
		func(older string) { paused(t.leader(0), older) },
		func(older string) { down(signer, older) },
		func(older string) {
			holder := t.holder(2)
			t.fault(survivable("cut %s off", holder), func() {
				t.partition([]string{holder}, "<->", []string{partition.Anyone})
				urgent(older)
				t.network.Heal()
			})
		},
		func(older string) {
			t.fault(onChain(chainID, false, "empty the pool"), func() {
				t.check(second(t.chains[chainID].EmptyPool(t.ctx)))
				urgent(older)
			})
		},
	}
	for _, fault := range faults[:size(t, len(faults), 3)] {
		fault(t.flood())
		t.overtake(t.heavy("trader", client.Normal), t.flood())
	}
	if order, ok := t.awaitOrder(low.Key, "is read", anyOrder); ok {
		t.expect(order.State == client.Queued, "%s has a low priority, and is %s while the flood waits", low.Key, order.State)
	}
}

// passBacklog tells a person what happens, block by block.
func passBacklog(t *trial) {
	t.wantsNoNoops = true
	rules := t.configs[0].Rules()
	t.logf("%s makes a block every %s, with room for %d orders of %d gas, and other users bid for it",
		rules.Name, rules.BlockTime, rules.Limit/rules.OrderGas, rules.OrderGas)
	older := t.flood()
	t.logf("one account has sent %d orders", t.nextNumber())
	going, stop := context.WithCancel(t.ctx)
	told := make(chan struct{})
	go func() {
		defer close(told)
		t.tellQueue(going)
	}()
	t.sleep(rules.BlockTime * 5 / 4)
	t.logf("a liquidation is submitted, as urgent")
	t.overtake(t.heavy("liquidator", client.Urgent), older)
	t.awaitDrained(func(s *client.Status) uint64 { return s.Counts.Queued / uint64(2*t.Rate) })
	t.awaitOrder(older, "is mined", isMined)
	stop()
	<-told
}

// tellQueue logs the orders that wait, and the base fee, after each block.
func (t *trial) tellQueue(ctx context.Context) {
	const barWidth = 40
	var head, most uint64
	for load.Sleep(ctx, pollInterval) == nil {
		chain, err := t.chains[t.chainIDs[0]].Status(ctx)
		status, _ := t.api.Status(ctx)
		if err != nil || status == nil || len(status.Chains) == 0 || status.Chains[0].HeadBlock == head { // In an election it may list none.
			continue
		}
		waiting := status.Counts.Queued + status.Counts.Sent
		head, most = status.Chains[0].HeadBlock, max(most, waiting, 1)
		t.logf("  block %-3d base fee %.4f gwei %6d wait %s", head, float64(chain.BaseFee)/params.GWei, waiting, strings.Repeat("#", int(barWidth*waiting/most)))
	}
}
