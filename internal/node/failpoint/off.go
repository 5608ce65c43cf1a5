//go:build !faults

package failpoint

import (
	"net/http"
	"time"
)

// Enabled reports whether this build has failpoints.
const Enabled = false

// Reach marks a step.
func Reach(Step) {}

// Wall returns the wall clock's time.
func Wall() time.Time { return time.Now() }

// Register adds nothing to mux.
func Register(*http.ServeMux) {}

// Armed reports whether Reach would stop at a step.
func Armed(Step) bool { return false }
