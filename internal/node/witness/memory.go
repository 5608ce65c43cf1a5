package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// syncPeriod is how much of a signer's memory a power cut can take. A crash of its process takes none.
	syncPeriod = time.Second
	// stallLimit is how long Keep may wait for the disk before that counts as a failure.
	stallLimit = 4 * time.Second
)

var errStalled = fmt.Errorf("its disk has not answered for %s", stallLimit)

// Memory is the latest commit that one shard's leaders showed a node. It is safe for concurrent use.
type Memory struct {
	last    atomic.Pointer[wire.Commit]
	changed chan struct{}
	// shown means that last came from a leader, not from the disk.
	shown bool
	// synced is the newest commit that a power cut would leave.
	synced  atomic.Pointer[wire.Commit]
	unsaved atomic.Pointer[error]
	// waitingSince is nil unless Keep waits for the disk.
	waitingSince atomic.Pointer[time.Time]
}

// Precedes reports whether a commit is older than another.
func Precedes(a, b *wire.Commit) bool {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Index, b.Index)) < 0
}

// NewMemory returns an empty memory.
func NewMemory() *Memory {
	m := &Memory{changed: make(chan struct{}, 1)}
	m.last.Store(new(wire.Commit))
	m.synced.Store(m.Last())
	return m
}

// Last returns the node's attestation, which nobody may change.
func (m *Memory) Last() *wire.Commit { return m.last.Load() }

// Remember keeps a commit that a leader has shown, unless it has been shown a later one: a deposed leader's
// messages may arrive after its successor's. Any commit replaces one that was loaded, which may be torn or of
// another cluster, since a leader shows one only once it has dealt with the node's attestation.
// Calls must not overlap.
func (m *Memory) Remember(commit *wire.Commit) {
	if m.shown && Precedes(commit, m.Last()) {
		return
	}
	m.shown = true
	m.last.Store(commit)
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// Load reads what Keep wrote, if it wrote anything.
func (m *Memory) Load(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
		return nil
	}
	var commit wire.Commit
	if err == nil {
		_, err = commit.UnmarshalMsg(data)
	}
	if err == nil {
		m.last.Store(&commit)
	}
	return err
}

// Keep writes each new commit to a file, until ctx ends or a write fails. Only a new lane waits for it.
//
// It writes in place, since replacing the file would need a sync each time. A torn write spoils the
// signature, and leaves a witness that knows nothing.
func (m *Memory) Keep(ctx context.Context, path string) (err error) {
	m.awaitDisk()
	defer func() { m.unsaved.Store(&err); m.waitingSince.Store(nil) }()
	file, err := create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	syncs := time.NewTicker(syncPeriod)
	defer syncs.Stop()
	written := m.synced.Load()
	sync := func() error {
		err := file.Sync()
		if err == nil {
			m.synced.Store(written)
		}
		return err
	}
	write := func() error {
		last := m.Last()
		if last.Index == 0 {
			return nil
		}
		data, _ := last.MarshalMsg(nil) // Encoding to memory cannot fail.
		if _, err := file.WriteAt(data, 0); err != nil {
			return err
		}
		written = last
		if !slices.Equal(last.Starts, m.synced.Load().Starts) { // A new lane waits for this.
			return sync()
		}
		return nil
	}
	if err = errors.Join(write(), sync()); err == nil {
		m.unsaved.Store(nil)
	}
	for err == nil {
		m.waitingSince.Store(nil)
		step := write
		select {
		case <-m.changed:
		case <-syncs.C:
			step = sync
		case <-ctx.Done():
			return errors.Join(write(), sync())
		}
		m.awaitDisk()
		err = step()
	}
	return err
}

// KnowsOf reports whether the file names a lane, and so would tell a recovery that the lost history may have used it.
func (m *Memory) KnowsOf(lane order.LaneID) bool {
	return slices.ContainsFunc(m.synced.Load().Starts, func(start order.Slot) bool { return start.Lane == lane })
}

func (m *Memory) awaitDisk() { m.waitingSince.Store(new(time.Now())) }

// Unsaved returns why the last Keep failed, until another has written the file, or that the disk hangs.
func (m *Memory) Unsaved() error {
	if since := m.waitingSince.Load(); since != nil && time.Since(*since) > stallLimit {
		return errStalled
	}
	if err := m.unsaved.Load(); err != nil {
		return *err
	}
	return nil
}

func create(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
}
