package api

import (
	"cmp"
	"slices"
	"time"
)

// queueSpan is how long a post should wait at most in a receiver that queues them, which leaves it time to be answered.
const queueSpan = postTimeout / 2

// queueWatch bounds the window for a receiver that works through its posts in turn. Those that time out there are still
// worked through, and then come again.
type queueWatch struct {
	// answers are the times of the last posts that were taken, oldest first.
	answers []time.Time
	// quickest is the shortest time that one took, since the receiver was last shown to be slow by itself.
	quickest time.Duration
	// leastEach is the least that a slow one has taken since, for each post that was under way as it began. In a queue that hardly changes.
	leastEach time.Duration
}

// inSpan returns how many posts were taken in the last queueSpan, up to postsAtOnce.
func (q *queueWatch) inSpan(now time.Time) int {
	old, _ := slices.BinarySearchFunc(q.answers, now.Add(-queueSpan), time.Time.Compare)
	return len(q.answers) - old
}

// took notes a post that was taken, and began behind some others. It returns the largest window.
func (q *queueWatch) took(took time.Duration, behind int, now time.Time) int {
	q.answers = append(q.answers[max(len(q.answers)+1-postsAtOnce, 0):], now)
	if q.quickest == 0 || took < q.quickest {
		q.quickest = took
	}
	if took < queueSpan/2 || took < 2*q.quickest {
		return postsAtOnce
	}
	each := took / time.Duration(behind+1)
	if q.leastEach = min(cmp.Or(q.leastEach, each), each); took > queueSpan && each > 2*q.leastEach { // Fewer at once are no quicker.
		q.quickest, q.leastEach = took, 0
		return postsAtOnce
	}
	return q.inSpan(now)
}
