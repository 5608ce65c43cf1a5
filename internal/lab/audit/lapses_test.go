package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestATryIsVoidOnceALostNoopHasUsedItsNonceForGood(t *testing.T) {
	const minedIn = 11
	for _, c := range []struct {
		voidFrom uint64
		data     []byte
		early    bool
	}{{minedIn + finalAfter, nil, false}, {minedIn + 1, nil, true}, {minedIn + finalAfter, []byte("a call"), true}} {
		voidFrom, early := c.voidFrom, c.early
		w := new(world)
		o := w.accept("a", 10)
		kept := w.carry(10, o)
		kept.lapse(voidFrom, minedIn)
		kept.tx.minedIn = 0
		w.send(*kept.final.Nonce, testSigner, c.data, 10).minedIn = minedIn
		o.become(client.Failed, "cancelled", moment(voidFrom, 5))
		if report := must.Get(Check(w.record(t))); (report.ByRule[endedEarly.name] > 0) != early {
			t.Errorf("void from block %d, behind %q:\n%s", voidFrom, c.data, report)
		}
	}
}
