// Package partition partitions a local cluster's network without privileges. Each node reaches each peer
// through a TCP proxy of its own, and a cut link behaves as one that loses every packet: nothing
// arrives, not even a close, and nobody is told. What was sent meanwhile arrives after the heal, as
// TCP's retransmissions would deliver it.
package partition

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// Anyone stands for every node, on either end of a link.
const Anyone = "*"

// link is one direction between two nodes, whichever of them dialled.
type link struct{ from, to string }

// route is one node's way to one address of a peer.
type route struct {
	link
	target string
}

// Network is a set of proxies. It is safe for concurrent use.
type Network struct {
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.RWMutex
	proxies map[route]string
	cuts    map[link]bool
	delays  map[link]time.Duration
	mended  chan struct{} // closed and replaced whenever a cut ends
}

// New returns a network with no proxies and no cuts.
func New() *Network {
	ctx, stop := context.WithCancel(context.Background())
	return &Network{ctx: ctx, stop: stop, proxies: map[route]string{}, cuts: map[link]bool{}, delays: map[link]time.Duration{}, mended: make(chan struct{})}
}

// Route returns the loopback address at which node from reaches node to, which listens at target.
// The same arguments always give the same address.
func (n *Network) Route(from, to, target string) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := route{link{from, to}, target}
	if address, ok := n.proxies[r]; ok {
		return address, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("proxy from %s to %s: %w", from, to, err)
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.running.Go(func() { n.serve(listener, r) })
	n.proxies[r] = listener.Addr().String()
	return n.proxies[r], nil
}

// Separate gives two nodes a round trip. Heal leaves it as it is.
func (n *Network) Separate(a, b string, roundTrip time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[link{a, b}], n.delays[link{b, a}] = roundTrip/2, roundTrip/2
}

func (n *Network) delay(l link) time.Duration {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.delays[l]
}

// Cut stops what from sends to to. The other direction keeps flowing.
func (n *Network) Cut(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[link{from, to}] = true
}

// Sever cuts both directions between two nodes.
func (n *Network) Sever(a, b string) {
	n.Cut(a, b)
	n.Cut(b, a)
}

// Isolate cuts everything that a node sends or is sent.
func (n *Network) Isolate(node string) { n.Sever(node, Anyone) }

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cuts)
	close(n.mended)
	n.mended = make(chan struct{})
}

// Close closes every proxy and connection, and waits for them.
func (n *Network) Close() {
	n.stop()
	n.running.Wait()
}

// await returns true once a link is not cut, or false if ctx ends first.
func (n *Network) await(ctx context.Context, l link) bool {
	for {
		n.mu.RLock()
		blocked := n.cuts[l] || n.cuts[link{l.from, Anyone}] || n.cuts[link{Anyone, l.to}]
		mended := n.mended
		n.mu.RUnlock()
		if !blocked {
			return true
		}
		select {
		case <-mended:
		case <-ctx.Done():
			return false
		}
	}
}
