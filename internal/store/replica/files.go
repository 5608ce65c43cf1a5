package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// A file of the state travels as chunks, and then the checksum of the whole file.
const (
	chunkBytes = 256 << 10
	// sendRate, in bytes a second, leaves a store's disk and network room for commits. It is several times the
	// fastest that the log grows.
	sendRate = 128 << 20
	// leaderShare divides it while orders wait for the sender, as for no follower they do.
	leaderShare = 4
	// syncBytes bounds the receiver's dirty pages, behind which its log's syncs would wait.
	syncBytes = 4 << 20
	// partSuffix marks a file until it is whole, checked and durable.
	partSuffix = ".part"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type fileHeader struct {
	Name string
	Size int64
}

func (h fileHeader) check() error {
	if !filepath.IsLocal(h.Name) || h.Name != filepath.Base(h.Name) {
		return fmt.Errorf("%q is not a plain file name", h.Name)
	}
	return nil
}

func listFiles(dir string) (files []fileHeader, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		info, err := e.Info()
		if err != nil {
			return nil, err
		}
		files = append(files, fileHeader{Name: e.Name(), Size: info.Size()})
	}
	return files, err
}

// sendFile sends a file from an offset on. Its checksum, without which the peer discards it, waits until it has been verified.
func (n *Node) sendFile(out *pacedWriter, dir string, h fileHeader, from int64) error {
	file, err := os.Open(filepath.Join(dir, h.Name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	var verifying sync.WaitGroup
	defer verifying.Wait()
	verifying.Go(func() { n.cfg.Verify(file.Name()) })
	sum := crc32.New(castagnoli)
	if _, err := io.CopyN(sum, file, from); err != nil {
		return err
	}
	if _, err := io.CopyBuffer(io.MultiWriter(sum, out), io.LimitReader(file, h.Size-from), make([]byte, chunkBytes)); err != nil {
		return err
	}
	verifying.Wait()
	return out.conn.Send(kindChecksum, jsonFrame{sum.Sum32()})
}

// pacedWriter sends each write as one frame, when the last has left and the rate allows.
type pacedWriter struct {
	ctx  context.Context
	conn *link.Conn
	rate func() int
	sent prometheus.Counter
	due  time.Time
}

func (n *Node) pace(c *link.Conn, what string, rate func() int) *pacedWriter {
	return &pacedWriter{ctx: n.ctx, conn: c, rate: rate, sent: n.metrics.sentBytes.WithLabelValues(what)}
}

// supplyRate is lower while this node serves orders. A sole voter is not slowed, since the shard has no other copy.
func (n *Node) supplyRate() int {
	rate := n.cfg.sendRate
	n.with(func(c *consensus.Core) {
		if c.Serving() && len(c.Roster().Seats) > 2 {
			rate /= leaderShare
		}
	})
	return rate
}

func (w *pacedWriter) Write(chunk []byte) (int, error) {
	time.Sleep(time.Until(w.due))
	if late := time.Now().Add(-10 * time.Millisecond); w.due.Before(late) {
		w.due = late // Time lost to a slow peer earns no burst.
	}
	w.due = w.due.Add(time.Duration(len(chunk)) * time.Second / time.Duration(w.rate()))
	w.sent.Add(float64(len(chunk)))
	return len(chunk), errors.Join(w.conn.Send(kindChunk, link.Bytes(chunk)), w.conn.Drain(w.ctx))
}

// receiveFile adds to the part of a file that dir has, and gives it its name once it is whole.
func (n *Node) receiveFile(c *link.Conn, dir string, h fileHeader) error {
	path := filepath.Join(dir, h.Name)
	if err := errors.Join(h.check(), n.cfg.at(stepFile)); err != nil {
		return err
	}
	file, err := os.OpenFile(path+partSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	sound, err := n.receiveChunks(c, file, h.Size)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if !sound { // A power cut may have spoilt the part that was there.
		return errors.Join(fmt.Errorf("%s fails its checksum", h.Name), os.Remove(file.Name()))
	}
	if err := n.cfg.at(stepFileWhole); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func (n *Node) receiveChunks(c *link.Conn, file *os.File, total int64) (sound bool, err error) {
	sum := crc32.New(castagnoli)
	size, err := io.Copy(sum, file)
	for synced := size; err == nil && size < total; {
		var chunk []byte
		if chunk, err = expectChunk(c); err != nil {
			break
		}
		n.progress.Add(1)
		_, _ = sum.Write(chunk) // It cannot fail.
		if _, err = file.Write(chunk); err == nil {
			err = n.cfg.at(stepChunk)
		}
		if size += int64(len(chunk)); err == nil && size-synced >= syncBytes {
			synced, err = size, file.Sync()
		}
	}
	if err != nil {
		return false, err
	}
	var want uint32
	if err := expect(c, kindChecksum, &want); err != nil {
		return false, err
	}
	return sum.Sum32() == want && size == total, file.Sync()
}

// expectChunk returns bytes that are valid until the connection is next read.
func expectChunk(c *link.Conn) ([]byte, error) {
	kind, chunk, err := c.Borrow()
	if err == nil && kind != kindChunk {
		err = unexpected(kind)
	}
	return chunk, err
}
