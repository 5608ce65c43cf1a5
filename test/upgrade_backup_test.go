package test_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

func TestAnUpgradeWaitsForABackupThatItWouldShutOut(t *testing.T) {
	t.Parallel()
	u := startUpgradable(t, thisVersion, devnettest.Binary(t), buildNextVersion(t))
	b := &backedUp{cluster: u.cluster, target: t.TempDir(), keyFile: filepath.Join(t.TempDir(), "key")}
	t.Cleanup(b.killBackup)
	b.expect(true, "Only the key", "backup", "init", "--target", b.target, "--key-file", b.keyFile)
	b.restartBackup()
	u.roll(nextVersion, u.nodes()...)
	eventually(t, "the old backup is named", func() bool {
		output, err := u.upgrade("--dry-run")
		return err != nil && strings.Contains(output, "the backup runs a build of version")
	})
	b.restartBackup()
	eventually(t, "the version is raised", func() bool {
		_, err := u.upgrade()
		return err == nil
	})
	b.awaitBackup()
}
