package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	secondsKept = 300
	// waitsKept bounds one second's sample of waits. When it fills, every other one is dropped.
	waitsKept = 2048
)

// history counts what happened in each recent second, for the operators' page.
type history struct {
	seconds []wire.Second
	current wire.Second
	endsAt  time.Duration
	// waits holds every (1<<thinned)th wait of the current second.
	waits   []time.Duration
	thinned int
}

func (h *history) count(change ledger.Change) {
	if change.New.IsCarrier() {
		return
	}
	if change.Old == nil {
		h.current.Accepted++
	} else if change.Old.State == change.New.State {
		return
	}
	switch change.New.State {
	case order.Confirmed:
		h.current.Confirmed++
	case order.Failed:
		h.current.Failed++
	default:
	}
}

func (h *history) waited(wait time.Duration) {
	if h.current.Sent%(1<<h.thinned) == 0 {
		h.waits = append(h.waits, wait)
	}
	h.current.Sent++
	if len(h.waits) == waitsKept {
		for i := range waitsKept / 2 {
			h.waits[i] = h.waits[2*i]
		}
		h.waits, h.thinned = h.waits[:waitsKept/2], h.thinned+1
	}
}

func (h *history) roll(now Clock) {
	if now.Monotonic < h.endsAt {
		return
	}
	if n := len(h.waits); n > 0 {
		slices.Sort(h.waits)
		h.current.WaitP50, h.current.WaitP99 = h.waits[n/2], h.waits[n*99/100]
	}
	if h.endsAt != 0 {
		h.seconds = append(h.seconds[max(len(h.seconds)+1-secondsKept, 0):], h.current)
	}
	h.current, h.waits, h.thinned = wire.Second{At: now.Wall}, h.waits[:0], 0
	h.endsAt = now.Monotonic.Truncate(time.Second) + time.Second
}
