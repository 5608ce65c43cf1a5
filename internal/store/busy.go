package store

import (
	"sync"
	"sync/atomic"
	"time"
)

// meteredLock is a mutex that adds up how long it is held. A shard is at its limit when its leader's always is.
type meteredLock struct {
	mu      sync.Mutex
	takenAt time.Time
	held    atomic.Int64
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
	l.held.Add(int64(time.Since(l.takenAt)))
	l.mu.Unlock()
}

func (l *meteredLock) seconds() float64 { return time.Duration(l.held.Load()).Seconds() }
