package check

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// The bytes that failed are run again at most once in rerunPeriod.
	rerunPeriod = time.Second
	// proofBytes in a row that are not zero are taken for part of a signature or a hash, and not for a number or padding.
	proofBytes = 16
)

// Inquiry finds out whether a source is to blame for a revert with its bytes. It is if either of these holds:
//
//   - The very same bytes pass on a later block, so they were only too new.
//   - Bytes that the contract once took give this revert if they are spoilt, and not otherwise.
type Inquiry struct {
	// Finding is what stands if the source is not to blame.
	Finding Result

	item   *wire.Item
	signer common.Address
	// feed gave the bytes that failed, and fetched holds all that the check had.
	feed    order.Feed
	fetched map[order.Feed][]byte
	// The check failed on the block first, at since. It was last run on the block last, at ranAt.
	first, last  uint64
	since, ranAt time.Duration
	// begun means that it has asked once, and waited that the check has been run for the last time.
	begun, waited bool

	// These are the reads that are out. A check is nil if it is not among them.
	again, accepted, spoilt *Check
}

// Fetches adds a read of each of an order's feeds.
func (p *Plan) Fetches(spec *order.Spec) map[order.Feed]int {
	reads := map[order.Feed]int{}
	for feed := range spec.Feeds() {
		reads[feed] = p.fetch(feed)
	}
	return reads
}

func (p *Plan) fetch(feed order.Feed) int {
	return p.share(sharedRead{kind: chain.Fetch, feed: feed}, chain.Query{Kind: chain.Fetch, Append: &feed})
}

// RevertsWithBytes reports whether its failure may be a source's doing.
func (r *Result) RevertsWithBytes() bool { return evidence.RevertsWithBytes(&r.Failure, r.Fetched) }

// Inquire begins an inquiry into a cross-check's finding at a block. fetches are from that check's plan.
func Inquire(item *wire.Item, signer common.Address, finding Result, fetches map[order.Feed]int, answers []chain.Answer, block uint64, now time.Duration) *Inquiry {
	q := &Inquiry{Finding: finding, item: item, signer: signer, fetched: map[order.Feed][]byte{}, first: block, last: block, since: now, ranAt: now}
	for feed := range item.Spec.Feeds() {
		if answer := &answers[fetches[feed]]; answer.Status == chain.Answered {
			if q.fetched[feed] = answer.Data; chain.HashFetched(answer.Data) == finding.Fetched {
				q.feed = feed
			}
		}
	}
	return q
}

// Ask adds the reads that are due at a head, and reports whether there are any. Heard must then follow.
func (q *Inquiry) Ask(p *Plan, profile *chain.Profile, head uint64, now time.Duration) bool {
	q.again, q.accepted, q.spoilt = nil, nil, nil
	run := func(fetched map[order.Feed][]byte) *Check {
		return new(p.Order(withBytes(q.item.Spec, fetched), q.signer, q.item.Spec.GasLimit, nil))
	}
	if spoilt := spoil(q.item.Accepted); !q.begun && spoilt != nil {
		feed := *q.item.Spec.Append
		q.accepted, q.spoilt = run(map[order.Feed][]byte{feed: q.item.Accepted}), run(map[order.Feed][]byte{feed: spoilt})
	}
	age := now - q.since
	q.begun = true
	q.waited = age >= evidence.InquiryTime && head >= q.first+evidence.InquiryBlocks || !profile.EmptyBlocks && age >= evidence.InquirySpan(profile.BlockTime)
	if q.waited || head > q.last && now-q.ranAt >= rerunPeriod {
		q.again, q.last, q.ranAt = run(q.fetched), head, now
	}
	return q.spoilt != nil || q.again != nil
}

// Heard takes the answers to Ask, and returns the result if the inquiry is over. That is Unfed if the source is to blame.
func (q *Inquiry) Heard(answers []chain.Answer) (result Result, over bool) {
	if q.again != nil {
		switch again := q.again.Result(answers); {
		case again.Passed:
			return q.blame("gives bytes that the contract takes only on a later block"), true
		case again.Failure.Reason == order.Undecided:
			return again, true
		}
	}
	if q.spoilt != nil {
		switch accepted, spoilt := q.accepted.Result(answers), q.spoilt.Result(answers); {
		case !accepted.decided() || !spoilt.decided():
			return unknown("the source's earlier bytes could not be tried"), true
		case sameRevert(&spoilt.Failure, &q.Finding.Failure) && !sameRevert(&accepted.Failure, &q.Finding.Failure):
			return q.blame("gives bytes that the contract refuses as it does spoilt ones"), true
		}
	}
	if !q.waited {
		return Result{}, false
	}
	return q.Finding, true
}

func (r *Result) decided() bool { return r.Passed || r.Failure.Reason != order.Undecided }

func (q *Inquiry) blame(fault string) Result {
	result := unknown("source %s %s: %s", q.feed.Source, fault, q.Finding.Failure.Detail)
	result.Unfed = true
	return result
}

// sameRevert compares custom errors by their selectors, since their arguments may come from the bytes.
func sameRevert(a, b *order.Failure) bool {
	const selector, errorString, panicCode = 4, "\x08\xc3\x79\xa0", "\x4e\x48\x7b\x71"
	if len(a.RevertData) >= selector && !strings.HasPrefix(a.RevertData, errorString) && !strings.HasPrefix(a.RevertData, panicCode) {
		return a.Reason == b.Reason && strings.HasPrefix(b.RevertData, a.RevertData[:selector])
	}
	return *a == *b
}

// spoil returns a copy of some bytes with a bit of their last signature or hash changed, or nil if they have none.
func spoil(data []byte) []byte {
	for end := len(data); end >= proofBytes; end-- {
		if bytes.IndexByte(data[end-proofBytes:end], 0) < 0 {
			spoilt := slices.Clone(data)
			spoilt[end-proofBytes/2] ^= 1
			return spoilt
		}
	}
	return nil
}

// withBytes returns an order as it is with these bytes for some of its feeds.
func withBytes(spec *order.Spec, fetched map[order.Feed][]byte) *order.Spec {
	whole := *spec
	pin := func(data *[]byte, feed **order.Feed) {
		if *feed != nil && fetched[**feed] != nil {
			*data, *feed = slices.Concat(*data, fetched[**feed]), nil
		}
	}
	pin(&whole.Call.Data, &whole.Append)
	whole.Preconditions = slices.Clone(whole.Preconditions)
	for i := range whole.Preconditions {
		pin(&whole.Preconditions[i].Probe.Data, &whole.Preconditions[i].Probe.Append)
	}
	if whole.Trigger != nil {
		whole.Trigger = new(*whole.Trigger)
		pin(&whole.Trigger.Probe.Data, &whole.Trigger.Probe.Append)
	}
	return &whole
}
