package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// A stranded node fetches what it lacks. Its leader only tells it to, so elections interrupt nothing. See journal/catching-up.md.

const (
	// surveyPatience is how long a node waits for its peers' offers.
	surveyPatience = 2 * time.Second
	fetchPause     = 250 * time.Millisecond // after a failure
)

var errNoSource = errors.New("no store that has caught up answers")

// source is a peer and what it offers.
type source struct {
	Member
	offer
	// failed means that the last fetch from it brought nothing.
	failed bool
}

// standing is what a stranded node has, and what it needs.
type standing struct {
	// commit is how far it has come, and goal the index from which its leader can go on.
	commit, goal uint64
	// begun names the source of an unfinished copy, and patient says that it is still worth waiting for.
	begun   string
	patient bool
}

// choose picks a source, and says whether a copy is needed. The log is better than a copy, since a store keeps it only while that
// is so. A copy that was begun is better than another. A follower is better than the leader, for whom orders wait.
func (s standing) choose(sources []source) (from source, copies bool, err error) {
	sources = slices.DeleteFunc(slices.Clone(sources), func(o source) bool { return o.Commit < s.goal })
	rank := map[bool]int{true: 1}
	slices.SortStableFunc(sources, func(a, b source) int {
		return cmp.Or(rank[a.failed]-rank[b.failed], rank[a.Leads]-rank[b.Leads], cmp.Compare(b.Commit, a.Commit))
	})
	if i := slices.IndexFunc(sources, func(o source) bool { return o.After <= s.commit }); i >= 0 {
		return sources[i], false, nil
	}
	switch i := slices.IndexFunc(sources, func(o source) bool { return o.Name == s.begun }); {
	case s.patient && i >= 0:
		return sources[i], true, nil
	case s.patient:
		return from, false, fmt.Errorf("waiting for %s, from which it has part of a copy", s.begun)
	case len(sources) == 0:
		return from, false, errNoSource
	case i >= 0 && !sources[i].failed:
		return sources[i], true, nil
	}
	return sources[0], true, nil
}

// fetcher is the state of fetchLoop.
type fetcher struct {
	*Node
	dir copyDir
	// failed holds the sources whose last fetch brought nothing.
	failed map[string]bool
	// stuckSince is when a fetch first failed, since the last that brought something.
	stuckSince, warnedAt time.Time
}

// fetchLoop acts on a leader's advice, which comes several times a second.
func (n *Node) fetchLoop() {
	f := &fetcher{Node: n, dir: copyDir(n.cfg.catchUpPath(fetchedDir)), failed: map[string]bool{}}
	for sleep(n, n.wakeFetcher) {
		n.receiving.Lock()
		err := f.fetch()
		n.receiving.Unlock()
		if err == nil || n.ctx.Err() != nil {
			continue
		}
		f.say(err.Error())
		if time.Since(f.warnedAt) > noticePeriod {
			f.warnedAt = time.Now()
			n.cfg.Logger.Warn("catching up was interrupted, and will go on", "error", err)
		}
		sleep(n, time.After(fetchPause))
	}
}

// fetch goes on until this node has reached its goal, or a fetch has failed.
func (f *fetcher) fetch() error {
	for fetched := false; ; fetched = true {
		s, err := f.standing()
		if err != nil {
			return err
		}
		if s.commit >= s.goal {
			if fetched || s.goal != 0 {
				f.with((*consensus.Core).Rejoin)
				f.say("")
			}
			return nil
		}
		before := f.progress.Load()
		from, copies, err := s.choose(f.survey())
		if err == nil {
			err = f.fetchFrom(from.Member, copies)
		}
		moved := f.progress.Load() != before
		if f.failed[from.Name] = !moved && !errors.Is(err, syscall.ENOSPC); !f.failed[from.Name] {
			f.stuckSince = time.Time{}
		} else if f.stuckSince.IsZero() {
			f.stuckSince = time.Now()
		}
		if err != nil || !moved {
			return err
		}
	}
}

// standing also removes an unfinished copy that is of no more use.
func (f *fetcher) standing() (s standing, err error) {
	f.mu.Lock()
	s.commit, s.goal = f.core.Status().Commit, f.advice.Goal
	generation := f.view.Generation
	f.mu.Unlock()
	l := f.dir.label()
	if l == nil || l.At.Index <= f.log.State().Commit || l.Roster.Generation != generation {
		f.copyLeft.Store(0)
		return s, f.dir.remove()
	}
	s.begun, s.patient = l.Source, f.stuckSince.IsZero() || time.Since(f.stuckSince) < f.patience()
	return s, nil
}

// patience is how long to wait for a copy's source: about as long as fetching that part again would take.
func (f *fetcher) patience() time.Duration { return f.cfg.absence + f.dir.spent() }

// survey returns the peers that can be fetched from.
func (f *fetcher) survey() (sources []source) {
	f.mu.Lock()
	generation := f.view.Generation
	for _, p := range f.peers {
		if p.stopDialer != nil {
			sources = append(sources, source{Member: p.member, failed: f.failed[p.member.Name]})
		}
	}
	f.mu.Unlock()
	ctx, cancel := context.WithTimeout(f.ctx, surveyPatience)
	defer cancel()
	var visits sync.WaitGroup
	for i := range sources {
		visits.Go(func() {
			_ = f.cfg.visit(ctx, sources[i].Member, f.cfg.hello(errandLook), func(_ *link.Conn, h hello) error { // Or it offers nothing.
				if h.Offer != nil && h.Generation == generation {
					sources[i].offer = *h.Offer
				}
				return nil
			})
		})
	}
	visits.Wait()
	return sources
}

func (f *fetcher) fetchFrom(source Member, copies bool) error {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	f.workers.Go(func() { f.watchProgress(ctx, cancel) })
	if copies {
		if err := f.dial(ctx, source, errandFetch, f.fetchCopy); err != nil {
			f.metrics.snapshots.WithLabelValues("failed").Inc()
			return err
		}
		f.noteSnapshot("received", source.Name, nil)
	}
	return f.dial(ctx, source, errandFetch, f.fetchLog)
}

// watchProgress gives up on a source that brings nothing. One whose disk hangs keeps its connection alive.
func (n *Node) watchProgress(ctx context.Context, giveUp func()) {
	last := n.progress.Load()
	for range threads.Ticks(ctx, n.cfg.absence) {
		now := n.progress.Load()
		if now == last {
			giveUp()
		}
		last = now
	}
}

// CatchingUp says what this node is fetching, or why it cannot. It is empty unless the leader takes the node for stranded.
func (n *Node) CatchingUp() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.advice.Term != n.view.Term || n.advice.Goal == 0 {
		return ""
	}
	doing := cmp.Or(n.doing, "it is looking for a source")
	if left := n.copyLeft.Load(); left > 0 {
		doing += fmt.Sprintf("; %d MiB of its copy are left", left>>20+1)
	}
	return doing
}

func (f *fetcher) say(doing string) { f.with(func(*consensus.Core) { f.doing = doing }) }

// whenTaken offers the core something until it no longer says ErrNotYet.
func (f *fetcher) whenTaken(s *session, take func(*consensus.Core) error) (err error) {
	stopped := f.await(f.ctx, func(c *consensus.Core) bool {
		select {
		case <-s.Closed():
			err = link.ErrClosed // The source's word is getting old.
		default:
			err = take(c)
		}
		return !errors.Is(err, consensus.ErrNotYet)
	})
	return cmp.Or(stopped, err)
}

func (f *fetcher) fetchLog(s *session) error {
	after := f.Status().Commit
	f.say("it is fetching the log from " + s.Peer.Name)
	f.cfg.Logger.Info("catching up from a peer's log", "peer", s.Peer.Name, "after", after)
	if err := s.Send(kindWish, jsonFrame{wish{After: after}}); err != nil {
		return err
	}
	for {
		kind, payload, err := s.Borrow()
		if err != nil || kind == kindReady {
			return err
		}
		var v consensus.Voucher
		if err := decodeJSON(kind, payload, kindVoucher, &v); err != nil {
			return err
		}
		packed, err := expectChunk(s.Conn)
		if err != nil {
			return err
		}
		run, err := wal.Packed(packed).Unpack()
		if err != nil {
			return err
		}
		if err := cmp.Or(f.whenTaken(s, func(c *consensus.Core) error { return c.TakeRun(v, run) }), f.cfg.at(stepRun)); err != nil {
			return err
		}
		f.progress.Add(1)
	}
}

func (f *fetcher) fetchCopy(s *session) error {
	l := new(label)
	if err := errors.Join(s.Send(kindWish, jsonFrame{wish{Copy: true}}), expect(s.Conn, kindSnapshot, l)); err != nil {
		return err
	}
	pieces, err := f.prepare(l)
	if err != nil {
		return err
	}
	if err := s.Send(kindWish, jsonFrame{wish{Pieces: pieces}}); err != nil {
		return err
	}
	for _, p := range pieces {
		began, before := time.Now(), f.progress.Load()
		err := f.receiveFile(s.Conn, f.dir.files(), l.Files[p.File])
		if f.progress.Load() != before {
			f.dir.addSpent(time.Since(began))
		}
		if err != nil {
			return err
		}
		f.copyLeft.Add(p.From - l.Files[p.File].Size)
	}
	var v consensus.Voucher
	if err := expect(s.Conn, kindVoucher, &v); err != nil {
		return err
	}
	if err := cmp.Or(wal.SyncDir(vfs.Default, f.dir.files()), f.cfg.at(stepWhole)); err != nil {
		return err
	}
	restore := consensus.Restore{Snapshot: l.Snapshot, Dir: f.dir.files()}
	if err := f.whenTaken(s, func(c *consensus.Core) error { return c.TakeCopy(v, restore) }); err != nil {
		return err
	}
	// The label stays until the log's new start is durable. With it, a node that dies before that needs no file again.
	if err := f.await(f.ctx, func(c *consensus.Core) bool { return !c.Restoring() && f.log.State().Commit >= l.At.Index }); err != nil {
		return err
	}
	f.progress.Add(1)
	return cmp.Or(f.cfg.at(stepInstalled), f.dir.remove())
}

// prepare makes the directory ready for a copy, which it may have part of, and returns the pieces to ask for.
func (f *fetcher) prepare(l *label) ([]piece, error) {
	if begun := f.dir.label(); begun == nil || begun.ID != l.ID {
		if err := f.dir.empty(); err != nil {
			return nil, err
		}
		if err := cmp.Or(f.dir.setLabel(l), f.cfg.at(stepLabelled)); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(f.dir.files(), 0o700); err != nil || f.machine.Durable() >= l.At.Index {
		return nil, err // The machine has this state, and only the log must learn of that.
	}
	pieces, missing := f.dir.missing(l)
	f.copyLeft.Store(missing)
	free, err := f.cfg.freeBytes()
	if needed := missing + f.cfg.RetainBytes; err == nil && free < needed {
		err = fmt.Errorf("%w: a copy of the state needs %d MiB more; make room, or start this store on an empty data directory", syscall.ENOSPC, (needed-free)>>20+1)
	}
	if err == nil {
		f.say("it is copying the state of " + l.Source)
		f.cfg.Logger.Info("copying a peer's state", "peer", l.Source, "index", l.At.Index, "mib", l.bytes()>>20, "mib_left", missing>>20)
	}
	return pieces, err
}
