package check

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The guard gives a call its whole limit, but only for as long as it runs. So a carrier needs what its members use, and the
// largest of their limits once. A generous limit therefore costs little, and usually passes its trial at once. See journal/carriers.md.

const (
	// The guard's records leave out less than this of its gas for a carrier, and for each member.
	ownGas, ownGasEach = 10_000, 2_000
	// generousGas is the first limit to try, and the allowance of a condition that states none. Neither is over a generousPart of a carrier.
	generousGas, generousPart = 1_000_000, 8
	// A carrier's limit allows its members one part in growthPart more than they used.
	growthPart = 32
	// A member's enforced conditions are guessed to take one part in readingPart of its gas.
	readingPart = 4
	// dearestByte is the most gas that a byte of calldata takes.
	dearestByte = params.TxCostFloorPerToken7976 * params.TxTokenPerNonZeroByte
)

// Carriage is the terms on which a lane builds carriers for the block after Head.
type Carriage struct {
	Gas
	// Manifest has no members.
	Manifest order.Manifest
	// Cap is the most gas that a carrier may have in a check, and ByteGas what a rollup takes of that for each byte.
	Cap, ByteGas uint64
	// NeedsCap, Deal and Funds are as in a chain.Query.
	NeedsCap, Deal uint64
	Funds          *uint256.Int
	// Bytes is the most that a carrier's members may have.
	Bytes int
	// Signable is as much of Cap as max_gas allows.
	Signable uint64
	// Update is policy.Rules.UpdateWith.
	Update func(feed order.Feed, usualGas uint64) *order.Update
	// UsualUse and UsualAlone are guesses at a member's Uses and RanAlone.
	UsualUse, UsualAlone uint64
	// AmplyPaid reports whether a member's max_fee covers its gas and its overhead at any price that its carrier is likely to offer.
	AmplyPaid func(*Passage) bool
}

// Generous returns the gas for a call or a view of which nothing is known.
func (c *Carriage) Generous() uint64 { return min(generousGas, c.Cap/generousPart) }

// Modest returns as much of that as leaves room for company under max_gas.
func (c *Carriage) Modest() uint64 { return min(c.Generous(), c.Most/2) }

// Rider is an order that fits a carrier.
type Rider struct {
	*wire.Item
	// member has the gas limit that is given or to be tried.
	member contracts.Member
	// enforced are the conditions that it leaves to the venue.
	enforced []contracts.Condition
	// most is all the gas that its call could have.
	most uint64
	// supplies are those of its feeds.
	supplies []order.Supply
	// spared means that its run in company is its whole check.
	spared bool
}

// Member returns the rider's entry in a manifest.
func (r *Rider) Member(limit, uses uint64) order.Member {
	return order.Member{Order: r.Order, Revision: r.Spec.Revision, Turn: r.Turn, Tickets: r.Tickets, Gas: limit, Uses: uses, Deadline: r.Deadline}
}

// isSized reports whether the rider's limit is to be chosen by its runs with all the gas.
func (r *Rider) isSized() bool { return r.Spec.GasLimit == 0 && !r.spared }

// needsTrial reports whether such a limit is less than it could be.
func (r *Rider) needsTrial() bool { return r.isSized() && r.member.Call.Gas < r.most }

// Board returns an order as a rider, or why no carrier could hold it even alone.
func (c *Carriage) Board(item *wire.Item) (*Rider, error) {
	r, manifest := &Rider{Item: item}, c.Manifest
	manifest.Members = []order.Member{r.Member(0, 0)}
	alone, err := manifest.Carrier([]*order.Spec{item.Spec}, &order.MarkSecret{}, order.Slot{}) // A simulation needs no true mark.
	if err != nil {
		return nil, err
	}
	r.member, r.enforced, r.supplies = alone.Members[0], manifest.EnforcedViews(item.Spec), manifest.SuppliesOf(item.Spec)
	spare := c.Cap - min(c.need([]Passage{{Rider: r}}, nil), c.Cap)
	if item.Spec.GasLimit == 0 { // Its trial asks for all that is spare, after its updates and its conditions.
		spare -= min(r.updateLimits()+r.furtherViews(), spare/2)
	}
	r.most = spare - spare/64
	if len(r.member.Postconditions) > 0 {
		r.most -= spare / 64
	}
	switch size := r.size(); {
	case size > c.Bytes:
		return nil, fmt.Errorf("it takes %d bytes with its conditions, and a carrier holds %d", size, c.Bytes)
	case r.most < max(item.Spec.GasLimit, params.TxGas):
		return nil, fmt.Errorf("a carrier has %d gas, which leaves only %d for its call", c.Cap, r.most)
	}
	r.most = min(r.most, c.Most)
	r.member.Call.Gas = cmp.Or(item.Spec.GasLimit, min(c.firstLimit(r), r.most))
	return r, nil
}

// furtherViews returns the allowances of a rider's conditions, but for the largest, which is in its headroom.
func (r *Rider) furtherViews() uint64 {
	var all, largest uint64
	for i := range r.member.Conditions {
		gas := r.member.Conditions[i].Gas
		all, largest = all+gas, max(largest, gas)
	}
	return all - largest
}

// firstLimit returns the limit to try for an order that gives none.
func (c *Carriage) firstLimit(r *Rider) uint64 {
	generous := max(r.Gas, c.Modest())
	if r.OwnGas || r.Gas != 0 && !c.likelyRoomy(r, generous) {
		return r.Gas
	}
	return generous
}

// likelyGas returns a guess at what a simulation uses. Its first member meets cold storage, and makes the updates.
func (c *Carriage) likelyGas(s *simulation) uint64 {
	if s.isReading || len(s.riders) == 0 {
		return uint64(len(s.riders)) * c.UsualUse / readingPart
	}
	return c.UsualAlone + uint64(len(s.riders)-1)*c.UsualUse
}

// need returns the gas that reaches each of some members. calldata is their carrier's, or nil for the dearest that it can be.
func (c *Carriage) need(members []Passage, calldata []byte) uint64 {
	spent, growth, peak := uint64(ownGas), uint64(0), uint64(0)
	var whole, load cargo
	for i := range members {
		whole.add(members[i].Rider)
	}
	size := uint64(contracts.CarrierBytes + whole.bytes)
	var kept uint64
	for i := range members {
		m := &members[i]
		for _, supply := range load.add(m.Rider) {
			if used, made := m.updateGas[supply.Feed]; made {
				peak = max(peak, spent+growth+ownGas+new(supply.Update.With(supply.Data)).Headroom())
				spent += used + used/growthPart + ownGasEach + spareSlots*params.SstoreSetGas
			}
		}
		// Members that have been left out may have done work that these must now do.
		more := min(m.before-kept, c.Generous())
		// Only its conditions come before its limit, and they are seldom much of its use. So that use is room for those ahead to grow, too.
		before := spent + max(growth, m.Uses) + m.Uses/growthPart + ownGasEach
		peak = max(peak, before+more+spareSlots*params.SstoreSetGas+m.member.Headroom(size))
		kept, spent, growth = kept+m.Uses, spent+m.Uses+ownGasEach, growth+m.Uses/growthPart
	}
	forData, charged := size*params.TxDataNonZeroGasEIP2028, size
	if calldata != nil {
		forData, charged = chain.IntrinsicGas(calldata)-params.TxGas, min(uint64(len(calldata)+chain.EnvelopeBytes), size)
	}
	return params.TxGas + charged*c.ByteGas + max(forData+peak+c.Manifest.Reserve, size*dearestByte)
}

// Limit returns the gas limit of a carrier whose members have passed together. Without its calldata, that is the most that it can be.
func (c *Carriage) Limit(members []Passage, calldata []byte) uint64 {
	return min(c.need(members, calldata), c.Cap)
}

// Holds reports whether a carrier within max_gas reaches all of some members. Their raises were in no simulation, so it may not.
func (c *Carriage) Holds(members []Passage) bool { return c.need(members, nil) <= c.Signable }

// hasReservoir reports whether gas over the cap on a transaction would pay for storage unseen, as it does from Glamsterdam on.
func (c *Carriage) hasReservoir() bool { return c.SlotPrice > 2*params.SstoreSetGas }
