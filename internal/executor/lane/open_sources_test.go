package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug38PricesThatMoveAndAreAlwaysTooOldFailNoOrder(t *testing.T) {
	knownbug.Expect(t, 38)
	r := &oracleRig{source: func(_ int, head uint64) (uint64, string) { return head - 35, publisher }}
	if got := r.inquire(t, simulatedID, pulledCall); !got.Unfed {
		t.Errorf("the finding is %+v", got)
	}
}

func TestOpenBug38BytesThatHaveNeverBeenGoodFailNoOrder(t *testing.T) {
	knownbug.Expect(t, 38)
	r := &oracleRig{neverGood: true, source: func(_ int, head uint64) (uint64, string) { return head, "a-strangers-signature" }}
	if got := r.inquire(t, simulatedID, pulledCall); !got.Unfed {
		t.Errorf("the finding is %+v", got)
	}
}

func TestOpenBug38PricesThatAreFarAheadFailNoOrder(t *testing.T) {
	knownbug.Expect(t, 38)
	r := &oracleRig{source: func(_ int, head uint64) (uint64, string) { return head + 40, publisher }}
	if got := r.inquire(t, simulatedID, pulledCall); !got.Unfed {
		t.Errorf("the finding is %+v", got)
	}
}
