package chain

// Served is how far the endpoints had got when a check began.
type Served struct {
	// Block is the newest that a quorum serves, or a higher one while some have not said. No signature may rest on an older one.
	Block uint64
	// Shown, unless zero, is a later one that only one of two has. The other's head may be stale, so a call must pass
	// on this block too. No second endpoint is waited for there.
	Shown uint64
}
