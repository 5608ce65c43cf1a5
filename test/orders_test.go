package test_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func (c *cluster) setPrice(market, price uint64) {
	must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(market, price)}))
}

func warnsOf(s *client.Status, kind, words string) bool {
	return slices.ContainsFunc(s.Warnings, func(w client.Warning) bool { return w.Kind == kind && strings.Contains(w.Detail, words) })
}

func TestASlipInTheAllowListHoldsStopsAndIsWarnedOfBeforeTheyFire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	var stops []client.Request
	for i := range 20 {
		stops = append(stops, c.stopAtZero(fmt.Sprint("stop-", i)))
	}
	c.submit(stops...)
	allow := func(selector [4]byte) {
		editTOML(t, c.Paths().Config(), func(f *config.File) {
			f.Chains[0].Allow = []config.AllowFile{{To: config.Address(perps.Address), Selectors: &[]config.Selector{{Bytes: selector}}}}
		})
	}
	allow([4]byte{1, 2, 3, 4})
	c.awaitStatus("the leader warns", func(s *client.Status) bool {
		return s.Health == "degraded" && warnsOf(s, "orders_forbidden", fmt.Sprintf("20 call function 0x%x", []byte(stops[0].Data[:4])))
	})
	c.awaitStatus("every node has the file", func(s *client.Status) bool {
		return !warnsOf(s, "config_differs", "") && c.logged("signer-1", "reloaded") && c.logged("executor-1", "reloaded")
	})
	// A leader that reads the file first is outvoted, and forbids nothing, until another node's report comes.
	eventually(t, "a forbidden stop says so", func() bool {
		o := c.order("stop-0")
		if o.State != client.Waiting {
			t.Fatalf("a forbidden stop reads as %+v", o)
		}
		return o.LastCheck != nil && strings.Contains(o.LastCheck.Detail, "policy")
	})
	if again := c.post(stops[0]); again.status != http.StatusOK {
		t.Fatalf("a retry of a saved order is answered %+v", again)
	}
	c.crashPrice()
	eventually(t, "every stop has fired and is held", func() bool {
		return !slices.ContainsFunc(c.keys, func(key string) bool {
			o := c.order(key)
			if o.State.Ended() || len(o.Attempts) > 0 {
				t.Fatalf("a forbidden stop went on: %+v", o)
			}
			return o.Queue == nil || o.Queue.WaitingFor != "policy"
		})
	})
	allow([4]byte(stops[0].Data))
	c.finish()
	c.awaitStatus("the warning ends", func(s *client.Status) bool { return !warnsOf(s, "orders_forbidden", "") })
}

func TestAStopWhoseCheckLapsesAfterSigningComesBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Keys: 2}})
	names := []string{"runs", "cancelled during its no-op", "cancelled afterwards", "once"}
	must.Do(t, c.control().SetFaults(c.ctx(), simchain.Faults{Send: simchain.SendFaults{Drop: 1}}))
	for _, key := range names {
		stop := c.stopAtZero(key)
		stop.Priority, stop.Once = client.Urgent, key == "once"
		stop.Preconditions = []client.Condition{{To: perps.Address, Data: perps.Price(2), Op: client.Gt, Value: "1"}}
		c.submit(stop)
	}
	c.crashPrice()
	c.reach(client.Sent, names...)
	c.setPrice(2, 1)
	eventually(t, "every stop has a no-op", func() bool {
		return !slices.ContainsFunc(names, func(key string) bool { return c.order(key).Stopping == nil })
	})
	if result := must.Get(c.api.Cancel(c.ctx(), names[1])); result.Status != http.StatusAccepted {
		t.Fatalf("the cancellation is answered %+v", result)
	}
	must.Do(t, c.control().SetFaults(c.ctx(), simchain.Faults{}))
	c.fails(names[1], "cancelled")
	c.fails(names[3], "precondition_failed")
	eventually(t, "the others rest again", func() bool { return len(c.order(names[0]).Tries) == 1 && len(c.order(names[2]).Tries) == 1 })
	if result := must.Get(c.api.Cancel(c.ctx(), names[2])); result.Status != http.StatusOK {
		t.Fatalf("the cancellation is answered %+v", result)
	}
	c.setPrice(2, 5)
	o := c.reach(client.Confirmed, "runs")
	void := o.Tries[0]
	if void.Failure.Reason != "precondition_failed" || void.Outcome != "noop" || o.FeePaid.Big().Cmp(void.FeePaid.Big()) <= 0 || c.fills() != 1 {
		t.Fatalf("%d trades were made, and the order is %+v", c.fills(), o)
	}
	for _, a := range slices.Concat(void.Attempts, o.Attempts) {
		if found := must.Get(c.api.Transaction(c.ctx(), a.TxHash)); found.Key != "runs" || found.State != client.Confirmed {
			t.Errorf("its %s finds %+v", a.Kind, found)
		}
	}
	for row, err := range c.api.Journal(c.ctx(), void.ChainID, void.Signer, void.Nonce) {
		if err != nil || !row.Void || *row.Nonce != void.Nonce || row.TxHash != void.TxHash || row.State != client.Confirmed {
			t.Errorf("the journal shows %+v, %v", row, err)
		}
		break
	}
	if shown := c.command("order", "runs", "--dir", c.Dir()); !strings.Contains(shown, "precondition_failed") {
		t.Errorf("the command shows no earlier try in %s", shown)
	}
	if result, _ := c.api.Cancel(c.ctx(), "runs"); result.Status != http.StatusConflict {
		t.Fatalf("cancelling it is answered %+v", result)
	}
}

func TestAnOrderSaysWhichSiblingItWaitsFor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Configure: func(f *config.File) { f.Chains[0].Confirmations = new(uint64(5000)) }})
	reverts, other := c.trade("{t}reverts"), c.trade("{t}other")
	reverts.Data, reverts.Simulate, reverts.GasLimit = reverts.Data[:4], new(false), 100_000
	reverts.OCO, other.OCO = "exit", "exit"
	if o := c.reach(client.Included, c.submit(reverts)...); o.Outcome != "reverted" {
		t.Fatalf("%+v", o)
	}
	c.submit(other)
	eventually(t, "it is parked", func() bool { o := c.order(other.Key); return o.Queue != nil && o.Queue.WaitingFor == "sibling" })
	if o := c.order(other.Key); !o.Queue.ETA.IsZero() || !strings.Contains(o.LastCheck.Detail, "{t}reverts, of its oco set, had no effect in block") {
		t.Fatalf("it shows %+v and %+v", o.Queue, o.LastCheck)
	}
}

func TestAnOrderIsSentByTheSignerThatItNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Keys: 6}})
	var own, foreign []common.Address
	for _, lane := range c.lanes() {
		if lane.Shard == order.ShardOf("{t}", 2) {
			own = append(own, lane.Signer)
		} else {
			foreign = append(foreign, lane.Signer)
		}
	}
	orders := c.trades("{t}named", 60)
	orders[0].Signer = foreign[0]
	if result, _ := c.api.Submit(c.ctx(), &orders[0]); result.Status != http.StatusUnprocessableEntity || !strings.Contains(result.Problem.Detail, own[2].Hex()) {
		t.Fatalf("another shard's address is answered %+v", result)
	}
	must.Get(c.api.SetLane(c.ctx(), simulatedID, own[1], client.Settings{Mode: client.Draining}))
	for i := range orders {
		orders[i].Signer, orders[i].Exclusive = own[i%2], i < 4
	}
	c.submit(orders...)
	c.reach(client.Included, orders[58].Key)
	if o := c.order(orders[59].Key); o.Signer != own[1] || o.Nonce != nil || o.Queue.WaitingFor != "lane" {
		t.Fatalf("an order for a drained lane is %+v", o)
	}
	var keys []config.KeyFile
	editTOML(t, c.Paths().Config(), func(f *config.File) {
		keys = slices.Clone(f.Keys)
		f.Keys = slices.DeleteFunc(f.Keys, func(k config.KeyFile) bool { return k.Address == config.Address(own[1]) })
	})
	c.awaitStatus("the retired key is warned of", func(s *client.Status) bool {
		return warnsOf(s, "orders_forbidden", own[1].Hex()+" has left the configuration")
	})
	editTOML(t, c.Paths().Config(), func(f *config.File) { f.Keys = keys })
	must.Get(c.api.SetLane(c.ctx(), simulatedID, own[1], client.Settings{Mode: client.Active}))
	c.finish()
	for i := range orders {
		if got := c.order(orders[i].Key).Signer; got != orders[i].Signer {
			t.Errorf("%s was sent by %s", orders[i].Key, got)
		}
	}
}

func TestAFailureCarriesItsWholeRevertData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	simulated, mined := c.trade("simulated"), c.trade("mined")
	simulated.Data = perps.Execute(perps.KeyHash("over its limit"), trader, 0, 1, 1)
	mined.Data, mined.Simulate, mined.GasLimit = simulated.Data, new(false), 200_000
	chain := must.Get(ethclient.Dial(c.info.Chains[0].RPC[0]))
	defer chain.Close()
	_, err := chain.CallContract(c.ctx(), ethereum.CallMsg{From: c.info.Addresses[0], To: &perps.Address, Data: simulated.Data}, nil)
	want, _ := ethclient.RevertErrorData(err)
	c.submit(simulated, mined)
	for key, reason := range map[string]string{"simulated": "simulation_reverted", "mined": "reverted"} {
		if got := c.fails(key, reason).Failure.RevertData; len(want) <= 4 || !bytes.Equal(got, want) {
			t.Errorf("%s has the revert data %x, and the chain gives %x", key, []byte(got), want)
		}
	}
}
