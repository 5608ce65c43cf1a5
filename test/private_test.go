package test_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestCallsStayPrivateThroughAnOutageOfEveryRelay(t *testing.T) {
	t.Parallel()
	const secret = "k3yOfTheRelay"
	relays := []int{2, 3}
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Private: true}, Configure: func(f *config.File) { f.Chains[0].Relays[0] += "/" + secret }})
	setDown := func(down bool, numbers ...int) {
		for _, number := range numbers {
			must.Do(t, c.control().SetEndpointFaults(c.ctx(), number, simchain.EndpointFaults{Down: down}))
		}
	}
	c.confirm(c.trades("before", 5)...)

	setDown(true, relays...)
	c.reach(client.Sent, c.submit(c.trade("cancelled"))...)
	_, err := c.api.Cancel(c.ctx(), "cancelled")
	must.Do(t, err)
	c.fails("cancelled", "cancelled")
	waiting := c.submit(c.trades("during", 5)...)
	eventually(t, "status names the relay", func() bool {
		status, err := c.api.Status(c.ctx())
		says := func(words string) bool {
			return err == nil && slices.ContainsFunc(status.Warnings, func(w client.Warning) bool { return strings.Contains(w.Detail, words) })
		}
		return says("relay 0 has") && says("no relay works") && !says(secret)
	})

	setDown(false, relays[1])
	c.reach(client.Confirmed, waiting...)
	output, err := exec.CommandContext(t.Context(), devnettest.Binary(t), "doctor", "--config", c.info.Config).CombinedOutput()
	said := strings.Join(strings.Fields(string(output)), " ")
	if err == nil || !strings.Contains(said, "relay 0 FAIL") || !strings.Contains(said, "relay 1 ok") || strings.Contains(said, secret) {
		t.Errorf("doctor ends with %v:\n%s", err, output)
	}
	if c.logged("executor-1", secret) {
		t.Error("the log shows the relay's key")
	}
	must.Do(t, history.ReadWitness(c.info.Chains[0].DataDir, func(a *history.Arrival) error {
		if a.DataLen > 0 && !slices.Contains(relays, a.Endpoint) {
			t.Errorf("endpoint %d was sent the call at nonce %d", a.Endpoint, a.Nonce)
		}
		return nil
	}))
}
