package watch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxSights is how many heads an endpoint may be behind, and still second an answer.
	maxSights = 64
	// maxTrail bounds the heads that are kept to find where a reorg began. One that is deeper goes back to the final block.
	maxTrail     = 1024
	blockTimeout = 2 * time.Second
)

// sight is a block, and the leader's newest stamp while it was the current head. The age of an answer at that block counts from there.
type sight struct {
	order.BlockRef
	stamp time.Duration
}

// sights are the latest heads, lowest first.
type sights []sight

func (s *sights) note(head order.BlockRef, stamp time.Duration) {
	*s = slices.DeleteFunc(*s, func(seen sight) bool { return seen.Number >= head.Number })
	*s = append((*s)[max(len(*s)+1-maxSights, 0):], sight{head, stamp})
}

// newestShared returns the newest head that a quorum has. One below the final block could take back what a final log has changed.
func (w *Watcher) newestShared() (sight, bool) {
	for _, seen := range slices.Backward(w.sights) {
		if seen.Number >= w.view.Final && len(w.having(seen.BlockRef)) >= w.view.Quorum {
			return seen, true
		}
	}
	return sight{}, false
}

// trail is the heads up to which recent logs may have been read, lowest first. Each is known to follow the one before, but for one gap.
type trail struct {
	blocks []order.BlockRef
	// doubted, unless zero, counts the blocks below that gap. The last of them may have been reorged, and an endpoint is asked.
	// If it has been, so many are given up before the next is tried.
	doubted, step int
	asking        bool
	askFrom       time.Duration
}

func (t *trail) top() order.BlockRef {
	if len(t.blocks) == 0 {
		return order.BlockRef{}
	}
	return t.blocks[len(t.blocks)-1]
}

// followHead moves the trail to the head, and sends the readers of recent logs back behind any reorg.
func (w *Watcher) followHead(now time.Duration) {
	t, head := &w.trail, w.view.Head
	leadsOn := func(h chain.Head) bool { return h.Number == t.top().Number+1 && h.Parent == t.top().Hash }
	switch {
	case t.top() == head.BlockRef:
	case len(t.blocks) == 0, leadsOn(head), head.Number > t.top().Number && slices.ContainsFunc(w.view.Headers(t.top().Number+1, head.BlockRef), leadsOn):
		t.blocks = append(t.blocks, head.BlockRef)
	case head.Number <= t.top().Number && !t.asking:
		t.blocks = slices.DeleteFunc(t.blocks, func(b order.BlockRef) bool { return b.Number >= head.Number })
		if t.doubted == 0 || t.doubted > len(t.blocks) {
			t.doubted, t.step = len(t.blocks), 1
		} else { // There is room for only one gap.
			t.blocks = t.blocks[:t.doubted]
		}
		w.rewind(len(t.blocks))
		t.blocks = append(t.blocks, head.BlockRef)
	case t.doubted == 0 && now >= t.askFrom:
		t.doubted, t.step = len(t.blocks), 1
		t.blocks = append(t.blocks, head.BlockRef)
	}
	if t.doubted == 0 {
		t.blocks = t.blocks[max(len(t.blocks)-maxTrail, 0):]
	} else if able := w.having(head.BlockRef); !t.asking && now >= t.askFrom && len(able) > 0 {
		t.asking, t.askFrom, w.turn = true, now+tipPeriod, w.turn+1
		w.ask(&Ask{Of: able[0].Endpoint, Timeout: blockTimeout, At: t.blocks[t.doubted-1], take: w.takeBlock})
	}
}

// takeBlock believes one endpoint. A false reorg costs some reading, and one that is hidden is found when its blocks are final.
func (w *Watcher) takeBlock(result Result, now time.Duration) {
	t := &w.trail
	switch t.asking = false; {
	case result.Err != nil:
	case result.Block == t.blocks[t.doubted-1]:
		t.doubted = 0
	default:
		kept := max(t.doubted-t.step, 0)
		t.blocks = slices.Delete(t.blocks, kept, t.doubted)
		t.doubted, t.step, t.askFrom = kept, 2*t.step, now
		w.rewind(kept)
	}
}

// rewind has all that follows the first so many blocks of the trail read again.
func (w *Watcher) rewind(kept int) {
	from := w.view.Final + 1
	if kept > 0 {
		from = w.trail.blocks[kept-1].Number + 1
	}
	for _, x := range w.watches {
		x.tip.rewind(from)
		x.hinted = nil
	}
}
