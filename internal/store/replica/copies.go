package replica

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// All that serves to catch up lies under one directory, which a build of version 7 empties as it starts.
const (
	catchUpDir = "snapshots"
	keptDir    = "kept"
	// pinnedDir has a copyDir for each peer that is copying this node's state, and fetchedDir is the one that this node is copying.
	pinnedDir  = "pinned"
	fetchedDir = "fetched"
)

func (cfg Config) catchUpPath(names ...string) string {
	return filepath.Join(cfg.Dir, catchUpDir, filepath.Join(names...))
}

// clearCatchUpDir removes what does not outlive a process.
func (cfg Config) clearCatchUpDir() error {
	err := os.MkdirAll(cfg.catchUpPath(pinnedDir), 0o700)
	entries, listErr := os.ReadDir(cfg.catchUpPath())
	for _, e := range entries {
		if name := e.Name(); name != keptDir && name != pinnedDir && name != fetchedDir {
			err = errors.Join(err, os.RemoveAll(cfg.catchUpPath(name)))
		}
	}
	return errors.Join(err, listErr)
}

// label describes one checkpoint of one store. No two stores have the same files, and no two checkpoints, so a copy that
// has been begun can be finished only under the same ID.
type label struct {
	ID     string
	Source string
	consensus.Snapshot
	Files []fileHeader
}

func (l *label) bytes() (total int64) {
	for _, f := range l.Files {
		total += f.Size
	}
	return total
}

// copyDir holds a label, and that checkpoint's files or some of them. Without a label its files mean nothing.
type copyDir string

func (d copyDir) files() string     { return filepath.Join(string(d), "files") }
func (d copyDir) labelPath() string { return filepath.Join(string(d), "label.json") }

// label returns nil if there is none that can be read.
func (d copyDir) label() *label {
	l := new(label)
	if text, err := os.ReadFile(d.labelPath()); err != nil || json.Unmarshal(text, l) != nil {
		return nil
	}
	return l
}

func (d copyDir) setLabel(l *label) error {
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	// What the directory held before must be gone for good, or it could pass for this copy's.
	if err := wal.SyncDir(vfs.Default, string(d)); err != nil {
		return err
	}
	return errors.Join(renameio.WriteFile(d.labelPath(), text, 0o600, renameio.WithTempDir(string(d))), wal.SyncDir(vfs.Default, string(d)))
}

func (d copyDir) spentPath() string { return filepath.Join(string(d), "spent") }

// spent is how long the files took to fetch. It is only advice, so it is not synced, and is zero if it cannot be read.
func (d copyDir) spent() time.Duration {
	text, _ := os.ReadFile(d.spentPath())
	spent, _ := time.ParseDuration(string(text))
	return spent
}

func (d copyDir) addSpent(more time.Duration) {
	_ = os.WriteFile(d.spentPath(), []byte((d.spent() + more).String()), 0o600) // See spent.
}

// remove takes the label first, so that a crash leaves none over half of the files.
func (d copyDir) remove() error {
	if err := os.Remove(d.labelPath()); err == nil {
		if err := wal.SyncDir(vfs.Default, string(d)); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(string(d))
}

// empty leaves the directory with nothing in it.
func (d copyDir) empty() error {
	if err := d.remove(); err != nil {
		return err
	}
	return errors.Join(os.Mkdir(string(d), 0o700), wal.SyncDir(vfs.Default, filepath.Dir(string(d))))
}

// piece is the rest of a label's file.
type piece struct {
	File int
	From int64
}

// missing lists what the directory lacks of a copy, and counts its bytes.
func (d copyDir) missing(l *label) (pieces []piece, bytes int64) {
	for i, f := range l.Files {
		path := filepath.Join(d.files(), f.Name)
		if _, err := os.Stat(path); err == nil {
			continue
		}
		p := piece{File: i}
		if part, err := os.Stat(path + partSuffix); err == nil {
			p.From = min(part.Size(), f.Size)
		}
		pieces, bytes = append(pieces, p), bytes+f.Size-p.From
	}
	return pieces, bytes
}
