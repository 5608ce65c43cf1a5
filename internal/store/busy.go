package store

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A lock is strained once it has been held for strainedShare of about the last strainSpan.
const strainedShare, strainSpan = 0.6, 100 * time.Millisecond

// meteredLock is a mutex that adds up how long it is held. A shard is at its limit when its leader's always is.
type meteredLock struct {
	mu      sync.Mutex
	takenAt time.Time
	held    atomic.Int64
	// lately is a share of the time that fades over strainSpan, as of freedAt.
	lately  float64
	freedAt time.Time
}

func (l *meteredLock) Lock() {
	l.mu.Lock()
	l.takenAt = time.Now()
}

func (l *meteredLock) TryLock() bool {
	taken := l.mu.TryLock()
	if taken {
		l.takenAt = time.Now()
	}
	return taken
}

func (l *meteredLock) Unlock() {
	l.note(time.Since(l.takenAt))
	l.mu.Unlock()
}

// note takes how long it has been held since takenAt.
func (l *meteredLock) note(held time.Duration) {
	l.held.Add(int64(held))
	l.lately *= fading(l.takenAt.Sub(l.freedAt))
	l.lately, l.freedAt = 1-(1-l.lately)*fading(held), l.takenAt.Add(held)
}

func fading(d time.Duration) float64 { return math.Exp(-float64(d) / float64(strainSpan)) }

// strained needs the lock.
func (l *meteredLock) strained() bool {
	return l.lately*fading(l.takenAt.Sub(l.freedAt)) > strainedShare
}

func (l *meteredLock) seconds() float64 { return time.Duration(l.held.Load()).Seconds() }
