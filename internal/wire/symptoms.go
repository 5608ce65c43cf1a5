package wire

import "time"

// The warnings about orders that do not move, or end badly.
const (
	EndsUndone         WarningKind = "ends_undone"
	OrdersHeld         WarningKind = "orders_held"
	OrdersStalled      WarningKind = "orders_stalled"
	OrdersBackedUp     WarningKind = "orders_backed_up"
	QuotaShort         WarningKind = "quota_short"
	OrdersLost         WarningKind = "orders_lost"
	OrdersReverting    WarningKind = "orders_reverting"
	StopsBlocked       WarningKind = "stops_blocked"
	TriggersUnreadable WarningKind = "triggers_unreadable"
	FinalityStalled    WarningKind = "finality_stalled"
	ShardFull          WarningKind = "shard_full"
	ShardOverloaded    WarningKind = "shard_overloaded"
)

// NeedsMending reports whether a lane's health is worth an operator's attention. Under load, some lane misses a block most of the time.
func (l *LaneView) NeedsMending() bool {
	const stuckPatience = 10 * time.Second
	return l.Health != Healthy && !l.Retired && (l.Health != Stuck || l.BlockedFor >= stuckPatience)
}
