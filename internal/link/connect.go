package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/pki"
)

const (
	connectTimeout = 2 * time.Second
	minRedial      = 20 * time.Millisecond
	maxRedial      = 250 * time.Millisecond
	// maxHandshakes bounds the connections that have not yet shown a certificate.
	maxHandshakes = 512
)

// Dial connects to address, where the peer must prove to be want.
func Dial(ctx context.Context, creds *tls.Config, address string, want pki.Identity) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	creds = creds.Clone()
	creds.ServerName = want.Name
	conn, err := handshake(ctx, tls.Client(socket, creds))
	if err == nil && conn.Peer != want {
		conn.Close()
		return nil, fmt.Errorf("%s has the certificate of a %s, not of a %s", want.Name, conn.Peer.Role, want.Role)
	}
	return conn, err
}

// Maintain keeps a connection to one peer until ctx ends. It calls serve with each new
// connection, and dials again when serve returns.
func Maintain(ctx context.Context, log *slog.Logger, creds *tls.Config, address string, want pki.Identity, serve func(*Conn)) {
	reported := false
	for pause := minRedial; ctx.Err() == nil; pause = min(2*pause, maxRedial) {
		began := time.Now()
		conn, err := Dial(ctx, creds, address, want)
		switch {
		case err == nil:
			run(ctx, log, conn, serve)
			if time.Since(began) > connectTimeout {
				pause, reported = minRedial, false
			}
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
	handshakes := make(chan struct{}, maxHandshakes)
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
			conn, err := handshake(limited, tls.Server(socket, creds))
			cancel()
			<-handshakes
			if err != nil {
				log.Debug("handshake failed", "from", socket.RemoteAddr(), "error", err)
				return
			}
			run(ctx, log, conn, serve)
		})
	}
}

func run(ctx context.Context, log *slog.Logger, conn *Conn, serve func(*Conn)) {
	defer context.AfterFunc(ctx, conn.Close)()
	serve(conn)
	if err := conn.fail(nil); err != nil {
		log.Error("connection dropped", "peer", conn.Peer.Name, "error", err)
	}
}

func handshake(ctx context.Context, stream *tls.Conn) (*Conn, error) {
	if err := stream.HandshakeContext(ctx); err != nil {
		_ = stream.NetConn().Close()
		return nil, err
	}
	return newConn(stream, stream.NetConn(), pki.IdentityOf(stream.ConnectionState().PeerCertificates[0])), nil
}
