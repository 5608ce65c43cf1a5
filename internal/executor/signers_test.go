package executor

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestTheNextWriteAfterAThrottledOneGoesToAnotherSigner(t *testing.T) {
	s := &signers{all: []*signer{{shards: []int{0}}, {shards: []int{0}}}, refused: func(*wire.Refusal) {}}
	if s.refusedBy(s.all[0], &wire.Refusal{Working: true}); s.best(0, nil) != s.all[0] {
		t.Fatal("a signer that is at work is passed over")
	}
	if s.refusedBy(s.all[0], &wire.Refusal{Throttled: true}); s.best(0, nil) != s.all[1] {
		t.Fatal("the throttled signer is asked again")
	}
}
