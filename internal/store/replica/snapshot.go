package replica

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// A build of version 7 can neither fetch nor supply. Between it and this one the leader pushes a snapshot, which starts
// again after any interruption:
//
//	sender    manifest        (file, chunks, checksum)...
//	receiver           ready                               ready, once it has restored

const snapshotPause = time.Second // after a failure

type manifest struct {
	consensus.Snapshot
	Files int
}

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
	dir := n.cfg.catchUpPath("to-" + strconv.FormatUint(s.id, 16))
	defer func() { _ = os.RemoveAll(dir) }() // The next start clears what is left.
	index, err := n.machine.Checkpoint(dir)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	files, err := listFiles(dir)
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
	out := n.pace(s.Conn, "copy", func() int { return n.cfg.sendRate })
	for _, f := range files {
		if err := errors.Join(s.Send(kindFile, jsonFrame{f}), n.sendFile(out, dir, f, 0)); err != nil {
			return err
		}
	}
	return <-restored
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
	dir := n.cfg.catchUpPath("incoming")
	if err := errors.Join(copyDir(n.cfg.catchUpPath(fetchedDir)).remove(), os.RemoveAll(dir), os.Mkdir(dir, 0o700), sendReady(s.Conn)); err != nil {
		return err
	}
	if err := n.receiveFiles(s.Conn, dir, m.Files); err != nil {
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

func (n *Node) receiveFiles(c *link.Conn, dir string, count int) error {
	for range count {
		var h fileHeader
		if err := expect(c, kindFile, &h); err != nil {
			return err
		}
		if err := n.receiveFile(c, dir, h); err != nil {
			return err
		}
	}
	return wal.SyncDir(vfs.Default, dir)
}
