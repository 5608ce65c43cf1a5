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
	// failureRest follows a failure that a smaller question would not mend.
	failureRest = 500 * time.Millisecond
	logsTimeout = 10 * time.Second
	// maxSpan is the most blocks in one call.
	maxSpan = 1 << 16
	// maxReading is how many ranges an endpoint that is behind may be asked for at once.
	maxReading = 4
	// maxWaiting is how many of an endpoint's subjects may wait before no more of its logs are read.
	maxWaiting = 5000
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

// scan is one pass along the chain. Each endpoint goes at its own pace, so none waits for another, and a slow one skips what a quorum has read.
type scan struct {
	// start is the first block that it reads. A quorum is done with those below passed.
	start, passed uint64
	readers       []*reader
	stall         stall
}

// reader is one endpoint's part in a scan.
type reader struct {
	of *endpoint.Endpoint
	// next is the first block that it has not been asked for or skipped. Below done, the subjects that it named have all been reported.
	next, done uint64
	// parcels are what it has been asked for between those.
	parcels []*parcel
	stride  stride
	// reading counts its calls in flight. passed counts those in a row that it has answered while behind, each of which allows one more.
	reading, passed int
	restUntil       time.Duration
}

// parcel is one call's logs, of the blocks before end. So many of them wait for an answer, and the call counts as one until it returns.
type parcel struct {
	end     uint64
	waiting int
}

// settle forgets the parcels that are answered, and returns how many logs still wait.
func (r *reader) settle() (waiting int) {
	reached := &r.done
	r.parcels = slices.DeleteFunc(r.parcels, func(p *parcel) bool {
		if waiting += p.waiting; p.waiting > 0 {
			reached = &p.end
		}
		*reached = max(*reached, p.end)
		return p.waiting == 0
	})
	return waiting
}

// agreed returns the first block that no quorum is done with.
func (s *scan) agreed(quorum int) uint64 {
	s.passed = max(s.passed, s.start)
	if len(s.readers) >= quorum && quorum > 0 {
		reached := make([]uint64, len(s.readers))
		for i, r := range s.readers {
			r.settle()
			reached[i] = r.done
		}
		slices.Sort(reached)
		if shared := reached[len(reached)-quorum]; shared > s.passed {
			s.passed, s.stall = shared, stall{}
		}
	}
	return s.passed
}

func (s *scan) rewind(from uint64) {
	from = max(from, s.start)
	s.passed = min(s.passed, from)
	for _, r := range s.readers {
		r.rewind(from)
	}
}

// rewind has the blocks from a number on asked for again, whatever has come or will come of the calls so far.
func (r *reader) rewind(from uint64) {
	r.next, r.done, r.restUntil = min(r.next, from), min(r.done, from), 0
	for _, p := range r.parcels {
		p.end = min(p.end, from)
	}
}

func (s *scan) readerOf(e *endpoint.Endpoint) *reader {
	i := slices.IndexFunc(s.readers, func(r *reader) bool { return r.of == e })
	if i < 0 {
		i, s.readers = len(s.readers), append(s.readers, &reader{of: e, stride: newStride()})
	}
	return s.readers[i]
}

func (x *watched) readLogs(now time.Duration) {
	view, top := &x.watcher.view, x.watcher.trail.top()
	if !x.begun {
		x.begun, x.tip.start = true, max(x.old.start, view.Final+1)
	}
	x.advance(&x.tip, top, now)
	x.advance(&x.old, order.BlockRef{Number: view.Final}, now)
}

// advance starts the calls that take a scan towards a block.
func (x *watched) advance(s *scan, goal order.BlockRef, now time.Duration) {
	view := &x.watcher.view
	// What an endpoint said no longer counts once it is found wrong, or removed.
	s.readers = slices.DeleteFunc(s.readers, func(r *reader) bool {
		return !slices.ContainsFunc(view.Informants, func(e endpoint.Informant) bool { return e.Endpoint == r.of })
	})
	agreed := s.agreed(view.Quorum)
	if agreed > goal.Number {
		s.stall = stall{}
	} else if len(view.Informants) < view.Quorum {
		s.stall.note(tooFew(view.Quorum), now)
	}
	for _, e := range view.Informants {
		r, last := s.readerOf(e.Endpoint), min(goal.Number, e.Highest.Number) // Some nodes give no logs, and no error, for blocks that they lack.
		forked := goal.Hash != common.Hash{} && e.Highest.Number == goal.Number && e.Highest != goal
		if from := max(r.next, agreed); r.reading <= min(r.passed, maxReading-1) && !forked && from <= last && now >= r.restUntil && r.settle() < maxWaiting {
			x.read(s, r, from, last, now)
		}
	}
}

func (x *watched) read(s *scan, r *reader, from, last uint64, now time.Duration) {
	span := r.stride.size(int(min(last-from+1, maxSpan)), now)
	filter, period := filterOf(x.Watch, from, from+uint64(span)-1), finalPeriod
	if s == &x.tip {
		period = tipPeriod
	}
	p := &parcel{end: filter.To + 1, waiting: 1}
	if r.next, r.parcels, r.reading = p.end, append(r.parcels, p), r.reading+1; filter.To == last {
		r.restUntil = now + period
	}
	x.watcher.ask(&Ask{Of: r.of, Timeout: logsTimeout, Filter: filter, take: func(result Result, now time.Duration) {
		if r.reading, r.passed, p.waiting = r.reading-1, r.passed+1, p.waiting-1; result.Err != nil || filter.To == last {
			r.passed = 0
		}
		if result.Err != nil {
			r.rewind(from)
			if r.restUntil = now; !errors.Is(result.Err, chain.ErrRefused) || !r.stride.refused(span, now) {
				r.restUntil += failureRest
			}
			s.stall.note(fmt.Sprintf("the logs from block %d are unread: RPC endpoint %d: %v", from, r.of.Place, result.Err), now)
			return
		}
		r.stride.took(span, now)
		x.takeLogs(s, r.of, p, filter, result.Logs, now)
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
			}
			if listed := x.wants.all[subject]; listed == nil || !slices.Contains(listed.parcels, p) {
				hint.parcels, p.waiting = []*parcel{p}, p.waiting+1
			}
			x.wants.add(hint)
		}
	}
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

// subjectsOf returns what a log names, if it was asked for. The error is for one whose shape is not its declaration's.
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
	return subjects, err
}

func tooFew(quorum int) string {
	return fmt.Sprintf("fewer than %d RPC endpoints have a recent block", quorum)
}
