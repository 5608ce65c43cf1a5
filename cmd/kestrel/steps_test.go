package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// So many steps of this length outlast the timeout.
const steps, stepTime, stepsTimeout = 32, 100 * time.Millisecond, 3 * time.Second

func slowExecutor(t *testing.T, answer func(*http.Request) any) apiFlags {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(stepTime)
		_ = json.MarshalWrite(w, answer(r))
	}))
	t.Cleanup(server.Close)
	t.Setenv("KESTREL_TOKEN", "token")
	return apiFlags{API: []string{server.URL}, Timeout: stepsTimeout}
}

func TestACancellationsTimeoutIsForEachStep(t *testing.T) {
	flags := slowExecutor(t, func(r *http.Request) any {
		var input client.CancelInput
		if json.UnmarshalRead(r.Body, &input) != nil {
			return client.Position{Position: strings.Repeat("p", steps)}
		}
		return client.CancelSummary{Cancelled: 1, Next: input.Position[1:]}
	})
	must.Do(t, (&cancelCommand{Prefix: "a", Yes: true, apiFlags: flags}).Run(t.Context()))
}

func TestASubmissionsTimeoutIsForEachPart(t *testing.T) {
	flags := slowExecutor(t, func(*http.Request) any {
		return map[string]any{"results": []any{map[string]any{"status": http.StatusAccepted, "order": map[string]any{"state": "queued"}}}}
	})
	var orders []byte
	for i := range steps { // Each fills a request.
		orders = fmt.Appendf(orders, `{"key":"k%d","data":"0x%s"}`+"\n", i, strings.Repeat("00", 140<<10))
	}
	file := filepath.Join(t.TempDir(), "orders")
	must.Do(t, os.WriteFile(file, orders, 0o600))
	must.Do(t, (&submitCommand{File: file, apiFlags: flags}).Run(t.Context()))
}

// Bug 445.
func TestAWaitForTheFenceLastsOnlyWhileAShardRecovers(t *testing.T) {
	for _, recovering := range []int32{0, 2} {
		var asked atomic.Int32
		flags := slowExecutor(t, func(*http.Request) any {
			view := client.Recovery{Next: client.StepSettle}
			if n := asked.Add(1); n <= recovering {
				view.Shards = []client.ShardRecovery{{}}
			} else if n > recovering+1 {
				view.Next = client.StepNone // It has asked too often, and is let go.
			}
			return view
		})
		flags.Timeout = time.Minute
		must.Do(t, (&recoverFenceCommand{Wait: true, apiFlags: flags}).Run(t.Context()))
		if asked.Load() != recovering+1 {
			t.Errorf("it asked %d times, and a shard was recovering for %d of them", asked.Load(), recovering)
		}
	}
}
