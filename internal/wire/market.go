package wire

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//msgp:vartuple Load Bid Prices Place QueueView

// Load is how full a block was, and at what prices. Prices are in wei per gas.
type Load struct {
	// Time is the block's timestamp, in Unix seconds.
	Block, Time       uint64
	BaseFee           uint64
	GasLimit, GasUsed uint64
	// OurGas is what the signer addresses of every shard used. OtherShards counts the shards that used any, besides this one.
	OurGas      uint64
	OtherShards int
	// Bids are everyone else's transactions, the highest tip first. Neighbours may be merged under their lowest tip.
	// They may be left out if others used under a twentieth of the block.
	Bids []Bid
	// ShardsTip is the lowest tip that the other shards paid, or zero if none is known or this shard used more gas than they.
	ShardsTip uint64
	// ShardsTop is the highest that they paid.
	ShardsTop uint64
}

// Bid is gas that paid at least a tip.
type Bid struct {
	Tip, Gas uint64
}

// Prices are what every lane of a chain offers, so that none outbids another. They are zero until
// the leader has seen a block's load.
type Prices struct {
	// Block is the newest that they take account of.
	Block uint64
	// Tip is in wei per gas, indexed by order.Priority.
	Tip [3]uint64
	// Enough, unless zero, is a lower tip with which a signed order may go on waiting. The rest is only a precaution.
	Enough uint64
	// Foreseen is the price of a gas to which a backlog may lead while an order that is signed now waits, or zero.
	Foreseen uint64
	// Suggested, unless zero, is what blocks with room are thought to need. Each order offers it as far as it can, and none waits for it.
	Suggested uint64
	// Shared means that Block mined a transaction of another shard.
	Shared bool
	// TrialTip, unless zero, is offered in place of Tip and Suggested by the order Trial, or by a no-op that opens a slot if Trial is zero.
	TrialTip uint64
	Trial    order.ID
	// SharedTop is the highest tip that another shard paid in Block, or zero if that is not known.
	SharedTop uint64
}

// UrgentMargin is the least by which an urgent order's tip exceeds the usual one.
const UrgentMargin = 2

// Place is where a queued order stands.
type Place struct {
	// Ahead is how many orders will be served first, as things stand, and ETA how long they should take.
	Ahead      int
	ETA        time.Duration
	WaitingFor Obstacle
	// Untimed means that nothing shows when it will be signed.
	Untimed bool
}

// Obstacle is what a queued order waits for.
type Obstacle string

// The obstacles.
const (
	// ForRoom means that the chain's gas budget is spent on the orders ahead.
	ForRoom Obstacle = "room"
	// ForLane means that no lane that could send it is taking orders.
	ForLane Obstacle = "lane"
	// ForCheck means that it is being checked and signed, or that its check is to be repeated.
	ForCheck Obstacle = "check"
	// ForFees means that the chain's price is above its max_fee or the ceiling.
	ForFees Obstacle = "fees"
	// ForPolicy means that the policy has come to forbid it.
	ForPolicy Obstacle = "policy"
	// ForSibling means that an exclusive order of its tag, or a member of its oco set, has the turn.
	ForSibling Obstacle = "sibling"
	// ForBlock means that the chain has not reached its min_block, or that no two endpoints have a block as new as the order.
	ForBlock Obstacle = "block"
	// ForSource means that the source of bytes that it appends gives none, or no new ones.
	ForSource Obstacle = "source"
)

// QueueView is one shard's queue for a chain, and the market that it waits on.
type QueueView struct {
	// Orders is indexed by order.Priority.
	Orders [3]int
	// Forbidden of them wait for the policy, and PricedOut for lower fees.
	Forbidden, PricedOut int
	// Drain is how long the rest should take.
	Drain time.Duration
	// BaseFee and Tip are in wei per gas. OwnFee is the part of BaseFee that Kestrel's gas has caused.
	BaseFee, OwnFee, Tip uint64
	// Budget is the gas that normal orders may use in a block, which holds GasLimit.
	Budget, GasLimit uint64
	// Suspended of Orders wait for a lift.
	Suspended int
	// Signed counts the orders that were signed in each of the last whole seconds, the newest first.
	Signed []int
	// Backlog is for how long orders have waited for checks and signatures, since the queue was last empty.
	Backlog time.Duration
}
