package backup

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// lateAfter is the lag that raises a warning. A restart of the backup or an election takes less.
	lateAfter = 15 * time.Second
	// maxMarks bounds the memory of a backup that is far behind.
	maxMarks = 4096
)

// Lag is how long a store has had commits that the backup lacks. The store measures it, so that a
// backup that is dead is late too. Times are on the store's monotonic clock. It is safe for concurrent use.
type Lag struct {
	mu sync.Mutex
	// marks say that commits up to an index came after a time. They are all above the backup's reach.
	marks    []mark
	sampled  time.Duration
	progress progress
	// expected stays true from when a backup is configured or heard from, until it leaves the configuration.
	expected, configured bool
}

type mark struct {
	index uint64
	after time.Duration
}

// Sample notes the store's commit index, and whether its configuration has a target.
func (l *Lag) Sample(commit uint64, configured bool, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if configured != l.configured {
		l.expected, l.configured = configured, configured
	}
	if !l.expected {
		l.marks = nil
	} else if n := len(l.marks); n == maxMarks {
		l.marks[n-1].index = commit
	} else if commit > l.progress.Saved && (n == 0 || commit > l.marks[n-1].index) {
		l.marks = append(l.marks, mark{commit, cmp.Or(l.sampled, now)})
	}
	l.sampled = now
}

func (l *Lag) hear(p progress, store Standing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expected, l.progress.Trouble, l.progress.Broken, l.progress.Stuck, l.progress.ArchiveTrouble = true, p.Trouble, p.Broken, p.Stuck, p.ArchiveTrouble
	// Otherwise the backup holds another history than this store's, or this store is behind.
	if p.Generation == store.Generation && p.Saved <= store.Commit {
		l.progress = p
		l.marks = slices.DeleteFunc(l.marks, func(m mark) bool { return m.index <= p.Saved })
	}
}

// Saved returns how far the backup last said that it reaches.
func (l *Lag) Saved() wire.LogPlace {
	l.mu.Lock()
	defer l.mu.Unlock()
	return wire.LogPlace{Generation: l.progress.Generation, Index: l.progress.Saved}
}

// Behind returns the lag at the last sample, and false if the shard is not backed up.
func (l *Lag) Behind() (lag time.Duration, expected bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.marks) > 0 {
		lag = l.sampled - l.marks[0].after
	}
	return lag, l.expected
}

// ArchiveWarnings returns a warning if the archive's last pass has failed.
func (l *Lag) ArchiveWarnings(shard int) []wire.Warning {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.expected || l.progress.ArchiveTrouble == "" {
		return nil
	}
	return []wire.Warning{{Kind: wire.ArchiveFailing, Node: "backup", Detail: fmt.Sprintf("shard %d: %s", shard, l.progress.ArchiveTrouble)}}
}

// Warnings returns a warning if the backup is late, broken or stuck.
func (l *Lag) Warnings(shard int) []wire.Warning {
	lag, expected := l.Behind()
	l.mu.Lock()
	defer l.mu.Unlock()
	detail := fmt.Sprintf("the backup of shard %d is at least %s behind", shard, lag.Round(time.Second))
	switch {
	case l.progress.Broken && expected:
		detail = fmt.Sprintf("the target has lost part of the backup of shard %d, which cannot be restored in full until that is mended", shard)
	case lag >= lateAfter:
	case l.progress.Stuck != "" && expected:
		detail = fmt.Sprintf("the backup of shard %d keeps its log, but cannot write a base or prune, so its target keeps growing", shard)
	default:
		return nil
	}
	if trouble := cmp.Or(l.progress.Trouble, l.progress.Stuck); trouble != "" {
		detail += "; it last said: " + trouble
	}
	return []wire.Warning{{Kind: wire.BackupLate, Node: "backup", Detail: detail}}
}
