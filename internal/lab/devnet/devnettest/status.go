package devnettest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// FullStatus waits for a status to which every shard's leader contributed. During an election,
// which a busy machine can cause at any time, a status names no leader and may list no chain.
func FullStatus(ctx context.Context, t testing.TB, api *client.Client) *client.Status {
	t.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, err := api.Status(ctx)
		if err != nil {
			t.Fatal("waiting for every shard to have a leader:", err)
		}
		if !slices.ContainsFunc(status.Shards, func(s client.Shard) bool { return s.Leader == "" }) {
			return status
		}
	}
}
