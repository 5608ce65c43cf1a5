package partition

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

const (
	patience = 30 * time.Second
	silence  = 100 * time.Millisecond
)

// pair returns both ends of a connection that a dialled to b.
func pair(t *testing.T) (n *Network, a, b net.Conn) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	n = New()
	address, err := n.Route("a", "b", listener.Addr().String())
	must(err)
	a, err = net.Dial("tcp", address)
	must(err)
	b, err = listener.Accept()
	must(err)
	t.Cleanup(func() {
		n.Close()
		_, _, _ = a.Close(), b.Close(), listener.Close()
	})
	return n, a, b
}

func send(t *testing.T, c net.Conn) {
	t.Helper()
	if _, err := c.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
}

func expect(t *testing.T, c net.Conn, want error) {
	t.Helper()
	wait := patience
	if errors.Is(want, os.ErrDeadlineExceeded) {
		wait = silence
	}
	_ = c.SetReadDeadline(time.Now().Add(wait))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("read: got %v, want %v", err, want)
	}
}

func TestOneWayCutHoldsOnlyThatDirectionUntilHealed(t *testing.T) {
	n, a, b := pair(t)
	n.Cut("b", "a")
	send(t, a)
	send(t, b)
	expect(t, b, nil)
	expect(t, a, os.ErrDeadlineExceeded)
	n.Heal()
	expect(t, a, nil)
}

func TestIsolatedNodeHidesEvenItsDeath(t *testing.T) {
	n, a, b := pair(t)
	n.Isolate("b")
	_ = b.Close()
	send(t, a)
	expect(t, a, os.ErrDeadlineExceeded)
	n.Heal()
	expect(t, a, io.EOF)
}

func TestSeparatedNodesHearEachOtherLateAndInOrder(t *testing.T) {
	n, a, b := pair(t)
	n.Separate("a", "b", 2*silence)
	sent := time.Now()
	send(t, a)
	send(t, a)
	_ = a.Close()
	expect(t, b, nil)
	if took := time.Since(sent); took < silence {
		t.Errorf("a byte arrived after %s", took)
	}
	expect(t, b, nil)
	expect(t, b, io.EOF)
}
