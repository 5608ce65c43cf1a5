package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/ops"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/tcp"
)

const (
	connectTimeout = 2 * time.Second
	minRedial      = 20 * time.Millisecond
	maxRedial      = 250 * time.Millisecond
	faultPeriod    = time.Minute
	// maxHandshakes bounds the connections that have not yet shown a certificate. They may also take
	// only an eighth of the descriptors, which the disk needs too.
	maxHandshakes = 512
)

// Dial connects to address, where the peer must prove to be want.
func Dial(ctx context.Context, creds *tls.Config, address string, want pki.Identity) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := tcp.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	creds = creds.Clone()
	creds.ServerName = want.Name
	conn, err := handshake(ctx, tls.Client(socket, creds), creds)
	if err == nil && conn.Peer != want {
		conn.Close()
		return nil, fmt.Errorf("%s has the certificate of a %s, not of a %s", want.Name, conn.Peer.Role, want.Role)
	}
	if err == nil && conn.Version == 0 && len(creds.NextProtos) > 0 {
		defer context.AfterFunc(ctx, conn.Close)()
		return nil, conn.awaitRefusal()
	}
	return conn, err
}

// Maintain keeps a connection to one peer until ctx ends. It calls serve with each new
// connection, and dials again when serve returns.
func Maintain(ctx context.Context, log *slog.Logger, creds *tls.Config, address string, want pki.Identity, serve func(*Conn)) {
	reported, faults := false, newFaultLog(log)
	for pause := minRedial; ctx.Err() == nil; pause = min(2*pause, maxRedial) {
		began := time.Now()
		conn, err := Dial(ctx, creds, address, want)
		switch {
		case err == nil:
			run(ctx, faults, conn, serve)
			if time.Since(began) > connectTimeout {
				pause, reported = minRedial, false
			}
		case errors.Is(err, errRefused):
			faults.note(want.Name, err)
		case !reported && ctx.Err() == nil:
			reported = true
			log.Warn("peer unreachable", "peer", want.Name, "error", err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// Serve calls serve, on a goroutine of its own, with each peer that connects. When ctx ends it
// closes the listener and every connection, and returns once all calls of serve have.
func Serve(ctx context.Context, log *slog.Logger, listener net.Listener, creds *tls.Config, serve func(*Conn)) {
	var peers sync.WaitGroup
	defer peers.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	handshakes, faults := make(chan struct{}, min(maxHandshakes, ops.Descriptors()/8)), newFaultLog(log)
	for {
		handshakes <- struct{}{}
		socket, err := listener.Accept()
		if ctx.Err() != nil && err != nil {
			return
		}
		if err != nil {
			log.Warn("accept failed", "error", err)
			<-handshakes
			time.Sleep(maxRedial)
			continue
		}
		peers.Go(func() {
			limited, cancel := context.WithTimeout(ctx, connectTimeout)
			conn, err := accept(limited, creds, socket)
			cancel()
			<-handshakes
			switch {
			case err == nil:
				run(ctx, faults, conn, serve)
			case errors.Is(err, errRefused):
				faults.note(conn.Peer.Name, err)
			default:
				log.Debug("handshake failed", "from", socket.RemoteAddr(), "error", err)
			}
		})
	}
}

func run(ctx context.Context, faults *faultLog, conn *Conn, serve func(*Conn)) {
	defer context.AfterFunc(ctx, conn.Close)()
	serve(conn)
	if err := conn.fail(nil); err != nil {
		faults.note(conn.Peer.Name, err)
	}
}

// faultLog logs why connections were dropped. A refused peer dials again several times a second,
// so each peer's cause is repeated only every faultPeriod.
type faultLog struct {
	log  *slog.Logger
	mu   sync.Mutex
	last map[string]loggedFault
}

type loggedFault struct {
	cause string
	at    time.Time
}

func newFaultLog(log *slog.Logger) *faultLog {
	return &faultLog{log: log, last: map[string]loggedFault{}}
}

func (f *faultLog) note(peer string, cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := f.last[peer]; last.cause != cause.Error() || time.Since(last.at) >= faultPeriod {
		maps.DeleteFunc(f.last, func(_ string, old loggedFault) bool { return time.Since(old.at) >= faultPeriod })
		f.last[peer] = loggedFault{cause.Error(), time.Now()}
		f.log.Error("connection dropped", "peer", peer, "error", cause)
	}
}

func handshake(ctx context.Context, stream *tls.Conn, creds *tls.Config) (*Conn, error) {
	if err := stream.HandshakeContext(ctx); err != nil {
		_ = stream.NetConn().Close()
		return nil, err
	}
	state := stream.ConnectionState()
	conn := newConn(stream, stream.NetConn(), pki.IdentityOf(state.PeerCertificates[0]))
	conn.Version, _ = parseProtocol(state.NegotiatedProtocol)
	if creds.VerifyConnection != nil {
		conn.verifier.Store(new(func() error { return creds.VerifyConnection(state) }))
	}
	return conn, nil
}
