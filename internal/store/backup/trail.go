package backup

// trail has the sums of a series' entries from the log's end at the moment when a base was asked for.
//
// A base is newer than that end, and the stores may go back to between the two. The log then goes on unbroken
// with another history. So a base enters a series only once the log has reached it, with the same entry.
type trail struct {
	first uint64
	sums  []uint64
}

// trailOf begins at a log's end.
func trailOf(tip object) *trail { return &trail{tip.last, []uint64{tip.sum}} }

// at returns the sum of an entry that is not before the first, if the log has reached it.
func (t *trail) at(index uint64) (sum uint64, reached bool) {
	if i := index - t.first; i < uint64(len(t.sums)) {
		return t.sums[i], true
	}
	return 0, false
}
