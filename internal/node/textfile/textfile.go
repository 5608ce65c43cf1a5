// Package textfile reads and writes the small files that operators edit and copy by hand.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns text as UTF-8, whichever byte order mark an editor gave it.
func Decode(text []byte) []byte {
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), text) // Bad bytes are replaced, not refused.
	return decoded
}

// A writer is waited for, at most writerPolls times writerPoll.
const (
	writerPoll  = 20 * time.Millisecond
	writerPolls = 50
)

// ErrUnfinished means that a file may be only half written.
var ErrUnfinished = errors.New("a program still has it open for writing")

// Read returns a file's decoded text, or ErrUnfinished.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	for polls := 0; !excludeWriters(file); polls++ {
		if polls == writerPolls {
			return nil, &fs.PathError{Op: "read", Path: path, Err: ErrUnfinished}
		}
		time.Sleep(writerPoll)
	}
	text, err := io.ReadAll(file)
	return Decode(text), err
}

// ReadSecret is Read, but refuses a file that every user of the machine may read or change.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o006 != 0 {
		return nil, fmt.Errorf("%s holds a secret, and is open to all users: run chmod o-rw on it", path)
	}
	return Read(path)
}

// Replace writes a file whole or not at all. A file keeps its mode and its owner, or a node could no
// longer read what root has changed for it. A new file or directory is its owner's alone.
func Replace(path string, text []byte) (err error) {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pending.Cleanup()) }()
	if info, err := os.Stat(path); err == nil {
		owner := info.Sys().(*syscall.Stat_t)
		if err := pending.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
			return fmt.Errorf("%s would change its owner; run this as that user, or as root: %w", path, err)
		}
	}
	if _, err := pending.Write(text); err != nil {
		return err
	}
	return pending.CloseAtomicallyReplace()
}
