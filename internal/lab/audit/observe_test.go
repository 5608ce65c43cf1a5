package audit

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestEverySpellingOfAnAmountIsOneOrder(t *testing.T) {
	orderWith := func(amount string) *spec {
		return parseSpec([]byte(`{"key":"a","value":` + amount + `,"preconditions":[{"op":"eq","value":"1"},{"op":"eq","value":` + amount + `}]}`))
	}
	want := orderWith(`"255"`).fingerprint()
	for amount, same := range map[string]bool{`"0xff"`: true, `255`: true, `256`: false} {
		if got := orderWith(amount); got == nil || (got.fingerprint() == want) != same {
			t.Errorf("with %s, the order is read as %+v", amount, got)
		}
	}
}

func TestALostCarriersKeyMayShowOnlyAnOrderThatRanInIt(t *testing.T) {
	for _, ranInIt := range []bool{true, false} {
		w := new(world)
		member := w.confirm("k", 2)
		r := w.record(t)
		key := "carrier/" + common.Hash{1}.Hex()
		if ranInIt {
			key = "carrier/" + member.final.TxHash.Hex()
		}
		r.Observe(try(http.MethodGet, ordersPath+"/"+url.PathEscape(key), key, moment(9, 0), http.StatusOK, nil, member.final))
		if report := must.Get(Check(r)); (report.ByRule[badReply.name] == 0) != ranInIt {
			t.Errorf("it ran in that carrier: %t\n%s", ranInIt, report)
		}
	}
}
