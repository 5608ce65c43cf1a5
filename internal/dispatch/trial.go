package dispatch

import (
	"cmp"
	"os"
	"time"
)

// The sides of the batching trial.
var (
	// firstFree always prefers the first free lane, so that a few are hot.
	firstFree = os.Getenv("TRIAL_LANES") == "first"
	// unpaced hands out at once, without even the spacing by a batch's duration.
	unpaced = os.Getenv("TRIAL_PACING") == "off"
	// proposalInterval is the least time between log entries.
	proposalInterval, _ = time.ParseDuration(cmp.Or(os.Getenv("TRIAL_PROPOSALS"), "2ms"))
)
