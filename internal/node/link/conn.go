// Package link carries frames between nodes over mutual TLS, whose handshake also agrees on the
// cluster and a version.
//
// Frames on one connection arrive in order, or the connection closes. Sending never blocks, so a
// paused peer cannot slow its sender: frames queue, go out together in one write, and a full queue
// closes the connection. A connection that falls silent closes too, as does one whose peer's certificate is revoked.
package link

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

const (
	// MaxFrame is the largest payload, in bytes.
	MaxFrame = 64 << 20
	// maxQueued is how many bytes may wait for a slow peer, and maxDeferred how many frames unencoded.
	maxQueued   = 128 << 20
	maxDeferred = 1 << 17
	// maxSpare is the largest buffer kept for reuse.
	maxSpare   = 4 << 20
	readBuffer = 64 << 10
	headerSize = 5

	kindPing   = 0
	pingPeriod = time.Second
	// maxSilentPeriods counts periods, not time, so that a process that was itself paused does
	// not blame its peers.
	maxSilentPeriods = 4
)

// ErrClosed means that a frame was not queued.
var ErrClosed = errors.New("link: connection closed")

var errTooLarge = errors.New("link: a frame is too large")

// Payload appends its encoding to a buffer, as msgp's generated types do.
type Payload interface {
	MarshalMsg(buf []byte) ([]byte, error)
}

// Bytes is a payload that is already encoded.
type Bytes []byte

// MarshalMsg implements Payload.
func (b Bytes) MarshalMsg(buf []byte) ([]byte, error) { return append(buf, b...), nil }

// Conn is a connection to one peer. Any goroutine may send; one must keep calling Receive.
type Conn struct {
	// Peer is who the other end proved to be.
	Peer pki.Identity
	// Version is the newest that both ends speak.
	Version uint8

	stream  io.Writer
	socket  io.Closer
	reader  *bufio.Reader
	header  [headerSize]byte
	payload []byte
	silent  atomic.Int32
	wake    chan struct{}
	closed  chan struct{}
	// verifier, if set, says whether the peer's certificate still counts.
	verifier atomic.Pointer[func() error]
	packing

	mu       sync.Mutex
	queue    []byte
	deferred []frame
	drains   []chan struct{}
	spoke    bool
	isClosed bool
	watchdog *time.Timer
	// cause is why the connection was dropped, if that belongs in the log.
	cause error
}

// newConn speaks on stream. Closing socket, the connection beneath it, never waits for the peer.
func newConn(stream io.ReadWriter, socket net.Conn, peer pki.Identity) *Conn {
	c := &Conn{Peer: peer, stream: stream, socket: socket, wake: make(chan struct{}, 1), closed: make(chan struct{})}
	c.reader = bufio.NewReaderSize(listening{stream, &c.silent}, readBuffer)
	c.mu.Lock()
	c.watchdog = time.AfterFunc(pingPeriod, c.watch)
	c.mu.Unlock()
	go c.write()
	return c
}

// listening resets the count of silent periods whenever bytes arrive, even in the middle of a frame.
type listening struct {
	io.Reader
	silent *atomic.Int32
}

func (l listening) Read(p []byte) (int, error) {
	defer l.silent.Store(0)
	return l.Reader.Read(p)
}

// Send queues a frame of a kind from 1 to 253. An error means that the peer will never see it.
func (c *Conn) Send(kind byte, payload Payload) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.admit(kind); err != nil {
		return err
	}
	queue, err := appendFrame(c.queue, frame{kind, payload})
	c.queue = queue
	if err != nil {
		return c.failLocked(err) // Later frames must not arrive without this one.
	}
	return nil
}

// Defer is Send for a payload that will never change, by a caller with no time to encode it. The
// writer does that. Its frames keep their order among themselves, but those of Send may pass them.
func (c *Conn) Defer(kind byte, payload Payload) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.admit(kind)
	if err == nil {
		c.deferred = append(c.deferred, frame{kind, payload})
	}
	return err
}

func (c *Conn) admit(kind byte) error {
	if len(c.queue) > maxQueued || len(c.deferred) > maxDeferred {
		c.closeLocked()
	}
	if c.isClosed {
		return ErrClosed
	}
	c.spoke = kind != kindPing
	c.wakeWriter()
	return nil
}

type frame struct {
	kind    byte
	payload Payload
}

func appendFrame(buf []byte, f frame) ([]byte, error) {
	start := len(buf)
	buf, err := f.payload.MarshalMsg(append(buf, 0, 0, 0, 0, f.kind))
	if err != nil {
		return nil, err
	}
	size := len(buf) - start - headerSize
	if size > MaxFrame {
		return nil, fmt.Errorf("%w to send: kind %d, %d bytes", errTooLarge, f.kind, size)
	}
	binary.BigEndian.PutUint32(buf[start:], uint32(size))
	return buf, nil
}

// Drain waits until every frame queued so far has been written to the socket.
func (c *Conn) Drain(ctx context.Context) error {
	drained := make(chan struct{})
	c.mu.Lock()
	c.drains = append(c.drains, drained)
	c.wakeWriter()
	c.mu.Unlock()
	select {
	case <-drained:
		return nil
	case <-c.closed:
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Receive returns the next frame, whose payload the caller may keep. An error closes the connection.
func (c *Conn) Receive() (kind byte, payload []byte, err error) {
	kind, payload, err = c.Borrow()
	return kind, bytes.Clone(payload), err
}

// Borrow is Receive with a payload that is valid only until the next call.
func (c *Conn) Borrow() (kind byte, payload []byte, err error) {
	for kind == kindPing && err == nil {
		if kind, payload, err = c.readFrame(); kind == kindPacked && err == nil {
			kind, err = kindPing, c.unpack(payload)
		}
	}
	if err == nil && kind == kindRefusal {
		err = refusal(payload)
	}
	if err != nil {
		err = c.fail(err)
	}
	return kind, payload, err
}

// HasMore reports whether the next frame came with the last, so that its reader may wait for it before acting on that.
func (c *Conn) HasMore() bool {
	if c.unpacked.Len() > 0 || c.reader.Buffered() < headerSize {
		return c.unpacked.Len() > 0
	}
	header, _ := c.reader.Peek(headerSize) // They are buffered.
	return header[4] != kindPing && int(binary.BigEndian.Uint32(header)) <= c.reader.Buffered()-headerSize
}

func (c *Conn) readFrame() (byte, []byte, error) {
	var from io.Reader = c.reader
	if c.unpacked.Len() > 0 {
		from = &c.unpacked
	}
	if _, err := io.ReadFull(from, c.header[:]); err != nil {
		return 0, nil, err
	}
	size, kind := binary.BigEndian.Uint32(c.header[:]), c.header[4]
	if size > MaxFrame {
		return 0, nil, fmt.Errorf("%w to receive: kind %d, %d bytes", errTooLarge, kind, size)
	}
	payload := slices.Grow(c.payload[:0], int(size))[:size]
	if cap(payload) <= maxSpare {
		c.payload = payload
	}
	_, err := io.ReadFull(from, payload)
	return kind, payload, err
}

// Close drops the connection and whatever is still queued. It does not block.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked()
}

// Reject drops the connection for a cause that belongs in the log.
func (c *Conn) Reject(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cause = cause
	c.closeLocked()
}

// Closed is closed once the connection is.
func (c *Conn) Closed() <-chan struct{} { return c.closed }

// fail closes the connection. It returns err, unless a refusal or a bad frame is the cause behind it.
func (c *Conn) fail(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failLocked(err)
}

func (c *Conn) failLocked(err error) error {
	if errors.Is(err, errTooLarge) || errors.Is(err, errRefused) {
		c.cause = err
	}
	c.closeLocked()
	return cmp.Or(c.cause, err)
}

func (c *Conn) closeLocked() {
	if c.isClosed {
		return
	}
	c.isClosed, c.queue, c.deferred = true, nil, nil
	c.watchdog.Stop()
	close(c.closed)
	_ = c.socket.Close() // Nothing can be done about a socket that fails to close.
}

func (c *Conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *Conn) write() {
	var spare []byte
	for {
		select {
		case <-c.wake:
		case <-c.closed:
			return
		}
		if runtime.GOMAXPROCS(0) == 1 {
			runtime.Gosched() // On one thread the writer would run next, ahead of those who have more to send.
		}
		c.mu.Lock()
		out, deferred, drains := c.queue, c.deferred, c.drains
		c.queue, c.deferred, c.drains = spare[:0], nil, nil
		c.mu.Unlock()
		out, err := c.flush(out, deferred)
		if err != nil {
			_ = c.fail(err) // Receive reports it.
			return
		}
		for _, drained := range drains {
			close(drained)
		}
		if spare = out; cap(spare) > maxSpare {
			spare = nil
		}
	}
}

// flush writes out, then the deferred frames, and returns the buffer for reuse.
func (c *Conn) flush(out []byte, deferred []frame) (_ []byte, err error) {
	for {
		for ; len(deferred) > 0 && len(out) < maxSpare/2; deferred = deferred[1:] {
			if out, err = appendFrame(out, deferred[0]); err != nil {
				return nil, err
			}
		}
		if _, err = c.stream.Write(c.pack(out)); err != nil || len(deferred) == 0 {
			return out, err
		}
		out = out[:0]
	}
}

func (c *Conn) verify() error {
	if verifier := c.verifier.Load(); verifier != nil {
		return (*verifier)()
	}
	return nil
}

func (c *Conn) watch() {
	if err := c.verify(); err != nil {
		c.Reject(refusal([]byte(err.Error())))
	}
	c.mu.Lock()
	if c.silent.Add(1) > maxSilentPeriods {
		c.closeLocked()
	}
	if !c.isClosed {
		c.watchdog.Reset(pingPeriod)
	}
	spoke := c.spoke
	c.spoke = false
	c.mu.Unlock()
	if !spoke {
		_ = c.Send(kindPing, Bytes(nil)) // The reader learns of a closed connection by itself.
	}
}
