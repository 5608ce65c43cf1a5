package dispatch

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const maxHashes = ledger.MaxReplyBytes / common.HashLength

func (s *session) reply(request *wire.Request, reply *wire.Reply) {
	reply.ID, reply.For = request.ID, request.By
	s.Send(&wire.Message{Reply: reply})
}

// request answers after the request's own place in the log has been applied, reads included. A
// deposed leader commits nothing, so it cannot answer from stale state.
func (l *Leader) request(s *session, r *wire.Request) {
	switch {
	case r.Attempts != nil: // The follower checks this answer against the chain.
		s.reply(r, &wire.Reply{Hashes: l.attempts(r.Attempts)})
	case l.tooBusyFor(r):
		s.reply(r, &wire.Reply{Problem: wire.Busy})
	case len(r.Submit) > 0 && l.awaitsUpgrade():
		s.reply(r, &wire.Reply{Results: slices.Repeat([]wire.Result{{Status: wire.Recovering}}, len(r.Submit))})
	case len(r.Submit) > 0:
		if submissions, refused := l.admit(r.Submit, r.By); refused != nil {
			s.reply(r, &wire.Reply{Results: refused})
		} else {
			l.submit(s, r, submissions)
		}
	case r.Cancel != nil:
		l.cancel(s, r)
	case r.Deliver != nil:
		l.deliver(s, r)
	case r.Recover != nil:
		l.stepRecovery(s, r)
	case r.Watch != nil:
		l.changeWatch(s, r)
	case r.Suspend != nil, r.Lift != nil:
		l.changeSuspension(s, r)
	case r.Configure != nil:
		l.propose(ledger.Op{Configure: r.Configure}, func(out ledger.Outcome) { l.configured(s, r, out) })
	case r.Overview, r.Stopped: // A pause reads one first, and must not wait behind a flood of orders.
		l.propose(ledger.Op{}, func(ledger.Outcome) { l.read(s, r) })
	case r.Get != nil && l.ledger.MayLookUp():
		l.proposeRequest(ledger.Op{LookUp: r.Get.Key}, func(ledger.Outcome) { l.read(s, r) })
	default:
		l.proposeRequest(ledger.Op{}, func(ledger.Outcome) { l.read(s, r) })
	}
}

// cancel answers Forbidden for the keys of top-ups and of runs, and cancels the rest.
func (l *Leader) cancel(s *session, r *wire.Request) {
	op, results := ledger.Op{By: r.By}, make([]wire.Result, len(r.Cancel))
	var places []int
	for i, key := range r.Cancel {
		if l.isTreasurys(key) || l.isWatchs(key) {
			results[i].Status = wire.Forbidden
		} else {
			op.Cancel, places = append(op.Cancel, key), append(places, i)
		}
	}
	if l.host.DiskFull() {
		op.CancelRefusal = wire.DiskFull
	}
	l.proposeRequest(op, func(out ledger.Outcome) {
		for i, result := range out.Results {
			results[places[i]] = result
		}
		s.reply(r, resultsReply(results))
	})
}

// submit splits a large request, so that it fits in log entries and others can pass between them.
func (l *Leader) submit(s *session, r *wire.Request, submissions []ledger.Submission) {
	var results []wire.Result
	for len(submissions) > 0 {
		part := takeBytes(submissions, l.requestBytes(), func(s ledger.Submission) int { return s.Msgsize() })
		submissions = submissions[len(part):]
		l.enqueue(&l.proposals.requests, ledger.Op{Submit: part, By: r.By, Generation: r.Generation}, l.queueEarly(part), func(out ledger.Outcome) {
			if results = append(results, out.Results...); len(results) == len(r.Submit) {
				s.reply(r, resultsReply(results))
			}
		})
	}
}

// admit marks the orders that may not be saved now. If that is all of them, for want of room, and
// none is saved already, it returns their results too: "try later" needs no place in the log.
func (l *Leader) admit(in []wire.Submission, token string) (out []ledger.Submission, refused []wire.Result) {
	out = make([]ledger.Submission, len(in))
	for i, submission := range in {
		spec, disputed := l.routed(&submission)
		out[i] = ledger.Submission{Spec: spec, Confined: submission.Confined, ByTeam: submission.ByTeam, TeamsTag: submission.TeamsTag}
		if submission.Refused || disputed || spec == nil || spec.Priority >= order.Priorities || order.IsTopUpKey(spec.Key) || l.isWatchs(spec.Key) ||
			submission.ShortOfOverhead && l.ledger.HasNewTerms(spec.Key) {
			out[i].Refusal = wire.Forbidden
		}
	}
	for i, submission := range in {
		if i%prefetch.Run == 0 {
			l.ledger.Fetch(out[i:])
		}
		if out[i].Refusal == 0 && l.defersRevision(out[i].Spec) {
			out[i].Refusal = wire.Firing
		}
		if out[i].Refusal != 0 {
			continue
		}
		if out[i].Refusal = l.room(out[i].Spec, token); out[i].Refusal != 0 && l.ledger.Order(submission.Spec.Key) == nil {
			refused = append(refused, wire.Result{Status: out[i].Refusal})
		}
	}
	if len(refused) < len(in) || l.ledger.Recovering() || l.ranInLostHistory(in) { // Any key may have run, which only the ledger can tell.
		return out, nil
	}
	return nil, refused
}

func (l *Leader) defersRevision(spec *order.Spec) bool {
	if spec.Revision == 0 || l.ledger.Recovering() {
		return false
	}
	saved := l.ledger.Order(spec.Key)
	return saved != nil && l.schedule.DefersRevision(saved, spec)
}

func (l *Leader) ranInLostHistory(in []wire.Submission) bool {
	return slices.ContainsFunc(in, func(s wire.Submission) bool { return l.ledger.HasLostCalls(s.Spec.Key) })
}

func resultsReply(results []wire.Result) *wire.Reply {
	size := 0
	for i := range results {
		// A small request can name large saved orders. An accepted one is no larger than its request.
		if results[i].Status.Accepted() {
			continue
		}
		if size += results[i].Order.Msgsize(); size > ledger.MaxReplyBytes {
			results[i].Order = order.Redacted{}
		}
	}
	return &wire.Reply{Results: results}
}

func (l *Leader) configured(s *session, r *wire.Request, out ledger.Outcome) {
	if out.Missing {
		s.reply(r, &wire.Reply{Problem: wire.NotFound})
		return
	}
	for _, c := range l.chains {
		l.streamChain(c)
	}
	s.reply(r, &wire.Reply{Overview: l.Overview()})
}

func (l *Leader) attempts(ends []order.Slot) (hashes []common.Hash) {
	for _, end := range ends[:min(len(ends), len(l.lanes))] {
		ln := l.lanes[end.Lane]
		if ln == nil {
			continue
		}
		for nonce := ln.state.Mined; nonce < min(end.Nonce, ln.state.Next) && len(hashes) < maxHashes; nonce++ {
			o := l.ledger.At(order.Slot{Lane: end.Lane, Nonce: nonce})
			for i := 0; o != nil && i < len(o.Attempts); i++ {
				hashes = append(hashes, o.Attempts[i].Hash)
			}
		}
	}
	return hashes
}

func (l *Leader) read(s *session, r *wire.Request) {
	switch {
	case r.Get != nil:
		l.getInTurn(s, r)
	case r.Events != nil:
		l.events(s, r)
	case r.List != nil:
		l.host.Scan(lister{s.Peer, l.shower(), l.ledger.Recovering(), l.ledger.Generation()}, r)
	case r.Find != nil:
		if o := l.ledger.Unmined(*r.Find); o != nil {
			l.replyOrder(s, r, o)
		} else {
			l.host.Scan(s.Peer, r)
		}
	case r.Subjects != nil:
		s.reply(r, l.subjects(r.Subjects))
	case r.Stopped:
		l.countStopped(s, r)
	case r.Slots != nil:
		l.host.Scan(s.Peer, r)
	case r.Overview:
		s.reply(r, &wire.Reply{Overview: l.Overview()})
	default:
		s.reply(r, &wire.Reply{Problem: wire.Denied})
	}
}
