package watch

import (
	"slices"
	"time"
)

// mostDoubts bounds them. An endpoint that serves no receipts settles none.
const mostDoubts = 1000

// doubts are the final blocks whose logs an endpoint may have cut short, while it gave no receipts. No watch waits for those,
// but they are asked for in turn until it does. See journal/bug-873-logs-that-a-quorum-leaves-out.md.
type doubts struct {
	blocks []uint64
	asking bool
	// The next is asked for at nextAt, which is rest after the last failed.
	nextAt, rest time.Duration
}

func (d *doubts) add(block uint64) {
	if !slices.Contains(d.blocks, block) {
		d.blocks = append(d.blocks[max(len(d.blocks)+1-mostDoubts, 0):], block)
	}
}

func (x *watched) settleDoubt(r *reader, now time.Duration) {
	d := &r.doubts
	if len(d.blocks) == 0 || d.asking || now < d.nextAt {
		return
	}
	filter := filterOf(x.Watch, d.blocks[0], d.blocks[0])
	filter.ByReceipts, d.blocks, d.asking = true, d.blocks[1:], true
	x.watcher.ask(&Ask{Of: r.of, Timeout: logsTimeout, Filter: filter, take: func(result Result, now time.Duration) {
		if result.Err == nil {
			x.takeLogs(&x.again, r.of, &parcel{}, filter, result.Logs, now)
			d.rest = againPeriod
		} else {
			d.add(filter.To)
			d.rest = min(max(2*d.rest, againPeriod), longestRest)
		}
		d.asking, d.nextAt = false, now+d.rest
	}})
}
