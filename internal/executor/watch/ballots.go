package watch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxBatch is the most subjects in one call of the lens.
	maxBatch = 100
	// ballotRest follows a ballot that got nowhere.
	ballotRest = 100 * time.Millisecond
	// laggardWait is how long a dispute waits for a further endpoint to get its block.
	laggardWait = 2 * time.Second
	// A subject on which the endpoints differ is asked about again after disputeRest, which doubles so many times.
	// It is reported as unknown after disputesShown, so that it holds up nothing.
	disputeRest, disputeDoublings = 100 * time.Millisecond, 7
	disputesShown                 = 4
)

// manners has for each class how many ballots may be open, when a further endpoint is asked, and when one is given up.
var manners = [classes]struct {
	most           int
	hedge, timeout time.Duration
}{
	urgent:     {8, 500 * time.Millisecond, 5 * time.Second},
	live:       {4, 500 * time.Millisecond, 5 * time.Second},
	background: {2, 3 * time.Second, 10 * time.Second},
}

var errLowCap = errors.New("its cap on gas is too low for the watch's resolver_gas")

// ballot asks a quorum about some subjects at one block. A further endpoint is asked if one fails, is slow or differs.
type ballot struct {
	class    class
	at       sight
	question *resolver.Question
	wants    []want
	decided  []bool
	// final was the newest final block when it began, and quorum how many must agree.
	final  uint64
	quorum int

	asked   []*endpoint.Endpoint
	askedAt time.Duration
	running int
	// votes has each endpoint's replies, which cover the first subjects.
	votes   [][]resolver.Reply
	failure string
	refused bool
}

// tally returns the reply that a quorum gave for a subject, if any, and how many endpoints reached it.
func (b *ballot) tally(i int) (agreed resolver.Reply, heard int) {
	backers := map[resolver.Reply]int{}
	for _, replies := range b.votes {
		if i < len(replies) {
			heard++
			if backers[replies[i]]++; backers[replies[i]] == b.quorum {
				agreed = replies[i]
			}
		}
	}
	return agreed, heard
}

// wanting returns how many more replies might decide something, and whether endpoints differ. Subjects that none reached go in another ballot.
func (b *ballot) wanting() (replies int, disputed bool) {
	if len(b.votes) < b.quorum {
		return b.quorum - len(b.votes), false
	}
	first := slices.Index(b.decided, false) // It has been reached by the most.
	if first < 0 {
		return 0, false
	}
	_, heard := b.tally(first)
	return min(heard, 1), heard >= b.quorum
}

func (x *watched) resolve(current bool, now time.Duration) {
	w := x.watcher
	x.wants.wake(now)
	x.ballots = slices.DeleteFunc(x.ballots, func(b *ballot) bool { return x.carryOn(b, now) })
	if len(x.wants.all) == 0 {
		return
	}
	at, shared := w.newestShared()
	if !current || !shared {
		x.resolving.note(tooFew(w.view.Quorum), now)
		return
	}
	var open [classes]int
	for _, b := range x.ballots {
		open[b.class]++
	}
	for c := range classes {
		most := manners[c].most
		if c != urgent && open[urgent] == manners[urgent].most { // They share the endpoints' gas with it, and with the checks.
			most = 1
		}
		for ; open[c] < most && now >= x.ballotsFrom && x.unsent() < maxUnsent; open[c]++ {
			wants := x.wants.take(c, x.batch.size(maxBatch, now), at.Number, w.view.Head.Number)
			if len(wants) == 0 {
				break
			}
			b := &ballot{class: c, at: at, wants: wants, decided: make([]bool, len(wants)), final: w.view.Final, quorum: w.view.Quorum}
			b.question = &resolver.Question{Resolver: x.Resolver, Gas: uint32(x.ResolverGas)}
			for i := range wants {
				b.question.Subjects = append(b.question.Subjects, string(wants[i].subject))
			}
			x.ballots, w.turn = append(x.ballots, b), w.turn+1
			x.carryOn(b, now)
		}
	}
}

// carryOn asks the endpoints that a ballot needs, or ends it.
func (x *watched) carryOn(b *ballot, now time.Duration) (ended bool) {
	w, manner := x.watcher, manners[b.class]
	wanting, disputed := b.wanting()
	more := wanting - b.running
	if wanting > 0 && now >= b.askedAt+manner.hedge {
		more = max(more, 1)
	}
	for _, e := range w.having(b.at.BlockRef) {
		if more <= 0 || slices.Contains(b.asked, e.Endpoint) {
			continue
		}
		more--
		b.asked, b.askedAt, b.running = append(b.asked, e.Endpoint), now, b.running+1
		w.ask(&Ask{Of: e.Endpoint, urgent: b.class == urgent, Timeout: manner.timeout, Question: b.question, At: b.at.BlockRef, take: func(result Result, _ time.Duration) {
			x.takeReplies(b, e.Place, result)
		}})
	}
	// An endpoint that is always a little behind may be the only one that can settle a dispute.
	awaited := disputed && len(b.asked) < len(w.view.Informants) && now < b.askedAt+laggardWait
	if wanting > 0 && (b.running >= wanting || awaited) {
		return false
	}
	x.end(b, now)
	return true
}

func (x *watched) takeReplies(b *ballot, place int, result Result) {
	if b.running--; result.Err == nil && len(result.Replies) == 0 {
		result.Err = errLowCap
	}
	if result.Err != nil {
		b.failure = fmt.Sprintf("the resolver's answers are unread: RPC endpoint %d: %v", place, result.Err)
		b.refused = b.refused || errors.Is(result.Err, chain.ErrRefused)
		return
	}
	if x.dropped || !slices.Contains(x.ballots, b) {
		return
	}
	b.votes = append(b.votes, result.Replies)
	var answers []wire.Answer
	for i := range b.wants {
		if b.decided[i] || len(b.votes) < b.quorum {
			continue
		}
		if reply, _ := b.tally(i); reply.Outcome != 0 {
			b.decided[i], answers = true, append(answers, answerOf(&b.wants[i], reply))
			b.wants[i].release()
			remember(&x.settled, b.wants[i].subject, b.final)
		}
	}
	if len(answers) > 0 {
		x.report(b.at, answers)
		x.resolving = stall{}
	}
}

func answerOf(w *want, reply resolver.Reply) wire.Answer {
	switch answer, err := reply.Answer(); {
	case err != nil:
		return wire.Answer{Subject: w.subject, Kind: wire.OwesUnknown, Detail: err.Error()}
	case answer.Spec == nil:
		return wire.Answer{Subject: w.subject, Kind: wire.OwesNothing}
	default:
		return wire.Answer{Subject: w.subject, Kind: wire.OwesOrder, Version: answer.Version.Bytes32(), Spec: answer.Spec, Intent: answer.Intent.Bytes32()}
	}
}

// end puts back what a ballot has left undecided.
func (x *watched) end(b *ballot, now time.Duration) {
	if len(b.votes) >= b.quorum {
		x.batch.took(len(b.wants), now)
	} else if x.resolving.note(cmp.Or(b.failure, tooFew(b.quorum)), now); !b.refused || !x.batch.refused(len(b.wants), now) {
		x.ballotsFrom = now + ballotRest
	}
	var disputed []wire.Answer
	var unreached []want
	for i, w := range b.wants {
		if b.decided[i] {
			continue
		}
		if _, heard := b.tally(i); heard < max(b.quorum, len(b.votes)) { // An endpoint that did not reach it may yet settle it.
			unreached = append(unreached, w)
			continue
		}
		if w.disputes++; w.disputes >= disputesShown {
			w.release()
			w.class = background
			disputed = append(disputed, wire.Answer{Subject: w.subject, Kind: wire.OwesUnknown, Detail: "the RPC endpoints differ on the resolver's answer"})
		}
		if w.disputes < disputesShown || len(x.wants.resting) < maxWaiting { // The slow round has the rest.
			x.wants.resting = append(x.wants.resting, restingWant{w, now + disputeRest<<min(w.disputes-1, disputeDoublings)})
		}
	}
	x.wants.putBack(unreached)
	if len(disputed) > 0 {
		x.report(b.at, disputed)
	}
}
