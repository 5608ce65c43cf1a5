package dst

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/clock"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// notes stands in for the store's: what the voters tell each other outside the log.
type notes struct {
	agreement *clock.Agreement
	reports   map[string]*wire.Report
	legacy    wire.Legacy
}

// wall reads the host's own clock, right or wrong.
func (h *host) wall() order.Time { return h.w.wall().Add(h.skew) }

// report is what a process says of itself.
func (p *process) report() *wire.Report {
	told := p.file().told
	told.Ceded = p.ceded()
	return &wire.Report{Wall: p.wall(), Config: &told}
}

func (s *store) clock() dispatch.Clock {
	now := dispatch.Clock{Monotonic: s.monotonic()}
	now.Wall, now.Margin = s.agreement.Now(now.Monotonic, s.wall())
	return now
}

func (s *store) startNotes() {
	s.notes = notes{agreement: clock.New(s.Name), reports: map[string]*wire.Report{}}
	for _, c := range s.w.chains {
		c.unlisted = c.unlisted || s.file().Chain(c.ID) == nil
	}
	s.after(0, s.askVoters)
	s.every(250*time.Millisecond, s.yieldIfHandicapped)
}

func (s *store) reaching(yield func(pki.Identity) bool) {
	for _, e := range s.peers {
		if !yield(e.other.owner.Identity) {
			return
		}
	}
}

func (s *store) handicap() wire.Handicap { return dispatch.HandicapOf(s.reaching, s.DiskFull()) }

func (s *store) yieldIfHandicapped() {
	if s.leader == nil {
		return
	}
	if heir, why := s.leader.Heir(s.handicap(), s.clock()); heir != "" {
		s.w.counts["hand-overs"]++
		s.with(func(c *consensus.Core) { c.Yield(heir, why) })
	}
}

func (s *store) askVoters() {
	var voters []string
	report := s.report()
	report.Handicap, report.WarmFrom, report.WarmTo = s.handicap(), s.warmFrom, s.warmTo
	if s.core.Status().Founded {
		report.WarmFrom = wire.BeforeAnyTerm
	}
	report.Executors, report.Signers = dispatch.Reached(s.reaching, pki.Executor), dispatch.Reached(s.reaching, pki.Signer)
	if s.leader != nil {
		report.Legacy = s.leader.Legacy()
	}
	for _, m := range s.core.Status().Members {
		if m.Voter {
			voters = append(voters, m.Name)
		}
		if to := s.voters[consensus.IDOf(m.Name)]; to != nil {
			to.post(&wire.Note{Report: report, AskedAt: s.monotonic()})
		}
	}
	s.agreement.SetVoters(voters)
	s.keepReport(s.Name, report)
	s.after(clock.AskAgainIn(s.clock().Margin), s.askVoters)
}

func (s *store) receiveNote(from *end, note *wire.Note) {
	if note.AskedAt != 0 {
		from.post(&wire.Note{Clock: &wire.ClockReading{AskedAt: note.AskedAt, Wall: s.wall()}})
	}
	if note.Clock != nil {
		s.agreement.Heard(from.other.owner.Name, note.Clock, s.monotonic())
	}
	if note.Report != nil {
		s.keepReport(from.other.owner.Name, note.Report)
	}
}

func (s *store) keepReport(from string, report *wire.Report) {
	s.reports[from] = report
	s.legacy.Keep(report.Legacy)
	s.lead(func(now dispatch.Clock) { s.leader.Reported(pki.Identity{Name: from, Role: pki.Store}, report, now) })
}

func (s *store) readReports(now dispatch.Clock) {
	for _, name := range slices.Sorted(maps.Keys(s.reports)) {
		s.leader.Reported(pki.Identity{Name: name, Role: pki.Store}, s.reports[name], now)
	}
}
