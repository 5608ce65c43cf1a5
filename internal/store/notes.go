package store

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/clock"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// notes holds what the shard's stores have told this one outside the log. Every store keeps it, so
// that a new leader knows the time and the others' reports from its first entry.
type notes struct {
	// mu is taken after the store's, and held for no wait. An answer about the time must not wait for the ledger.
	mu        sync.Mutex
	agreement *clock.Agreement
	// reports holds each store's latest, and unread those that the dispatcher has yet to see.
	reports, unread map[string]*wire.Report
	heardAt         map[string]time.Duration
	// checksum, handicap, executors and signers are recent ones of this store's.
	checksum           wire.Checksum
	handicap           wire.Handicap
	executors, signers []string
	// legacy is the newest that any leader has left, and leads says whether it is of this store's present term.
	legacy wire.Legacy
	leads  bool
	// news has the report sent before its time.
	news chan struct{}
}

func (n *notes) setStanding(handicap wire.Handicap, executors, signers []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.executors, n.signers = executors, signers; handicap != n.handicap {
		n.handicap = handicap
		n.sendSoon()
	}
}

func (n *notes) sendSoon() {
	select {
	case n.news <- struct{}{}:
	default:
	}
}

// setLegacy takes the store's dispatcher, which is nil unless it leads.
func (n *notes) setLegacy(leader *dispatch.Leader) {
	var own wire.Legacy
	if leader != nil {
		own = leader.Legacy()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.leads = leader != nil; n.leads && own.Term >= n.legacy.Term && len(own.Warnings) != len(n.legacy.Warnings) {
		n.sendSoon()
	}
	n.legacy.Keep(own)
}

func (n *notes) lastLegacy() wire.Legacy {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.legacy
}

func newNotes(self string) notes {
	return notes{
		agreement: clock.New(self), reports: map[string]*wire.Report{}, unread: map[string]*wire.Report{}, heardAt: map[string]time.Duration{},
		handicap: wire.Unreached, news: make(chan struct{}, 1),
	}
}

func (s *store) clock() dispatch.Clock {
	s.notes.mu.Lock()
	defer s.notes.mu.Unlock()
	now := dispatch.Clock{Monotonic: time.Since(s.began)}
	now.Wall, now.Margin = s.notes.agreement.Now(now.Monotonic, order.TimeOf(failpoint.Wall()))
	return now
}

func (s *store) keepAsking(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-s.notes.news:
		case <-ctx.Done():
			return
		}
		s.ask()
		timer.Reset(clock.AskAgainIn(s.clock().Margin))
	}
}

// ask sends this store's report to the others, and asks them for the time.
func (s *store) ask() {
	report, voters := s.report(), s.voters()
	for _, m := range s.replica.Status().Members {
		if m.Name != s.node.Name {
			s.sendNote(m.Name, &wire.Note{Report: report, AskedAt: time.Since(s.began)})
		}
	}
	s.notes.mu.Lock()
	s.notes.agreement.SetVoters(voters)
	s.notes.mu.Unlock()
	s.keepReport(s.node.Name, report)
}

func (s *store) report() *wire.Report {
	report := s.node.Report(s.shard)
	report.WarmFrom, report.WarmTo, report.Stuck = s.warmFrom.Load(), s.warmTo.Load(), s.stuck()
	if s.replica.Status().Founded {
		report.WarmFrom = wire.BeforeAnyTerm
	}
	s.notes.mu.Lock()
	defer s.notes.mu.Unlock()
	report.Checksum, report.Handicap = s.notes.checksum, s.notes.handicap
	report.Executors, report.Signers = s.notes.executors, s.notes.signers
	if s.notes.leads {
		report.Legacy = s.notes.legacy
	}
	return report
}

func (s *store) sendNote(to string, note *wire.Note) {
	data, _ := note.MarshalMsg(nil) // Encoding to memory cannot fail.
	s.replica.SendNote(to, data)
}

func (s *store) receiveNote(from string, data []byte) {
	var note wire.Note
	if _, err := note.UnmarshalMsg(data); err != nil {
		s.node.Log.Error("cannot read a store's note", "peer", from, "error", err)
		return
	}
	if note.AskedAt != 0 {
		s.sendNote(from, &wire.Note{Clock: &wire.ClockReading{AskedAt: note.AskedAt, Wall: order.TimeOf(failpoint.Wall())}})
	}
	if note.Clock != nil {
		s.notes.mu.Lock()
		s.notes.agreement.Heard(from, note.Clock, time.Since(s.began))
		s.notes.mu.Unlock()
	}
	if note.Report != nil {
		s.keepReport(from, note.Report)
	}
}

// keepReport leaves a report for keepReading, since the connection's reader must not wait for the store's lock.
func (s *store) keepReport(from string, report *wire.Report) {
	s.notes.keep(from, report, time.Since(s.began))
	s.inbox.post()
}

func (n *notes) keep(from string, report *wire.Report, now time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reports[from], n.unread[from], n.heardAt[from] = report, report, now
	n.legacy.Keep(report.Legacy)
}

// take returns the reports that still stand: all of them, or only the new.
func (n *notes) take(all bool, now time.Duration) map[string]*wire.Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	reports := n.unread
	if all {
		reports = n.reports
	}
	reports = maps.Clone(reports)
	clear(n.unread)
	maps.DeleteFunc(reports, func(name string, _ *wire.Report) bool { return now-n.heardAt[name] > dispatch.ReportLifetime })
	return reports
}

// readReports gives the dispatcher the stores' reports. It needs the store's lock.
func (s *store) readReports(all bool) {
	reports := s.notes.take(all, time.Since(s.began))
	if s.leader != nil {
		for name, report := range reports {
			s.leader.Reported(pki.Identity{Name: name, Role: pki.Store}, report, s.clock())
		}
	}
}
