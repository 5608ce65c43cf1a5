package store

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// newNode is the voter whose data is in testdata.
func newNode(dataDir string) *config.Node {
	self := config.Store{Endpoint: config.Endpoint{Name: "store-1", Listen: "127.0.0.1:0"}, Ops: "127.0.0.1:0"}
	return &config.Node{
		Name: self.Name, DataDir: dataDir, Log: slog.New(slog.DiscardHandler),
		Cluster: &config.Cluster{ID: "released", Shards: 1, Stores: []config.Store{self}, Tuning: config.DefaultTuning()},
	}
}

func openIn(t testing.TB, dataDir string) *store {
	s := must.Get(open(newNode(dataDir), 0))
	s.warmFrom.Store(1) // It has no replica to ask.
	t.Cleanup(func() { must.Do(t, s.disk.close()) })
	return s
}

// withKeys returns a store that has applied one entry for each key, and saved them.
func withKeys(t *testing.T, keys ...string) *store {
	s := openIn(t, t.TempDir())
	for i, key := range keys {
		entry := ledger.Encode(&ledger.Command{Time: 1, Ops: []ledger.Op{{Cancel: []string{key}}}})
		must.Do(t, s.Apply([]replica.Entry{{Index: uint64(i + 1), Data: entry}}))
	}
	must.Do(t, s.saveDurably())
	return s
}

func snapshot(t *testing.T, keys ...string) (dir string, index uint64) {
	dir = filepath.Join(t.TempDir(), "snapshot")
	return dir, must.Get(withKeys(t, keys...).Checkpoint(dir))
}

func expectSnapshot(t *testing.T, s *store) {
	t.Helper()
	if s.Durable() != 2 || s.ledger.Order("old") != nil || s.ledger.Order("a") == nil || s.ledger.Order("b") == nil {
		t.Fatalf("at index %d, the state is not the snapshot's alone", s.Durable())
	}
}

func TestASnapshotReplacesTheStateForGood(t *testing.T) {
	s := withKeys(t, "old")
	must.Do(t, s.Restore(snapshot(t, "a", "b")))
	expectSnapshot(t, s)
	must.Do(t, s.disk.close())
	expectSnapshot(t, openIn(t, s.node.DataDir))
}

func TestASnapshotOfAnotherIndexIsAnError(t *testing.T) {
	dir, index := snapshot(t, "a")
	if withKeys(t).Restore(dir, index+1) == nil {
		t.Fatal("it was taken")
	}
}

func TestAStagedSnapshotSurvivesACrashAtAnyStep(t *testing.T) {
	for name, doomed := range map[string]string{
		"before the old state is removed": "",
		"while it is removed":             stateDir + "/MANIFEST*",
		"after it is removed":             stateDir,
	} {
		t.Run(name, func(t *testing.T) {
			s := withKeys(t, "old")
			dataDir := s.node.DataDir
			dir, _ := snapshot(t, "a", "b")
			must.Do(t, cmp.Or(stageState(dataDir, dir), s.disk.close()))
			if doomed != "" {
				for _, path := range must.Get(filepath.Glob(filepath.Join(dataDir, doomed))) {
					must.Do(t, os.RemoveAll(path))
				}
			}
			expectSnapshot(t, openIn(t, dataDir))
		})
	}
}

// Package test finishes this data's orders with a whole cluster, and makes the data.
func TestANewerFormatIsRefused(t *testing.T) {
	newer := regexp.MustCompile(`(format|version) 99, and this \w+ of Kestrel reads .*: upgrade it$`)
	for name, age := range map[string]func(t *testing.T, dataDir string){
		"state": func(t *testing.T, dataDir string) {
			d, key := must.Get(openDisk(dataDir, slog.New(slog.DiscardHandler))), []byte("m")
			meta := d.Get(key)
			meta[0] = 99
			must.Do(t, cmp.Or(d.db.Set(key, meta, pebble.NoSync), d.db.Flush(), d.close()))
		},
		"log": func(t *testing.T, dataDir string) {
			const labelEnd = 4092
			path := must.Get(filepath.Glob(filepath.Join(dataDir, "raft", "log", "*.log")))[0]
			segment := must.Get(os.ReadFile(path))
			copy(segment[:labelEnd], bytes.Replace(segment[:labelEnd], []byte(`"Format":1`), []byte(`"Format":99`), 1))
			binary.LittleEndian.PutUint32(segment[labelEnd:], crc32.Checksum(segment[:labelEnd], crc32.MakeTable(crc32.Castagnoli)))
			must.Do(t, os.WriteFile(path, segment, 0o600))
		},
		"entry": func(t *testing.T, dataDir string) {
			s := openIn(t, dataDir)
			_, cfg, err := replicaConfig(s.node)
			must.Do(t, cmp.Or(err, replica.ForceRecover(cfg, s.Durable(), []byte{99}, func(_, _ uint64) error { return nil }), s.disk.close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, archive := t.TempDir(), must.Get(zip.OpenReader("testdata/format-1.zip"))
			must.Do(t, cmp.Or(os.CopyFS(dir, archive), archive.Close()))
			node := newNode(filepath.Join(dir, "store-1"))
			age(t, node.DataDir)
			// A refusal changes nothing, so the second is the same.
			for range 2 {
				err := Run(t.Context(), node)
				if err == nil || !newer.MatchString(err.Error()) {
					t.Fatal(err)
				}
			}
		})
	}
}
