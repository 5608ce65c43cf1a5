// Package lockfile lets a running node be found by a file that it locks.
package lockfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
)

const (
	patience   = 2 * time.Second
	retryPause = 20 * time.Millisecond
)

// Lock holds a node's lock file until it is closed or the process ends. The system knows who holds
// it, so a node that someone restarted by hand can be stopped with no risk of a reused process ID.
func Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// A node that was killed a moment ago may still be dying.
	for deadline := time.Now().Add(patience); ; time.Sleep(retryPause) {
		if err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err == nil {
			return file, nil
		}
		if time.Now().After(deadline) {
			return nil, errors.Join(fmt.Errorf("this node is already running, as process %d: %s: %w", Holder(path), path, err), file.Close())
		}
	}
}

// Holder returns the process that holds a lock file, or 0.
func Holder(path string) int {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }() // It was only read.
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
