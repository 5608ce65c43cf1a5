package ethrpc

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestAReadThatIsAwaitedOutlastsABurstOfRefusals(t *testing.T) {
	var requests atomic.Int64
	c := startScripted(t, &script{
		reply: func(scriptedCall) string { return `"result":"0x7"` },
		intercept: func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) bool {
			refused := requests.Add(1) <= maxRationed+1
			if refused {
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return refused
		},
	})
	if a := c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Balance, From: testSigner}})[0]; a.Status != chain.Answered {
		t.Errorf("%+v", a)
	}
}
