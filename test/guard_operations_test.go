package test_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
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

	useGuard(perps.PullAddress)
	run("doctor", false, "has the hash")

	deployed := run("guard deploy --owner "+owner+asOwner, true, "guard = ")
	useGuard(common.HexToAddress(regexp.MustCompile(`guard = "(\w+)"`).FindStringSubmatch(deployed)[1]))
	run("guard keeper --remove "+key+asOwner, true)
	run("doctor", false, key+" is no keeper")
	call := run("guard keeper "+key, true)
	run("guard verify", false, key+" is no keeper", call)
	run("guard keeper "+key+asOwner, true)
	run("guard call --to "+perps.Address.Hex()+" --data 0x"+common.Bytes2Hex(c.trade("by hand").Data)+asOwner, true)
	run("doctor", true, "every key is a keeper")
	if c.fills() != 1 {
		t.Errorf("the owner's call made %d trades", c.fills())
	}
}
