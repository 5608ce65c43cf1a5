package watch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// An endpoint that has caught up is asked for recent logs at most every tipPeriod, and for final ones every finalPeriod.
	tipPeriod, finalPeriod = 150 * time.Millisecond, 5 * time.Second
	// The third reading makes a call every againPeriod at most. It comes within a watch's round, or longestAging if that is sooner.
	againPeriod, longestAging = time.Second, 5 * time.Minute
	logsTimeout               = 10 * time.Second
	// overlap is how many blocks in which an endpoint has shown no log are asked for again with the newest.
	overlap = 8
	// maxReading is how many ranges an endpoint that is behind may be asked for at once.
	maxReading = 4
	// maxRemembered bounds each table that only saves questions.
	maxRemembered = 200_000
	// misfitShown is for how long a log that is not as declared is shown.
	misfitShown = time.Minute
)

// ErrMisdeclared means that a definition does not fit its contract's logs.
var ErrMisdeclared = errors.New("a log is not as declared")

// logs is how far a watch's logs have been read.
type logs struct {
	// old reads final blocks, from the cursor on. Once begun, tip reads those that were not final when it began.
	old, tip scan
	begun    bool
	// again is for what a quorum has left out. It reads below aged, which has been final for a while, and becomes aging at agesAt.
	again       scan
	aged, aging uint64
	agesAt      time.Duration
	// hinted has the highest block of each subject's recent logs since the last reorg, so that each endpoint's copy is not resolved again.
	hinted map[order.Subject]uint64
	// settled has the block that was final before each subject was last resolved. Its logs up to there say nothing new.
	settled map[order.Subject]uint64
	misfit  misfit
}

// misfit is the last log that was not as declared.
type misfit struct {
	err error
	at  time.Duration
}

func (m misfit) shown(now time.Duration) string {
	if m.err == nil || now > m.at+misfitShown {
		return ""
	}
	return m.err.Error()
}

func (x *watched) readLogs(now time.Duration) {
	view, top := &x.watcher.view, x.watcher.trail.top()
	if !x.begun {
		x.begun, x.tip.start = true, max(x.old.start, view.Final+1)
		x.aged, x.aging, x.agesAt = x.tip.start, x.tip.start, now
	}
	if now >= x.agesAt {
		x.aged, x.aging, x.agesAt = x.aging, max(x.aging, view.Final+1), now+min(max(x.Round, againPeriod), longestAging)/2
	}
	for _, s := range [...]*scan{&x.tip, &x.old, &x.again} {
		// What an endpoint said no longer counts once it is found wrong, or removed.
		s.readers = slices.DeleteFunc(s.readers, func(r *reader) bool {
			return !slices.ContainsFunc(view.Informants, func(e endpoint.Informant) bool { return e.Endpoint == r.of })
		})
	}
	x.advance(&x.tip, top, now)
	x.advance(&x.old, order.BlockRef{Number: view.Final}, now)
	x.glean(now)
}

// advance starts the calls that take a scan towards a block.
func (x *watched) advance(s *scan, goal order.BlockRef, now time.Duration) {
	view := &x.watcher.view
	agreed := s.agreed(view.Quorum)
	if agreed > goal.Number {
		s.stall = stall{}
	} else if len(view.Informants) < view.Quorum {
		s.stall.note(tooFew(view.Quorum), now)
	}
	for _, e := range view.Informants {
		r, last := s.readerOf(e.Endpoint), min(goal.Number, e.Highest.Number) // Some nodes give no logs, and no error, for blocks that they lack.
		forked := goal.Hash != common.Hash{} && e.Highest.Number == goal.Number && e.Highest != goal
		if skipped := max(r.next, s.start); skipped < min(agreed, x.tip.start) && r.reading == 0 {
			x.noteSkipped(e.Endpoint, skipped)
			r.next = agreed
		}
		if from := max(r.next, agreed); r.reading <= min(r.passed, maxReading-1) && !forked && from <= last && r.isReady(now) {
			x.read(s, r, from, last, now)
		}
	}
}

// glean has each endpoint slowly read the old logs that it has skipped, and then the newer ones once more.
func (x *watched) glean(now time.Duration) {
	for _, e := range x.watcher.view.Informants {
		r := x.gleanerOf(e.Endpoint)
		if r.pace.lacksBlock() { // It may have pruned all that is old.
			r.next, r.pace = max(r.next+1, x.tip.start), newPace()
		}
		if end := min(x.aged, e.Highest.Number+1); r.reading == 0 && r.next < end && r.isReady(now) {
			x.read(&x.again, r, r.next, end-1, now)
		}
		x.settleDoubt(r, now)
	}
}

// noteSkipped sends an endpoint's third reading back to the first old block that it skips. That reading then passes all later ones.
func (x *watched) noteSkipped(e *endpoint.Endpoint, block uint64) {
	if r := x.gleanerOf(e); !r.wentBack {
		r.rewind(block)
		r.wentBack = true
	}
}

func (x *watched) gleanerOf(e *endpoint.Endpoint) *reader {
	known := len(x.again.readers)
	r := x.again.readerOf(e)
	if len(x.again.readers) > known {
		r.next = max(x.old.start, x.tip.start-min(x.tip.start, overlap))
	}
	return r
}

func (x *watched) read(s *scan, r *reader, from, last uint64, now time.Duration) {
	most := uint64(r.pace.span(from, now))
	filter := filterOf(x.Watch, from, min(from+most-1, last))
	if filter.ByReceipts = r.pace.byReceipts(); filter.To == last && s != &x.again {
		// Its logs may come from a node that is behind its heads. Only one of a later block shows that it has looked at these.
		filter.From = min(from, max(from-min(from, overlap), last+1-min(last+1, most), r.shown, s.start))
	}
	p := &parcel{end: filter.To + 1, waiting: 1}
	r.next, r.parcels, r.reading = p.end, append(r.parcels, p), r.reading+1
	switch {
	case s == &x.again:
		r.restUntil = now + againPeriod
	case filter.To < last:
	case s == &x.tip:
		r.restUntil = now + tipPeriod
	default:
		r.restUntil = now + finalPeriod
	}
	x.watcher.ask(&Ask{Of: r.of, Timeout: logsTimeout, Filter: filter, take: func(result Result, now time.Duration) {
		if r.reading, r.passed, p.waiting = r.reading-1, r.passed+1, p.waiting-1; result.Err != nil || filter.To == last {
			r.passed = 0
		}
		if result.Err != nil {
			r.rewind(from)
			r.restUntil = now + r.pace.failed(filter, result.Err, now)
			s.stall.note(fmt.Sprintf("the logs from block %d are unread: RPC endpoint %d: %v", from, r.of.Place, result.Err), now)
			return
		}
		x.takeLogs(s, r.of, p, filter, result.Logs, now)
		if s != &x.tip && r.pace.takesOnTrust(filter, len(result.Logs)) { // The tip's blocks are read again once they are final.
			x.gleanerOf(r.of).doubts.add(filter.To)
		}
		if rest, whole := r.pace.answered(filter, len(result.Logs), now); whole {
			r.noteShown(filter, result.Logs)
			r.restUntil = max(r.restUntil, now+rest)
		} else {
			r.rewind(from)
			r.passed = 0
		}
	}})
}

func (x *watched) takeLogs(s *scan, by *endpoint.Endpoint, p *parcel, filter *chain.LogFilter, logs []chain.BlockLog, now time.Duration) {
	for i := range logs {
		block := logs[i].Block
		subjects, err := subjectsOf(x.Watch, filter, &logs[i])
		if err != nil {
			x.misfit = misfit{err, now}
		}
		for _, subject := range subjects {
			hint := want{subject: subject, class: background, minBlock: block, by: []*endpoint.Endpoint{by}}
			last, known := x.settled[subject]
			if s == &x.tip {
				last, known = x.hinted[subject]
				hint.class, known = live, known && x.wants.all[subject] == nil
			}
			if known && block <= last || !x.Owns(subject, x.watcher.shard, x.watcher.shards) {
				continue
			}
			if s == &x.tip {
				remember(&x.hinted, subject, block)
			} else if asked := x.beingResolved(subject, block); asked != nil {
				asked.parcels, p.waiting = append(asked.parcels, p), p.waiting+1
				continue
			}
			if listed := x.wants.all[subject]; listed == nil || !slices.Contains(listed.parcels, p) {
				hint.parcels, p.waiting = []*parcel{p}, p.waiting+1
			}
			x.wants.add(hint)
		}
	}
}

// beingResolved returns the subject's want in an open ballot whose answer takes account of a final block, or nil.
func (x *watched) beingResolved(subject order.Subject, block uint64) *want {
	for _, b := range x.ballots {
		i := slices.IndexFunc(b.wants, func(w want) bool { return w.subject == subject })
		if i >= 0 && !b.decided[i] && block <= b.final {
			return &b.wants[i]
		}
	}
	return nil
}

func remember(table *map[order.Subject]uint64, subject order.Subject, block uint64) {
	if *table == nil || len(*table) >= maxRemembered {
		*table = map[order.Subject]uint64{}
	}
	(*table)[subject] = max((*table)[subject], block)
}

func filterOf(w *order.Watch, from, to uint64) *chain.LogFilter {
	filter := &chain.LogFilter{Contract: w.Contract, From: from, To: to}
	for _, event := range w.Events {
		if !slices.Contains(filter.Topics, event.Topic) {
			filter.Topics = append(filter.Topics, event.Topic)
		}
	}
	return filter
}

// subjectsOf returns what a log names, if it was asked for. The error is for one whose shape no declaration has.
func subjectsOf(w *order.Watch, filter *chain.LogFilter, log *chain.BlockLog) (subjects []order.Subject, err error) {
	if log.Address != w.Contract || len(log.Topics) == 0 || log.Block < filter.From || log.Block > filter.To {
		return nil, nil
	}
	for _, event := range w.Events {
		if event.Topic != log.Topics[0] {
			continue
		}
		var subject []byte
		for _, at := range event.Subject {
			if from := int(at.Word) * common.HashLength; at.Topic == 0 && from+common.HashLength <= len(log.Data) {
				subject = append(subject, log.Data[from:from+common.HashLength]...)
			} else if at.Topic != 0 && int(at.Topic) < len(log.Topics) {
				subject = append(subject, log.Topics[at.Topic][:]...)
			}
		}
		if len(subject) == len(event.Subject)*common.HashLength && (event.Topics == 0 || int(event.Topics) == len(log.Topics)) {
			subjects = append(subjects, order.Subject(subject))
		} else {
			err = fmt.Errorf("%w: one of %s has %d indexed arguments and %d words of data", ErrMisdeclared, event.Signature, len(log.Topics)-1, len(log.Data)/common.HashLength)
		}
	}
	if len(subjects) > 0 { // An event may have two layouts.
		return subjects, nil
	}
	return nil, err
}

func tooFew(quorum int) string {
	return fmt.Sprintf("fewer than %d RPC endpoints have a recent block", quorum)
}
