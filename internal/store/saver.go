package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const (
	// A checkpoint is made durable every savePeriod, or sooner once maxUnsaved orders wait. Most
	// orders change several times in between and are written once.
	savePeriod = 5 * time.Second
	maxUnsaved = 300_000
	// While a long backlog waits for finality, it is made as soon as drainStep fewer orders do. An order that has ended leaves
	// memory only with its checkpoint, and those end many times as fast as they came.
	drainStep = 10_000
	saverPoll = 250 * time.Millisecond
	// While firingStep fewer orders rest at each poll, savePeriod and maxUnsaved are firingSlack times as much. Saving a stop and
	// compacting it take more CPU than firing it, and can wait. See journal/firing.md.
	firingStep, firingSlack = 2000, 2
	// A checkpoint of largeCheckpoint bytes is made durable even for a range read. Through the memtable it would be one buffer, and
	// copying that as it grows cannot be interrupted, so a collection would stop the whole store meanwhile.
	largeCheckpoint = 16 << 20
	// diskPatience is how long one use of the disk may take before it counts as hanging. The largest checkpoint takes a few seconds.
	diskPatience = 10 * time.Second
)

var errClosed = errors.New("the store's state could not be reopened")

// saver writes the ledger behind. The Raft log is its write-ahead log.
type saver struct {
	// mu is held while the disk is written or scanned, and is taken before the store's.
	mu sync.Mutex
	// usedSince is when the work under mu began, or nil.
	usedSince atomic.Pointer[time.Time]
	// written is the log index of the last checkpoint, and durable of the last that a crash would leave.
	written uint64
	durable atomic.Uint64
	free    atomic.Uint64
	// size is that of the state's tables, at the last durable checkpoint.
	size   atomic.Int64
	scans  chan scan
	backup backup.Source
	origin atomic.Pointer[backup.Point]
	// sound ends, by fail, with the first error of the state's disk. A checkpoint is taken only once, so
	// any that followed a lost one would leave a hole. The log still has everything for the next start.
	sound context.Context
	fail  context.CancelCauseFunc
}

// useDisk runs work under the saver's lock. Its error stops the store, whoever asked for the work.
func (s *store) useDisk(work func() error) error {
	s.saver.mu.Lock()
	defer s.saver.mu.Unlock()
	s.saver.usedSince.Store(new(time.Now()))
	defer s.saver.usedSince.Store(nil)
	if s.disk.closed {
		s.saver.fail(errClosed)
	}
	if s.saver.sound.Err() == nil {
		if err := work(); err != nil {
			s.saver.fail(withRemedy(err))
		}
	}
	return context.Cause(s.saver.sound)
}

func (s *saver) hangs() bool {
	since := s.usedSince.Load()
	return since != nil && time.Since(*since) > diskPatience
}

func (s *store) keepSaving(ctx context.Context) error {
	poll := time.NewTicker(saverPoll)
	defer poll.Stop()
	// Voters save at different moments, so that a quorum of them is never busy with it at once.
	last, err := lastSave{at: time.Now().Add(-rand.N(savePeriod))}, s.measureDisk()
	var waiting scanLines
	for err == nil {
		select {
		case next := <-s.saver.scans:
			waiting.add(next)
		case <-waiting.ready():
			err = s.useDisk(func() error { return s.scan(&waiting) })
		case <-poll.C:
			err = cmp.Or(s.saveIfDue(&last), s.measureDisk(), s.useDisk(s.fillFilter), s.useDisk(s.reclaim))
			s.watchBackup()
		case <-s.saver.sound.Done():
			return context.Cause(s.saver.sound)
		case <-ctx.Done():
			return s.saveDurably()
		}
	}
	return err
}

// lastSave is when the last durable checkpoint was begun, and the most orders that have waited for finality since.
type lastSave struct {
	at      time.Time
	backlog uint64
	// resting is how many orders were waiting at the last poll.
	resting uint64
}

// awaitsFiring reports whether a large move is firing its stops, and a checkpoint may yet wait for that.
func (l *lastSave) awaitsFiring(now time.Time, unsaved int, resting uint64) bool {
	firing := l.resting >= resting+firingStep
	l.resting = resting
	return firing && now.Sub(l.at) < firingSlack*savePeriod && unsaved < firingSlack*maxUnsaved
}

func (l *lastSave) isDue(now time.Time, unsaved int, included uint64) bool {
	l.backlog = max(l.backlog, included)
	if now.Sub(l.at) < savePeriod && unsaved < maxUnsaved && (l.backlog <= ledger.LongBacklog || l.backlog-included < drainStep) {
		return false
	}
	l.at, l.backlog = now, included
	return true
}

func (s *store) saveIfDue(last *lastSave) error {
	s.mu.Lock()
	unsaved, counts := s.ledger.Unsaved(), s.ledger.Counts()
	s.mu.Unlock()
	if now := time.Now(); last.awaitsFiring(now, unsaved, counts[order.Waiting]) || !last.isDue(now, unsaved, counts[order.Included]) {
		return nil
	}
	return s.saveDurably()
}

func (s *store) fillFilter() error {
	s.mu.Lock()
	keys := s.ledger.Keys()
	s.mu.Unlock()
	return s.disk.keys.fill(s.disk, keys, keysPerFill)
}

func (s *store) measureDisk() error {
	usage, err := vfs.Default.GetDiskUsage(s.node.DataDir)
	s.saver.free.Store(usage.AvailBytes)
	return err
}

func (s *store) saveDurably() error {
	return s.useDisk(func() error { return s.save(true) })
}

// save writes a checkpoint. Like scan and fillFilter, it runs inside useDisk.
func (s *store) save(durably bool) error {
	s.mu.Lock()
	var checkpoint *ledger.Checkpoint
	if s.ledger.Applied() != s.saver.written {
		checkpoint = s.ledger.Checkpoint()
	}
	s.mu.Unlock()
	if checkpoint != nil {
		durably = durably || checkpoint.Exceeds(largeCheckpoint)
		if err := s.write(checkpoint, durably); err != nil {
			return err
		}
		s.mu.Lock()
		s.ledger.Saved(checkpoint)
		s.mu.Unlock()
		s.saver.written = checkpoint.Applied
	}
	if durably && s.Durable() != s.saver.written {
		if err := s.disk.db.Flush(); err != nil {
			return err
		}
		s.noteDurable()
	}
	return nil
}

// noteDurable says that a crash would leave what has been written.
func (s *store) noteDurable() {
	s.saver.durable.Store(s.saver.written)
	metrics := s.disk.db.Metrics()
	s.saver.size.Store(metrics.Total().TablesSize)
	s.disk.cache.fit(metrics)
}

// write puts a range read's checkpoint in the memtable, since those are small and may be frequent.
func (s *store) write(checkpoint *ledger.Checkpoint, durably bool) error {
	if !durably {
		return s.disk.commit(checkpoint.Write)
	}
	if err := s.disk.ingest(checkpoint); err != nil || s.replica == nil {
		return err
	}
	retention, known := s.eventRetention()
	if !known {
		return nil
	}
	oldest := min(s.clock().Interval().Earliest, checkpoint.Time).Add(-retention)
	return s.disk.commit(func(writes ledger.Batch) { ledger.ExpireEvents(s.disk, writes, oldest) })
}
