//go:build faults

package replica

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

const stallPoll = 5 * time.Millisecond

var defaultFS vfs.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	for failpoint.Armed(DiskStalled) {
		time.Sleep(stallPoll)
	}
	if op.Kind == errorfs.OpFileWriteAt && failpoint.Armed(DiskFull) {
		return syscall.ENOSPC
	}
	return nil
}))
