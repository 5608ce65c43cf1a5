package backup

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// forkPolls is how often a leader must be seen to commit below the backup's end. A deposed one could do so once.
	forkPolls = 3
	// demotedPolls is for how many polls a store that was slow or failed is read only after its equals.
	demotedPolls = 60
)

// polled is a store that answered.
type polled struct {
	name string
	Standing
}

// survey decides, from the stores' standings, whom to read and whether they have gone back in time.
// Each store answers in its own time, and its answer stands until its next, or until it fails to give one.
type survey struct {
	stores map[string]*surveyed
	// ranked are the stores of the newest generation, the best to read first. The slice is replaced, and never changed.
	ranked []polled
	// commit is the highest of theirs, and leaderCommit the leader's.
	commit, leaderCommit uint64
	// rewrites counts the answers in a row in which the leader had committed more, and still less than the backup held.
	rewrites int
}

type surveyed struct {
	// Standing is zero if the store did not answer.
	Standing
	// open is the question that it has yet to answer.
	open *question
	// stale means that it had less than another store was known to have before it was asked.
	stale bool
	// demoted counts down from demotedPolls.
	demoted int
}

// question has what was known when a store was asked. Its answer may be late, so it is compared with nothing newer.
type question struct{ commit, written uint64 }

// ask returns the stores to ask now, each of which must then be heard. written is the end of the backup's log.
func (s *survey) ask(names []string, written uint64) (asked []string) {
	if s.stores == nil {
		s.stores = map[string]*surveyed{}
	}
	maps.DeleteFunc(s.stores, func(name string, store *surveyed) bool { return store.open == nil && !slices.Contains(names, name) })
	for _, name := range names {
		store := cmp.Or(s.stores[name], new(surveyed))
		if s.stores[name], store.demoted = store, max(store.demoted-1, 0); store.open == nil {
			store.open, asked = &question{s.commit, written}, append(asked, name)
		}
	}
	return asked
}

// hear takes a zero standing for a store that did not answer.
func (s *survey) hear(name string, standing Standing) {
	store := s.stores[name]
	asked := store.open
	store.Standing, store.open, store.stale = standing, nil, standing.Commit < asked.commit
	if s.rank(); len(s.ranked) == 0 || standing.Generation != s.ranked[0].Generation {
		return
	}
	if standing.Leading {
		if standing.Commit > s.leaderCommit {
			s.rewrites++
		}
		s.leaderCommit = standing.Commit
	}
	if standing.Commit >= asked.written {
		s.rewrites = 0
	}
}

// demote gives the other stores their turn.
func (s *survey) demote(name string) {
	if store := s.stores[name]; store != nil {
		store.demoted = demotedPolls
		s.rank()
	}
}

func (s *survey) isDemoted(name string) bool {
	return s.stores[name] != nil && s.stores[name].demoted > 0
}

// rank puts a follower before its equal that leads, which spares the leader.
func (s *survey) rank() {
	var generation uint64
	for _, store := range s.stores {
		generation = max(generation, store.Generation)
	}
	s.ranked, s.commit = nil, 0
	for name, store := range s.stores {
		if store.Generation == generation && generation > 0 {
			s.ranked, s.commit = append(s.ranked, polled{name, store.Standing}), max(s.commit, store.Commit)
		}
	}
	last := map[bool]int{true: 1}
	slices.SortFunc(s.ranked, func(p, q polled) int {
		a, b := s.stores[p.name], s.stores[q.name]
		return cmp.Or(last[a.stale]-last[b.stale], a.demoted-b.demoted, last[a.Leading]-last[b.Leading], cmp.Compare(b.Commit, a.Commit), cmp.Compare(p.name, q.name))
	})
}

// level returns the ranked stores that are not stale.
func (s *survey) level() []polled {
	return slices.DeleteFunc(slices.Clone(s.ranked), func(p polled) bool { return s.stores[p.name] != nil && s.stores[p.name].stale })
}

func (s *survey) wentBack() bool { return s.rewrites >= forkPolls }
