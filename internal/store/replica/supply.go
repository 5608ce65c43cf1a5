package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// This is the source's side of a fetch. Each has a connection to itself, so that entries and heartbeats never queue behind it.
//
//	fetcher  wish for the log
//	source                     (voucher, run)...  ready
//
//	fetcher  wish for a copy         wish for its pieces
//	source                    label                       (chunks, checksum)...  voucher

var errNotCaughtUp = errors.New("this node has not caught up itself")

// offer is the committed log that a node can supply: the entries above After, up to Commit. It is zero until it has caught up itself.
type offer struct {
	After, Commit uint64
	Leads         bool
}

// wish is for a copy, some pieces of it, or else the log above After.
type wish struct {
	After  uint64
	Copy   bool
	Pieces []piece
}

// pin is the checkpoint that this node holds for one peer. It outlives elections and restarts, until that peer has it.
type pin struct {
	// Mutex is held while that peer is being supplied.
	sync.Mutex
	dir   copyDir
	label *label
}

func (p *pin) drop() error {
	p.label = nil
	return p.dir.remove()
}

// pinFor needs Node.mu.
func (n *Node) pinFor(id consensus.ID) *pin {
	if n.pins[id] == nil {
		n.pins[id] = &pin{dir: copyDir(n.cfg.catchUpPath(pinnedDir, strconv.FormatUint(id, 16)))}
	}
	return n.pins[id]
}

func (n *Node) loadPins() error {
	entries, err := os.ReadDir(n.cfg.catchUpPath(pinnedDir))
	for _, e := range entries {
		id, _ := strconv.ParseUint(e.Name(), 16, 64) // Another name gives a pin with no files.
		p := n.pinFor(id)
		if p.label = p.dir.label(); p.label == nil {
			err = errors.Join(err, p.drop())
		}
	}
	return err
}

// offer needs Node.mu.
func (n *Node) offer() *offer {
	o := &offer{Leads: n.view.Leader == consensus.IDOf(n.cfg.Name)}
	if _, open := n.core.Vouch(); open {
		o.After, o.Commit = n.kept.Reach()
	}
	return o
}

func (n *Node) vouch() (v consensus.Voucher, err error) {
	err = errNotCaughtUp
	n.with(func(c *consensus.Core) {
		if voucher, open := c.Vouch(); open {
			v, err = voucher, nil
		}
	})
	return v, err
}

func (n *Node) sendVoucher(s *session) error {
	v, err := n.vouch()
	if err != nil {
		return err
	}
	return s.Send(kindVoucher, jsonFrame{v})
}

func (n *Node) supply(s *session) error {
	// The connection closes when nothing reads its pings, so the wishes are read all along.
	wishes := make(chan wish, 2)
	n.workers.Go(func() {
		defer close(wishes)
		for i := 0; ; i++ {
			var w wish
			if expect(s.Conn, kindWish, &w) != nil || i == cap(wishes) {
				return
			}
			wishes <- w
		}
	})
	first, ok := <-wishes
	var p *pin
	n.with(func(c *consensus.Core) {
		if slices.ContainsFunc(c.Roster().Seats, func(seat consensus.Seat) bool { return seat.Name == s.Peer.Name }) {
			p = n.pinFor(s.id)
		}
	})
	if !ok {
		return nil
	} else if p == nil { // A store that was replaced may still have its certificate.
		return errors.New("it is not a member of the shard")
	}
	p.Lock()
	defer p.Unlock()
	var err error
	if first.Copy {
		if err = n.supplyCopy(s, p, wishes); err == nil {
			n.noteSnapshot("sent", s.Peer.Name, nil)
		}
	} else {
		err = n.supplyLog(s, first.After)
	}
	if err == nil {
		<-s.Closed()
	}
	if p.label != nil && !first.Copy && first.After >= p.label.At.Index {
		err = errors.Join(err, p.drop())
	}
	return err
}

func (n *Node) supplyLog(s *session, after uint64) error {
	out := n.pace(s.Conn, "log", n.supplyRate)
	for run, err := range n.kept.Runs(after) {
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			n.damagedThrough.Store(damage.Through)
		}
		if err == nil {
			err = n.sendVoucher(s)
		}
		if err == nil {
			_, err = out.Write(run)
		}
		if err != nil {
			return err
		}
	}
	return sendReady(s.Conn)
}

func (n *Node) supplyCopy(s *session, p *pin, wishes <-chan wish) error {
	v, err := n.vouch()
	if err != nil {
		return err
	}
	if !n.leadsOn(p.label, v.Generation) {
		if err := n.makePin(p); err != nil {
			return errors.Join(err, p.drop())
		}
	}
	if err := s.Send(kindSnapshot, jsonFrame{p.label}); err != nil {
		return err
	}
	out := n.pace(s.Conn, "copy", n.supplyRate)
	for _, piece := range (<-wishes).Pieces {
		if piece.File < 0 || piece.File >= len(p.label.Files) {
			return fmt.Errorf("the copy has no file %d", piece.File)
		}
		if err := errors.Join(n.cfg.at(stepSending), n.sendFile(out, p.dir.files(), p.label.Files[piece.File], piece.From)); err != nil {
			if _, ofDisk := errors.AsType[*os.PathError](err); ofDisk {
				err = errors.Join(err, p.drop()) // The next try would fail in the same place.
			}
			return err
		}
	}
	return n.sendVoucher(s)
}

// leadsOn reports whether this node has the log that follows a checkpoint, without which that is of no use.
func (n *Node) leadsOn(l *label, generation uint64) bool {
	after, _ := n.kept.Reach()
	return l != nil && l.Roster.Generation == generation && after <= l.At.Index
}

func (n *Node) makePin(p *pin) error {
	p.label = nil
	if err := p.dir.empty(); err != nil {
		return err
	}
	index, err := n.machine.Checkpoint(p.dir.files())
	if err = errors.Join(err, n.cfg.at(stepCheckpoint)); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	l := &label{ID: rand.Text(), Source: n.cfg.Name}
	if l.Files, err = listFiles(p.dir.files()); err != nil {
		return err
	}
	err = errStopped
	n.with(func(c *consensus.Core) { l.Snapshot, err = c.DescribeCopy(index) })
	if err != nil {
		return err
	}
	p.label = l
	return errors.Join(p.dir.setLabel(l), n.cfg.at(stepPinned))
}
