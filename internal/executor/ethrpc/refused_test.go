package ethrpc

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestARefusalInUnknownWordsIsToldFromNoReply(t *testing.T) {
	for replies, s := range map[bool]*script{
		true: {reply: func(scriptedCall) string { return `"error":{"code":-32000,"message":"not for this contract"}` }},
		false: {intercept: func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) bool {
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}},
	} {
		c := startScripted(t, s)
		eventually(t, "the endpoint is well", c.isWell(0))
		if sent := c.Send(t.Context(), testSigner, [][]byte{{1}}, false); sent.Classes[0] != chain.Unanswered || sent.Refused != replies {
			t.Errorf("with a reply %t: %+v", replies, sent)
		}
	}
}
