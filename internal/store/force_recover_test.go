package store

import (
	"archive/zip"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAStoreIsForceRecoveredOnlyIfTheBackupHasNoMore(t *testing.T) {
	recoverBeside := func(bases ...wire.LogPlace) (wire.LogPlace, error) {
		dir, archive := t.TempDir(), must.Get(zip.OpenReader("testdata/format-1.zip"))
		must.Do(t, cmp.Or(os.CopyFS(dir, archive), archive.Close()))
		node, root := newNode(filepath.Join(dir, "store-1")), t.TempDir()
		for i, base := range bases {
			series := filepath.Join(root, fmt.Sprintf("cluster-released/shard-0/series-%06d-generation-%d", i+1, base.Generation))
			must.Do(t, cmp.Or(os.MkdirAll(series, 0o700), os.WriteFile(filepath.Join(series, fmt.Sprintf("base-%015d.age", base.Index)), nil, 0o600)))
		}
		kept, err := ForceRecover(t.Context(), node, must.Get(backup.OpenToRead(root, "")))
		if err != nil && must.Get(ForceRecover(t.Context(), node, nil)) != kept {
			t.Errorf("beside %v, the refusal changed the store", bases)
		}
		return kept, err
	}
	own, err := recoverBeside()
	if err == nil || !strings.Contains(err.Error(), "cannot be read") {
		t.Errorf("beside an empty target, as when its volume is not mounted: %v", err)
	}
	if _, err := recoverBeside(own); err != nil {
		t.Errorf("beside a backup that has as much: %v", err)
	}
	for _, further := range []wire.LogPlace{{Generation: own.Generation, Index: own.Index + 1}, {Generation: own.Generation + 1, Index: 1}} {
		if _, err := recoverBeside(further, own); err == nil || !strings.Contains(err.Error(), "the backup has more") {
			t.Errorf("at %v, beside a backup at %v: %v", own, further, err)
		}
	}
}
