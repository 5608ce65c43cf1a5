package backup

import (
	"cmp"
	"slices"
)

// forkPolls is how often a leader must be seen to commit below the backup's end. A deposed one could do so once.
const forkPolls = 3

// polled is a store that answered.
type polled struct {
	name string
	Standing
}

// survey decides, from the stores' standings, whom to read and whether they have gone back in time.
type survey struct {
	// ranked are the stores of the newest generation, the best to read first.
	ranked []polled
	// commit is the highest of the last poll, and leaderCommit the leader's.
	commit, leaderCommit uint64
	// rewrites counts the polls in a row at which the leader had committed more, and still less than the backup holds.
	rewrites int
}

// take ranks first the followers that are at most one poll behind, which spares the leader.
func (s *survey) take(stores []polled, written uint64) {
	var generation, commit uint64
	for _, store := range stores {
		generation = max(generation, store.Generation)
	}
	s.ranked = slices.DeleteFunc(stores, func(p polled) bool { return p.Generation == 0 || p.Generation < generation })
	rank := func(p polled) int {
		if !p.Leading && p.Commit >= s.commit {
			return 0
		}
		return 1
	}
	slices.SortFunc(s.ranked, func(a, b polled) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(b.Commit, a.Commit), cmp.Compare(a.name, b.name))
	})
	for _, store := range s.ranked {
		commit = max(commit, store.Commit)
		if store.Leading {
			if store.Commit > s.leaderCommit {
				s.rewrites++
			}
			s.leaderCommit = store.Commit
		}
	}
	s.commit = commit
	if commit >= written {
		s.rewrites = 0
	}
}

func (s *survey) wentBack() bool { return s.rewrites >= forkPolls }
