package partition

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// bufferSize bounds what a proxy holds for one direction of one connection, or maxParcels times that if the link has a delay.
	bufferSize  = 32 << 10
	maxParcels  = 1024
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
	time.Sleep(n.delay(r.link) + n.delay(back)) // The caller's first bytes then take as long as they would behind a handshake.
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
	deliver := func(p parcel) bool {
		time.Sleep(time.Until(p.due))
		if !n.await(ctx, l) {
			return false
		}
		if p.closes {
			_ = dst.Close()
			return false
		}
		_, err := dst.Write(p.data)
		return err == nil // The other pump sees dst's end, and passes it on when its own link allows.
	}
	var underWay chan parcel
	var courier sync.WaitGroup
	defer courier.Wait()
	for buf := make([]byte, bufferSize); ; {
		size, err := src.Read(buf)
		delay := n.delay(l)
		p := parcel{data: buf[:size], closes: err != nil, due: time.Now().Add(delay)}
		if delay == 0 && underWay == nil {
			if !deliver(p) {
				return
			}
			continue
		}
		if underWay == nil {
			underWay = make(chan parcel, maxParcels)
			courier.Go(func() {
				open := true
				for p := range underWay {
					open = open && deliver(p)
				}
			})
		}
		p.data = bytes.Clone(p.data)
		if underWay <- p; p.closes {
			close(underWay)
			return
		}
	}
}

// parcel is one read on its way over a link.
type parcel struct {
	data   []byte
	closes bool
	due    time.Time
}
