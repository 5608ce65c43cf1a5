package partition

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// bufferSize bounds what a proxy holds for one direction of one connection.
	bufferSize  = 32 << 10
	acceptPause = 100 * time.Millisecond
)

func (n *Network) serve(listener net.Listener, r route) {
	for {
		caller, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Giving up, as when file descriptors run out for a moment, would be a cut that nobody heals.
			slog.Warn("a proxy could not accept", "from", r.from, "to", r.to, "error", err)
			time.Sleep(acceptPause)
			continue
		}
		n.running.Go(func() { n.connect(caller, r) })
	}
}

// connect carries one connection until both directions have ended.
func (n *Network) connect(caller net.Conn, r route) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = caller.Close() })

	// A handshake needs both directions, and a refusal would tell the caller that the peer is dead.
	back := link{r.to, r.from}
	if !n.await(ctx, r.link) || !n.await(ctx, back) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", r.target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = callee.Close() })

	var pumps sync.WaitGroup
	pumps.Go(func() { n.pump(ctx, callee, caller, r.link) })
	n.pump(ctx, caller, callee, back)
	pumps.Wait()
}

// pump copies src to dst while the link is whole, and passes on the close too.
func (n *Network) pump(ctx context.Context, dst, src net.Conn, l link) {
	buf := make([]byte, bufferSize)
	for {
		size, err := src.Read(buf)
		if !n.await(ctx, l) {
			return
		}
		if err != nil {
			_ = dst.Close()
			return
		}
		if _, err := dst.Write(buf[:size]); err != nil {
			return // the other pump sees dst's end, and passes it on when its own link allows
		}
	}
}
