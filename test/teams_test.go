package test_test

import (
	"errors"
	"fmt"
	"iter"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func (c *cluster) command(args ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], args...).Output()
	must.Do(c.t, err)
	return strings.TrimSpace(string(output))
}

// team returns the user of a new token that is confined to a prefix.
func (c *cluster) team(name, prefix string) *user { return c.holder(name, "--prefix", prefix) }

// holder returns the user of a new submit token.
func (c *cluster) holder(name string, flags ...string) *user {
	info := c.info
	info.Token = c.command(append([]string{"token", "add", name, "--scope", "submit", "--config", c.Paths().Config()}, flags...)...)
	u := newUser(c.t, info)
	eventually(c.t, "the token is known", func() bool { _, err := u.api.Cursor(c.ctx()); return err == nil })
	return u
}

func keysOf(orders iter.Seq2[*client.Order, error]) (keys []string) {
	for o, err := range orders {
		keys = append(keys, must.Get(o, err).Key)
	}
	return keys
}

func TestAConfinedTokenKeepsToItsOwnOrders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Keys: 2}})
	desk, untagged := c.team("desk", "{desk #1:"), c.team("untagged", "plain-")
	const own, resting = "{desk #1:a}trade", "{desk #1:b}stop"
	c.submit(c.stopAtZero("{other}stop"))
	theirs := c.reach(client.Confirmed, c.submit(c.trade("{other}trade"))...)
	desk.submit(c.stopAtZero(resting))
	ours := desk.reach(client.Confirmed, desk.submit(c.trade(own))...)

	rival := c.trade("plain-{other}rival")
	rival.OCO = "exit"
	errOf := func(_ any, err error) error { return err }
	for what, err := range map[string]error{
		"submitting":          errOf(desk.api.Submit(c.ctx(), new(c.trade("{other}new")))),
		"a batch":             errOf(desk.api.SubmitBatch(c.ctx(), c.trades("{other}", 1))),
		"reading":             errOf(desk.api.Order(c.ctx(), theirs.Key)),
		"a search by hash":    errOf(desk.api.Transaction(c.ctx(), theirs.TxHash)),
		"cancelling":          errOf(desk.api.Cancel(c.ctx(), "{other}stop")),
		"cancelling a prefix": errOf(desk.api.CancelPrefix(c.ctx(), "{other}")),
		"status":              errOf(desk.api.Status(c.ctx())),
		"lanes":               errOf(desk.api.Lanes(c.ctx())),
		"another's oco set":   errOf(untagged.api.Submit(c.ctx(), &rival)),
	} {
		if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Status != http.StatusForbidden {
			t.Errorf("%s gave %v", what, err)
		}
	}
	if found := must.Get(desk.api.Transaction(c.ctx(), ours.TxHash)); found.Key != own {
		t.Errorf("its own hash leads to %s", found.Key)
	}
	for filter, want := range map[client.Filter]string{{}: resting, {State: client.Confirmed}: own} {
		if got := keysOf(desk.api.List(c.ctx(), filter)); !slices.Equal(got, []string{want}) {
			t.Errorf("%+v lists %q", filter, got)
		}
	}
	if summary := must.Get(desk.api.CancelPrefix(c.ctx(), "{")); summary.Cancelled != 1 || c.order("{other}stop").State != client.Waiting {
		t.Errorf("cancelling everything gave %+v", summary)
	}
	for _, events := range []iter.Seq2[*client.Event, error]{desk.api.Events(c.ctx(), client.FromOldest), c.api.EventsOf(c.ctx(), "{desk", client.FromOldest)} {
		ended := 0
		for event, err := range events {
			if key := must.Get(event, err).Key; key != own && key != resting {
				t.Fatalf("the stream has %s", key)
			}
			if event.State.Ended() {
				if ended++; ended == 2 {
					break
				}
			}
		}
	}
}

func TestOrdersAreListedByStateAndReason(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Keys: 2}})
	untrue := c.trade("{t}untrue")
	untrue.Preconditions[0].Op = client.Lt
	c.fails(c.submit(untrue)[0], "precondition_failed")
	c.confirm(c.trade("first"))
	c.confirm(c.trade("second"))
	// More than a page looks at, so that some pages are empty.
	var stops []client.Request
	for i := range 24_000 {
		stops = append(stops, c.stopAtZero(fmt.Sprintf("stop-%05d", i)))
	}
	c.submit(stops...)
	must.Get(c.api.CancelPrefix(c.ctx(), "stop-01"))
	must.Get(c.api.CancelPrefix(c.ctx(), "stop-020"))
	c.setMode(client.Draining)
	c.submit(c.trade("the queued one"))
	for filter, want := range map[client.Filter]int{
		{State: client.Queued}: 1, {State: client.Waiting}: 22_900, {State: client.Confirmed}: 2, {State: client.Failed}: 1101,
		{Reason: "cancelled"}: 1100, {Reason: "cancelled", Prefix: "stop-02"}: 100, {Reason: "precondition_failed"}: 1,
		{State: client.Failed, Prefix: "{t}"}: 1, {State: client.Confirmed, Prefix: "{t}"}: 0,
	} {
		if got := keysOf(c.api.List(c.ctx(), filter)); len(got) != want || len(slices.Compact(slices.Sorted(slices.Values(got)))) != want {
			t.Errorf("%+v lists %d orders, want %d", filter, len(got), want)
		}
	}
	if listed := c.command("orders", "--reason", "precondition_failed", "--dir", c.Dir()); !strings.Contains(listed, untrue.Key) {
		t.Errorf("the command lists %s", listed)
	}
	for _, err := range c.api.List(c.ctx(), client.Filter{Reason: "canceled"}) {
		if err == nil || !strings.Contains(err.Error(), `did you mean "cancelled"`) {
			t.Errorf("a misspelt reason gives %v", err)
		}
	}
}
