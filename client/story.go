package client

import "time"

// Story says where an order's time went, from when it first fell due until a block took it.
type Story struct {
	// DueAt is when a stop first fired, or when any other order first joined the queue.
	DueAt time.Time `json:"due_at"`
	// FiredBlock is the block whose reading first fired a stop.
	FiredBlock uint64 `json:"fired_block,omitzero" jsonschema_extras:"x-bigint=true"`
	// FiredValue is that reading.
	FiredValue Amount `json:"fired_value,omitzero" jsonschema:"format=signed"`
	// FiredRevision is the revision that it fired, if the stop has been revised since.
	FiredRevision *uint64 `json:"fired_revision,omitzero"`
	// UnreadMS is for how long no trigger on its chain had been read until shortly before, as in an outage. The stop may have fired that much late.
	UnreadMS int64 `json:"unread_ms,omitzero"`
	// FailedChecks counts the checks that failed. The bulk readings of a blocked stop are not among them.
	FailedChecks uint64 `json:"failed_checks"`
	// IncludedAt is when the block with its current try was made, to within a second.
	IncludedAt time.Time `json:"included_at,omitzero"`
	// Waits are totals, one for each cause that it has met. They add up to the time from DueAt to IncludedAt, or to its end if it was not mined.
	// Only a read of that one order includes a wait that is still going on.
	Waits []Wait `json:"waits"`
}

// Wait is how long an order has waited for one cause.
type Wait struct {
	// Cause is "pause", "suspension", "policy", "sibling", "failing_check", "trigger", "unread", "source", "endpoints", "quota", "fees", "funds",
	// "no_lane", "no_verdict", "room", "signing", "stuck_lane", "block", "earlier_try", "reorg" or "unknown". Expect others.
	Cause string `json:"cause"`
	MS    int64  `json:"ms"`
}

// Reading is what a trigger's call last gave.
type Reading struct {
	Value       Amount    `json:"value" jsonschema:"format=signed"`
	BlockNumber uint64    `json:"block_number" jsonschema_extras:"x-bigint=true"`
	At          time.Time `json:"at"`
}
