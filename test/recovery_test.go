package test_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// startToRollBack has short fences, and a lane in each shard.
func startToRollBack(t *testing.T, shards int) *cluster {
	c := startCluster(t, devnet.Options{
		Layout:    devnet.Layout{Shards: shards, Keys: shards},
		Configure: func(f *config.File) { f.Chains[0].MaxInFlightPerSigner = new(16) },
	})
	c.confirm(c.trades("before", 10)...)
	return c
}

// snapshot copies every store's disk, and returns what restarts the stores on the copies.
func (c *cluster) snapshot() (rollBack func()) {
	putBack := c.snapshotStores()
	return func() {
		c.awaitWitnesses()
		must.Do(c.t, c.Kill(c.Names(devnet.RoleStore)...))
		putBack()
		must.Do(c.t, c.Restart(c.Names(devnet.RoleStore)...))
	}
}

// tryRecover runs kestrel recover.
func (c *cluster) tryRecover(args ...string) (string, error) {
	args = append(append([]string{"recover"}, args...), "--dir", c.Dir(), "--timeout", patience.String())
	output, err := exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], args...).CombinedOutput()
	return string(output), err
}

// step runs kestrel recover, which must end as ok says and print want.
func (c *cluster) step(ok bool, want string, args ...string) {
	c.t.Helper()
	output, err := c.tryRecover(args...)
	if c.t.Logf("kestrel recover %s\n%s", strings.Join(args, " "), output); (err == nil) != ok || !strings.Contains(output, want) {
		c.t.Fatalf("want %q, got %v", want, err)
	}
}

// resume ends a recovery, which must print want and leave the chain paused, and then lets the chain trade.
func (c *cluster) resume(want string) {
	c.t.Helper()
	c.step(true, want, "resume")
	if chain := must.Get(c.api.Chain(c.ctx(), simulatedID)); chain.Mode != client.Paused || chain.Halt != "" {
		c.t.Fatalf("the recovery leaves the chain %+v", chain)
	}
	c.setMode(client.Active)
}

// replayMeanwhile returns once the recovery has heard a history. What it returns waits for the results.
func (c *cluster) replayMeanwhile(history client.History) (results func() []client.Result) {
	heard, done := make(chan struct{}), make(chan []client.Result, 1)
	history.OnHeard = sync.OnceFunc(func() { close(heard) })
	go func() {
		results, err := c.api.Replay(c.t.Context(), history)
		if err != nil {
			c.t.Error(err)
		}
		history.OnHeard()
		done <- results
	}()
	<-heard
	return func() []client.Result { return <-done }
}

func (c *cluster) awaitAdvice(words string) {
	c.t.Helper()
	eventually(c.t, "kestrel recover says "+words, func() bool {
		output, err := c.tryRecover()
		return err == nil && strings.Contains(output, words)
	})
}

func (c *cluster) stopAtZero(key string) client.Request {
	stop := c.trade(key)
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lt, Value: "2"}
	return stop
}

func (c *cluster) crashPrice() {
	must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(1, 1)}))
}

func TestAKeyThatRanAfterASnapshotDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 2)
	rollBack := c.snapshot()
	lost, twins := c.trades("lost", 20), c.trades("twin", 4)
	for i := range twins {
		twins[i].Data = twins[0].Data
	}
	c.confirm(append(twins, lost...)...)
	hashes := map[string]string{}
	for _, key := range c.keys {
		hashes[key] = c.order(key).TxHash.Hex()
	}
	cursor := must.Get(c.api.Cursor(c.ctx()))
	rollBack()

	c.awaitAdvice("Shard 1 is halted")
	c.refused(lost[0], http.StatusGatewayTimeout, client.CodeRecovering)
	results, _ := c.api.SubmitBatch(c.ctx(), append(twins, lost...))
	for _, result := range results {
		if !errors.Is(result.Err, client.ErrUnknown) {
			t.Fatalf("a key that ran is answered %+v", result)
		}
	}
	seen := must.Get(c.api.Chain(c.ctx(), simulatedID))
	if _, err := c.api.SetChain(c.ctx(), simulatedID, client.Settings{Mode: client.Active, Version: seen.Version}); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("resuming the chain gives %v", err)
	}
	c.step(true, "are lost")
	c.step(false, "fence has not been started", "resume")
	c.step(true, "Wait until", "fence")
	c.awaitAdvice("recover resume")
	if found := must.Get(c.api.Recovery(c.ctx())); found.Marked != 24 || found.Outside != 0 {
		t.Errorf("the recovery stands at %+v", found)
	}
	c.step(false, "no such outside transaction", "adopt", "typo", hashes[lost[0].Key])
	c.resume("nothing to recover")

	results, err := c.api.SubmitBatch(c.ctx(), append(twins, lost...))
	must.Do(t, err)
	for _, result := range results {
		if result.Status != http.StatusOK || result.Order.State != client.Confirmed || result.Order.TxHash.Hex() != hashes[result.Key] {
			t.Errorf("a repeat gets %d %+v", result.Status, result.Order)
		}
	}
	for _, err := range c.api.Events(c.ctx(), cursor) {
		if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Code != client.CodeCursorGone {
			t.Errorf("a cursor of the lost history gives %v", err)
		}
		break
	}
	c.confirm(c.trade("after"))
	c.finish()
}

func TestAStopThatWasCancelledAfterASnapshotDoesNotTrade(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 1)
	for _, key := range []string{"replayed", "forgotten"} {
		must.Get(c.api.Submit(c.ctx(), new(c.stopAtZero(key))))
	}
	c.submit(c.stopAtZero("wanted"), c.stopAtZero("released"))
	rollBack := c.snapshot()
	for _, key := range []string{"replayed", "forgotten"} {
		must.Get(c.api.Cancel(c.ctx(), key))
	}
	rollBack()
	c.crashPrice()

	c.awaitAdvice("is halted")
	if result := must.Get(c.api.Cancel(c.ctx(), "replayed")); result.Status != http.StatusAccepted {
		t.Errorf("a cancellation of what may have run is answered %d", result.Status)
	}
	must.Get(c.api.Submit(c.ctx(), new(c.stopAtZero("wanted"))))
	c.step(true, "Wait until", "fence")
	c.awaitAdvice("recover resume")
	c.resume("recover release")
	c.step(false, "--accept-risk 2", "release", "--all")
	c.step(true, "Released", "release", "--prefix", "rel", "--accept-risk", "1")
	c.finish()
	c.fails("replayed", "cancelled")
	if o := c.order("forgotten"); !o.Held || o.State != client.Waiting {
		t.Errorf("a stop that nobody asked for again is %+v", o)
	}
	c.awaitStatus("a warning of the held stop", func(s *client.Status) bool {
		return s.Health == client.Degraded && warnsOf(s, "orders_held", "number 1")
	})
	c.step(true, "Released", "release", "--all", "--accept-risk", "1")
	c.awaitStatus("its end", func(s *client.Status) bool { return !warnsOf(s, "orders_held", "") })
}

func TestAnOperatorAdoptsAnOutsideTransactionAndBeginsARecovery(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 1)
	stop := c.stopAtZero("by-hand")
	c.submit(stop)
	hash := must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{From: c.info.Addresses[0], To: stop.To, Data: stop.Data}))
	c.awaitAdvice("who used the keys")
	c.step(true, stop.Key, "list")
	c.step(false, "hash", "adopt", stop.Key)
	file := filepath.Join(t.TempDir(), "records.csv")
	must.Do(t, os.WriteFile(file, fmt.Appendf(nil, "\ufeffkey,hash\r\n%s,%s\r\n", stop.Key, hash), 0o600))
	eventually(t, "the transaction is final, and adopted", func() bool {
		_, err := c.tryRecover("adopt", "--file", file)
		return err == nil
	})
	if o := c.order(stop.Key); o.State != client.Confirmed || o.TxHash != hash || o.AdoptedBy == "" {
		t.Errorf("adopted as %+v", o)
	}
	c.step(false, "--yes", "begin")
	c.step(true, "is halted", "begin", "--yes")
	c.step(true, "Wait until", "fence")
	c.awaitAdvice("recover resume")
	c.resume("nothing to recover")
	c.crashPrice()
	c.confirm(c.trade("after"))
	c.finish()
}

// The operator takes every step that asks no question, and the client replays only once trading has started again.
func TestNoDefaultStepDoublesATradeOrRunsACancelledOrder(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 2)
	stop, kept := c.stopAtZero("cancelled"), c.stopAtZero("kept")
	must.Get(c.api.Submit(c.ctx(), &stop))
	c.submit(kept)
	rollBack := c.snapshot()
	must.Get(c.api.Cancel(c.ctx(), stop.Key))
	twap := c.trades("{twap}", 60)
	for i := range twap {
		// The last three in the order of their keys are due, and the others never will be.
		twap[i].Data, twap[i].NotBefore = twap[0].Data, time.Now().Add(time.Duration(57-i)*time.Hour)
		twap[i].ExpiresAt = twap[i].NotBefore.Add(24 * time.Hour)
	}
	must.Get(c.api.SubmitBatch(c.ctx(), twap[:57]))
	lost := append(c.trades("lost", 5), twap[57:]...)
	c.confirm(lost...)
	fills, hashes := c.fills(), map[string]common.Hash{}
	for _, ran := range lost {
		hashes[ran.Key] = c.order(ran.Key).TxHash
	}
	rollBack()
	c.crashPrice()

	c.awaitAdvice("Shard 1 is halted")
	c.step(true, "recover resume", "fence", "--wait")
	c.step(true, "0 done", "dismiss", "--unmatched")
	c.step(false, "would run", "release", "--all")
	c.resume("recover release")
	c.confirm(c.trade("meanwhile"))
	if read := c.order(twap[58].Key); read.State != client.Confirmed || read.TxHash != hashes[read.Key] {
		t.Errorf("a key that nobody has replayed reads as %+v", read)
	}

	history := client.History{Orders: slices.Concat(lost, twap[:57], []client.Request{stop, kept}), Cancelled: []string{stop.Key}}
	for i, result := range must.Get(c.api.Replay(c.ctx(), history)) {
		if result.Err != nil || (result.Order.AdoptedBy != "") != (i < len(lost)) || i < len(lost) && result.Order.TxHash != hashes[result.Key] {
			t.Errorf("%s: got %+v, %v", result.Key, result.Order, result.Err)
		}
	}
	c.fails(stop.Key, "cancelled")
	if c.confirm(kept); c.fills() != fills+2 {
		t.Errorf("there were %d trades, and now are %d", fills, c.fills())
	}
}
