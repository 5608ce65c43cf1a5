package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	comparePeriod = 250 * time.Millisecond
	// verdictLifetime is how long a silent store counts towards a majority.
	verdictLifetime = 5 * wire.ReportPeriod
	// divergedFile says why the state beside it must not be used again.
	divergedFile = "diverged"
)

// history is a ledger's recent checksums.
type history interface {
	Applied() uint64
	ChecksumAt(index uint64) (sum uint64, known bool)
}

// comparison holds other stores' checksums against this one's. It has no sockets or clocks.
type comparison map[string]*comparedStore

type comparedStore struct {
	// reported is its latest checksum, and ahead one whose entry this store has yet to apply.
	reported, ahead wire.Checksum
	// differs is how the last comparison went, which was of index, at a time.
	differs bool
	index   uint64
	at      time.Duration
	// since is the first index at which it was seen to differ.
	since uint64
	// names are the stores that its latest report warns of.
	names []string
}

// hear compares what it can, given a store's latest report.
func (c comparison) hear(name string, report *wire.Report, own history, now time.Duration) {
	if c[name] == nil {
		c[name] = new(comparedStore)
	}
	s, theirs := c[name], report.Checksum
	s.names = nil
	for _, w := range report.Warnings {
		if w.Kind == wire.StateDiffers {
			s.names = append(s.names, w.Node)
		}
	}
	compare := func(theirs wire.Checksum) {
		if sum, known := own.ChecksumAt(theirs.Index); known {
			if !s.differs {
				s.since = theirs.Index
			}
			s.differs, s.index, s.at = sum != theirs.Sum, theirs.Index, now
		}
	}
	if s.ahead.Index <= own.Applied() {
		compare(s.ahead)
		s.ahead = wire.Checksum{}
	}
	if theirs == s.reported {
		return
	}
	compare(theirs)
	if theirs.Index > own.Applied() && s.ahead.Index == 0 {
		s.ahead = theirs
	}
	s.reported = theirs
}

// standing is what a store knows of its own state.
type standing uint8

const (
	// undisputed means that no voter differs from it, or that a majority is known to agree with it.
	undisputed standing = iota
	// disputed means that a voter differs, and that no majority is known on either side.
	disputed
	// outvoted means that a majority agrees on another state.
	outvoted
)

// verdict is a store's standing, its warnings, and why it must stop if it is outvoted.
type verdict struct {
	standing standing
	warnings []wire.Warning
	cause    error
}

// judge names the voters that differ, until they agree again. That most differ from this store does not show that they
// agree with each other. Only one of them can know that, and it then names this store.
func (c comparison) judge(self string, voters []string, now time.Duration) (v verdict) {
	var against []string
	named := false
	for _, name := range voters {
		s := c[name]
		if name == self || s == nil || !s.differs {
			continue
		}
		if now-s.at <= verdictLifetime {
			against, named = append(against, name), named || slices.Contains(s.names, self)
		}
		warning := wire.Warning{Kind: wire.StateDiffers, Node: name, Detail: "its state differs from the majority's"}
		if c.agreeingAt(s.since, self, voters) <= len(voters)/2 {
			v.standing, warning.Node, warning.Detail = disputed, self, "its state differs from that of "+name+", and no majority shows which is right"
		}
		v.warnings = append(v.warnings, warning)
	}
	if named && len(against) > len(voters)/2 {
		v.standing, v.cause = outvoted, fmt.Errorf("by log index %d, this store's state differs from that of %s", c[against[0]].index, strings.Join(against, " and "))
	}
	return v
}

// agreeingAt counts the voters that are known to have had this store's state at an index. Agreement before it shows nothing.
func (c comparison) agreeingAt(index uint64, self string, voters []string) (count int) {
	for _, name := range voters {
		if s := c[name]; name == self || s != nil && !s.differs && s.index >= index {
			count++
		}
	}
	return count
}

// keepComparing returns an error, which stops the store, once its state is known to be the odd one.
func (s *store) keepComparing(ctx context.Context) error {
	ticker := time.NewTicker(comparePeriod)
	defer ticker.Stop()
	for others := (comparison{}); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		v := s.compare(others)
		if v.standing == outvoted {
			return s.withdraw(v.cause)
		}
		s.node.Warnings.Set("checksums", v.warnings...)
	}
}

// withdraw bars the state from further use. It leaves time for a last report, by which the others name this store.
func (s *store) withdraw(cause error) error {
	why := fmt.Errorf("%w. That is a bug or bad hardware: move its data directory aside for study, and start it on an empty one", cause)
	s.replica.Yield("", "its state differs from the majority's")
	s.ask()
	defer time.Sleep(comparePeriod)
	return errors.Join(why, os.WriteFile(filepath.Join(s.node.DataDir, divergedFile), []byte(why.Error()), 0o600))
}

func (s *store) compare(others comparison) verdict {
	voters := s.voters()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notes.mu.Lock()
	reports := maps.Clone(s.notes.reports)
	s.notes.checksum = s.ledger.Checksum()
	s.notes.mu.Unlock()
	now := time.Since(s.began)
	for name, report := range reports {
		others.hear(name, report, s.ledger, now)
	}
	v := others.judge(s.node.Name, voters, now)
	s.disputed = v.standing != undisputed
	s.leadLocked(func(dispatch.Clock) { s.leader.Dispute(s.disputed) })
	return v
}

// checkNotDiverged keeps a store that has stopped for its checksum from leading until that is noticed again.
func checkNotDiverged(dataDir string) error {
	why, err := os.ReadFile(filepath.Join(dataDir, divergedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, errors.New(string(why)))
}
