package dispatch

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The leader stands between a chain's follower and the ledger's watches. It keeps answers that change nothing out of the log, and
// lets a run be handed out only on a fresh one. watches_due.go has what it asks for.

const (
	// watchingPeriod is the longest between two messages to a follower that has watches. An answer may look older than it is by as much.
	watchingPeriod = 200 * time.Millisecond
	// cursorPeriod is how often a cursor is saved if no answer is.
	cursorPeriod = 10 * time.Second
	maxTrouble   = 300
	// shortVersion is how long a version must last for its successor to interrupt a check.
	shortVersion = 2 * time.Second
)

// watchLink is what a chain's follower has been told of watches, and has reported.
type watchLink struct {
	epoch  order.Epoch
	holder *session
	// began is its wire.Watching.Link.
	began, toldAt time.Duration
	// hasNews means that it is to be told at once, and hasWatches that it was last told of some.
	hasNews, hasWatches bool
	// received is the Number of its last report, and applying are those of the reports that are on their way through the log.
	received uint64
	applying []uint64
}

func (k *watchLink) taken() uint64 {
	if len(k.applying) > 0 {
		return k.applying[0] - 1
	}
	return k.received
}

// watchState is what the leader knows of one generation of a watch.
type watchState struct {
	*ledger.Watch
	generation uint64
	chain      *chainState
	agenda
	round
	unarmed
	// heard has the newest answers. Each time that they have all grown too old to count, heardBefore is dropped for it.
	heard, heardBefore map[order.Subject]heard
	heardSince         time.Duration
	// applying counts each subject's answers that are on their way through the log.
	applying map[order.Subject]int
	// next is the follower's cursor, which was last proposed at savedAt.
	next    uint64
	savedAt time.Duration
	// readTo and trouble are from its last report. movedAt is when it last had no trouble, and read on or had nothing to read.
	readTo  uint64
	trouble string
	movedAt time.Duration
}

// heard is an answer without its order.
type heard struct {
	terms common.Hash
	at    order.BlockRef
	stamp time.Duration
	// renewedAt, unless zero, is when an answer last brought a new version.
	renewedAt time.Duration
}

func (w *watchState) name() string { return w.Watch.Watch.Name }

func (w *watchState) lastHeard(s order.Subject) heard { return cmp.Or(w.heard[s], w.heardBefore[s]) }

func (l *Leader) watch(name string) *watchState {
	if i := slices.IndexFunc(l.watches, func(w *watchState) bool { return w.name() == name }); i >= 0 {
		return l.watches[i]
	}
	return nil
}

// trackWatches keeps the leader's watches equal to those of the ledger that take answers.
func (l *Leader) trackWatches() {
	if !l.ledger.HasWatches() && len(l.watches) == 0 {
		return
	}
	var tracked []*watchState
	for _, saved := range l.ledger.Watches() {
		w, c := l.watch(saved.Watch.Name), l.chain(saved.Watch.ChainID)
		if c == nil || saved.Removing || l.ledger.Recovering() {
			continue
		}
		if w == nil || w.Watch != saved || w.generation != saved.Generation {
			w = &watchState{
				Watch: saved, generation: saved.Generation, chain: c, agenda: newAgenda(), round: newRound(saved, l.now.Wall), unarmed: newUnarmed(c.state.Cursor.Number),
				heard: map[order.Subject]heard{}, applying: map[order.Subject]int{}, readTo: max(saved.Next, 1) - 1, movedAt: l.now.Monotonic,
			}
			c.watchLink.hasNews = true
		}
		tracked = append(tracked, w)
	}
	for _, w := range l.watches {
		w.chain.watchLink.hasNews = w.chain.watchLink.hasNews || !slices.Contains(tracked, w)
	}
	l.watches = tracked
}

// link returns the link with a chain's present follower.
func (l *Leader) link(c *chainState) *watchLink {
	if k := &c.watchLink; k.epoch == c.state.Epoch && k.holder == c.holder {
		return k
	}
	c.watchLink = watchLink{epoch: c.state.Epoch, holder: c.holder, began: max(l.now.Monotonic, c.watchLink.began+1), hasNews: true}
	for _, w := range l.watches {
		if w.chain == c {
			w.next = 0     // The ledger may yet drop the reports that it rests on.
			w.reconsider() // The last follower may have had another file, or been asking again since its endpoints differed.
		}
	}
	return &c.watchLink
}

// tellWatches sends a chain's follower what it has to hear.
func (l *Leader) tellWatches(c *chainState) {
	if len(l.watches) == 0 && !c.watchLink.hasWatches || c.holder == nil || c.granting || c.deferred {
		return
	}
	k := l.link(c)
	if !k.hasNews && l.now.Monotonic < k.toldAt+watchingPeriod {
		return
	}
	m := &wire.Watching{ChainID: c.state.ID, Epoch: k.epoch, Stamp: l.now.Monotonic, Taken: k.taken(), Link: k.began}
	k.hasNews, k.toldAt = false, l.now.Monotonic
	for _, w := range l.watches {
		if w.chain == c {
			m.Watches = append(m.Watches, wire.Watched{Watch: w.Watch.Watch, Generation: w.generation, Next: w.Next, Due: w.takeDue(l.now.Monotonic)})
			k.hasNews = k.hasNews || len(w.untold) > 0
		}
	}
	if len(m.Watches) > 0 || k.hasWatches {
		c.holder.Send(&wire.Message{Watching: m})
	}
	k.hasWatches = len(m.Watches) > 0
}

// resolved takes a follower's report.
func (l *Leader) resolved(s *session, report *wire.Resolved) {
	c := l.chain(report.ChainID)
	if c == nil || c.holder != s || c.state.Epoch != report.Epoch || l.link(c).began != report.Link {
		return
	}
	k, w := l.link(c), l.watch(report.Watch)
	k.received, k.hasNews = report.Number, true
	if w == nil || w.generation != report.Generation || l.ledger.TakesAnswers(report) != w.Watch {
		return
	}
	w.noteProgress(report, l.now.Monotonic)
	saved := &wire.Resolved{ChainID: report.ChainID, Epoch: report.Epoch, Watch: report.Watch, Generation: report.Generation, At: report.At, Next: w.next}
	var claims []ledger.Submission
	for _, a := range report.Answers {
		if !l.ledger.IsAnswerFor(w.Watch.Watch, &a) || l.isOvertaken(w, a.Subject, report) {
			continue
		}
		if l.hearAnswer(w, &a, report) {
			saved.Answers, claims = append(saved.Answers, a), append(claims, ledger.Submission{Spec: a.Spec})
			w.applying[a.Subject]++
		} else {
			l.wakeRuns(w, a.Subject)
		}
	}
	if len(saved.Answers) == 0 && (w.next <= w.Next || l.now.Monotonic < w.savedAt+cursorPeriod) {
		return
	}
	w.savedAt, k.applying = l.now.Monotonic, append(k.applying, report.Number)
	l.proposeRequest(ledger.Op{Resolved: saved}, func(ledger.Outcome) {
		l.proposals.claims.Release(claims)
		if k.began == report.Link {
			k.applying, k.hasNews = k.applying[1:], true
		}
		l.answersApplied(w, saved)
	})
}

func (w *watchState) noteProgress(report *wire.Resolved, now time.Duration) {
	if report.Trouble == "" && report.ReadTo > w.readTo {
		w.movedAt = now
	}
	w.next, w.readTo, w.trouble = max(w.next, report.Next), cmp.Or(report.ReadTo, w.readTo), report.Trouble[:min(len(report.Trouble), maxTrouble)]
}

// isOvertaken reports whether a subject has an answer from a later block than a report's, and no sign that a reorg has taken that away.
func (l *Leader) isOvertaken(w *watchState, s order.Subject, report *wire.Resolved) bool {
	world, last := l.ledger.World(report.ChainID), w.lastHeard(s)
	stands := func(ref order.BlockRef) bool {
		return ref.Number > report.At.Number && !world.Replaced(ref) && (ref.Number <= w.chain.state.Cursor.Number || report.Stamp <= last.stamp)
	}
	record := w.Subject(s)
	return stands(last.at) || record != nil && record.Generation == w.generation && stands(record.Since)
}

// hearAnswer completes an answer as the log is to have it, and reports whether the log needs it.
func (l *Leader) hearAnswer(w *watchState, a *wire.Answer, report *wire.Resolved) (needed bool) {
	l.completeAnswer(w.Watch.Watch, a)
	w.answered(a.Subject, report.At.Number)
	renewedAt := w.lastHeard(a.Subject).renewedAt
	if record := w.Subject(a.Subject); record != nil && a.Kind == wire.OwesOrder && a.Version != record.Version {
		if l.outrunsCheck(w, record, a) {
			w.ask(wire.Due{Subject: a.Subject, MinBlock: report.At.Number})
			return false
		}
		renewedAt = l.now.Monotonic
	}
	w.heard[a.Subject] = heard{a.Terms, report.At, min(report.Stamp, l.now.Monotonic), renewedAt}
	plan := l.ledger.Plan(w.Watch, report.At, a, l.now.Wall)
	if plan.Action != subject.None && l.room(a.Spec, ledger.WatchToken(w.name())) != 0 {
		a.NoRoom = true
		plan = l.ledger.Plan(w.Watch, report.At, a, l.now.Wall)
	}
	w.noteExpiry(a, report.At.Number, l.now.Wall)
	// The ledger does not yet show what an answer that is on its way will do.
	return plan.Changes(w.Subject(a.Subject)) || w.applying[a.Subject] > 0
}

// outrunsCheck reports whether a new version must wait for the end of its run's check. It does if the last one was short,
// and it asks for the same trade. Otherwise dust in every block would put a trade off for ever. See journal/bug-864-dust-puts-off-a-liquidation.md.
func (l *Leader) outrunsCheck(w *watchState, record *subject.Record, a *wire.Answer) bool {
	run, renewedAt := record.RunOf(record.Version), w.lastHeard(a.Subject).renewedAt
	return run != nil && record.State == order.Armed && run.Intent == a.Intent && w.applying[a.Subject] == 0 &&
		renewedAt != 0 && l.now.Monotonic-renewedAt < shortVersion && l.schedule.ChecksSameTrade(run.ID, a.Spec, a.Intent != common.Hash{})
}

// completeAnswer gives an order its present meaning, and the answer its digest. Builds may differ in that, so the log carries it.
func (l *Leader) completeAnswer(w *order.Watch, a *wire.Answer) {
	if a.Kind == wire.OwesOrder {
		var disputed bool
		if a.Spec, disputed = l.routed(&wire.Submission{Spec: a.Spec, Meaning: a.Meaning}); disputed {
			a.Kind, a.Detail = wire.OwesInvalid, "the follower's configuration differs from the leader's on this order's route"
		}
	}
	terms := wire.Answer{Kind: a.Kind, Version: a.Version, Intent: a.Intent}
	if a.Kind == wire.OwesOrder {
		if a.Intent != (common.Hash{}) { // Another resolver may mean something else by it.
			a.Intent = sha256.Sum256(slices.Concat(w.Resolver[:], a.Spec.Call.To[:], a.Intent[:]))
		}
		terms.Spec, terms.Intent = a.Spec, a.Intent
	}
	encoded, _ := terms.MarshalMsg(nil) // Encoding to memory cannot fail.
	a.Terms, a.Meaning, a.NoRoom = sha256.Sum256(encoded), nil, false
}

func (l *Leader) answersApplied(w *watchState, report *wire.Resolved) {
	dropped := l.ledger.TakesAnswers(report) == nil // A new follower's grant has overtaken it.
	for i := range report.Answers {
		s := report.Answers[i].Subject
		if dropped {
			w.ask(wire.Due{Subject: s})
		}
		if w.applying[s]--; w.applying[s] == 0 {
			delete(w.applying, s)
		}
		if record := w.Subject(s); record != nil {
			w.remember(s, record, l.ledger.World(w.chain.state.ID), l.now.Wall)
		}
		l.wakeRuns(w, s)
	}
}

// wakeRuns tells the scheduler of a subject's answer.
func (l *Leader) wakeRuns(w *watchState, s order.Subject) {
	if record := w.Subject(s); record != nil {
		for _, run := range record.Open {
			l.schedule.Answered(run.ID, l.now)
		}
	}
}

// isCleared reports whether a run is on the terms of an answer that is younger than max_head_age, and from no block before leastBlock.
func (l *Leader) isCleared(w *watchState, s order.Subject, o *order.Order) bool {
	record, last := w.Subject(s), w.lastHeard(s)
	return record != nil && record.Arms(o, w.Generation) && last.terms == record.Terms && last.at.Number >= l.leastBlock(record, o) &&
		l.now.Monotonic-last.stamp < w.chain.profile.MaxHeadAge && !l.ledger.World(o.Spec.ChainID).Replaced(last.at)
}

// leastBlock returns the block that fired a run or, if that is later, the one in which another run of its subject traded.
func (l *Leader) leastBlock(record *subject.Record, o *order.Order) uint64 {
	return max(o.MinBlock, record.LastTrade(l.ledger.World(o.Spec.ChainID)))
}

// runAnswers is the leader as schedule.Answers.
type runAnswers struct{ *Leader }

// subjectOf returns a nil record unless the order is a run whose watch takes answers, and has its subject.
func (l runAnswers) subjectOf(o *order.Order) (name string, w *watchState, s order.Subject, record *subject.Record) {
	name, s = l.ledger.RunOf(o)
	if w = l.watch(name); w != nil {
		record = w.Subject(s)
	}
	return name, w, s, record
}

func (l runAnswers) Standing(o *order.Order) (watch string, _ schedule.Standing) {
	switch name, w, s, record := l.subjectOf(o); {
	case name == "" || record != nil && l.isCleared(w, s, o):
		return name, schedule.Cleared
	case record != nil && record.Arms(o, w.Generation):
		return name, schedule.Stale
	default:
		return name, schedule.Unarmed
	}
}

func (l runAnswers) Ask(o *order.Order) {
	switch _, w, s, record := l.subjectOf(o); {
	case record == nil:
	case record.Arms(o, w.Generation):
		w.ask(wire.Due{Subject: s, MinBlock: l.leastBlock(record, o), Urgent: true})
	case !record.HasLeft(o.ID): // Only a log, a reorg or the slow round can bring one back that has.
		w.ask(wire.Due{Subject: s, MinBlock: o.MinBlock})
	}
}

// withoutUnansweredBumps leaves out the fee bumps of runs that lack a fresh answer, which it asks for. Their holder signs them again.
// The bump of a run that has been disowned stays, since the ledger answers that with a no-op.
func (l *Leader) withoutUnansweredBumps(write *wire.Journal) *wire.Journal {
	unanswered := func(signed wire.Signed) (waits bool) {
		if signed.Tx.Kind != order.FeeBump {
			return false
		}
		var runs []*order.Order
		if slot := l.ledger.At(order.Slot{Lane: write.Lane, Nonce: signed.Tx.Nonce}); slot != nil {
			runs = l.ledger.RunsIn(slot)
		}
		if slices.ContainsFunc(runs, l.ledger.IsDisowned) {
			return false
		}
		for _, o := range runs {
			if _, standing := (runAnswers{l}).Standing(o); standing != schedule.Cleared {
				runAnswers{l}.Ask(o)
				waits = true
			}
		}
		return waits
	}
	if !l.ledger.HasWatches() {
		return write
	}
	kept := *write
	kept.Txs = slices.DeleteFunc(slices.Clone(write.Txs), unanswered)
	return &kept
}

// isWatchs reports whether a key is a run's, or is kept for one. Before version 8 a client could take such a key.
func (l *Leader) isWatchs(key string) bool {
	if !order.HasWatchTag(key) || l.ledger.Version() < order.WatchesFrom {
		return false
	}
	o := l.ledger.Order(key)
	if o == nil || o.Shrunk != nil { // That no longer says whose it was.
		return true
	}
	name, _ := l.ledger.RunOf(o)
	return name != ""
}
