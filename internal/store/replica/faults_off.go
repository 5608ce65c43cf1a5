//go:build !faults

package replica

import "github.com/cockroachdb/pebble/v2/vfs"

var defaultFS = vfs.Default
