package interfaces_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func BenchmarkInterfaces(b *testing.B) {
	if *kestrel == "" {
		b.Skip("test/interfaces/run builds kestrel, and starts this")
	}
	fmt.Println("seed", *seed)
	b.Run("resting", func(b *testing.B) {
		r := start(b, false)
		for _, count := range []int{1, *resting} {
			r.throughHTTP(count)
			r.throughGo(count)
			r.throughTypeScript("client", count)
			r.throughCommands(count)
			r.webhook(count)
		}
		r.backUpAndRestore()
	})
	for _, kind := range []string{"plain", "guarded"} {
		b.Run(kind, func(b *testing.B) {
			r := start(b, kind == "guarded")
			r.lookUp(r.trade())
			r.throughTypeScript("provider", 1)
			r.throughTypeScript("provider", 307)
			r.fence()
		})
	}
}

// throughHTTP sends one request at a time, and decodes no order.
func (r *rig) throughHTTP(count int) {
	prefix := fmt.Sprintf("http-%d:", count)
	var bodies [][]byte
	for batch := range slices.Chunk(r.restingOrders(prefix, count), 1000) {
		bodies = append(bodies, must.Get(json.Marshal(map[string]any{"orders": batch})))
	}
	r.timed("http/batch", count, func() (saved int) {
		for _, body := range bodies {
			saved += countWaiting(r.http(http.MethodPost, "/v1/orders/batch", body))
		}
		return saved
	})
	r.timed("http/list", count, func() (listed int) {
		for query := (url.Values{"prefix": {prefix}, "limit": {"1000"}}); ; {
			var tail struct{ Next string }
			page := r.http(http.MethodGet, "/v1/orders?"+query.Encode(), nil)
			must.Do(r, json.Unmarshal(append([]byte("{"), page[bytes.LastIndex(page, []byte(`"next":`)):]...), &tail))
			listed += countWaiting(page)
			if tail.Next == "" {
				return listed
			}
			query.Set("after", tail.Next)
		}
	})
	r.timed("http/cancel", count, func() int {
		input, summary := client.CancelInput{Prefix: prefix}, client.CancelSummary{}
		must.Do(r, json.Unmarshal(r.http(http.MethodGet, "/v1/position?prefix="+prefix, nil), &input))
		must.Do(r, json.Unmarshal(r.http(http.MethodPost, "/v1/orders/cancel", must.Get(json.Marshal(input))), &summary))
		return summary.Cancelled
	})
}

func (r *rig) throughGo(count int) {
	prefix, cursor := fmt.Sprintf("go-%d:", count), must.Get(r.api.Cursor(r.Context()))
	orders := r.restingOrders(prefix, count)
	r.timed("go/batch", count, func() int { return r.submit(orders) })
	r.timed("go/list", count, func() int { return len(take(count+1, r.api.Orders(r.Context(), prefix))) })
	r.timed("go/events", count, func() int { return len(take(count, r.api.EventsOf(r.Context(), prefix, cursor))) })
	r.timed("go/cancel", count, func() int { return must.Get(r.api.CancelPrefix(r.Context(), prefix)).Cancelled })
}

func (r *rig) submit(orders []client.Request) int {
	results := must.Get(r.api.SubmitBatch(r.Context(), orders))
	return len(slices.DeleteFunc(results, func(result client.Result) bool { return result.Err != nil }))
}

func take[T any](most int, items iter.Seq2[T, error]) (taken []T) {
	for item, err := range items {
		if taken = append(taken, must.Get(item, err)); len(taken) == most {
			break
		}
	}
	return taken
}

// throughTypeScript leaves the timing to the script, so that Node's start is not in it.
func (r *rig) throughTypeScript(part string, count int) {
	script := exec.CommandContext(r.Context(), "node", "--import", "tsx", "../../clients/typescript/scripts/timings.ts",
		filepath.Join(r.cluster.Dir(), "cluster.json"), part, r.file(must.Get(json.Marshal(r.restingOrders("", count)))))
	script.Stdout, script.Stderr = os.Stdout, os.Stderr
	must.Do(r, script.Run())
}

func (r *rig) throughCommands(count int) {
	prefix, cursor := fmt.Sprintf("cli-%d:", count), must.Get(r.api.Cursor(r.Context()))
	file := r.file(must.Get(json.Marshal(r.restingOrders(prefix, count))))
	r.timed("cli/batch", count, func() int { return countWaiting(r.run("submit", file, "--json")) })
	r.timed("cli/list", count, func() int {
		return countWaiting(r.run("orders", "--limit", "0", "--prefix", prefix, "--json"))
	})
	r.timed("cli/events", count, func() (seen int) {
		command := r.command("events", "--cursor", cursor, "--json")
		lines := bufio.NewScanner(must.Get(command.StdoutPipe()))
		defer r.keepRunning(command)()
		for seen < count && lines.Scan() {
			seen += countWaiting(lines.Bytes())
		}
		return seen
	})
	r.timed("cli/cancel", count, func() int {
		var summary client.CancelSummary
		must.Do(r, json.Unmarshal(r.run("cancel", "--prefix", prefix, "--json"), &summary))
		return summary.Cancelled
	})
}

func (r *rig) keepRunning(command *exec.Cmd) (stop func()) {
	must.Do(r, command.Start())
	return func() { _, _ = command.Process.Kill(), command.Wait() } // It has no end of its own.
}

// webhook times a cancellation until the receiver has heard of every order.
func (r *rig) webhook(count int) {
	prefix := "posted-" + strconv.Itoa(count) + ":"
	r.submit(r.restingOrders(prefix, count))
	r.timed("webhook/cancel", count, func() (heard int) {
		must.Get(r.api.CancelPrefix(r.Context(), prefix))
		for ; heard < count; heard++ {
			select {
			case <-r.posted:
			case <-time.After(time.Minute):
				return heard
			}
		}
		return heard
	})
}

// backUpAndRestore ends the stores.
func (r *rig) backUpAndRestore() {
	target, key := r.TempDir(), filepath.Join(r.TempDir(), "key")
	r.run("backup", "init", "--target", target, "--key-file", key)
	backup := r.keepRunning(r.command("backup"))
	r.timed("backup/base", 1, func() int {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			if bases := must.Get(filepath.Glob(filepath.Join(target, "*", "*", "*", "base-*.age"))); len(bases) > 0 {
				return 1
			}
		}
		return 0
	})
	backup()
	stores := r.cluster.Names(devnet.RoleStore)
	must.Do(r, r.cluster.Kill(stores...))
	r.timeCommand("backup/restore", "restore", "--name", stores[0], "--data-dir", filepath.Join(r.TempDir(), "data"), "--key-file", key)
}

func (r *rig) timeCommand(name string, args ...string) {
	r.timed(name, 1, func() int { r.run(args...); return 1 })
}

func (r *rig) trade() (confirmed []*client.Order) {
	orders, cursor := r.orders("traded:", *traded), must.Get(r.api.Cursor(r.Context()))
	confirmations := func() (seen int) {
		for event, err := range r.api.Events(r.Context(), cursor) {
			if must.Get(event, err).State == client.Confirmed {
				seen++
			}
			if seen == len(orders) || event.State == client.Failed {
				break
			}
		}
		return seen
	}
	r.timed("ended/trade", len(orders), func() int { r.submit(orders); return confirmations() })
	r.timed("ended/events", len(orders), confirmations)
	r.timed("ended/list", len(orders), func() int {
		confirmed = take(len(orders)+1, r.api.List(r.Context(), client.Filter{State: client.Confirmed}))
		return len(confirmed)
	})
	return confirmed
}

// lookUp reads orders in no order, 16 at a time.
func (r *rig) lookUp(orders []*client.Order) {
	each := func(name string, right func(*client.Order) bool) {
		for _, count := range []int{1, min(1009, len(orders))} {
			r.random.Shuffle(len(orders), func(i, j int) { orders[i], orders[j] = orders[j], orders[i] })
			r.timed(name, count, func() int {
				var rights atomic.Int64
				var readers errgroup.Group
				readers.SetLimit(16)
				for _, o := range orders[:count] {
					readers.Go(func() error {
						if right(o) {
							rights.Add(1)
						}
						return nil
					})
				}
				must.Do(r, readers.Wait())
				return int(rights.Load())
			})
		}
	}
	each("lookup/key", func(o *client.Order) bool { return must.Get(r.api.Order(r.Context(), o.Key)).TxHash == o.TxHash })
	each("lookup/hash", func(o *client.Order) bool {
		found := must.Get(r.api.Transaction(r.Context(), o.TxHash))
		return found.Key == o.Key || slices.Contains(found.Members, client.Member{Key: o.Key})
	})
	each("lookup/logs", func(o *client.Order) bool {
		logs := must.Get(r.api.OrderWithLogs(r.Context(), o.Key)).Logs
		return len(logs) == 1 && slices.Contains(logs[0].Topics, perps.KeyHash(o.Key))
	})
}

func (r *rig) fence() {
	r.run("recover", "begin", "--yes")
	r.timeCommand("recover/fence", "recover", "fence", "--wait")
}
