package test_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// auditMarks requires each mined transaction to name its order, under the operator's copy of the secret.
func (u *user) auditMarks(all map[common.Hash]mined) {
	u.t.Helper()
	secret := must.Get(config.PathsOf(u.info.Config).ReadMarkSecret())
	for hash, tx := range all {
		o, err := u.api.Transaction(u.ctx(), hash)
		if err != nil {
			continue // It stays unexplained.
		}
		var want order.Name
		if !order.IsFenceKey(o.Key) {
			want = secret.Name(&order.Spec{Key: o.Key, OCO: o.OCO, Revision: o.Revision})
		}
		list := tx.AccessList()
		if len(list) != 1 || len(list[0].StorageKeys) != 1 {
			u.t.Fatalf("%s has the access list %v", o.Key, list)
		}
		slot := order.Slot{Lane: order.LaneID{ChainID: o.ChainID, Signer: tx.from}, Nonce: order.Nonce(tx.Nonce())}
		call := order.Call{To: *tx.To(), Value: *uint256.MustFromBig(tx.Value()), Data: tx.Data()}
		if name, ours := secret.Open(order.MarkOf(list[0].Address, list[0].StorageKeys[0]), slot, call.Digest()); !ours || name != want {
			u.t.Fatalf("the mark of %s does not name it", o.Key)
		}
	}
}

// A limit that is exactly what the call needs leaves nothing for a mark that is priced too low.
func TestAMarksGasGoesOnTopOfTheOrdersLimit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		start   func(*testing.T) *node
		markGas uint64
	}{"geth": {nodes["geth"], 4300}, "anvil": {nodes["anvil"], 4300}, "Glamsterdam": {startAmsterdam, 8228}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := c.start(t)
			d := startFunded(n, n.url, "--confirmations", "1")
			n.keepMining()
			payments := d.payments("pay", 3)
			d.reach(client.Confirmed, d.submit(payments[0])...) // The payee now exists.
			payments[1].GasLimit, payments[2].GasLimit = params.TxGas, params.MaxTxGas
			exact := d.reach(client.Confirmed, d.submit(payments[1])...)
			if limit := exact.Attempts[0].GasLimit; limit != params.TxGas+c.markGas || exact.GasUsed != limit {
				t.Errorf("it was signed with %d gas, and used %d", limit, exact.GasUsed)
			}
			if most := d.reach(client.Confirmed, d.submit(payments[2])...); most.Attempts[0].GasLimit != params.MaxTxGas {
				t.Errorf("at the chain's cap it was signed with %d gas", most.Attempts[0].GasLimit)
			}
			d.audit()
		})
	}
}

func TestALostSecretLetsNoKeyRunAgain(t *testing.T) {
	t.Parallel()
	c := startOnReleasedData(t, 3)
	c.setMode(client.Active)
	for _, queued := range []string{"{tag}first", "{tag}other"} { // Only one call is to be lost.
		must.Get(c.api.Cancel(c.ctx(), queued))
	}
	upgrade := []string{"upgrade", "--timeout", patience.String(), "--config", c.Paths().Config()}
	rollBack := c.snapshot()
	c.command(upgrade...)
	c.reach(client.Confirmed, "included", "sent")
	lost := c.trade("lost")
	c.confirm(lost)
	hash, fills := c.order(lost.Key).TxHash, c.fills()
	must.Do(t, os.Remove(c.Paths().MarkSecret()))
	rollBack()

	c.awaitAdvice("kestrel upgrade")
	if output, err := exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], upgrade...).CombinedOutput(); err == nil || !strings.Contains(string(output), "marks.secret is missing") {
		t.Fatalf("%v: %s", err, output)
	}
	must.Do(t, c.Paths().WriteMarkSecret(config.NewMarkSecret()))
	if output, err := exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], upgrade...).CombinedOutput(); err == nil || !strings.Contains(string(output), "is not the secret") {
		t.Fatalf("another cluster's secret: %v: %s", err, output)
	}
	must.Do(t, os.Remove(c.Paths().MarkSecret()))
	c.command(append(upgrade, "--new-secret")...)
	c.step(true, "adopt", "fence", "--wait")
	c.step(false, "outside transactions", "resume")
	c.step(true, "1 done", "adopt", lost.Key, hash.Hex())
	c.resume("")
	// The lost history began with a restart's fence. Without their secret, those no-ops could be anybody's.
	halted := must.Get(c.api.Lanes(c.ctx()))[0]
	if halted.Health != "halted" {
		t.Errorf("beside no-ops that it cannot tell for its own, the lane is %s", halted.Health)
	}
	must.Get(c.api.SetLane(c.ctx(), simulatedID, halted.Signer, client.Settings{Mode: client.Active, Version: halted.Version}))
	if c.confirm(lost, c.trade("after")); c.order(lost.Key).TxHash != hash || c.fills() != fills+1 {
		t.Errorf("%d trades followed the rollback", c.fills()-fills)
	}
}
