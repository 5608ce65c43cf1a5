package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// About one run in eight shows it.
func TestOpenBug340ACarrierFindsRoomOnAFullChain(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 340, `calls of lane \S+ got no-ops|carrier/\S+ `+overAMinute)
	for seed := uint64(730001); seed <= 730100 && !t.Failed(); seed++ {
		w := tracedWorld(seed)
		if failure := w.play(func() { withGuard((*world).market)(w) }); failure != "" {
			t.Errorf("seed %d fails %.300s", seed, failure)
		}
	}
}
