package audit

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var testPayee = common.Address{0x52}

func transfer(q *client.Request) {
	*q = client.Request{Key: q.Key, ChainID: testChain, Signer: testSigner, To: testPayee, Value: client.Int(5), Once: true}
}

func (w *world) withdrawTopUp() {
	o := w.accept("kestrel-top-up-9001-1", 2, transfer)
	o.become(client.Failed, "cancelled", moment(250, 0))
	o.tries, o.final.Signer, o.final.SignerNamed = nil, testSigner, true
}

// topUp confirms an order that no client sent.
func (w *world) topUp(changes ...func(*client.Request)) *fakeOrder {
	o := w.confirm("kestrel-top-up-9001-1", 2, append([]func(*client.Request){transfer}, changes...)...)
	o.tries, o.final.SignerNamed, o.tx.Value = nil, true, numbered(0, 5)
	return o
}

func TestATopUpIsAPlainTransferToOneOfTheClustersKeys(t *testing.T) {
	for name, c := range map[string]struct {
		plant  func(w *world)
		broken rule
	}{
		"sound":                 {plant: func(w *world) { w.topUp() }},
		"withdrawn":             {plant: (*world).withdrawTopUp},
		"to a stranger":         {func(w *world) { w.topUp(func(q *client.Request) { q.To = common.Address{0x53} }) }, unrequested},
		"with data":             {func(w *world) { w.topUp(func(q *client.Request) { q.Data = []byte{1} }) }, unrequested},
		"with further tries":    {func(w *world) { w.topUp(func(q *client.Request) { q.Once = false }) }, unrequested},
		"more than it shows":    {func(w *world) { w.topUp().tx.Value = numbered(0, 6) }, wrongCall},
		"never mined":           {func(w *world) { w.topUp().tx.minedIn = 0 }, falseConfirm},
		"before a client's own": {func(w *world) { w.topUp(); w.confirm("k", 5) }, wrongSigner},
	} {
		w := new(world)
		c.plant(w)
		record := w.record(t)
		record.run.Lanes = append(record.run.Lanes, Lane{testChain, testPayee})
		report := must.Get(Check(record))
		if legal := c.broken == (rule{}); legal && len(report.ByRule) > 0 || !legal && report.ByRule[c.broken.name] == 0 {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}
