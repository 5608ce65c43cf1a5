package test_test

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func following(key string, order client.Request) client.Request {
	order.After = key
	return order
}

func TestABracketArmsWhenItsEntryFills(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Keys: 3}})
	const entry = "{t}entry"
	stop, take := following(entry, c.stopAtZero("{t}stop")), following(entry, c.trade("{t}take"))
	stop.OCO, take.OCO, take.Trigger = "exit", "exit", &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Eq, Value: "7"}
	c.crashPrice()
	c.submit(stop, take)
	c.letBlocksPass(3)
	if o := c.order(stop.Key); o.State != client.Waiting || o.After != entry || !strings.Contains(o.LastCheck.Detail, "has not been submitted") {
		t.Fatalf("before its entry the stop is %+v", o)
	}
	filled := c.reach(client.Confirmed, c.submit(c.trade(entry))...)
	if o := c.reach(client.Confirmed, stop.Key); o.Attempts[0].CheckedBlock < filled.BlockNumber {
		t.Errorf("the entry is in block %d, and the stop is %+v", filled.BlockNumber, o)
	}
	c.fails(take.Key, "superseded")

	c.submit(following("{t}first", c.trade("{t}second")), following("{t}second", c.trade("{t}third")), c.trade("{t}first"))
	c.reach(client.Confirmed, "{t}third")
	c.submit(following(take.Key, c.trade("{t}late")))
	c.fails("{t}late", "dependency_failed")
	for key, after := range map[string]string{"untagged": entry, "{u}other": entry, "{t}self": "{t}self", "{t}derived": entry + "/1", "{t}short": "entry"} {
		_, err := c.api.Submit(c.ctx(), new(following(after, c.trade(key))))
		if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Field != "after" {
			t.Errorf("%s after %s gave %v", key, after, err)
		}
	}
	if fills := c.fills(); fills != 5 {
		t.Errorf("%d orders traded", fills)
	}
}

func TestAnOrderShowsItsTokensAndLogsAndIsFoundByAnyHash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Keys: 2}})
	desk, risk := c.team("desk", "{desk}"), c.team("risk", "{")
	desk.confirm(c.trade("{desk}fill"))
	fill := must.Get(desk.api.OrderWithLogs(c.ctx(), "{desk}fill"))
	if len(fill.Logs) != 1 || fill.Logs[0].Address != perps.Address || !slices.Contains(fill.Logs[0].Topics, perps.KeyHash(fill.Key)) {
		t.Errorf("the logs are %+v", fill.Logs)
	}
	if shown := c.command("order", fill.Key, "--logs", "--dir", c.Dir()); !strings.Contains(shown, perps.KeyHash(fill.Key).Hex()) {
		t.Errorf("the command shows %s", shown)
	}

	for _, sender := range c.info.Addresses {
		must.Get(c.control().Hold(c.ctx(), simchain.Hold{Sender: sender, Calls: 1}))
	}
	key := desk.submit(c.trade("{desk}shunned"))[0]
	desk.reach(client.Sent, key)
	if o := must.Get(desk.api.OrderWithLogs(c.ctx(), key)); o.Logs != nil {
		t.Errorf("an unmined order has the logs %+v", o.Logs)
	}
	must.Get(risk.api.Cancel(c.ctx(), key))
	shunned := c.fails(key, "cancelled")
	if shunned.SubmittedBy != "desk" || shunned.CancelledBy != "risk" || len(shunned.Attempts) < 2 {
		t.Errorf("the order is %+v", shunned)
	}
	for _, attempt := range shunned.Attempts {
		if found := must.Get(desk.api.Transaction(c.ctx(), attempt.TxHash)); found.Key != key {
			t.Errorf("its %s leads to %s", attempt.Kind, found.Key)
		}
	}
	if _, err := c.api.Transaction(c.ctx(), common.Hash{1}); !client.IsNotFound(err) {
		t.Errorf("an unknown hash gives %v", err)
	}

	desk.submit(c.stopAtZero("{desk}a"), c.stopAtZero("{desk}b"))
	said := must.Get(exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], "cancel", "--prefix={desk}", "--dir", c.Dir()).CombinedOutput())
	if !strings.Contains(string(said), `open orders under "{desk}": 2`) || c.order("{desk}b").CancelledBy == "" {
		t.Errorf("the command said %s", said)
	}
}

func TestAnOrderThatMinersRunWithoutItsPrerequisiteSaysSo(t *testing.T) {
	t.Parallel()
	chain := simchain.Default(simulatedID)
	chain.FinalityDepth, chain.StateBlocks = 1000, 2000
	c := startCluster(t, devnet.Options{Chains: []simchain.Config{chain}, Configure: func(f *config.File) { f.Chains[0].AfterIncluded = new(true) }})
	entry, exit := c.trade("{t}entry"), following("{t}entry", c.trade("{t}exit"))
	limit := perps.InitialPrice(0)
	entry.Data = perps.Execute(perps.KeyHash(entry.Key), common.Address{1}, 0, 1, limit)
	c.submit(entry, exit)
	if c.reach(client.Included, exit.Key).OutOfTurn {
		t.Fatal("it says so before any reorg")
	}
	must.Do(t, c.control().SetFaults(c.ctx(), simchain.Faults{Halt: true}))
	head := must.Get(c.control().Mine(c.ctx(), 1))
	move := simchain.Outside{To: perps.Address, Data: perps.SetPrice(0, 2*limit)}
	must.Get(c.control().Reorg(c.ctx(), simchain.Reorg{Depth: head - c.order(entry.Key).BlockNumber + 1, First: []simchain.Outside{move}}))
	must.Do(t, c.control().SetFaults(c.ctx(), simchain.Faults{}))
	for event, err := range c.api.EventsOf(c.ctx(), exit.Key, client.FromOldest) {
		if must.Get(event, err).OutOfTurn {
			break
		}
	}
	if o := c.order(exit.Key); !o.OutOfTurn || o.Outcome != "succeeded" || c.order(entry.Key).Outcome != "reverted" {
		t.Errorf("the exit is %+v", o)
	}
}
