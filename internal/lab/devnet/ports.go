package devnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
)

// Ports come from below the range that systems use for outgoing connections, one of which could
// otherwise take a dead node's port, and from above those that `kestrel init` uses.
const (
	firstPort = 16384
	blockSize = 32
	blocks    = 512
)

// ports hands out blocks of ports. Listening on a block's first port claims the whole block, so
// no other cluster takes a port that is promised to a node that is not running.
type ports struct {
	claims map[int]net.Listener
	// last is the port most recently looked at.
	last int
}

func loopbackAt(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func (p *ports) next() (int, error) {
	for range blocks * blockSize {
		if p.last == 0 || (p.last+1)%blockSize == 0 {
			block := firstPort + blockSize*rand.IntN(blocks)
			if p.claims[block] != nil || isKept(block) || p.claim(block) != nil {
				continue
			}
			p.last = block
		}
		if p.last++; probe(loopbackAt(p.last)) == nil {
			return p.last, nil
		}
	}
	return 0, errors.New("no loopback port is free")
}

// reclaim takes back the blocks of addresses that an earlier run chose, and checks that they are free.
func (p *ports) reclaim(addresses []string) error {
	for _, address := range addresses {
		parsed, _ := netip.ParseAddrPort(address) // An address that a person wrote needs no block.
		block := int(parsed.Port()) / blockSize * blockSize
		if block >= firstPort && block < firstPort+blocks*blockSize && p.claims[block] == nil {
			if err := p.claim(block); err != nil {
				return err
			}
		}
		if err := probe(address); err != nil {
			return err
		}
	}
	return nil
}

func (p *ports) claim(block int) error {
	listener, err := net.Listen("tcp", loopbackAt(block))
	if err != nil {
		return err
	}
	if p.claims == nil {
		p.claims = map[int]net.Listener{}
	}
	p.claims[block] = listener
	return nil
}

// keep leaves a closed connection on each block's first port, which the system remembers for a minute or so.
// Meanwhile a stopped cluster can reclaim the block, and no new one chooses it.
func (p *ports) keep() error {
	for block, listener := range p.claims {
		dialled, err := net.Dial("tcp", loopbackAt(block))
		if err != nil {
			return err
		}
		accepted, err := listener.Accept()
		if err == nil {
			err = errors.Join(accepted.(*net.TCPConn).CloseWrite(), accepted.Close()) // The end that closes first is remembered.
		}
		if err := errors.Join(err, dialled.Close()); err != nil {
			return err
		}
	}
	return nil
}

// isKept listens without SO_REUSEADDR, so that a remembered connection makes it fail.
func isKept(block int) bool {
	strict := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		reached := socket.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0) })
		return errors.Join(reached, err)
	}}
	listener, err := strict.Listen(context.Background(), "tcp", loopbackAt(block))
	return err != nil || listener.Close() != nil
}

func (p *ports) release() {
	for _, listener := range p.claims {
		_ = listener.Close() // Nothing was ever sent on it.
	}
	*p = ports{}
}

func probe(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
