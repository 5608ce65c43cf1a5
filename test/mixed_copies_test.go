package test_test

import (
	"os"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The past was never in the log, so each emptied store must copy it. By the end, every disk has come from another build's.
func TestCopiesPassBothWaysBetweenTheLastReleaseAndThisBuild(t *testing.T) {
	u := startReleased(t, false)
	u.givePast()
	empty := func(name string, build uint8) {
		t.Helper()
		for _, store := range u.Names(devnet.RoleStore) {
			u.awaitReady(store)
		}
		copies := func() int { return strings.Count(string(must.Get(os.ReadFile(u.Log(name)))), "snapshot received") }
		before := copies()
		must.Do(t, u.Kill(name))
		must.Do(t, os.RemoveAll(u.Paths().Data(name)))
		u.roll(build, name)
		eventually(t, name+" has had a copy", func() bool { return copies() > before })
	}
	empty("store-1", thisVersion) // from the release
	u.roll(thisVersion, "store-2")
	empty("store-3", released) // from this build, which is all that can lead
	u.roll(thisVersion, "store-3")
	empty("store-2", thisVersion) // by a fetch
	u.roll(released, "store-2")
	u.finish()
	u.remembersPast()
	u.await(t)
}
