package tcp

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func pair(t *testing.T) (dialed, accepted net.Conn) {
	t.Helper()
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	if dialed, err = Dial(t.Context(), listener.Addr().String()); err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestAWriteLargerThanTheSocketArrivesWhole(t *testing.T) {
	dialed, accepted := pair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	go func() {
		if n, err := dialed.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
		_ = dialed.Close()
	}()
	if got, err := io.ReadAll(accepted); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestErrorsAreTheStandardOnes(t *testing.T) {
	for cause, bring := range map[error]func(own, other net.Conn){
		os.ErrDeadlineExceeded: func(own, _ net.Conn) { _ = own.SetDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(own, _ net.Conn) { go func() { _ = own.Close() }() },
		syscall.ECONNRESET: func(_, other net.Conn) {
			_ = other.(interface{ SetLinger(int) error }).SetLinger(0)
			_ = other.Close()
		},
	} {
		own, other := pair(t)
		bring(own, other)
		n, err := own.Read(make([]byte, 1))
		if op, ok := errors.AsType[*net.OpError](err); n != 0 || !ok || op.Op != "read" || !errors.Is(err, cause) {
			t.Errorf("a read gave %d, %v; want %v", n, err, cause)
		}
		n, err = own.Write([]byte{1})
		if op, ok := errors.AsType[*net.OpError](err); n != 0 || !ok || op.Op != "write" {
			t.Errorf("after %v, a write gave %d, %v", cause, n, err)
		}
	}
}
