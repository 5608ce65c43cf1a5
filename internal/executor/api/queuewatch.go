package api

import (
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
}

// inSpan returns how many posts were taken in the last queueSpan, up to postsAtOnce.
func (q *queueWatch) inSpan(now time.Time) int {
	old, _ := slices.BinarySearchFunc(q.answers, now.Add(-queueSpan), time.Time.Compare)
	return len(q.answers) - old
}

// took notes a post that was taken, and returns the largest window. hadRoom means that a queue would have reached it within queueSpan.
func (q *queueWatch) took(took time.Duration, hadRoom bool, now time.Time) int {
	q.answers = append(q.answers[max(len(q.answers)+1-postsAtOnce, 0):], now)
	// A post that had room and still took so long shows that fewer at once are no quicker.
	if q.quickest == 0 || took < q.quickest || hadRoom && took > queueSpan*3/2 {
		q.quickest = took
	}
	if took < queueSpan/2 || took < 2*q.quickest {
		return postsAtOnce
	}
	return q.inSpan(now)
}
