package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/agree"
)

const (
	// patience is how long an answer that may rest on one endpoint waits for a second.
	patience = 200 * time.Millisecond
	// lateFor is the least time for which an endpoint that outlasted that patience is not waited for.
	lateFor = 2 * time.Second
	// samplePeriod is how often an endpoint is asked what nobody waits for, on each subject.
	samplePeriod = 250 * time.Millisecond
)

var errNotAgreed = errors.New("no two RPC endpoints agree")

// progress is how far a fan-out's replies go.
type progress uint8

const (
	// empty: there is no reply that counts.
	empty progress = iota
	// short: there is, but more are needed, however long they take.
	short
	// usable: the caller can go on, though prompt endpoints are worth waiting for.
	usable
	// settled: no further reply could change the result.
	settled
)

// pace is whether an endpoint keeps up with the others on one subject.
type pace struct {
	// lateSince is zero unless the endpoint is late. A late one gets only samples, one at a time.
	lateSince time.Time
	sampled   time.Time
	sampling  bool
}

// fanOut puts one question to every endpoint at once. Requests that are still out when the caller goes
// on run to their end, since a late contradiction is worth knowing. All but ask need the client's lock.
type fanOut struct {
	*Client
	subject agree.Subject
	// suits reports whether an endpoint can answer yet.
	suits func(*endpoint) bool
	// ask returns a function that enters the endpoint's reply, or nil if there is none.
	ask func(context.Context, *endpoint) (enter func(), err error)
	// judge counts the replies that have been entered.
	judge func(now time.Time) progress
	// note keeps track of an endpoint's silence, once its request has ended.
	note func(e *endpoint, answered bool, err error, began, now time.Time)

	// ended has an entry for each endpoint that has been asked, and cancels ends their requests.
	ended    map[*endpoint]bool
	cancels  []func()
	running  int
	usableAt time.Time
	failure  error
	replied  chan struct{}
}

func (c *Client) newFanOut(subject agree.Subject, suits func(*endpoint) bool) *fanOut {
	q := &fanOut{Client: c, subject: subject, suits: suits, ended: map[*endpoint]bool{}, replied: make(chan struct{}, 1)}
	q.note = q.noteReply
	return q
}

// await returns, with the lock held, when the replies are as good as they will get in good time. Its
// error says why they may not be enough.
func (q *fanOut) await(ctx context.Context) error {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	q.mu.Lock()
	for overdue := false; ; {
		now := time.Now()
		state := q.judge(now)
		if state >= usable && q.usableAt.IsZero() {
			q.usableAt, overdue = now, false
			timer.Reset(patience)
		}
		q.recruit(ctx, nil, state == short || state == empty && overdue, now)
		if state == empty && q.running == 0 {
			q.recruit(ctx, nil, true, now)
		}
		if !q.worthWaiting(state, overdue, now) || ctx.Err() != nil {
			break
		}
		changed := q.changed
		q.mu.Unlock()
		select {
		case <-q.replied:
		case <-changed:
		case <-timer.C:
			overdue = true
		case <-ctx.Done():
		}
		q.mu.Lock()
	}
	if ctx.Err() != nil && q.usableAt.IsZero() {
		for _, cancel := range q.cancels {
			cancel() // The caller will ask again, and must not find these in its way.
		}
	}
	if len(q.ended) == 0 {
		return errNoEndpoint
	}
	return cmp.Or(q.failure, ctx.Err(), errNotAgreed)
}

// worthWaiting also notes which endpoints have outlasted the caller's patience.
func (q *fanOut) worthWaiting(state progress, overdue bool, now time.Time) (wait bool) {
	for _, e := range q.endpoints {
		ended, asked := q.ended[e]
		standing := e.record.Reputation(q.subject)
		likely := (e.reachable || !e.polled) && !e.backingOff(now)
		switch {
		case ended || standing == agree.Wrong || state == settled:
		case state == empty:
			wait = wait || asked || likely && !overdue
		case state == short:
			wait = wait || standing == agree.Sound
		case standing == agree.Silent || !likely || !e.paces[q.subject].lateSince.IsZero():
		case overdue:
			for subject := range e.paces {
				e.paces[subject].lateSince = now
			}
		default:
			wait = true
		}
	}
	return wait
}

// recruit asks each endpoint that can be asked now, bar one. Unless pressed, it only samples those
// that nobody waits for.
func (q *fanOut) recruit(ctx context.Context, bar *endpoint, pressed bool, now time.Time) {
	for _, e := range q.endpoints {
		if _, asked := q.ended[e]; asked || e == bar || !e.reachable || e.backingOff(now) {
			continue
		}
		pace := &e.paces[q.subject]
		wanted := e.record.Reputation(q.subject) == agree.Sound && pace.lateSince.IsZero() || pressed && !e.record.Wrong()
		switch {
		case !q.suits(e):
			if wanted && e.preferred {
				signal(e.nudges) // It may have the block, and not have told us yet.
			}
		case wanted:
			q.start(ctx, e, false, now)
		case !pace.sampling && now.Sub(pace.sampled) >= samplePeriod:
			pace.sampling, pace.sampled = true, now
			q.start(ctx, e, true, now)
		}
	}
}

func (q *fanOut) start(ctx context.Context, e *endpoint, sample bool, began time.Time) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	q.ended[e], q.cancels, q.running = false, append(q.cancels, cancel), q.running+1
	e.spawn(func(life context.Context) {
		defer cancel()
		defer context.AfterFunc(life, cancel)()
		enter, err := q.ask(ctx, e)
		q.record(ctx, e, err)

		q.mu.Lock()
		defer q.mu.Unlock()
		now, pace := time.Now(), &e.paces[q.subject]
		q.ended[e], q.running, pace.sampling = true, q.running-1, pace.sampling && !sample
		q.failure = cmp.Or(err, q.failure)
		if enter != nil {
			enter()
		}
		q.note(e, enter != nil, err, began, now)
		if enter != nil {
			if prompt := q.usableAt.IsZero() || now.Sub(q.usableAt) <= patience; prompt && now.Sub(pace.lateSince) >= lateFor {
				pace.lateSince = time.Time{}
			}
			q.judge(now)
			q.noteDoubts(now)
		}
		signal(q.replied)
	})
}

func (q *fanOut) noteReply(e *endpoint, answered bool, err error, began, now time.Time) {
	if answered || errors.Is(err, errRateLimited) {
		e.record.Heard(q.subject, now)
		return
	}
	e.record.Missed(q.subject, began, now)
	if q.subject == agree.State {
		signal(e.doubts) // It may only lack that block. A test at its own head will show.
	}
}
