package store

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestManyEntriesAtOnceHaveTheEffectOfEachInTurn(t *testing.T) {
	var log []replica.Entry
	v := blankVoter(t)
	v.applied = func(entry replica.Entry) { log = append(log, entry) }
	v.start().block(1)
	v.block(1)
	// With an entry between, these signatures are proved ahead. The second is for another call.
	lane, sound, other := v.ledger.Lanes()[0], v.spec(), &order.Spec{Key: "other", ChainID: 1}
	v.do(ledger.Op{Submit: []ledger.Submission{{Spec: sound}, {Spec: other}}})
	v.do()
	padding := ledger.Op{By: strings.Repeat(" ", bytesPerHandover)}
	v.do(padding, ledger.Op{Journal: &wire.Journal{Lane: lane.ID, Epoch: 1, Txs: []wire.Signed{
		v.signed(order.Slot{Lane: lane.ID, Nonce: lane.Next}, v.orders+1, sound),
		v.signed(order.Slot{Lane: lane.ID, Nonce: lane.Next + 1}, v.orders+2, sound),
	}}})

	follower := blankVoter(t)
	unreadable := replica.Entry{Index: v.ledger.Applied() + 1, Data: []byte{ledger.Format + 1}}
	if follower.Apply(append(log, unreadable)) == nil {
		t.Error("an entry of a later version was applied")
	}
	if got, want := follower.ledger.Checksum(), v.ledger.Checksum(); got != want || follower.ledger.Counts()[order.Sent] != 1 {
		t.Errorf("the checksum is %v, want %v, and the counts are %v", got, want, follower.ledger.Counts())
	}
}
