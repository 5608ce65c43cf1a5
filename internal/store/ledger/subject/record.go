// Package subject decides what a watch does about one subject, given its resolver's answer.
//
// It only says which runs are submitted, revised and cancelled. That a version trades at most once rests on no rule of this package:
// all the runs of a version are in one oco set. Its decisions are part of the log's effect, so replicas must agree on them.
package subject

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported -o record.gen.go
//msgp:replace common.Hash with:packedHash
//msgp:vartuple Record Run

type packedHash [32]byte

// Record is what the ledger stores of a subject. A field is only ever added at its end. It is immutable once stored.
type Record struct {
	State  order.SubjectState
	Detail string
	// Generation is the watch's, Terms the answer's digest and Version its version. They have been the same from block Since, and time SinceAt.
	Generation     uint64
	Terms, Version common.Hash
	Since          order.BlockRef
	SinceAt        order.Time
	// Runs is the number of the last run. Open are those that had not ended at the last answer, oldest first.
	Runs uint64
	Open []Run
	// Failures counts the failed runs of this version, and Reverts the calls that have reverted on chain or been withdrawn since the last success.
	Failures, Reverts int
	// Successes are the times of the recent ones, and EndedAt is when the last run succeeded or failed.
	Successes []order.Time
	EndedAt   order.Time
	// Until is the end of the pause, while it is Cooling. It is zero if that is when a block becomes final.
	Until order.Time
}

// Run is an open run.
type Run struct {
	ID order.ID
	// Terms is the digest of the answer that its Revision was made from.
	Version, Terms common.Hash
	Revision       uint64
	// Left, unless zero, is the block since which the resolver has not owed its version.
	Left order.BlockRef
	// Disowned, unless zero, is the block since which it has not owed its terms.
	Disowned order.BlockRef
	// Intent is that of the answer with its Terms.
	Intent common.Hash
	// Reverts is how many of its own the record has counted. It is zero before version 9.
	Reverts int
	// VersionFrom is the revision with which it took its Version. It is zero before version 9.
	VersionFrom uint64
	// TradedAt is when an answer first found that it had succeeded, or zero. It is zero before version 9.
	TradedAt order.Time
}

// Arms reports whether an order is owed by the last answer, which was given to a generation of its watch. Only the call that it has signed
// may be on other terms than that answer's.
func (r *Record) Arms(o *order.Order, generation uint64) bool {
	return r.State == order.Armed && r.Generation == generation &&
		slices.ContainsFunc(r.Open, func(run Run) bool {
			return run.ID == o.ID && run.Revision == o.Spec.Revision && (run.Terms == r.Terms || o.HasSlot() && run.Disowned == order.BlockRef{})
		})
}

// DisownedIn returns an open run's Disowned, or zero.
func (r *Record) DisownedIn(id order.ID) order.BlockRef {
	if run := r.run(id); run != nil {
		return run.Disowned
	}
	return order.BlockRef{}
}

// run returns the open run that is an order, or nil.
func (r *Record) run(id order.ID) *Run {
	if i := slices.IndexFunc(r.Open, func(run Run) bool { return run.ID == id }); i >= 0 {
		return &r.Open[i]
	}
	return nil
}

// isOwedBy reports whether an answer owes the run as it is.
func (run *Run) isOwedBy(a *wire.Answer, o *order.Order) bool {
	if a.Kind != wire.OwesOrder || a.Version != run.Version {
		return false
	}
	return a.Terms == run.Terms || o.HasSlot() && a.Intent == run.Intent && (a.Intent != common.Hash{} || onlyExtends(a.Spec, o.Spec))
}

// onlyExtends reports whether an answer's order is what a run has been signed for, but for a later expiry.
func onlyExtends(owed, signed *order.Spec) bool {
	same := *owed
	same.Key, same.Revision, same.MinBlock, same.ExpiresAt = signed.Key, signed.Revision, signed.MinBlock, signed.ExpiresAt
	same.RetryReverts = signed.RetryReverts
	return signed.ExpiresAt != 0 && owed.ExpiresAt >= signed.ExpiresAt && same.Equal(signed)
}

// overstays reports whether a run has been disowned for some blocks, and has a call that has yet to be mined.
func (run *Run) overstays(world World) bool {
	o := world.Run(run.ID)
	unmined := o.State == order.Sent && o.Inclusion == nil || slices.ContainsFunc(o.Tries, func(t order.Try) bool { return t.Open && t.Inclusion.Outcome == 0 })
	if IsWithdrawable(o, world) {
		unmined = len(UnstoppedCarriers(o, world)) > 0
	}
	if keepsRuns(world) && world.Replaced(run.Disowned) { // That block may only have shown the run's own trade.
		return false
	}
	stopped := o.Ended() || o.Failure != nil && o.Failure.Reason.EndsOrder()
	return run.Disowned != order.BlockRef{} && IsPastGrace(run.Disowned, world) && unmined && !stopped && !succeeded(o)
}

// HasOverstayed reports whether an answer like the last would cancel or withdraw a signed run.
func (r *Record) HasOverstayed(world World) bool {
	return slices.ContainsFunc(r.Open, func(run Run) bool { return run.overstays(world) })
}

// Lists reports whether an order is one of the open runs.
func (r *Record) Lists(id order.ID) bool { return r.run(id) != nil }

// HasLeft reports whether an order is an open run whose version is not owed.
func (r *Record) HasLeft(id order.ID) bool {
	return slices.ContainsFunc(r.Open, func(run Run) bool { return run.ID == id && run.Left != (order.BlockRef{}) })
}

// MayCancel reports whether a run that has left is open and unsigned.
func (r *Record) MayCancel(world World) bool {
	return slices.ContainsFunc(r.Open, func(run Run) bool {
		o := world.Run(run.ID)
		return run.Left != (order.BlockRef{}) && !o.Ended() && !signed(o)
	})
}

// LastTrade returns the number of the newest block in which an open run has succeeded, or zero.
func (r *Record) LastTrade(world World) (block uint64) {
	for _, run := range r.Open {
		if o := world.Run(run.ID); succeeded(o) {
			block = max(block, o.Inclusion.Block.Number)
		}
	}
	return block
}

func succeeded(o *order.Order) bool {
	return o.Inclusion != nil && o.Inclusion.Outcome == order.CallSucceeded
}

// IsAtRest reports whether the same answer again would surely change nothing.
func (r *Record) IsAtRest(generation uint64, world World) bool {
	return r.Generation == generation && r.State != order.Outdated && (r.State != order.Cooling || r.Until != 0) && !slices.ContainsFunc(r.Open, func(run Run) bool {
		o := world.Run(run.ID)
		return run.Left != (order.BlockRef{}) || o.State >= order.Included || o.Hold != 0 || keepsRuns(world) && (isSpent(o) || run.uncounted(o) > 0)
	})
}

// RestsOn visits the blocks whose reorg calls for a new answer. So does the finality of one that a run has left in.
func (r *Record) RestsOn(yield func(block order.BlockRef, left bool) bool) {
	for _, run := range r.Open {
		if run.Left != (order.BlockRef{}) && !yield(run.Left, true) {
			return
		}
		if run.Disowned != (order.BlockRef{}) && run.Disowned != run.Left && !yield(run.Disowned, false) {
			return
		}
	}
	yield(r.Since, false)
}

func (r *Record) equal(other *Record) bool {
	a, _ := r.MarshalMsg(nil) // Encoding to memory cannot fail.
	b, _ := other.MarshalMsg(nil)
	return bytes.Equal(a, b)
}
