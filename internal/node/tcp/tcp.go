// Package tcp makes TCP connections whose reads and writes do not wake the Go runtime's monitor thread.
//
// The standard library announces each read and write as a call that may block, though on its sockets none can.
// In a process that was idle, that wakes the monitor, which then polls every 20 µs until the process is idle again.
// A node is idle between most messages, so each would cost several wake-ups. See journal/roofline.md.
package tcp

import (
	"context"
	"net"
)

// Dial connects to a TCP address.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return quiet(conn), err
}

// Listen listens on a TCP address.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	inner, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{inner}, nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return quiet(conn), err
}
