package textfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAReplacedFileKeepsItsModeAndOwner(t *testing.T) {
	path, user, group := filepath.Join(t.TempDir(), "tokens"), os.Getuid(), os.Getgid()
	if user == 0 {
		user, group = 1234, 5678
	}
	must.Do(t, Replace(path, []byte("old")))
	must.Do(t, os.Chmod(path, 0o640))
	must.Do(t, os.Chown(path, user, group))
	must.Do(t, Replace(path, []byte("new")))
	info := must.Get(os.Stat(path))
	owner := info.Sys().(*syscall.Stat_t)
	if text := must.Get(Read(path)); string(text) != "new" || info.Mode() != 0o640 || int(owner.Uid) != user || int(owner.Gid) != group {
		t.Errorf("the file holds %q, with mode %s and owner %d:%d", text, info.Mode(), owner.Uid, owner.Gid)
	}
}
