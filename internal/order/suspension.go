package order

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
)

//go:generate go tool msgp -io=false -tests=false -o suspension.gen.go
//msgp:replace common.Address with:packedAddress
//msgp:vartuple Suspension Rehearsal

// SuspensionsFrom is the first version that has suspensions.
const SuspensionsFrom = 8

// MarksDueFrom is the first version that remembers which suspended orders have been due. No lift that cancels is proposed before it.
const MarksDueFrom = 9

// Suspension keeps some of a chain's orders from getting a try. Each shard has its own copy. It is immutable once shared.
type Suspension struct {
	Name    string
	ChainID uint64
	// Contract, Selector and Prefix narrow it, unless they are zero.
	Contract common.Address
	Selector []byte
	Prefix   string

	// The ledger sets the rest. SetIn is the index of the entry that set it.
	Set   Change
	SetIn uint64
	// LiftedBy, unless empty, is the token in whose name the orders from Next to Last are yet to be cancelled, if they had been due.
	LiftedBy   string
	Next, Last ID
	// Since is the entry from which the chain has had some suspension without a break. So one that replaces another takes over what it found.
	Since uint64
	// At, in a request, is the only position at which it may be set, unless it is nil. A shard's position is the index of its last lift.
	At *uint64
	// LiftedIn is the entry of the lift that cancels, from version 9.
	LiftedIn uint64
	// UnmarkedTo, unless zero, is when version 9 began, which was after Since. UnmarkedFrom is then no later than Since.
	UnmarkedFrom, UnmarkedTo Time
}

// Rehearsal is what was found of an order while it was suspended.
type Rehearsal struct {
	// PassedIn and FailedIn are the indexes of the entries that recorded that, or zero.
	PassedIn, FailedIn uint64
	// PassedAt and Block are of the pass.
	PassedAt Time
	Block    uint64
	// DueIn is the entry from which it was due, or its suspension's Since if that is all that is known. It is set from version 9.
	DueIn uint64
}

// nameFault says why text cannot name a watch or a suspension, or returns nil.
func nameFault(name string) error {
	if name == "" || len(name) > MaxWatchName || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
		return fmt.Errorf("the name must be 1 to %d lower-case letters, digits or hyphens", MaxWatchName)
	}
	return nil
}

// Fault says why a suspension cannot be set, or returns nil.
func (s *Suspension) Fault() error {
	if len(s.Selector) != 0 && len(s.Selector) != MinStem {
		return errors.New("a selector has four bytes")
	}
	return nameFault(s.Name)
}

// CoversAs reports whether two suspensions cover the same orders.
func (s *Suspension) CoversAs(t *Suspension) bool {
	return s.ChainID == t.ChainID && s.Contract == t.Contract && bytes.Equal(s.Selector, t.Selector) && s.Prefix == t.Prefix
}

// Covers reports whether it holds an order back. It holds no top-up, since what is signed may need that to finish.
func (s *Suspension) Covers(spec *Spec) bool {
	return spec.ChainID == s.ChainID && (s.Contract == common.Address{} || s.Contract == spec.Call.To) &&
		bytes.HasPrefix(spec.Call.Data, s.Selector) && strings.HasPrefix(spec.Key, s.Prefix) && !IsTopUpKey(spec.Key)
}

// Passed reports whether an order's check has passed since the chain last had no suspension.
func (s *Suspension) Passed(o *Order) bool {
	return o.Rehearsal != nil && o.Rehearsal.PassedIn >= max(s.Since, 1)
}

// Failed reports whether an order's check has failed since it was set.
func (s *Suspension) Failed(o *Order) bool {
	return o.Rehearsal != nil && o.Rehearsal.FailedIn >= s.SetIn
}

// IsDue reports whether an order is queued or blocked, or would be queued but for a hold or a rest.
func (o *Order) IsDue(now Time) bool {
	held := o.State == Waiting && o.Hold != 0 && o.Spec.Trigger == nil && o.Spec.After == "" && o.Spec.NotBefore <= now
	return o.State == Queued || o.Blocked() || held || o.restsAfterTries()
}

// restsAfterTries reports whether only its many skips or delays keep an order from its next try. A stop's trigger is not read meanwhile.
func (o *Order) restsAfterTries() bool {
	return o.State == Waiting && o.Scheduled && o.Hold == 0 && o.Failure == nil && !o.Dependency.Waits() &&
		o.LastCheck != nil && o.LastCheck.RestUntil > max(o.Spec.NotBefore, 0)
}

// DueIn returns the entry from which a covered order that is open and has no slot was due, or zero if it has not been due
// under a suspension since the chain last had none. Every change marks an order that is due, so one without a mark has been due all along.
func (s *Suspension) DueIn(o *Order, now Time) uint64 {
	since, r := max(s.Since, 1), cmp.Or(o.Rehearsal, &Rehearsal{})
	unmarked := max(r.PassedIn, r.FailedIn) >= since || s.UnmarkedTo != 0 && o.Story != nil && s.UnmarkedFrom <= o.Story.Until() && o.Story.Until() <= s.UnmarkedTo
	switch {
	case r.DueIn >= since:
		return r.DueIn
	case o.IsDue(now), unmarked:
		return since
	}
	return 0
}

// HasStopped reports whether it has kept an order from going: one that is open and has been due, or one that passed its check and then failed.
// Its counts, its report and its lift all go by this.
func (s *Suspension) HasStopped(o *Order, now Time) bool {
	switch {
	case o.HasSlot() || !s.Covers(o.Spec):
		return false
	case o.Ended():
		return s.Passed(o)
	}
	dueIn := s.DueIn(o, now)
	return dueIn != 0 && (s.LiftedIn == 0 || dueIn <= s.LiftedIn)
}

// Cancels reports whether a lift that cancels takes an unsigned order.
func (s *Suspension) Cancels(o *Order, now Time) bool {
	return !o.Ended() && s.HasStopped(o, now) && s.MayCancel(o.Spec)
}

// MayCancel is Covers, but spares a watch's run, whose resolver knows whether another keeper has made that trade.
func (s *Suspension) MayCancel(spec *Spec) bool {
	isRun := IsRunKey(spec.Key) && HasWatchTag(spec.Key) // Any client may start a key as a run's does.
	return s.Covers(spec) && !isRun
}
