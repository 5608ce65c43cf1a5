package test_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/fakekms"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func startWithKMS(t *testing.T, kms *fakekms.KMS) *cluster {
	fakekms.UseTestCredentials(t)
	return startCluster(t, devnet.Options{Layout: devnet.Layout{Signers: 2, Keys: 4}, Configure: func(f *config.File) {
		for i := range f.Keys {
			uri, address := kms.NewKey(fmt.Sprint("lane-", i))
			f.Keys[i].URI, f.Keys[i].Address = uri, config.Address(address)
		}
	}})
}

func TestAKMSThatThrottlesOnlyDelays(t *testing.T) {
	t.Parallel()
	kms := fakekms.Start(t)
	c := startWithKMS(t, kms)
	if _, err := os.Stat(c.Paths().Keystore()); err == nil {
		t.Error("there is a keystore")
	}
	kms.Quota.SetLimit(0)
	kms.Quota.SetBurst(0)
	c.submit(c.trades("refused", 20)...)
	eventually(t, "a signer says why it cannot sign", func() bool { return c.logged("signer-1", "throttling") || c.logged("signer-2", "throttling") })
	kms.Delay.Store(int64(20 * time.Millisecond))
	kms.Quota.SetLimit(100)
	kms.Quota.SetBurst(10)
	c.submit(c.trades("queued", 400)...)
	c.reach(client.Sent, c.keys[len(c.keys)/2])
	must.Do(t, c.Kill("signer-1"))
	c.finish()
	t.Logf("%d orders took %d signatures and %d refusals", len(c.keys), kms.Signed.Load(), kms.Throttled.Load())
}

func TestAKeyInAKMSIsNamedByItsURI(t *testing.T) {
	t.Parallel()
	kms, binary, dir := fakekms.Start(t), devnettest.Binary(t), filepath.Join(t.TempDir(), "new")
	c := startWithKMS(t, kms)
	run := func(args ...string) string {
		t.Helper()
		output, err := exec.CommandContext(c.ctx(), binary, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%q: %v\n%s", args, err, output)
		}
		return string(output)
	}
	uri, address := kms.NewKey("added")
	if output := run("init", "--dir", dir, "--key-uri", uri); strings.Contains(output, "passphrase") {
		t.Errorf("init speaks of a passphrase:\n%s", output)
	}
	if got, want := run("key", "list", "--config", config.Paths(dir).Config()), fmt.Sprintf("%s  shard 0  %s\n", address, uri); got != want {
		t.Errorf("got %q, want %q", got, want)
	}

	run("key", "add", "--shared", "--uri", uri, "--config", c.Paths().Config())
	eventually(t, "the new key has a lane", func() bool { return len(c.lanes()) == 5 })
	editTOML(t, c.Paths().Config(), func(f *config.File) { f.Keys[0].URI = uri })
	eventually(t, "a signer refuses another address's key", func() bool { return c.logged("signer-1", "its uri names the key of "+address.Hex()) })
	c.submit(c.trades("after", 10)...)
	c.finish()
}
