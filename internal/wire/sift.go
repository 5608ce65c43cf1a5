package wire

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Sift SiftProbe SiftOrder Sifted Glimpse Sifting FeedTest BlockedView

// Sift asks a chain's follower to read many orders at once, from version 8. That only decides which of them get a check.
type Sift struct {
	ChainID uint64
	// Term and Number name it.
	Term, Number uint64
	// Turn chooses the endpoint, as in a chain.Query.
	Turn   int
	Probes []SiftProbe
	Orders []SiftOrder
	// OfQueue means that the orders are queued, so that it is part of their checks. Otherwise it can wait, and an order passes only if a second endpoint agrees.
	OfQueue bool
	// At is the block to read, which is the chain's cursor. A leader of version 8 leaves it to the follower.
	At order.BlockRef
	// Feeds are to be fetched, and their update calls run from an address, which may be zero. A follower of version 8 tests none.
	Feeds []order.Feed
	From  common.Address
}

// SiftProbe is a condition's call.
type SiftProbe struct {
	Probe order.Probe
	// Updated is as in a Watch. It is all that version 8 knows of Behind.
	Updated bool
	// Behind are the feeds whose update calls run first.
	Behind []order.Feed
}

// SiftOrder is an order as one address would send it, through Guard unless that is zero.
type SiftOrder struct {
	Spec        *order.Spec
	From, Guard common.Address
}

// Sifted answers a Sift. Its lists are empty if the chain has no current head.
type Sifted struct {
	ChainID, Term, Number uint64
	Block                 uint64
	Probes                []Glimpse
	Orders                []Sifting
	Feeds                 []FeedTest
}

// FeedTest is what a follower has found of a feed. It may have neither passed nor failed.
type FeedTest struct {
	Passed  bool
	Failure string
	// Refused means that the failure is its update call's, and so may be that of the address.
	Refused bool
}

// Told reports whether it has any answer.
func (s *Sifted) Told() bool {
	return slices.ContainsFunc(s.Probes, Glimpse.Told) || slices.ContainsFunc(s.Orders, func(found Sifting) bool { return found.Outcome != SiftUnknown })
}

// Glimpse is what one endpoint gave for a condition's call.
type Glimpse struct {
	// Valued is false if it gave no Value. Reverted means that the call then reverted with a reason.
	Valued, Reverted bool
	Value            uint256.Int
	// Behind means that it read an earlier block.
	Behind bool
}

// Told reports whether it is an answer.
func (g Glimpse) Told() bool { return g.Valued || g.Reverted }

// SiftOutcome is what a sift found of an order.
type SiftOutcome uint8

// The outcomes.
const (
	// SiftUnknown may pass, as an endpoint's failure does.
	SiftUnknown SiftOutcome = iota
	// SiftUnfit means that only a check can judge the order.
	SiftUnfit
	SiftPasses
	SiftUntrue
	SiftReverts
)

// Sifting is that with its grounds.
type Sifting struct {
	Outcome SiftOutcome
	// Condition is the one that is untrue, counting Spec.Conditions from 0. Glimpse is of that, or else of the trigger.
	Condition int
	Glimpse   Glimpse
	Failure   order.Failure
}

// BlockedView counts the stops that cannot run for one cause.
type BlockedView struct {
	Contract common.Address
	Selector []byte
	// Manner tells apart the causes that have one function and reason.
	Manner string
	// Failure is the latest of one of them.
	Failure order.Failure
	Stops   int
	// Oldest is for how long the first of them has been blocked.
	Oldest time.Duration
}

// Add counts more stops, of which the first has been blocked for so long.
func (v *BlockedView) Add(stops int, oldest time.Duration) {
	v.Stops, v.Oldest = v.Stops+stops, max(v.Oldest, oldest)
}

// SumBlocked adds up the views that have one reason.
func SumBlocked(views []BlockedView, reason order.Reason) BlockedView {
	sum := BlockedView{Failure: order.Failure{Reason: reason, Detail: "other causes"}}
	for _, view := range views {
		if view.Failure.Reason == reason {
			sum.Add(view.Stops, view.Oldest)
		}
	}
	return sum
}
