package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/hedge"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxHedges is how often one write is repeated.
const maxHedges = 4

// job is one pass through check, signer and journal.
type job struct {
	id uint64
	// stamp was obtained before began, when the check of head started.
	stamp wire.Stamp
	began time.Duration
	head  chain.Head
	plan  check.Plan
	freshness
	link link
	// carrying is set if it is for a guarded batch.
	carrying *carrying
	// priority is urgent unless it signs new orders, since a slot that waits holds up its whole lane.
	priority order.Priority

	request *wire.Sign
	// askedAt is when request was first sent, and hedgeAt when it is next.
	askedAt, hedgeAt time.Duration
	hedges           int
	// worker is the signer that last said it was at work on request, if any has.
	worker string
	// refusers are the signers whose policy forbids the first transaction. price means that one
	// forbade only its fees, and unanimous that they are all that are configured.
	refusers         []string
	price, unanimous bool
	// ruling is the last refusal that was no abstention.
	ruling *wire.Refusal
	// refused is called once no other signer can be asked for the first transaction.
	refused func(*wire.Refusal)
	finish  func()
}

type signing struct {
	jobs  []*job
	hedge hedge.Policy
	// staleWrites counts the writes in a row that came too late.
	staleWrites int
	// silence follows the writes that were given up for want of a signer.
	silence silence
	// trouble is why a signer last could not sign, since the last write that was in time.
	trouble string
}

func newSigning(maxCheckAge time.Duration) signing {
	return signing{hedge: hedge.Policy{Limits: hedge.Limits{Least: 50 * time.Millisecond, Most: maxCheckAge / 2, PerUnit: 250 * time.Microsecond}}}
}

// newJob starts a check of the head. finish is called once, whatever comes of it.
func (l *Lane) newJob(stamp wire.Stamp, finish func()) *job {
	return &job{id: l.nextID(), stamp: stamp, began: l.now, head: l.head, plan: l.newPlan(l.final), priority: order.Urgent, finish: finish}
}

func (l *Lane) newPlan(final uint64) check.Plan {
	return check.Plan{Price: l.view.TrialPrice, Update: l.cfg.Policy.Update, ViewGas: l.cfg.Profile.ViewGas, Final: final, Private: l.chain.Private}
}

// mayRestOn reports whether a call may be signed on a check that has passed.
func (l *Lane) mayRestOn(result *check.Result) bool {
	return !result.Alone
}

// sign asks for signatures. They come back through the journal's stream, or not at all.
func (l *Lane) sign(j *job, txs []wire.Unsigned) {
	if len(txs) == 0 {
		j.finish()
		return
	}
	l.mark(txs)
	j.request = &wire.Sign{Lane: l.state.ID, Epoch: l.state.Epoch, Write: j.id, Stamp: j.stamp, Checked: signedAt(&j.head, txs), Txs: txs, Priority: j.priority}
	j.askedAt, j.hedgeAt = l.now, l.now+l.hedgeDelay(j)
	l.signing.jobs = append(l.signing.jobs, j)
	l.world.Sign(j.request, false, nil)
}

// signedAt returns the block that the journal is to name for some transactions. That is the head, unless its number may be false.
func signedAt(head *chain.Head, txs []wire.Unsigned) order.BlockRef {
	var agreed order.BlockRef
	for i := range txs {
		tx := &txs[i]
		if head.Backed == (order.BlockRef{}) || tx.Kind != order.Noop && tx.Agreed == (order.BlockRef{}) { // A quorum has passed that one on the head.
			return head.BlockRef
		}
		if tx.Agreed.Number >= agreed.Number {
			agreed = tx.Agreed
		}
	}
	return cmp.Or(agreed, head.Backed)
}

func (l *Lane) hedgeDelay(j *job) time.Duration { return l.signing.hedge.Delay(len(j.request.Txs)) }

// stepSigning hedges slow writes, and gives up on those too old to commit. Silence says nothing
// about the journal, but the ledger takes each nonce and position once, so repeating is harmless.
func (l *Lane) stepSigning() {
	for _, j := range slices.Backward(l.signing.jobs) {
		switch {
		case l.now-j.askedAt > l.cfg.MaxCheckAge+l.signing.hedge.Least:
			l.signing.silence.missed(l.now)
			l.written(j.id, true)
		case l.now >= j.hedgeAt && j.hedges < maxHedges:
			j.hedges++
			j.hedgeAt = l.now + l.hedgeDelay(j)
			l.world.Sign(j.request, true, j.refusers)
		}
	}
}

func (s *signing) find(id uint64) int {
	return slices.IndexFunc(s.jobs, func(j *job) bool { return j.id == id })
}

// written ends a write that the leader has dealt with.
func (l *Lane) written(id uint64, stale bool) {
	s := &l.signing
	i := s.find(id)
	if i < 0 {
		return
	}
	j := s.jobs[i]
	s.jobs = slices.Delete(s.jobs, i, i+1)
	if stale {
		s.staleWrites++
	} else {
		s.staleWrites, s.trouble = 0, ""
	}
	if stale && j.worker != "" { // It was spared the hedge that would have shown it slow.
		l.world.PassOver(j.worker)
	}
	s.hedge.Took(l.now-j.askedAt, len(j.request.Txs))
	j.finish()
}

// Refused takes a signer's refusal. One signer's policy may be out of date, so the others are asked.
// A transaction that was not the first is left to the next write, where it will be.
func (l *Lane) Refused(refusal *wire.Refusal) {
	i := l.signing.find(refusal.Write)
	if i < 0 {
		return
	}
	j := l.signing.jobs[i]
	if refusal.Kind() == wire.SignerUnavailable {
		if !refusal.Working {
			l.signing.trouble = refusal.Signer + " cannot sign: " + refusal.Detail
		}
		switch {
		case refusal.Working:
			j.hedgeAt, j.worker = math.MaxInt64, refusal.Signer
		case refusal.Throttled:
			l.signing.silence.missed(l.now)
			l.written(j.id, true)
		default:
			j.hedgeAt = 0
		}
		return
	}
	if !j.request.Txs[0].IsFor(refusal.Order) || slices.Contains(j.refusers, refusal.Signer) {
		return
	}
	j.refusers, j.price = append(j.refusers, refusal.Signer), j.price || refusal.Fees
	if refusal.Kind() == wire.PolicyForbids {
		j.ruling = refusal
	}
	if j.unanimous = len(j.refusers) >= l.world.Signers(); !j.unanimous && l.world.Sign(j.request, false, j.refusers) {
		j.hedgeAt = l.now + l.hedgeDelay(j)
		return
	}
	j.unanimous = j.unanimous && j.ruling != nil
	j.refused(cmp.Or(j.ruling, refusal))
	l.written(j.id, false) // Nothing was handed to the journal.
}

// checkedAt returns when this holder began the check behind a new attempt, or zero if it did not.
func (s *signing) checkedAt(attempt *order.Attempt) time.Duration {
	for _, j := range s.jobs {
		if j.request.Epoch == attempt.Epoch && j.request.Checked == attempt.Checked {
			return j.began
		}
	}
	return 0
}
