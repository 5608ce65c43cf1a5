package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestATryIsVoidOnceALostNoopHasUsedItsNonceForGood(t *testing.T) {
	const minedIn = 11
	for voidFrom, early := range map[uint64]bool{minedIn + finalAfter: false, minedIn + 1: true} {
		w := new(world)
		o := w.accept("a", 10)
		kept := w.carry(10, o)
		kept.lapse(voidFrom, minedIn)
		kept.tx.minedIn = 0
		w.send(*kept.final.Nonce, testSigner, nil, 10).minedIn = minedIn
		o.become(client.Failed, "cancelled", moment(voidFrom, 5))
		if report := must.Get(Check(w.record(t))); (report.ByRule[endedEarly.name] > 0) != early {
			t.Errorf("void from block %d:\n%s", voidFrom, report)
		}
	}
}
