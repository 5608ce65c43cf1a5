package chaos

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

// dateError is how wrong a record's date may be while the leader has it from other stores: a round trip.
const dateError = 20 * time.Millisecond

// skew is how wrong a clock is: by seconds, hours or days, either way.
func (d dice) skew() time.Duration {
	most := pick(d, 5*time.Second, 3*time.Hour, 240*time.Hour)
	return time.Duration(d.Int64N(int64(2*most)) - int64(most)).Round(time.Millisecond)
}

// skewClock sets one node's clock wrong while during runs. The audit allows only dateError for it, except in sent_before_commit.
func (t *trial) skewClock(f audit.Fault, name string, by time.Duration, during func()) {
	f.Skew, f.Misdates = dateError, slices.Contains(t.cluster.Names(devnet.RoleStore), name)
	t.fault(f, func() {
		t.tell(name, "skew/"+by.String())
		during()
		t.tell(name, "skew/0s")
	})
}

func skewEachClock(t *trial) {
	for _, by := range []time.Duration{2 * time.Hour, -2 * time.Hour, 240 * time.Hour} {
		for _, name := range []string{t.leader(0), t.cluster.Names(devnet.RoleExecutor)[0]} {
			t.skewClock(survivable("skew the clock of %s by %s", name, by), name, by, func() { t.awaitClockNamed(name, true) })
			t.awaitClockNamed(name, false)
		}
	}
}

func (t *trial) awaitClockNamed(name string, want bool) {
	t.awaitStatus("status on the clock of "+name, func(status *client.Status) error {
		named := slices.ContainsFunc(status.Warnings, func(w client.Warning) bool { return w.Kind == "clock_wrong" && w.Node == name })
		return unless(named == want, "its warnings are %v", status.Warnings)
	})
}
