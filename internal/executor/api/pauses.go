package api

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/threads"
)

const (
	pulsePeriod = 20 * time.Millisecond
	// minPause is the shortest gap between pulses that counts as a pause.
	minPause = 3 * pulsePeriod
	// backlogTime is how long after a pause the requests that came during it may still be read.
	backlogTime = time.Second
)

// pauses notices when the process has not been running. Requests wait unread in its sockets meanwhile,
// and nothing in them says for how long.
type pauses struct {
	mu    sync.Mutex
	pulse time.Time
	// recent are the pauses that ended within backlogTime, oldest first.
	recent []pause
}

type pause struct{ began, ended time.Time }

func (p *pauses) watch(ctx context.Context) {
	threads.Every(ctx, pulsePeriod, func() { p.backlog(time.Now()) })
}

// backlog counts as a pulse. It returns since when a request that is read now may have waited, and
// false if there has been no pause.
func (p *pauses) backlog(now time.Time) (since time.Time, paused bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.pulse.IsZero() && now.Sub(p.pulse) > minPause {
		p.recent = append(p.recent, pause{p.pulse, now})
	} else {
		// Only time in which the process runs works off a backlog.
		for len(p.recent) > 0 && now.Sub(p.recent[0].ended) > backlogTime {
			p.recent = p.recent[1:]
		}
	}
	p.pulse = now
	if len(p.recent) == 0 {
		return time.Time{}, false
	}
	return p.recent[0].began, true
}
