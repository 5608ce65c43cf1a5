//go:build !race

package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// quietConn still waits through the runtime's poller, so deadlines and Close work as usual.
type quietConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func quiet(conn net.Conn) net.Conn {
	plain, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, _ := plain.SyscallConn() // It fails only for a nil connection.
	return &quietConn{plain, raw}
}

func (c *quietConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	t := transfer{rest: p}
	if err := c.failure("read", c.raw.Read(t.read), t.errno); err != nil {
		return 0, err
	}
	if len(t.rest) == len(p) {
		return 0, io.EOF
	}
	return len(p) - len(t.rest), nil
}

func (c *quietConn) Write(p []byte) (int, error) {
	t := transfer{rest: p}
	err := c.raw.Write(t.write)
	return len(p) - len(t.rest), c.failure("write", err, t.errno)
}

// failure words an error as the standard library does, since net/http tells errors apart by their operation.
func (c *quietConn) failure(op string, waiting error, errno syscall.Errno) error {
	cause := errors.Unwrap(waiting)
	if waiting == nil {
		if errno == 0 {
			return nil
		}
		cause = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// transfer is a read or a write under way. Its methods report false if the socket must be waited for.
type transfer struct {
	rest  []byte
	errno syscall.Errno
}

func (t *transfer) read(fd uintptr) bool {
	t.call(syscall.SYS_READ, fd)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) write(fd uintptr) bool {
	for t.errno = 0; t.errno == 0 && len(t.rest) > 0; {
		t.call(syscall.SYS_WRITE, fd)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) call(number, fd uintptr) {
	var n uintptr
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		n, _, t.errno = syscall.RawSyscall(number, fd, uintptr(unsafe.Pointer(&t.rest[0])), uintptr(len(t.rest)))
	}
	if t.errno == 0 {
		t.rest = t.rest[n:]
	}
}
