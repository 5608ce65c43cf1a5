//go:build !linux

package textfile

import "os"

// excludeWriters cannot tell on this system whether a file has a writer.
func excludeWriters(*os.File) bool { return true }
