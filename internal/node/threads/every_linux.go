package threads

import (
	"context"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Every calls tick once in each period, until ctx ends. Ticks that are missed are dropped.
//
// It waits on a timer of the kernel's, as on a socket. One of the runtime's would also wake its monitor thread,
// several times, and most of an idle node's wake-ups are ticks. See journal/cost-of-a-check.md.
func Every(ctx context.Context, period time.Duration, tick func()) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(err) // A node that has no descriptor at its start cannot serve either.
	}
	timer, every := os.NewFile(uintptr(fd), "timer"), unix.NsecToTimespec(int64(period))
	_ = unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil) // It fails only for bad arguments.
	context.AfterFunc(ctx, func() { _ = timer.Close() })
	raw, _ := timer.SyscallConn() // It fails only for a nil file.
	var expiries uint64
	expired := func(fd uintptr) bool {
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expiries)), unsafe.Sizeof(expiries))
		return errno == 0
	}
	for raw.Read(expired) == nil {
		tick()
	}
}
