package api

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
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
