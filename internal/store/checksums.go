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
	"strings"
	"time"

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
}

// hear compares what it can, given a store's latest checksum.
func (c comparison) hear(name string, theirs wire.Checksum, own history, now time.Duration) {
	if c[name] == nil {
		c[name] = new(comparedStore)
	}
	s := c[name]
	compare := func(theirs wire.Checksum) {
		if sum, known := own.ChecksumAt(theirs.Index); known {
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
	if compare(theirs); theirs.Index > own.Applied() && s.ahead.Index == 0 {
		s.ahead = theirs
	}
	s.reported = theirs
}

// judge returns an error if a majority of the voters differs from this store. Otherwise it names
// those that differ, until they agree again.
func (c comparison) judge(self string, voters []string, now time.Duration) ([]wire.Warning, error) {
	var differing, against []string
	agreeing := 0
	for _, name := range voters {
		switch s := c[name]; {
		case name == self || s != nil && s.index != 0 && !s.differs:
			agreeing++
		case s != nil && s.differs:
			if differing = append(differing, name); now-s.at <= verdictLifetime {
				against = append(against, name)
			}
		}
	}
	if len(against) > len(voters)/2 {
		return nil, fmt.Errorf("by log index %d, this store's state differs from that of %s", c[against[0]].index, strings.Join(against, " and "))
	}
	var warnings []wire.Warning
	for _, name := range differing {
		warning := wire.Warning{Kind: wire.StateDiffers, Node: name, Detail: "its state differs from the majority's"}
		if agreeing <= len(voters)/2 {
			warning.Node, warning.Detail = self, "its state differs from that of "+name+", and too few stores are up to tell which is right"
		}
		warnings = append(warnings, warning)
	}
	return warnings, nil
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
		warnings, err := s.compare(others)
		if err != nil {
			return s.withdraw(err)
		}
		s.node.Warnings.Set("checksums", warnings...)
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

func (s *store) compare(others comparison) ([]wire.Warning, error) {
	voters := s.voters()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notes.mu.Lock()
	reports := maps.Clone(s.notes.reports)
	s.notes.checksum = s.ledger.Checksum()
	s.notes.mu.Unlock()
	now := time.Since(s.began)
	for name, report := range reports {
		others.hear(name, report.Checksum, s.ledger, now)
	}
	return others.judge(s.node.Name, voters, now)
}

// checkNotDiverged keeps a store that has stopped for its checksum from leading until that is noticed again.
func checkNotDiverged(dataDir string) error {
	why, err := os.ReadFile(filepath.Join(dataDir, divergedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, errors.New(string(why)))
}
