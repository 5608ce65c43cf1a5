package textfile

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// remote file systems refuse a lease for reasons of their own.
var remote = []uint32{unix.NFS_SUPER_MAGIC, unix.SMB_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC}

// excludeWriters takes a read lease, which Linux grants only while nobody has the file open for writing, and which
// makes any writer wait until it is closed. It reports false only if there is a writer. The kernel tells that to
// the file's owner, and to a process with CAP_LEASE.
func excludeWriters(file *os.File) bool {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); !errors.Is(err, unix.EAGAIN) {
		return true
	}
	var system unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &system) == nil && slices.Contains(remote, uint32(system.Type))
}
