package endpoint

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestAConditionIsValuelessOnlyOnTheWordOfAQuorum(t *testing.T) {
	none := chain.Answer{Detail: BaseFeeUnread, Limit: chain.NoMethod, Valueless: true}
	for _, second := range []chain.Answer{none, {Detail: BaseFeeUnread, Limit: chain.NoMethod}, {Detail: "busy"}, {Status: chain.Answered}} {
		p := panel{{}, {}}
		votes := []vote[*chain.Answer]{{by: p[0], value: &none}, {by: p[1], value: &second}}
		if got, _ := countAnswers(p, 2, &chain.Query{Kind: chain.Call}, votes, time.Unix(1, 0)); got.Valueless != second.Valueless {
			t.Errorf("beside %+v, the answer is %+v", second, got)
		}
	}
}
