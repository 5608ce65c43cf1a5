// Package textfile reads and writes the small files that operators edit and copy by hand.
package textfile

import (
	"os"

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

// Replace writes a file whole or not at all. A file keeps its mode; a new one is its owner's alone.
func Replace(path string, text []byte) error { return renameio.WriteFile(path, text, 0o600) }
