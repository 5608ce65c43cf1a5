package order_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

var (
	markedSlot = order.Slot{Lane: order.LaneID{ChainID: 1, Signer: common.Address{7}}, Nonce: 9}
	markedCall = common.Hash{5}
)

func TestAMarkOpensOnlyWithItsSecretSlotAndCall(t *testing.T) {
	secret, other := &order.MarkSecret{1}, &order.MarkSecret{2}
	name := secret.Name(&order.Spec{Key: "{a}stop", OCO: "{a}exit", Revision: 3})
	mark := secret.Seal(name, markedSlot, markedCall)
	if got, ours := secret.Open(order.MarkOf(mark.Entry()), markedSlot, markedCall); !ours || got != name {
		t.Fatalf("opened %v, %v", got, ours)
	}
	if _, ours := other.Open(&mark, markedSlot, markedCall); ours {
		t.Error("another secret opens it")
	}
	if _, ours := secret.Open(&mark, markedSlot, common.Hash{6}); ours {
		t.Error("it opens on another call")
	}
	elsewhere := [3]order.Slot{markedSlot, markedSlot, markedSlot}
	elsewhere[0].Nonce++
	elsewhere[1].Lane.ChainID++
	elsewhere[2].Lane.Signer[19]++
	for _, slot := range elsewhere {
		if _, ours := secret.Open(&mark, slot, markedCall); ours {
			t.Errorf("it opens at %v", slot)
		}
	}
	for i := range mark {
		changed := mark
		changed[i] ^= 1
		if _, ours := secret.Open(&changed, markedSlot, markedCall); ours {
			t.Errorf("it opens with byte %d changed", i)
		}
	}
}

func TestTwoMarksOfOneOrderShowNothingInCommon(t *testing.T) {
	secret := &order.MarkSecret{1}
	name := secret.Name(&order.Spec{Key: "stop"})
	first, second := secret.Seal(name, markedSlot, markedCall), secret.Seal(name, order.Slot{Lane: markedSlot.Lane, Nonce: 10}, markedCall)
	for i := 4; i+4 <= len(first); i++ {
		if bytes.Contains(second[:], first[i:i+4]) || bytes.Equal(first[i:i+4], make([]byte, 4)) {
			t.Errorf("bytes from %d of %x are plain or also in %x", i, first, second)
		}
	}
}

func TestASecretIsNeverPrinted(t *testing.T) {
	holder := struct{ Secret *order.MarkSecret }{&order.MarkSecret{0xab, 0xab}}
	encoded, _ := json.Marshal(holder)
	for _, shown := range []string{fmt.Sprintf("%v", holder), fmt.Sprintf("%x", *holder.Secret), string(encoded)} {
		if !strings.Contains(shown, "(secret)") {
			t.Errorf("shown as %s", shown)
		}
	}
}

func TestEachTagHasItsOwnSets(t *testing.T) {
	set := func(key string) order.SetMark { return (&order.MarkSecret{1}).Set(&order.Spec{Key: key, OCO: "exit"}) }
	if set("{a}stop") != set("{a}profit") || set("{a}stop") == set("{b}stop") {
		t.Error("a set's mark does not go by its tag and name")
	}
}

func BenchmarkMark(b *testing.B) {
	secret, spec := &order.MarkSecret{1}, &order.Spec{Key: "{trader-1234}stop-77", OCO: "exit", Call: order.Call{Data: make([]byte, 164)}}
	b.ReportAllocs()
	for b.Loop() {
		secret.Mark(secret.Name(spec), order.Tx{Slot: markedSlot, Call: spec.Call})
	}
}
