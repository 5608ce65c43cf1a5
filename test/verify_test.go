package test_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
)

// The base is sealed anew without its files, so that it decrypts well and only a store can tell.
func TestVerifyPassesOnlyIfARestoreWould(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Stores: 1})
	b.awaitBackup()
	b.killBackup()
	must.Do(t, b.Kill("store-1"))
	key := must.Get(backup.LoadKeys(b.keyFile))[0].(*age.X25519Identity)
	for _, base := range must.Get(filepath.Glob(filepath.Join(b.target, "*", "*", "*", "base-*"))) {
		opened := must.Get(zstd.NewReader(must.Get(age.Decrypt(bytes.NewReader(must.Get(os.ReadFile(base))), key))))
		line, _, _ := bytes.Cut(must.Get(io.ReadAll(opened)), []byte("\n"))
		opened.Close()
		var sealed bytes.Buffer
		sealer := must.Get(age.Encrypt(&sealed, key.Recipient()))
		must.Get(sealer.Write(must.Get(zstd.NewWriter(nil)).EncodeAll(append(line, '\n'), nil)))
		must.Do(t, sealer.Close())
		must.Do(t, os.WriteFile(base, sealed.Bytes(), 0o600))
	}
	scratch := t.TempDir()
	b.expect(false, "", "restore", "--name", "store-1", "--data-dir", t.TempDir(), "--key-file", b.keyFile, "--unauthenticated")
	b.expect(false, "shard 0: ", "backup", "verify", "--key-file", b.keyFile, "--scratch-dir", scratch, "--unauthenticated")
	if left := must.Get(os.ReadDir(scratch)); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}
}

func TestVerifyNoticesThatTheNewestObjectsAreGone(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Stores: 1})
	b.awaitBackup()
	objects := func(kind string) []string {
		return must.Get(filepath.Glob(filepath.Join(b.target, "*", "*", "*", kind+"-*.age")))
	}
	// Logs that a base covers are no loss. The backup reports each log before it writes the next.
	reportedPastTheBase := func() bool {
		logs, bases := objects("log"), objects("base")
		if len(logs) < 2 {
			return false
		}
		var base, first, last uint64
		must.Get(fmt.Sscanf(filepath.Base(bases[len(bases)-1]), "base-%d", &base))
		must.Get(fmt.Sscanf(filepath.Base(logs[len(logs)-2]), "log-%d-%d", &first, &last))
		return last > base
	}
	eventually(t, "the backup has reported a log past its base", reportedPastTheBase)
	b.killBackup()
	b.expect(true, "log index", "backup", "verify", "--key-file", b.keyFile)
	for _, log := range objects("log") {
		must.Do(t, os.Remove(log))
	}
	eventually(t, "verify hears the store, and fails", func() bool {
		output, err := b.command("backup", "verify", "--key-file", b.keyFile).Output()
		return err != nil && bytes.Contains(output, []byte("DAMAGED: the newest objects are missing"))
	})
}
