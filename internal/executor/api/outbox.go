package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	// postsAtOnce bounds one shard's requests to one receiver.
	postsAtOnce = 64
	// A post that hung keeps its place for long when it is tried again. So beyond a few, those go only while half of the places are free.
	fewHanging = 4
	// maxOwed bounds the messages that a courier keeps while their keys are refused.
	maxOwed = 100_000
	// A refused message is tried again after retryPause, and then after twice as long each time, up to maxBackoff.
	maxBackoff = 15 * time.Second
	// failureGap is the rest after a failure, which bounds what a receiver that is down or over its limit is sent.
	failureGap = 20 * time.Millisecond
	// A receiver that has taken nothing for retryFor may be reached by another executor.
	retryFor = 10 * time.Second
	// scoutAfter is how long posts that hang may keep every untried letter from its turn.
	scoutAfter = time.Second
	// shutAfter is how long a receiver must have taken nothing for its refusals to be put down to a quota or an outage.
	shutAfter = time.Second
	// A receiver that refuses may only have used up a quota, which another executor would spend on repeats. So each letter that it
	// would repeat, up to maxSpared, adds sparePause to retryFor.
	maxSpared, sparePause = 300, time.Second
)

// letter is one message, and the number of its event.
type letter struct {
	number  uint64
	key, id string
	body    []byte
}

// line is one key's letters that are not taken yet. Only its first is ever posted.
type line struct {
	letters []letter
	due     time.Time
	backoff time.Duration
	// failure is the first letter's last. own means that the receiver has since been shown to work.
	failure error
	own     bool
	// hung means that the failure was no answer in time.
	hung bool
	// takenThen is the outbox's count of letters taken, at that failure.
	takenThen int
	// apart means that it is being posted outside the window, since its post may hang.
	apart bool
	// scout means that it was posted so because the window stood still.
	scout bool
	// postedAt is when its post began, behind so many others.
	postedAt time.Time
	behind   int
}

// receipt is what came of a post.
type receipt struct {
	letter
	err        error
	status     int
	retryAfter time.Duration
}

// outbox decides which of a turn's letters to post, and when. A key that is refused waits by itself while the others go on,
// and nothing that was taken is posted again, but for one letter that tests the receiver.
type outbox struct {
	// read is the number of the last event that was looked at.
	read  uint64
	lines map[string]*line
	owed  int
	// fresh lines count as untried, and are in the order of their events. Failed ones are in the order in which they fall due. Neither is being posted.
	fresh, failed []*line
	retriedLast   bool
	// reopened means that the receiver has taken a letter after none for long, and no retry has been answered since.
	reopened bool
	// posting of window posts are under way. The window grows by one with each letter that is taken, and shrinks by one with each that
	// is refused. It halves at a sign of overload: a 429, or no answer.
	posting, postingOwn, window int
	takenCount                  int
	pacer                       pacer
	queue                       queueWatch
	// backlog is the end of the last page of events that was full, until a later event has been refused.
	backlog uint64
	// Nothing is posted before quietUntil, and nothing is retried before retryAt.
	quietUntil, retryAt time.Time
	// takenAt is when a letter was last taken, and scoutAt when the newest untried one may pass a full window.
	takenAt, scoutAt time.Time
	// promptAt is when the newest post began that was taken with no sign of a queue.
	promptAt time.Time
	// scoutGap is the wait for that. It is no less than the last answer took, and doubles while none is taken for long, or scouts alone could keep a receiver's queue full.
	scoutGap time.Duration
	// failure is the last that may be the receiver's, which has taken nothing since failingSince.
	failure      error
	failingSince time.Time
	// spared is how many letters another executor would repeat, as of retryFor after that. newest has the numbers of the last ones taken.
	spared int
	newest [maxSpared]uint64
	// status is that failure's, or zero if it had no answer.
	status int
	// lastTaken is the letter with the highest number that was taken. testing means that it is being posted again.
	lastTaken letter
	testing   bool
	// hopeless means that the turn should pass to another executor.
	hopeless bool
}

// newOutbox starts after an event, and with one post at a time if the last turn failed.
func newOutbox(after uint64, warily bool) *outbox {
	o := &outbox{read: after, lines: map[string]*line{}, window: postsAtOnce, scoutGap: scoutAfter}
	if warily {
		o.window = 1
	}
	return o
}

func (o *outbox) hasRoom() bool { return len(o.fresh) < maxPage && o.owed < maxOwed }

// add takes the letters of the events up to a number.
func (o *outbox) add(letters []letter, read uint64) {
	for _, l := range letters {
		if o.lines[l.key] == nil {
			o.lines[l.key] = &line{}
			o.fresh = append(o.fresh, o.lines[l.key])
		}
		o.lines[l.key].letters = append(o.lines[l.key].letters, l)
	}
	if read-o.read >= maxPage {
		o.backlog = read
	}
	o.read, o.owed = read, o.owed+len(letters)
}

// next returns a letter to post now. Fresh lines and failed ones take turns, so that neither starves the other.
func (o *outbox) next(now time.Time) (l letter, ok bool) {
	if o.hopeless || o.testing || now.Before(o.quietUntil) {
		return l, false
	}
	// A receiver that answers may take the events that are still unread, and the next turn would only start again.
	untried := o.backlog != 0 && o.status != 0 && len(o.fresh) > 0
	if o.failure != nil && !untried && o.outOfPatience(now) {
		// Another executor would repeat all that was taken beyond the cursor. So first see whether only some keys are refused.
		through, _ := o.progress()
		o.hopeless = o.lastTaken.number <= through
		o.testing = !o.hopeless
		return o.lastTaken, o.testing
	}
	mayRetry := len(o.failed) > 0 && !now.Before(o.failed[0].due) && !now.Before(o.retryAt) && o.hasPlaceFor(o.failed[0])
	var first *line
	switch {
	case o.posting == postsAtOnce, !o.pacer.allows(now, len(o.fresh) > 0):
		return l, false
	case o.posting-o.postingOwn >= o.window:
		if len(o.fresh) == 0 || now.Before(o.scoutAt) || o.status == http.StatusTooManyRequests {
			return l, false
		}
		first, o.fresh = o.fresh[len(o.fresh)-1], o.fresh[:len(o.fresh)-1]
		first.scout = true
		if now.Sub(o.takenAt) >= postTimeout {
			o.scoutGap = min(2*o.scoutGap, postTimeout)
		}
	case mayRetry && o.postingOwn < postsAtOnce/2 && (!o.retriedLast || len(o.fresh) == 0):
		first, o.failed, o.retriedLast = o.failed[0], o.failed[1:], true
		o.retryAt = now.Add(failureGap)
	case len(o.fresh) > 0 && o.failure != nil && o.status != http.StatusTooManyRequests:
		// Refused keys come in runs, so the newest is the likeliest to be taken.
		first, o.fresh, o.retriedLast = o.fresh[len(o.fresh)-1], o.fresh[:len(o.fresh)-1], false
	case len(o.fresh) > 0:
		first, o.fresh, o.retriedLast = o.fresh[0], o.fresh[1:], false
	default:
		return l, false
	}
	o.pacer.posted(now)
	if first.failure == nil || o.scoutAt.IsZero() {
		o.scoutAt = now.Add(o.scoutGap)
	}
	first.postedAt, first.behind = now, o.posting
	o.posting++
	if first.own || first.scout {
		o.postingOwn, first.apart = o.postingOwn+1, true
	}
	return first.letters[0], true
}

func (o *outbox) hasPlaceFor(retry *line) bool {
	return !retry.own || !retry.hung || o.postingOwn < fewHanging || o.posting < postsAtOnce/2
}

// outOfPatience is for a receiver that is failing. One that does not answer, or whose gateway does for it, gets only retryFor.
func (o *outbox) outOfPatience(now time.Time) bool {
	over := now.Sub(o.failingSince) - retryFor
	if over < 0 || o.status == 0 || o.status == http.StatusBadGateway || o.status == http.StatusGatewayTimeout {
		return over >= 0
	}
	if o.spared == 0 {
		through, _ := o.progress()
		for _, number := range o.newest {
			if number > through {
				o.spared++
			}
		}
	}
	return over >= time.Duration(o.spared)*sparePause
}

// note takes the receipt of a letter that next has given.
func (o *outbox) note(r receipt, now time.Time) {
	if o.testing && r.number == o.lastTaken.number {
		o.testing, o.hopeless = false, r.err != nil
		if r.err == nil {
			for _, l := range o.lines {
				l.own = l.failure != nil
			}
			o.works(now)
		}
		return
	}
	l := o.lines[r.key]
	if r.status != 0 {
		o.scoutGap = max(scoutAfter, now.Sub(l.postedAt))
	}
	o.posting--
	if l.apart {
		o.postingOwn, l.apart = o.postingOwn-1, false
	}
	if r.err == nil {
		o.works(now)
		if l.scout {
			o.scoutAt = now // The next newest is likely to be taken too.
		}
		if now.Sub(l.postedAt) < scoutAfter && l.postedAt.After(o.promptAt) {
			o.promptAt = l.postedAt
		}
		most := o.queue.took(now.Sub(l.postedAt), l.behind, now)
		o.taken(l, r)
		o.window = min(o.window, most)
	} else {
		l.scout = false
		o.refused(l, r, now)
	}
}

// works notes that the receiver has taken a letter. If it was shut, one that it has refused is tried at once.
func (o *outbox) works(now time.Time) {
	if now.Sub(o.takenAt) >= shutAfter && o.failure != nil && len(o.failed) > 0 {
		o.reopened, o.retryAt, o.retriedLast, o.failed[0].due = true, time.Time{}, false, time.Time{}
	}
	o.failure, o.takenAt = nil, now
}

func byNumber(a, b *line) int { return cmp.Compare(a.letters[0].number, b.letters[0].number) }

// beginAgain forgets the refusals of a receiver that was shut. Only what is taken in order moves the cursor, and
// all else is repeated if it shuts for so long again that the turn passes on.
func (o *outbox) beginAgain() {
	for _, l := range o.failed {
		*l = line{letters: l.letters}
	}
	o.fresh, o.failed, o.reopened = append(o.fresh, o.failed...), nil, false
	slices.SortFunc(o.fresh, byNumber)
}

func (o *outbox) taken(l *line, r receipt) {
	o.owed--
	if l.failure != nil {
		o.retryAt = (time.Time{})
		if o.reopened { // The receiver may have been mended.
			o.beginAgain()
		}
	}
	o.pacer.took()
	o.newest[o.takenCount%maxSpared] = r.number
	o.window, o.takenCount = min(o.window+1, postsAtOnce), o.takenCount+1
	if r.number > o.lastTaken.number && !o.testing {
		o.lastTaken = r.letter
	}
	*l = (line{letters: l.letters[1:]})
	if len(l.letters) == 0 {
		delete(o.lines, r.key)
	} else {
		at, _ := slices.BinarySearchFunc(o.fresh, l, byNumber)
		o.fresh = slices.Insert(o.fresh, at, l)
	}
}

func (o *outbox) refused(l *line, r receipt, now time.Time) {
	if r.number > o.backlog {
		o.backlog = 0
	}
	o.reopened = o.reopened && l.failure == nil
	limited := r.status == http.StatusTooManyRequests // That says little about this key.
	l.hung = r.status == 0 && now.Sub(l.postedAt) >= postTimeout
	overtaken := l.hung && o.promptAt.After(l.postedAt)
	l.own = l.own || overtaken || l.failure != nil && o.takenCount > l.takenThen && !limited
	l.failure, l.takenThen = fmt.Errorf("the event of %q: %w", r.key, r.err), o.takenCount
	l.backoff = min(cmp.Or(2*l.backoff, retryPause), maxBackoff)
	if limited {
		l.backoff = min(l.backoff, time.Second/4)
	}
	l.due = now.Add(max(l.backoff, r.retryAfter))
	at, _ := slices.BinarySearchFunc(o.failed, l.due.Add(1), func(other *line, due time.Time) int { return other.due.Compare(due) })
	o.failed = slices.Insert(o.failed, at, l)
	if l.own {
		return
	}
	if o.failure == nil {
		o.failingSince, o.spared = now, 0
	}
	// A receiver that has just taken one letter, and refuses another with no sign of overload, is sent no less for it.
	if now.Sub(o.takenAt) < retryFor && r.status != 0 && !limited {
		o.failure, o.status, o.window = l.failure, r.status, min(o.window+1, postsAtOnce)
		return
	}
	o.failure, o.status, o.window = l.failure, r.status, max(o.window-1, 1)
	if limited || r.status == 0 {
		o.window = max(o.window/2, 1)
	}
	rest := failureGap
	if limited { // That speaks for every key.
		rest = max(rest, r.retryAfter)
		if r.retryAfter > 0 {
			o.pacer.refused(r.retryAfter)
		}
	}
	if until := now.Add(rest); until.After(o.quietUntil) && (o.window == 1 || rest > failureGap) {
		o.quietUntil = until
	}
}

// progress returns the number up to which all events are delivered and, if the next is refused while later ones are taken, why.
func (o *outbox) progress() (through uint64, refused string) {
	var oldest *line
	through, keys := o.read, 0
	for _, l := range o.lines {
		if l.failure != nil {
			keys++
		}
		if l.letters[0].number <= through {
			through, oldest = l.letters[0].number-1, l
		}
	}
	if oldest != nil && oldest.failure != nil && o.lastTaken.number > through {
		refused = fmt.Sprintf("%d keys' events are refused while later ones are taken, first %v", keys, oldest.failure)
	}
	return through, refused
}
