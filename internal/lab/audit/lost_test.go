package audit

import (
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The stores go back in block lostIn, to some time after keptIn.
const keptIn, lostIn, recoveredIn = 20, 50, 80

// lose has a client read an order as it stands, just before the loss.
func (o *fakeOrder) lose() *fakeOrder {
	o.read(moment(lostIn-1, 0), http.StatusOK, o.final)
	return o
}

// adopt ends an order by its transaction, which the journal no longer has.
func (o *fakeOrder) adopt() *fakeOrder {
	o.final.Attempts, o.final.Nonce, o.final.EndedAt = nil, nil, moment(recoveredIn, 0)
	return o
}

// again has the new history run an order that it has forgotten.
func (w *world) again(o *fakeOrder) {
	o.final, o.events = o.in(client.Queued), nil
	w.sign(o, original, recoveredIn+1)
	o.mine(recoveredIn+2, client.Confirmed, "")
}

func (w *world) cancelledIn(block uint64) *fakeOrder {
	o := w.accept("k", block)
	o.become(client.Failed, "cancelled", moment(block, 52))
	o.cancel(moment(block, 50), http.StatusOK, o.final)
	return o
}

func TestOrdersFromBeforeALossAreHeldToEveryRule(t *testing.T) {
	for name, c := range map[string]struct {
		plant  func(*world)
		broken []rule
	}{
		"a kept order":     {func(w *world) { w.confirm("k", 2).lose() }, nil},
		"an adopted order": {func(w *world) { w.confirm("k", 30).lose().adopt() }, nil},
		"a lost call that was never mined, and is signed again": {func(w *world) {
			o := w.accept("k", 30)
			w.sign(o, original, 30)
			w.again(o.lose())
		}, nil},
		"a kept call that is signed again": {func(w *world) {
			o := w.accept("k", 2)
			w.sign(o, original, 2)
			o.read(moment(3, 0), http.StatusOK, o.final)
			w.again(o)
		}, []rule{notJournaled, secondSlot}},
		"a stale check in the lost history": {func(w *world) {
			o := w.confirm("k", 30)
			o.final.Attempts[0].CheckedBlock, o.final.Attempts[0].CheckedBlockHash = 5, blockHash(5)
			o.lose().adopt()
		}, []rule{staleCheck}},
		"an early end in the lost history": {func(w *world) {
			o := w.confirm("k", 30)
			o.final.EndedAt = moment(32, 0)
			o.lose().adopt()
		}, []rule{endedEarly}},
		"the adoption of another key's transaction": {func(w *world) {
			other, o := w.confirm("other", 30).adopt(), w.accept("k", 30)
			o.become(client.Confirmed, "", moment(recoveredIn, 0))
			o.final.TxHash, o.final.BlockNumber = other.final.TxHash, other.final.BlockNumber
		}, []rule{falseConfirm}},
		"an adoption before finality": {func(w *world) {
			o := w.accept("k", 30)
			w.sign(o, original, 30)
			o.mine(recoveredIn-1, client.Confirmed, "").adopt()
		}, []rule{endedEarly}},
		"an accepted order that never comes back": {func(w *world) { w.accept("k", 30).gone = true }, []rule{lostOrder}},
		"a lost cancellation whose order runs":    {func(w *world) { w.again(w.cancelledIn(30)) }, []rule{endChanged, falseFailure, ranAfterCancel}},
		"two calls at a lost nonce": {func(w *world) {
			w.confirm("k", 30).adopt()
			w.send(0, perps.Address, request("other").Data, 31)
		}, []rule{twoCalls}},
		"an open answer to a cancellation during the recovery": {func(w *world) {
			o := w.cancelledIn(30)
			o.cancel(moment(recoveredIn-1, 0), http.StatusAccepted, o.final)
		}, nil},
		"the same after it": {func(w *world) {
			o := w.cancelledIn(30)
			o.cancel(moment(recoveredIn+1, 0), http.StatusAccepted, o.final)
		}, []rule{notLinearizable}},
	} {
		w := new(world)
		c.plant(w)
		record := w.record(t)
		record.run.Followed = false
		record.NoteLoss(moment(keptIn, 0), moment(lostIn, 0))
		record.NoteRecovery(moment(recoveredIn, 0))
		report := must.Get(Check(record))
		if !slices.EqualFunc(slices.Sorted(maps.Keys(report.ByRule)), c.broken, func(name string, r rule) bool { return name == r.name }) {
			t.Errorf("%s should break %v:\n%s", name, c.broken, report)
		}
	}
}
