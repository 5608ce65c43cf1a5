// Package textfile reads and writes the small files that operators edit and copy by hand.
package textfile

import (
	"fmt"
	"os"
	"path/filepath"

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

// Read returns a file's decoded text.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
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

// Replace writes a file whole or not at all. A file keeps its mode; a new file or directory is its
// owner's alone.
func Replace(path string, text []byte) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(dir))
}
