package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// Two adapters have frozen on different prices. The connection moves from one to the other once, and stays there.
func TestOpenBug38FrozenAdaptersBehindAStickyBalancerFailNoOrder(t *testing.T) {
	knownbug.Expect(t, 38)
	r := &oracleRig{source: func(fetch int, _ uint64) (uint64, string) { return uint64(min(fetch, 2)), publisher }}
	if got := r.inquire(t, simulatedID, pulledCall); !got.Unfed {
		t.Errorf("the finding is %+v", got)
	}
}
