package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// directory is a Target on a file system. It must exist, so that nothing is written beneath a volume that failed to mount.
type directory string

func (d directory) path(name string) string { return filepath.Join(string(d), name) }

func (d directory) Put(_ context.Context, name string, content *io.SectionReader) (err error) {
	parent := string(d)
	for part := range strings.SplitSeq(path.Dir(name), "/") {
		child := filepath.Join(parent, part)
		if err = os.Mkdir(child, 0o700); err == nil {
			err = wal.SyncDir(vfs.Default, parent)
		}
		parent = child
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	pending, err := renameio.NewPendingFile(d.path(name), renameio.WithTempDir(parent), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pending.Cleanup()) }()
	if _, err := io.Copy(pending, content); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return wal.SyncDir(vfs.Default, parent)
}

func (d directory) Get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.path(name))
}

func (d directory) Size(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(d.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d directory) List(_ context.Context, prefix string) (listed []Stored, err error) {
	if _, err := os.Stat(string(d)); err != nil {
		return nil, err
	}
	err = fs.WalkDir(os.DirFS(string(d)), path.Clean(prefix), func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist): // It was renamed or pruned just now.
			return nil
		case err == nil && !info.IsDir():
			listed = append(listed, Stored{name, info.Size(), info.ModTime()})
		}
		return err
	})
	return listed, err
}

// Clock has the file system date the directory, which a file server does by its own clock.
func (d directory) Clock() time.Time {
	_ = unix.Utimes(string(d), nil) // If that fails, an earlier time is read.
	info, err := os.Stat(string(d))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

func (directory) Repeats() uint64 { return 0 }

func (directory) ListingLag() time.Duration { return 0 }

func (d directory) Delete(_ context.Context, name string) error {
	err := os.RemoveAll(d.path(name))
	_ = os.Remove(d.path(path.Dir(name))) // It fails until the series' last object has gone.
	return err
}

func (d directory) Pin() func() bool {
	before, _ := os.Stat(string(d)) // No file is the same as none.
	return func() bool {
		now, _ := os.Stat(string(d))
		return os.SameFile(before, now)
	}
}
