package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

var (
	quiet    = slog.New(slog.DiscardHandler)
	store    = pki.Identity{Name: "store-1", Role: pki.Store}
	executor = pki.Identity{Name: "executor-1", Role: pki.Executor}
)

func credentials(authority pki.Pair, id pki.Identity) *tls.Config {
	return must.Get(pki.TLS(authority.Cert, must.Get(pki.Issue(authority, id))))
}

// serve runs a server until the test ends, and returns its address.
func serve(t *testing.T, creds *tls.Config, handle func(*Conn)) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { Serve(t.Context(), quiet, listener, creds, handle) })
	return listener.Addr().String()
}

func echo(conn *Conn) {
	for {
		kind, payload, err := conn.Receive()
		if err != nil || conn.Send(kind, Bytes(payload)) != nil {
			return
		}
	}
}

func TestFramesKeepEachSendersOrder(t *testing.T) {
	const senders, frames = 4, 500
	authority := must.Get(pki.NewAuthority("test"))
	address := serve(t, credentials(authority, store), func(conn *Conn) {
		if conn.Peer != executor {
			t.Errorf("the server sees %v", conn.Peer)
		}
		echo(conn)
	})
	conn := must.Get(Dial(t.Context(), credentials(authority, executor), address, store))
	defer conn.Close()
	frame := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n*n%(3*readBuffer)) }
	var sending sync.WaitGroup
	defer sending.Wait()
	for sender := range byte(senders) {
		sending.Go(func() {
			for n := range frames {
				if err := conn.Send(sender+1, Bytes(frame(n))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	next := map[byte]int{}
	for range senders * frames {
		kind, payload, err := conn.Receive()
		if err != nil || !bytes.Equal(payload, frame(next[kind])) {
			t.Fatalf("frame %d of sender %d: %d bytes, %v", next[kind], kind, len(payload), err)
		}
		next[kind]++
	}
}

func TestOnlyTheRightCertificatesConnect(t *testing.T) {
	ours, theirs := must.Get(pki.NewAuthority("ours")), must.Get(pki.NewAuthority("theirs"))
	address := serve(t, credentials(ours, store), func(conn *Conn) {
		if conn.Peer != executor {
			t.Errorf("%v was served", conn.Peer)
		}
		echo(conn)
	})
	foreign := must.Get(pki.TLS(ours.Cert, must.Get(pki.Issue(theirs, pki.Identity{Name: "foreign", Role: pki.Signer}))))
	anonymous := credentials(ours, executor)
	anonymous.Certificates = nil
	for name, c := range map[string]struct {
		creds *tls.Config
		want  pki.Identity
	}{
		"a server of another name":    {credentials(ours, executor), pki.Identity{Name: "store-2", Role: pki.Store}},
		"a server of another role":    {credentials(ours, executor), pki.Identity{Name: store.Name, Role: pki.Signer}},
		"a server of another cluster": {credentials(theirs, executor), store},
		"a client of another cluster": {foreign, store},
		"a client with none":          {anonymous, store},
	} {
		// In TLS 1.3 a client learns of its refusal only when it reads.
		conn, err := Dial(t.Context(), c.creds, address, c.want)
		if err == nil {
			_ = conn.Send(1, Bytes("hello"))
			_, _, err = conn.Receive()
			conn.Close()
		}
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestMaintainDialsAgain(t *testing.T) {
	authority := must.Get(pki.NewAuthority("test"))
	address := serve(t, credentials(authority, store), func(*Conn) {})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	connections := 0
	Maintain(ctx, quiet, credentials(authority, executor), address, store, func(conn *Conn) {
		echo(conn)
		if connections++; connections == 3 {
			stop()
		}
	})
	if connections != 3 {
		t.Errorf("connected %d times", connections)
	}
}

// piped returns a connection whose peer the test plays, in memory.
func piped(t *testing.T) (*Conn, net.Conn) {
	near, far := net.Pipe()
	conn := newConn(near, near, store)
	t.Cleanup(conn.Close)
	return conn, far
}

func isClosed(conn *Conn) bool {
	select {
	case <-conn.Closed():
		return true
	default:
		return false
	}
}

func TestSilenceClosesButIdlenessDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, far := piped(t)
		peer := newConn(far, far, executor)
		defer peer.Close()
		abandoned, mute := piped(t)
		go func() { _, _ = io.Copy(io.Discard, mute) }()
		for _, conn := range []*Conn{idle, peer, abandoned} {
			go echo(conn)
		}
		time.Sleep((maxSilentPeriods + 2) * pingPeriod)
		if !isClosed(abandoned) {
			t.Error("a silent peer is still connected")
		}
		time.Sleep(time.Minute)
		if isClosed(idle) || isClosed(peer) {
			t.Error("an idle connection closed")
		}
	})
}

func TestAPeerThatDoesNotReadIsDroppedNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := piped(t)
		frame, sent := make(Bytes, 16<<20), 0
		for conn.Send(1, frame) == nil {
			synctest.Wait()
			if sent += len(frame); sent > maxQueued+2*len(frame) {
				t.Fatalf("%d bytes are queued", sent)
			}
		}
		if err := conn.Drain(t.Context()); !errors.Is(err, ErrClosed) {
			t.Errorf("Drain returned %v", err)
		}
	})
}

func TestDrainWaitsForTheSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, far := piped(t)
		_ = conn.Send(1, Bytes("last words"))
		ctx, cancel := context.WithTimeout(t.Context(), pingPeriod/2)
		defer cancel()
		if err := conn.Drain(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("with nobody reading, Drain returned %v", err)
		}
		go func() { _, _ = io.Copy(io.Discard, far) }()
		if err := conn.Drain(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnOversizedFrameClosesEitherEnd(t *testing.T) {
	sender, _ := piped(t)
	if sender.Send(1, make(Bytes, MaxFrame+1)) == nil || !isClosed(sender) {
		t.Error("later frames could arrive without the one that was too large")
	}
	receiver, far := piped(t)
	go func() { _, _ = far.Write(append(binary.BigEndian.AppendUint32(nil, MaxFrame+1), 1)) }()
	if _, _, err := receiver.Receive(); err == nil || !isClosed(receiver) {
		t.Error("the receiver accepted a frame that is too large")
	}
}

func TestOnlyAnOversizedFrameIsLogged(t *testing.T) {
	huge := make(Bytes, MaxFrame+1)
	for name, c := range map[string]struct {
		happen func(conn *Conn, far net.Conn)
		want   string
	}{
		"sent":     {func(conn *Conn, _ net.Conn) { _ = conn.Send(7, huge) }, "too large to send: kind 7, 67108865 bytes"},
		"deferred": {func(conn *Conn, _ net.Conn) { _ = conn.Defer(7, huge) }, "too large to send: kind 7, 67108865 bytes"},
		"received": {func(_ *Conn, far net.Conn) {
			_, _ = far.Write(append(binary.BigEndian.AppendUint32(nil, MaxFrame+1), 7))
		}, "too large to receive: kind 7, 67108865 bytes"},
		"hung up": {func(_ *Conn, far net.Conn) { _ = far.Close() }, ""},
	} {
		// The clock stands still, so the watchdog cannot close the connection first.
		synctest.Test(t, func(t *testing.T) {
			conn, far := piped(t)
			go c.happen(conn, far)
			var logged strings.Builder
			var received error
			run(t.Context(), newFaultLog(slog.New(slog.NewTextHandler(&logged, nil))), conn, func(conn *Conn) { _, _, received = conn.Receive() })
			if got := logged.String(); !strings.Contains(got, c.want) || strings.Contains(got, "peer=store-1") != (c.want != "") {
				t.Errorf("%s: it logged %q", name, got)
			}
			if received == nil || !strings.Contains(received.Error(), c.want) {
				t.Errorf("%s: Receive returned %v", name, received)
			}
		})
	}
}
