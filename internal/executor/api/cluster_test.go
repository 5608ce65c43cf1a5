package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// live is a real cluster with two shards.
type live struct {
	*devnet.Cluster
	api    *client.Client
	binary string
}

func TestOnARealCluster(t *testing.T) {
	c := &live{binary: devnettest.Binary(t)}
	c.Cluster = devnettest.Start(t, devnet.Options{Binary: c.binary, Layout: devnet.Layout{Shards: 2}})
	c.api = must.Get(client.New(client.Config{URLs: c.Info().API, Token: c.Info().Token, OnTry: func(try *client.Try) {
		if try.Err == nil {
			header := http.Header{"Content-Type": jsonType, "Retry-After": {retryAfter}}
			if try.Status >= http.StatusBadRequest {
				header["Content-Type"] = problemType
			}
			conform(t, must.Get(http.NewRequest(try.Method, try.Path, nil)), reply{status: try.Status, header: header, body: try.Reply})
		}
	}}))
	defer c.api.Close()
	for _, part := range []struct {
		name string
		run  func(context.Context, *testing.T)
	}{{"one order", c.oneOrder}, {"resting orders", c.restingOrders}, {"commands", c.commands}, {"events across failovers", c.eventsAcrossFailovers}} {
		t.Run(part.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			part.run(ctx, t)
		})
	}
}

func trade(key string) *client.Request {
	return &client.Request{Key: key, ChainID: 9001, To: perps.Address, Data: perps.Execute(perps.KeyHash(key), common.Address{1}, 0, 1, 0)}
}

func (c *live) expectSubmit(ctx context.Context, t *testing.T, request *client.Request, status int, code string) {
	t.Helper()
	got, _ := c.api.Submit(ctx, request)
	// A hedge can find its own first try saved.
	if (got.Status != status && (status != 202 || got.Status != 200)) || (got.Problem != nil && got.Problem.Code != code) {
		t.Errorf("%s: want %d %s, got %d %v", request.Key, status, code, got.Status, got.Err)
	}
}

func (c *live) oneOrder(ctx context.Context, t *testing.T) {
	request := trade("{a}one")
	c.expectSubmit(ctx, t, request, 202, "")
	done := must.Get(c.api.Wait(ctx, request.Key, client.Confirmed))
	if done.State != client.Confirmed || done.Outcome != "succeeded" || done.GasUsed == 0 || done.FeePaid.Big().Sign() <= 0 {
		t.Fatalf("got %+v", done)
	}
	if found := must.Get(c.api.Transaction(ctx, done.TxHash)); found.Key != request.Key {
		t.Errorf("the hash leads to %s", found.Key)
	}
	var journaled []string
	for slot, err := range c.api.Journal(ctx, 9001, done.Signer, *done.Nonce) {
		journaled = append(journaled, must.Get(slot, err).Key)
	}
	if !slices.Equal(journaled, []string{request.Key}) {
		t.Errorf("the journal holds %q", journaled)
	}
	c.expectSubmit(ctx, t, &done.Request, 200, "")
	request.To = common.Address{9}
	c.expectSubmit(ctx, t, request, 409, client.CodeConflict)
	request.Revision = 1
	c.expectSubmit(ctx, t, request, 409, client.CodeTooLate)
	if got, err := c.api.Cancel(ctx, request.Key); !errors.Is(err, client.ErrConflict) || got.Order.State != client.Confirmed {
		t.Errorf("got %+v", got)
	}

	request.Key = "late"
	c.expectSubmit(ctx, t, request, 422, client.CodePolicy)
	request = trade("late")
	request.ExpiresAt = time.Now().Add(-time.Hour)
	c.expectSubmit(ctx, t, request, 422, client.CodeExpired)
	must.Get(c.api.Cancel(ctx, "late"))
	c.expectSubmit(ctx, t, trade("late"), 409, client.CodeCancelled)
}

func (c *live) restingOrders(ctx context.Context, t *testing.T) {
	keys := numbered("rest-", 999)
	keys = append(keys, numbered("rest2-", 999)...)
	var requests []client.Request
	for _, key := range keys {
		request := trade(key)
		request.Revision = 1
		request.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Lt, Value: "1"}
		requests = append(requests, *request)
	}
	must.Get(c.api.SubmitBatch(ctx, requests))
	c.expectSubmit(ctx, t, trade(keys[0]), 409, client.CodeStaleRevision)
	requests[0].Revision, requests[0].Trigger.Value = 2, "2"
	c.expectSubmit(ctx, t, &requests[0], 202, "")

	list := func() (listed []string) {
		for o, err := range c.api.Orders(ctx, "rest") {
			listed = append(listed, must.Get(o, err).Key)
		}
		return listed
	}
	if got := list(); !slices.Equal(got, keys) {
		t.Errorf("listed %d of %d orders", len(got), len(keys))
	}
	must.Get(c.api.CancelPrefix(ctx, "rest2"))
	if got := list(); !slices.Equal(got, keys[:999]) {
		t.Errorf("%d orders are left", len(got))
	}
	if got := must.Get(c.api.Order(ctx, keys[1500])); got.Failure.Reason != "cancelled" {
		t.Errorf("got %+v", got)
	}
}

func (c *live) commands(ctx context.Context, t *testing.T) {
	execute := func(args ...string) (string, error) {
		t.Helper()
		command := exec.CommandContext(ctx, c.binary, args...)
		command.Env = []string{"KESTREL_API=" + strings.Join(c.Info().API, ","), "KESTREL_TOKEN=" + c.Info().Token}
		out, err := command.CombinedOutput()
		if strings.ContainsRune(string(out), 0x1b) || strings.Contains(string(out), c.Info().Token) {
			t.Errorf("%q printed an escape or the token:\n%q", args, out)
		}
		return string(out), err
	}
	// repeat runs a command again for as long as it says that the cluster was slow.
	repeat := func(slow string, ok bool, want string, args ...string) {
		t.Helper()
		out, err := execute(args...)
		for slow != "" && strings.Contains(out, slow) && ctx.Err() == nil {
			out, err = execute(args...)
		}
		if (err == nil) != ok || !strings.Contains(out, want) {
			t.Errorf("%q: want %q, got %v\n%s", args, want, err, out)
		}
	}
	run := func(ok bool, want string, args ...string) { t.Helper(); repeat("", ok, want, args...) }
	file := filepath.Join(t.TempDir(), "orders.json")
	text := fmt.Sprintf("\ufeff%s\r\n%s\r\n", appendValue(nil, trade("{b},file")), `{"key":"bad","\u001b[2J":1}`)
	must.Get(0, os.WriteFile(file, []byte(text), 0o600))
	signer := c.Info().Addresses[0].Hex()

	// Once a try has been hedged, a refusal leaves the outcome unknown.
	repeat("run the same command again", false, "1 of 2 refused", "submit", file)
	run(true, `"state":"confirmed"`, "order", "{b},file", "--wait=confirmed", "--json", "--dir", c.Dir())
	run(true, "original", "order", "{b},file")
	run(false, "has confirmed", "cancel", "{b},file")
	run(false, "simulation_reverted", "submit", "--key=flags", "--chain-id=9001", "--to", perps.Address.Hex(), "--data=0x12345678", "--wait=confirmed")
	run(false, "no order has the key", "order", "absent")
	run(true, "rest-001", "orders", "--prefix=rest", "--limit=2")
	run(true, `"may_execute":0`, "cancel", "--prefix=rest", "--json")
	run(true, "no open order's key starts with", "cancel", "--prefix=rest*")
	run(false, "nothing was sent", "cancel", "kept", "")
	run(true, "many299  no such order", append([]string{"cancel"}, numbered("many", 300)...)...)
	run(false, "chain 1 has no lanes", "lanes", "--chain=1", "--unhealthy")
	run(true, "kestrel ", "--version")
	run(true, "--prefix", "help", "cancel")
	run(true, "NONCE", "journal", "9001", signer)
	run(true, "3 of 3 up", "status")
	run(true, "call 50 gwei", "set", "lane", "9002", signer, "--mode=draining", "--fee-ceiling=50gwei")
	run(true, "takes no new orders", "lanes", "--unhealthy")
	run(true, `"mode":"paused"`, "set", "chain", "9003", "--mode=paused", "--json")
	run(false, "with its unit", "set", "chain", "9003", "--fee-ceiling=50")
	run(false, "no such file", "status", "--token-file", c.Info().Token)
	repeat("no answer within", true, "{a}one", "events", "--cursor=oldest", "--timeout=3s")
}

func (c *live) eventsAcrossFailovers(ctx context.Context, t *testing.T) {
	cursor := must.Get(c.api.Cursor(ctx))
	keys := numbered("flow", 200)
	submitted := make(chan error, 1)
	go func() {
		var errs []error
		for i, key := range keys {
			switch i {
			case 50:
				errs = append(errs, c.Kill(devnettest.FullStatus(ctx, t, c.api).Shards[0].Leader))
			case 100:
				errs = append(errs, c.Kill(c.Names(devnet.RoleExecutor)[:2]...))
			}
			_, err := c.api.Submit(ctx, trade(key))
			errs = append(errs, err)
		}
		submitted <- errors.Join(errs...)
	}()
	seen, ended := map[string][]client.State{}, 0
	for event, err := range c.api.Events(ctx, cursor) {
		if err != nil {
			t.Errorf("after %d orders ended: %v", ended, err)
			break
		}
		if seen[event.Key] = append(seen[event.Key], event.State); event.State.Ended() {
			if ended++; ended == len(keys) {
				break
			}
		}
	}
	must.Get(0, <-submitted)
	for _, key := range keys {
		if !slices.Equal(seen[key], []client.State{client.Queued, client.Sent, client.Included, client.Confirmed}) {
			t.Errorf("%s: %v", key, seen[key])
		}
	}
}
