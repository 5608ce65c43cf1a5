package store

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

func TestAStoreThatHasAppliedNothingSinceItsStartGivesASoundSnapshot(t *testing.T) {
	first := withKeys(t, "a", "b")
	must.Do(t, first.disk.close())
	from := openIn(t, first.node.DataDir)
	for range 2 { // The second sender has only just received it.
		dir, to := filepath.Join(t.TempDir(), "snapshot"), withKeys(t, "old")
		must.Do(t, to.Restore(dir, must.Get(from.Checkpoint(dir))))
		expectSnapshot(t, to)
		from = to
	}
}

// spoiltSnapshot is what version 4 could send, or give to the backup.
func spoiltSnapshot(t *testing.T) (dir string, index uint64) {
	dir, index = snapshot(t, "a", "b")
	must.Do(t, os.Truncate(must.Get(filepath.Glob(filepath.Join(dir, "MANIFEST-*")))[0], 0))
	return dir, index
}

func TestASnapshotThatDoesNotOpenReplacesNothing(t *testing.T) {
	s := withKeys(t, "old")
	if s.Restore(spoiltSnapshot(t)) == nil {
		t.Fatal("it was taken")
	}
	must.Do(t, s.disk.close())
	if openIn(t, s.node.DataDir).ledger.Order("old") == nil {
		t.Error("the state is gone")
	}
}

func TestABaseThatDoesNotOpenIsDamaged(t *testing.T) {
	dir, _ := spoiltSnapshot(t)
	var base bytes.Buffer
	files := tar.NewWriter(&base)
	must.Do(t, files.AddFS(os.DirFS(dir)))
	must.Do(t, files.Close())
	if newRebuilder(newNode(t.TempDir())).Base(&base) == nil {
		t.Error("a restore would not try an older one")
	}
}

func TestADataDirectoryServesOneProcess(t *testing.T) {
	s := withKeys(t, "a")
	release := must.Get(claimDataDir(t.Context(), s.node.DataDir))
	defer release()
	restoring := newNode(t.TempDir())
	defer must.Get(claimDataDir(t.Context(), restoring.DataDir))()
	_, restoreErr := Restore(t.Context(), restoring, backup.Reading{}, false)
	_, recoverErr := ForceRecover(t.Context(), s.node, nil)
	for _, err := range []error{recoverErr, Run(t.Context(), s.node), restoreErr, Bootstrap(restoring)} {
		if err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("got %v", err)
		}
	}
	must.Get(s.Checkpoint(filepath.Join(t.TempDir(), "snapshot")))
}

func TestAStateIsRebuiltWholeFromItsRows(t *testing.T) {
	dir, _ := snapshot(t, "a", "b")
	r := newRebuilder(newNode(t.TempDir()))
	must.Do(t, r.Rows(func(func(key, value []byte) bool) {})) // As of a base that turns out to be damaged.
	must.Do(t, diskLog{r.node.Log}.view(dir, func(view ledger.Disk) error {
		return r.Rows(func(yield func(key, value []byte) bool) {
			ledger.Rows(view)(func(row ledger.Row) bool { return yield(row.Key, row.Value) })
		})
	}))
	expectSnapshot(t, openIn(t, r.node.DataDir))
}
