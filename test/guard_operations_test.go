package test_test

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestAnOperatorReplacesAGuardAndIsToldWhatIsWrongWithIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Guard: true}})
	binary, key, owner := devnettest.Binary(t), c.info.Addresses[0].Hex(), c.info.GuardOwner.Hex()
	asOwner := " --key-file " + c.Paths().Resolve("operator/guard-owner.key")
	run := func(line string, succeeds bool, words ...string) string {
		t.Helper()
		output, err := exec.CommandContext(c.ctx(), binary, append(strings.Fields(line), "--config", c.info.Config)...).CombinedOutput()
		if contains(t, string(output), words...); (err == nil) != succeeds {
			t.Fatalf("%s ended with %v:\n%s", line, err, output)
		}
		return string(output)
	}
	useGuard := func(guard common.Address) {
		editTOML(t, c.info.Config, func(f *config.File) { f.Chains[0].Guard = new(config.Address(guard)) })
	}
	run("guard", true, "endpoint 1: it has the published code", owner)
	run("guard deploy --owner "+key, false, "none of the cluster's keys")

	c.confirm(c.trades("before", 3)...)
	useGuard(perps.PullAddress)
	run("doctor", false, "has the hash")
	c.troubled("is not the guard's")
	plain := c.trade("plain")
	plain.Signer = c.info.Addresses[0]
	c.submit(c.trade("waits"))
	c.confirm(plain)
	c.unsigned("waits")

	deployed := run("guard deploy --owner "+owner+asOwner, true, "guard = ")
	useGuard(common.HexToAddress(regexp.MustCompile(`guard = "(\w+)"`).FindStringSubmatch(deployed)[1]))
	c.finish()
	run("guard keeper --remove "+key+asOwner, true)
	run("doctor", false, key+" is no keeper")
	c.submit(c.trade("waits again"))
	c.troubled(key + " is no keeper")
	call := run("guard keeper "+key, true)
	run("guard verify", false, key+" is no keeper", call)
	run("guard keeper "+key+asOwner, true)
	c.finish()
	run("guard call --to "+perps.Address.Hex()+" --data 0x"+common.Bytes2Hex(c.trade("by hand").Data)+asOwner, true)
	run("doctor", true, "every key is a keeper")
	if c.fills() != len(c.keys)+1 {
		t.Errorf("%d orders and the owner's call made %d trades", len(c.keys), c.fills())
	}
}

// troubled waits until the status says that a lane's guard is not verified, and why.
func (c *cluster) troubled(why string) {
	c.t.Helper()
	eventually(c.t, "the status says: "+why, func() bool {
		return slices.ContainsFunc(must.Get(c.api.Status(c.ctx())).Troubles, func(w client.Warning) bool {
			return w.Kind == "guard_unverified" && strings.Contains(w.Detail, why)
		})
	})
}
