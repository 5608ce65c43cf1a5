package test_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestAConfiguredQuotaIsShownWithWhatUsesIt(t *testing.T) {
	t.Parallel()
	c := startWithEndpoints(t, func(f *config.ChainFile) { f.Quota = []config.QuotaFile{{Endpoint: new(1), PerSecond: 400}} })
	c.confirm(c.trades("behind", 200)...)
	eventually(t, "status shows the quota", func() bool {
		status, err := c.api.Status(c.ctx())
		if err != nil || len(status.Chains[0].Endpoints) != 2 {
			return false
		}
		free, limited := status.Chains[0].Endpoints[0], status.Chains[0].Endpoints[1]
		follows := slices.ContainsFunc(limited.Use, func(w client.Work) bool { return w.Kind == "following" && w.Units > 0 })
		return free.Limit == 0 && limited.Limit == 400 && !limited.Learnt && follows
	})
}
