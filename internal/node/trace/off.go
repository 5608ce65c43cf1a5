//go:build !faults

package trace

import (
	"iter"
	"net/http"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// On reports whether steps are being noted.
func On() bool { return false }

// Note takes a step that happens now.
func Note(Step) {}

// Message notes a message between nodes, if it is a step.
func Message(*wire.Message, bool) {}

// Holdups notes what each chain's queue waits for, if that has changed.
func Holdups(iter.Seq2[uint64, string]) {}

// Register adds nothing to mux.
func Register(*http.ServeMux) {}
