package api

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug12ALateCancellationWithoutAPositionSparesLaterOrders(t *testing.T) {
	knownbug.Expect(t, 12)
	r := newRig(t, 1)
	b := newBook(r, []string{"a-old"})
	r.expect("POST /v1/orders/cancel", `{"prefix":"a-"}`, 200, "")
	b.add("a-new")
	if r.send(r.request("POST /v1/orders/cancel", `{"prefix":"a-"}`)); len(b.keys) == 0 {
		t.Error("the first try, arriving late, cancelled a later order")
	}
}

func TestOpenBug12ALateBeginWithoutAPositionHaltsNothingThatWasResumed(t *testing.T) {
	knownbug.Expect(t, 12)
	r := newRig(t, 1)
	r.playLedger()
	r.expect("POST /v1/recovery/begin", "", 200, "")
	must.Get(r.client().Resume(t.Context(), false))
	if r.send(r.request("POST /v1/recovery/begin", "")); len(must.Get(r.client().Recovery(t.Context())).Shards) > 0 {
		t.Error("the first try, arriving late, halted the shard again")
	}
}
