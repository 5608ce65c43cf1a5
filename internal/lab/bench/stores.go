package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

// storeWork is what a store's metrics have added up.
type storeWork struct {
	at                              time.Time
	busySeconds, syncSeconds, syncs float64
}

func (w *storeWork) metrics() map[string]*float64 {
	return map[string]*float64{
		"kestrel_store_busy_seconds_total": &w.busySeconds, "kestrel_raft_sync_seconds_sum": &w.syncSeconds, "kestrel_raft_sync_seconds_count": &w.syncs,
	}
}

// readStores leaves out those that do not answer.
func (s *site) readStores(ctx context.Context) map[string]storeWork {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	all := map[string]storeWork{}
	for _, node := range s.info.Nodes {
		w := storeWork{at: time.Now()}
		if node.Role == devnet.RoleStore && s.scrape(ctx, node, w.metrics()) == nil {
			all[node.Name] = w
		}
	}
	return all
}

// scrape reads some of a node's metrics, which have no labels.
func (s *site) scrape(ctx context.Context, node devnet.Node, wanted map[string]*float64) error {
	return fetch(ctx, s.transport(), http.MethodGet, node.Ops+"/metrics", nil, func(body io.Reader) error {
		lines := bufio.NewScanner(body)
		for lines.Scan() {
			for name, value := range wanted {
				_, _ = fmt.Sscanf(lines.Text(), name+" %g", value) // Every other line fails to match.
			}
		}
		return lines.Err()
	})
}

// addStores gives the worst store's figures over the load.
func (result *Result) addStores(before, after map[string]storeWork) {
	for name, now := range after {
		if then, known := before[name]; known && now.syncs > then.syncs {
			result.StoreBusy = max(result.StoreBusy, ratio(now.busySeconds-then.busySeconds, (now.at.Sub(then.at)-headStart).Seconds()))
			result.SyncMean = max(result.SyncMean, ratio(1000*(now.syncSeconds-then.syncSeconds), now.syncs-then.syncs))
		}
	}
}
