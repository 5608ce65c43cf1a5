// Package watch is the chain's side of the watches of one chain and shard. It reads their logs, asks their resolvers, and reports the
// answers, which the ledger turns into orders. It does no I/O and reads no clock.
//
//   - A log is only a hint that a subject should be resolved, so one endpoint's word is enough, and a false one costs only a question.
//   - An answer counts when a quorum of endpoints give the same bytes at one block.
//   - Logs are read twice. Near the head that is for speed, and a reorg sends the readers back. The cursor rests only on the second reading,
//     of final blocks by a quorum, which also reads the old logs. So no fault of the first can lose a subject. A slow third reading, on which
//     nothing waits, has each endpoint look for what that quorum left out.
//
// See journal/watching-a-chain.md.
package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// Poll is the longest that may pass between two steps.
	Poll = 50 * time.Millisecond
	// progressPeriod is how often a watch's cursor, lag and trouble are worked out, and reported if they have changed.
	progressPeriod = 250 * time.Millisecond
	// troubleAfter is how long work must get nowhere before that is shown.
	troubleAfter = 3 * time.Second
	// maxUnsent is how many of a watch's reports may wait for the leader before no more of its subjects are resolved.
	maxUnsent = 2 * wire.MaxUntaken
)

// View is the chain as the executor sees it now.
type View struct {
	// Head is zero unless it is current. Headers returns those from a number up to a block, if they are known without a call.
	Head    chain.Head
	Headers func(from uint64, last order.BlockRef) []chain.Head
	// Final is the number of the ledger's newest final block, if Followed.
	Final    uint64
	Followed bool
	// Quorum of the Informants must agree.
	Informants []endpoint.Informant
	Quorum     int
}

// backed returns the view without a head whose number may be false. No quorum would ever share that, or any head behind it.
func (v View) backed() View {
	if v.Head.Backed != (order.BlockRef{}) {
		v.Head = chain.Head{BlockRef: v.Head.Backed}
	}
	return v
}

// Ask is one call to one endpoint. It has a Filter, or a Question, or else asks for the block at At.Number.
type Ask struct {
	Of      *endpoint.Endpoint
	Timeout time.Duration
	// urgent means that a trade waits for it.
	urgent bool

	Filter   *chain.LogFilter
	Question *resolver.Question
	At       order.BlockRef

	take func(Result, time.Duration)
}

// Kind returns the share of the quota that it is charged to. Anyone can make logs, so only what a trade waits for competes with orders.
func (a *Ask) Kind() quota.Kind {
	if a.urgent {
		return quota.Check
	}
	return quota.Sweep
}

// Result is what came of an Ask.
type Result struct {
	Logs    []chain.BlockLog
	Replies []resolver.Reply
	Block   order.BlockRef
	Err     error
}

// Watcher is one lease on a chain's watches. It is not safe for concurrent use.
type Watcher struct {
	shard, shards int
	chainID       uint64
	epoch         order.Epoch
	link, stamp   time.Duration
	watches       []*watched

	view   View
	sights sights
	trail  trail
	// load is how many calls each endpoint has in flight, and turn rotates those that are equal.
	load map[*endpoint.Endpoint]int
	turn int
	asks []*Ask

	unsent      []*wire.Resolved
	sent, taken uint64
	// progressTurn is the place of the watch that last had its turn to report its progress.
	progressTurn int
}

// watched is the work on one generation of a watch.
type watched struct {
	*order.Watch
	watcher    *Watcher
	generation uint64
	// dropped means that it has been changed or removed, so what is still in flight is of no use.
	dropped bool

	logs
	wants   wants
	ballots []*ballot
	// batch sizes the ballots, and ballotsFrom is when the next may begin after one that got nowhere.
	batch       stride
	ballotsFrom time.Duration
	resolving   stall

	// progress is what was last reported, as of progressAt.
	progress   progress
	progressAt time.Duration
}

type progress struct {
	next, readTo uint64
	trouble      string
}

// New returns a watcher for one shard of so many.
func New(shard, shards int) *Watcher {
	return &Watcher{shard: shard, shards: shards, load: map[*endpoint.Endpoint]int{}}
}

// Idle reports whether the chain has no watch, so that steps do nothing.
func (w *Watcher) Idle() bool { return len(w.watches) == 0 }

// Tell takes the leader's news.
func (w *Watcher) Tell(m *wire.Watching) {
	sameLink := m.Link == w.link
	if !sameLink {
		w.sent = 0
	}
	w.chainID, w.epoch, w.link, w.stamp, w.taken = m.ChainID, m.Epoch, m.Link, m.Stamp, min(m.Taken, w.sent)
	former := w.watches
	w.watches = nil
	for _, told := range m.Watches {
		var x *watched
		if i := slices.IndexFunc(former, func(x *watched) bool { return x.Name == told.Watch.Name && x.generation == told.Generation }); i >= 0 && sameLink {
			x = former[i]
			former = slices.Delete(former, i, i+1)
		} else {
			x = &watched{Watch: told.Watch, watcher: w, generation: told.Generation, batch: newStride()}
			x.old.start = max(told.Next, told.Watch.FromBlock)
		}
		for _, due := range told.Due {
			asked := want{subject: due.Subject, class: background, minBlock: due.MinBlock, by: []*endpoint.Endpoint{nil}}
			if due.Urgent {
				asked.class = urgent
			} else if due.Traded {
				asked.class = live
			}
			x.wants.add(asked)
		}
		w.watches = append(w.watches, x)
	}
	for _, x := range former {
		x.dropped = true
		w.unsent = slices.DeleteFunc(w.unsent, func(r *wire.Resolved) bool { return r.Watch == x.Name })
	}
}

// Definition returns that of a report which the last step gave.
func (w *Watcher) Definition(report *wire.Resolved) *order.Watch {
	return w.watches[slices.IndexFunc(w.watches, func(x *watched) bool { return x.Name == report.Watch })].Watch
}

// Step returns the calls to make and the reports to send, in order. It must follow each Tell, Take and new head.
func (w *Watcher) Step(view View, now time.Duration) (asks []*Ask, reports []*wire.Resolved) {
	view = view.backed()
	w.view = view
	current := view.Head.BlockRef != order.BlockRef{}
	if current && !w.Idle() {
		w.sights.note(view.Head.BlockRef, w.stamp)
		w.followHead(now)
	}
	for _, x := range w.watches {
		if current && view.Followed {
			x.readLogs(now)
		}
		x.resolve(current, now)
	}
	reports = w.send(nil)
	// Watches take turns with their progress, and one such report waits at most, so however many they are, no answer waits behind more.
	for i := 0; i < len(w.watches) && !slices.ContainsFunc(w.unsent, func(r *wire.Resolved) bool { return len(r.Answers) == 0 }); i++ {
		w.progressTurn = (w.progressTurn + 1) % len(w.watches)
		w.watches[w.progressTurn].reportProgress(now)
		reports = w.send(reports)
	}
	asks, w.asks = w.asks, nil
	return asks, reports
}

// send appends the reports that the leader has room for.
func (w *Watcher) send(reports []*wire.Resolved) []*wire.Resolved {
	for len(w.unsent) > 0 && w.sent < w.taken+wire.MaxUntaken {
		w.sent++
		w.unsent[0].Number = w.sent
		reports, w.unsent = append(reports, w.unsent[0]), w.unsent[1:]
	}
	return reports
}

// unsent counts the watch's reports that wait for the leader.
func (x *watched) unsent() (count int) {
	for _, r := range x.watcher.unsent {
		if r.Watch == x.Name {
			count++
		}
	}
	return count
}

// Take enters the result of a call. Each must have one, within its Timeout.
func (w *Watcher) Take(ask *Ask, result Result, now time.Duration) {
	if w.load[ask.Of]--; w.load[ask.Of] == 0 {
		delete(w.load, ask.Of)
	}
	ask.take(result, now)
}

func (w *Watcher) ask(ask *Ask) {
	w.load[ask.Of]++
	w.asks = append(w.asks, ask)
}

// having returns the endpoints that have shown a block, best first. One that hangs gathers calls, and so comes last.
func (w *Watcher) having(block order.BlockRef) []endpoint.Informant {
	able := slices.DeleteFunc(slices.Clone(w.view.Informants), func(e endpoint.Informant) bool { return !e.Shows(block) })
	if len(able) > 0 {
		first := w.turn % len(able)
		able = append(able[first:], able[:first]...)
	}
	slices.SortStableFunc(able, func(a, b endpoint.Informant) int {
		switch {
		case a.Prompt == b.Prompt:
			return cmp.Compare(w.load[a.Endpoint], w.load[b.Endpoint])
		case a.Prompt:
			return -1
		}
		return 1
	})
	return able
}

// report queues some answers. They follow every report that the cursor in them rests on.
func (x *watched) report(at sight, answers []wire.Answer) {
	w := x.watcher
	w.unsent = append(w.unsent, &wire.Resolved{
		ChainID: w.chainID, Epoch: w.epoch, Link: w.link, Watch: x.Name, Generation: x.generation, Stamp: at.stamp, At: at.BlockRef, Answers: answers,
		Next: x.progress.next, ReadTo: x.progress.readTo, Trouble: x.progress.trouble,
	})
}

func (x *watched) reportProgress(now time.Duration) {
	if now < x.progressAt+progressPeriod {
		return
	}
	quorum := x.watcher.view.Quorum
	next := x.old.agreed(quorum)
	unread := next
	if x.begun && next >= x.tip.start {
		unread = max(next, x.tip.agreed(quorum))
	}
	made := progress{next, max(unread, 1) - 1, cmp.Or(x.resolving.shown(now), x.tip.stall.shown(now), x.old.stall.shown(now), x.misfit.shown(now))}
	if x.progressAt = now; made != x.progress {
		x.progress = made
		x.report(sight{}, nil)
	}
}

// stall is work that gets nowhere.
type stall struct {
	// since is zero unless it is stalled.
	since time.Duration
	cause string
}

func (s *stall) note(cause string, now time.Duration) { s.since, s.cause = cmp.Or(s.since, now), cause }

func (s *stall) shown(now time.Duration) string {
	if s.since == 0 || now < s.since+troubleAfter {
		return ""
	}
	return s.cause
}
