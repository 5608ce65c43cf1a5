package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// A snapshot has a connection to itself, so that entries and heartbeats never queue behind it:
//
//	sender    manifest        (file, chunks, checksum)...
//	receiver           ready                               ready, once it has restored
const (
	chunkBytes = 256 << 10
	// snapshotRate, in bytes a second, leaves the leader's disk and network room for commits. It is several times the
	// fastest that the log grows.
	snapshotRate = 128 << 20
	// syncBytes bounds the receiver's dirty pages, behind which its log's syncs would wait.
	syncBytes     = 4 << 20
	snapshotPause = time.Second // after a failure
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type manifest struct {
	consensus.Snapshot
	Files int
}

type fileHeader struct {
	Name string
	Size int64
}

func (n *Node) snapshotDir(name string) string { return filepath.Join(n.cfg.Dir, "snapshots", name) }

func (n *Node) noteSnapshot(result, peer string, err error) {
	if err != nil {
		n.metrics.snapshots.WithLabelValues("failed").Inc()
		n.cfg.Logger.Warn("snapshot not "+result, "peer", peer, "error", err)
		return
	}
	n.metrics.snapshots.WithLabelValues(result).Inc()
	n.cfg.Logger.Info("snapshot "+result, "peer", peer)
}

// startSnapshot needs Node.mu. A transfer that is already running answers this request too.
func (n *Node) startSnapshot(id consensus.ID, p *peer) {
	if p.sending {
		return
	}
	n.updateDialers()
	p.sending = true
	to := p.member
	n.workers.Go(func() {
		err := n.dial(n.ctx, to, errandSnapshot, n.sendSnapshot)
		n.noteSnapshot("sent", to.Name, err)
		if err != nil {
			sleep(n, time.After(snapshotPause))
		}
		n.with(func(c *consensus.Core) {
			p.sending = false
			c.SnapshotSent(id, err == nil)
		})
	})
}

func (n *Node) sendSnapshot(s *session) error {
	// The connection closes when nothing reads its pings, so the replies are read all along.
	accepted, restored := make(chan error, 1), make(chan error, 1)
	n.workers.Go(func() {
		accepted <- expectReady(s.Conn)
		restored <- expectReady(s.Conn)
	})
	dir := n.snapshotDir("to-" + strconv.FormatUint(s.id, 16))
	defer func() { _ = os.RemoveAll(dir) }() // The next start clears what is left.
	index, err := n.machine.Checkpoint(dir)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	m := manifest{Files: len(files)}
	err = errStopped
	n.with(func(c *consensus.Core) { m.Snapshot, err = c.DescribeSnapshot(index) })
	if err != nil {
		return err
	}
	if err := errors.Join(s.Send(kindSnapshot, jsonFrame{m}), <-accepted); err != nil {
		return fmt.Errorf("the peer declined: %w", err)
	}
	out := &chunkWriter{ctx: n.ctx, conn: s.Conn, due: time.Now()}
	for _, f := range files {
		if err := sendFile(out, filepath.Join(dir, f.Name())); err != nil {
			return err
		}
	}
	return <-restored
}

func sendFile(out *chunkWriter, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := out.conn.Send(kindFile, jsonFrame{fileHeader{Name: info.Name(), Size: info.Size()}}); err != nil {
		return err
	}
	sum := crc32.New(castagnoli)
	if _, err := io.CopyBuffer(io.MultiWriter(sum, out), io.LimitReader(file, info.Size()), make([]byte, chunkBytes)); err != nil {
		return err
	}
	return out.conn.Send(kindChecksum, jsonFrame{sum.Sum32()})
}

// chunkWriter sends one chunk at a time, at no more than snapshotRate.
type chunkWriter struct {
	ctx  context.Context
	conn *link.Conn
	due  time.Time
}

func (w *chunkWriter) Write(chunk []byte) (int, error) {
	time.Sleep(time.Until(w.due))
	if late := time.Now().Add(-10 * time.Millisecond); w.due.Before(late) {
		w.due = late // Time lost to a slow peer earns no burst.
	}
	w.due = w.due.Add(time.Duration(len(chunk)) * time.Second / snapshotRate)
	return len(chunk), errors.Join(w.conn.Send(kindChunk, link.Bytes(chunk)), w.conn.Drain(w.ctx))
}

func (n *Node) receiveSnapshot(s *session) error {
	if !n.receiving.TryLock() {
		return errors.New("another snapshot is coming in")
	}
	defer n.receiving.Unlock()
	var m manifest
	if err := expect(s.Conn, kindSnapshot, &m); err != nil {
		return err
	}
	wanted := false
	n.with(func(c *consensus.Core) { wanted = c.WantsSnapshot(m.Snapshot) })
	if !wanted {
		return errors.New("this node is behind its gate, or the sender no longer leads")
	}
	dir := n.snapshotDir("incoming")
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), sendReady(s.Conn)); err != nil {
		return err
	}
	if err := receiveFiles(s.Conn, dir, m.Files); err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	// Until the sender closes, only pings come, and they must be read.
	n.workers.Go(func() { _ = expectReady(s.Conn) })
	n.with(func(c *consensus.Core) { c.ReceiveSnapshot(s.id, consensus.Restore{Snapshot: m.Snapshot, Dir: dir}) })
	if stopped := n.await(n.ctx, func(c *consensus.Core) bool { return !c.Restoring() }); stopped != nil {
		return stopped // The machine may be using dir.
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	err := sendReady(s.Conn)
	<-s.Closed()
	return err
}

func receiveFiles(c *link.Conn, dir string, count int) error {
	for range count {
		var h fileHeader
		if err := expect(c, kindFile, &h); err != nil {
			return err
		}
		if !filepath.IsLocal(h.Name) || h.Name != filepath.Base(h.Name) {
			return fmt.Errorf("%q is not a plain file name", h.Name)
		}
		file, err := os.OpenFile(filepath.Join(dir, h.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		if err := errors.Join(receiveFile(c, file, h), file.Close()); err != nil {
			return err
		}
	}
	return wal.SyncDir(vfs.Default, dir)
}

func receiveFile(c *link.Conn, file *os.File, h fileHeader) error {
	var sum, want uint32
	var size, synced int64
	for size < h.Size {
		kind, chunk, err := c.Receive()
		if err != nil {
			return err
		}
		if kind != kindChunk {
			return unexpected(kind)
		}
		if _, err := file.Write(chunk); err != nil {
			return err
		}
		sum = crc32.Update(sum, castagnoli, chunk)
		if size += int64(len(chunk)); size-synced >= syncBytes {
			if err := file.Sync(); err != nil {
				return err
			}
			synced = size
		}
	}
	if err := expect(c, kindChecksum, &want); err != nil {
		return err
	}
	if sum != want || size != h.Size {
		return fmt.Errorf("%s fails its checksum", h.Name)
	}
	return file.Sync()
}
