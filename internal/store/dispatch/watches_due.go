package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A follower finds the subjects that logs name. The leader asks for every other answer that could change something.

const (
	// askPatience is how long a subject may go unanswered before it is listed again.
	askPatience = 3 * time.Second
	// duePerMessage bounds one watch's part of a message.
	duePerMessage = 2048
	// A walk through all subjects pauses while walkWindow are unanswered, and a tick looks at walkSteps at most.
	walkWindow, walkSteps = 2000, 8192
	// restsPeriod is how often the blocks that answers rest on are looked at while the chain stands still.
	restsPeriod = time.Second
	// An unresolved subject is asked about again after firstUnknownRetry, and at each unknownRetryGrowth times that age, until the slow round is as quick.
	firstUnknownRetry, unknownRetryGrowth = 2 * time.Second, 4
)

// agenda is what a watch's follower is to be asked. A subject is in asked once, so the table of subjects bounds it.
type agenda struct {
	// asked are the unanswered subjects. Each is in untold, or else in told, oldest first. Those lists may name others too.
	asked  map[order.Subject]*asking
	untold []*asking
	told   []*asking
	// rests are the blocks that are not final and on which stored answers rest, as of restsCursor and restsAt.
	rests       []*rest
	restsOn     map[order.BlockRef]*rest
	restsCursor order.BlockRef
	restsAt     time.Duration
	// pauses has when subjects that are not armed are asked about, and renewals the same for those whose runs would expire.
	pauses, renewals *btree.BTreeG[pause]
}

type asking struct {
	wire.Due
	toldAt time.Duration
}

// rest has the subjects to resolve if a block is replaced, and those of them to resolve once it is final.
type rest struct {
	block         order.BlockRef
	subjects, due []order.Subject
	// graced counts the first subjects, which have been looked at since the grace of the runs that it has disowned ended.
	graced int
}

type pause struct {
	until   order.Time
	subject order.Subject
}

func newAgenda() agenda {
	before := func(a, b pause) bool {
		return cmp.Or(cmp.Compare(a.until, b.until), cmp.Compare(a.subject, b.subject)) < 0
	}
	return agenda{
		asked: map[order.Subject]*asking{}, restsOn: map[order.BlockRef]*rest{},
		pauses: ledger.NewTree(before), renewals: ledger.NewTree(before),
	}
}

// ask lists a subject, unless as much has been asked already.
func (w *watchState) ask(due wire.Due) {
	if was := w.asked[due.Subject]; was != nil {
		if was.MinBlock >= due.MinBlock && (was.Urgent || !due.Urgent && (was.Traded || !due.Traded)) {
			return
		}
		due.MinBlock, due.Urgent, due.Traded = max(due.MinBlock, was.MinBlock), due.Urgent || was.Urgent, due.Traded || was.Traded
		if was.toldAt == 0 {
			was.Due = due
			return
		}
	}
	w.asked[due.Subject] = &asking{Due: due}
	w.untold, w.chain.watchLink.hasNews = append(w.untold, w.asked[due.Subject]), true
}

func (w *watchState) answered(s order.Subject, block uint64) {
	if was := w.asked[s]; was != nil && block >= was.MinBlock {
		delete(w.asked, s)
	}
}

func (w *watchState) takeDue(now time.Duration) (due []wire.Due) {
	for ; len(w.untold) > 0 && len(due) < duePerMessage; w.untold = w.untold[1:] {
		if next := w.untold[0]; w.asked[next.Subject] == next {
			next.toldAt = max(now, 1)
			due, w.told = append(due, next.Due), append(w.told, next)
		}
	}
	return due
}

// askAgain covers a lost message and a new follower alike. A reorg may have left the chain below the block that was wanted.
func (w *watchState) askAgain(now time.Duration) {
	for ; len(w.told) > 0 && now-w.told[0].toldAt > askPatience; w.told = w.told[1:] {
		if was := w.told[0]; w.asked[was.Subject] == was {
			delete(w.asked, was.Subject)
			was.MinBlock = min(was.MinBlock, w.chain.state.Cursor.Number)
			w.ask(was.Due)
		}
	}
}

// remember notes what would call for a subject's next answer.
func (w *watchState) remember(s order.Subject, record *subject.Record, world subject.World, now order.Time) {
	if record.State == order.Cooling && record.Until != 0 {
		w.pauses.Set(pause{record.Until, s})
	}
	w.retryUnknown(s, record, now)
	w.planRenewal(s, record, world)
	for block, left := range record.RestsOn {
		if world.Final(block) && !world.Replaced(block) {
			continue
		}
		r := w.restsOn[block]
		if r == nil {
			r = &rest{block: block}
			w.restsOn[block], w.rests = r, append(w.rests, r)
		}
		if r.subjects = append(r.subjects, s); left {
			r.due = append(r.due, s)
		}
	}
}

// endGrace reports whether the grace that began with a block has ended. It then asks for the subjects whose runs have overstayed it.
func (w *watchState) endGrace(r *rest, world subject.World) bool {
	if !subject.IsPastGrace(r.block, world) {
		return false
	}
	for ; r.graced < len(r.subjects); r.graced++ {
		if record := w.Subject(r.subjects[r.graced]); record != nil && record.HasOverstayed(world) {
			w.ask(wire.Due{Subject: r.subjects[r.graced], MinBlock: world.Followed(), Urgent: true})
		}
	}
	return true
}

func (w *watchState) reviewRests(world subject.World, now time.Duration) {
	cursor := w.chain.state.Cursor
	if cursor == w.restsCursor && now-w.restsAt < restsPeriod {
		return
	}
	w.restsCursor, w.restsAt = cursor, now
	w.rests = slices.DeleteFunc(w.rests, func(r *rest) bool {
		replaced, due := world.Replaced(r.block), r.due
		if replaced {
			due = r.subjects
		} else if !w.endGrace(r, world) || !world.Final(r.block) {
			return false
		}
		for _, s := range due {
			if record := w.Subject(s); record != nil && (replaced || record.MayCancel(world)) {
				w.ask(wire.Due{Subject: s, MinBlock: cursor.Number, Urgent: replaced})
			}
		}
		delete(w.restsOn, r.block)
		return true
	})
}

// retryUnknown covers a revert that passes with no log, and a block from before the resolver was deployed.
func (w *watchState) retryUnknown(s order.Subject, record *subject.Record, now order.Time) {
	for age := firstUnknownRetry; record.State == order.Unresolved && age < w.Watch.Watch.Round; age *= unknownRetryGrowth {
		if at := record.SinceAt.Add(age); at > now {
			w.pauses.Set(pause{at, s})
			return
		}
	}
}

func (w *watchState) endPauses(now order.Time) {
	for next, ok := w.pauses.Min(); ok && next.until <= now; next, ok = w.pauses.Min() {
		w.pauses.Delete(next)
		if record := w.Subject(next.subject); record != nil && record.State != order.Armed {
			w.ask(wire.Due{Subject: next.subject, Urgent: record.State == order.Cooling})
			w.retryUnknown(next.subject, record, now)
		}
	}
}

func (l *Leader) reviewWatches() {
	now := l.now.Monotonic
	for _, w := range l.watches {
		world := l.ledger.World(w.chain.state.ID)
		if now-w.heardSince > w.chain.profile.MaxHeadAge {
			w.heard, w.heardBefore, w.heardSince = map[order.Subject]heard{}, w.heard, now
		}
		w.askAgain(now)
		w.reviewRests(world, now)
		w.endPauses(l.now.Wall)
		w.renew(world, l.now.Wall)
		l.reviewUnarmed(w)
		w.walk(world, l.now.Wall)
	}
	l.warnOfWatches()
}

// movesRun reports whether a change may be one of a run that calls for an answer. It reads nothing of the ledger.
func movesRun(change ledger.Change) bool {
	old, o := change.Old, change.New
	return old != nil && order.IsRunKey(o.Spec.Key) && (old.State != o.State || old.HasOpenTry() != o.HasOpenTry() || old.Hold != o.Hold ||
		subject.IsDoomed(o) && !subject.IsDoomed(old))
}

// isExpected reports whether a run that has been mined leaves its subject nothing to do that an answer from the same block has not done.
func isExpected(o *order.Order, record *subject.Record) bool {
	return o.Inclusion.Outcome == order.CallSucceeded && o.Revised == nil && record.State != order.Outdated
}

// runMoved asks for the answer that a run needs once it has fired, and that its subject needs once a try has been mined, undone or ended.
func (l *Leader) runMoved(change ledger.Change) {
	old, o := change.Old, change.New
	name, s := l.ledger.RunOf(o)
	w := l.watch(name)
	switch wasSigned := old.HasSlot() || old.HasOpenTry(); {
	case w == nil || w.Subject(s) == nil:
	case old.State == order.Confirmed: // The reorg of a final block has undone its trade.
		w.ask(wire.Due{Subject: s, MinBlock: w.chain.state.Cursor.Number})
	case !w.Subject(s).Lists(o.ID):
	case o.State == order.Confirmed && w.Subject(s).HasLeft(o.ID) && w.Subject(s).State != order.Crowded: // An answer has shown its trade.
	case o.Ended() || subject.IsDoomed(o):
		w.ask(wire.Due{Subject: s, MinBlock: w.chain.state.Cursor.Number, Urgent: o.State != order.Confirmed})
	case o.Hold == order.Unreplayed: // The answer is its replay.
		w.ask(wire.Due{Subject: s})
	case o.State == order.Included:
		if mined := o.Inclusion.Block; w.lastHeard(s).at != mined || !isExpected(o, w.Subject(s)) { // Its own log may have come first.
			w.ask(wire.Due{Subject: s, MinBlock: mined.Number, Traded: true})
		}
	case wasSigned && (o.State != order.Sent || old.State == order.Included):
		w.ask(wire.Due{Subject: s, MinBlock: w.chain.state.Cursor.Number, Urgent: true})
	case o.State == order.Queued:
		l.schedule.RunQueued(o.ID, l.now)
	}
}
