package dst

import (
	"flag"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

var strict = flag.Bool("strict", false, "fail every run that is late, even if an open bug explains it")

// lateness is a way in which a run breaks a promise of time.
type lateness string

const (
	lateLine        lateness = "runs with a line over 60 s"
	lateBehindATrap lateness = "runs with a slow recovery (open bug 188)"
)

// knownToBeLate lets a run go on past the slow recovery of an open bug, so that every other rule is still judged. It excuses no late line.
func knownToBeLate(w *world) { w.bearsLateness = !*strict }

// isLate fails a run, or counts it if it is known to be late.
func (w *world) isLate(kind lateness, format string, args ...any) {
	require(kind == lateBehindATrap && w.bearsLateness || kind == lateLine && w.measuresLines, format, args...)
	w.counts[string(kind)] = 1
}

const overAMinute = `leaves a gap for 1m0s`

func TestOpenBug188EveryOrderEndsInTimeBesideARevertThatNoCheckShows(t *testing.T) {
	knownbug.Expect(t, 188, `behind calls that a relay drops`)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		doomed := w.newOrder(c, 0)
		doomed.Call = w.call(trap, 0, anyPrice)
		w.submit(doomed)
		w.awaitState(order.Sent, doomed)
	}, relays(1))
}
