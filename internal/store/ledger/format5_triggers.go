package ledger

// maxProbes and maxProbeBytes bounded a chain's distinct trigger calls, which had to fit in one message to its follower.
const (
	maxProbes     = 10_000
	maxProbeBytes = 4 << 20
)
