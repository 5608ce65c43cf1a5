package ethrpc

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOneRequestThatIsRefusedWholeTeachesNoLimit(t *testing.T) {
	var failed atomic.Bool
	c := startScripted(t, &script{intercept: func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) bool {
		if failed.Swap(true) {
			return false
		}
		w.WriteHeader(http.StatusBadGateway)
		_, _ = io.WriteString(w, `{"id":null,"error":{"code":-32000,"message":"upstream unavailable"}}`) // The test shows a failure.
		return true
	}})
	began := time.Now()
	requireAnswered(t, c.Read(t.Context(), genesis, nonceQueries(8)))
	c.locked(func(time.Time) {
		if most := c.remotes[0].Budget.Batch(100, began); most != 100 {
			t.Errorf("a request may hold %d calls", most)
		}
	})
}

func TestAnErrorIsNoRateLimitHoweverOftenItRepeats(t *testing.T) {
	for _, refusal := range []string{`{"code":-32603,"message":"internal error"}`, `{"code":-32601,"message":"method not supported"}`} {
		c := startScripted(t, &script{reply: func(scriptedCall) string { return `"error":` + refusal }})
		// Another remote, since polls would come between the calls.
		e := &remote{Endpoint: c.remotes[0].Endpoint, transport: c.remotes[0].transport, log: c.log, metrics: c.remotes[0].metrics}
		for range 4 {
			err := c.exchange(t.Context(), e, batch{
				size: 1, sure: true, write: func(r *request, _ int) { r.method("eth_blockNumber") }, read: decoding(func(*decoder, int, *fastjson.Value) {}),
			})
			if err == nil || errors.Is(err, errRateLimited) {
				t.Fatalf("%s gives %v", refusal, err)
			}
		}
	}
}

func TestAPendingNonceThatOneEndpointRefusesIsReadFromAnother(t *testing.T) {
	for refuser := range 2 {
		scripts := []*script{{}, {}}
		scripts[refuser].reply = func(scriptedCall) string { return `"error":{"code":-32000,"message":"the pool is not available"}` }
		c := startScripted(t, scripts...)
		eventually(t, "both are reached", func() bool { return c.holds(0, (*remote).Reachable)() && c.holds(1, (*remote).Reachable)() })
		for _, retry := range []bool{false, true, true} { // A retry goes to the other.
			if !c.Send(t.Context(), testSigner, nil, retry).HasPending {
				t.Errorf("endpoint %d refuses, and there is no pending nonce", refuser)
			}
		}
	}
}

func TestAFeeIncludesWhatTheOPStackCharges(t *testing.T) {
	const operator = `,"operatorFeeScalar":"0x1e8480","operatorFeeConstant":"0x5"`
	for fields, want := range map[string]uint64{"": 37, operator: 37 + 25, operator + `,"daFootprintGasScalar":"0x190"`: 37 + 2_000_000_005} {
		var d decoder
		receipt := must.Get(fastjson.Parse(fmt.Sprintf(`{"status":"0x1","gasUsed":"0xa","effectiveGasPrice":"0x3","l1Fee":"0x7"%s}`, fields)))
		if fee := d.receipt(receipt, testSigner, hashOf(1)).Fee; d.err != nil || fee.Uint64() != want {
			t.Errorf("with %q the fee is %s, %v", fields, &fee, d.err)
		}
	}
}
