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

// Bug 982.
func TestSignersThatAreTooSlowTakeTurns(t *testing.T) {
	s := &signers{all: []*signer{{shards: []int{0}}, {shards: []int{0}}}}
	s.all[0].Name, s.all[1].Name = "signer-1", "signer-2"
	for _, want := range []string{"signer-1", "signer-2", "signer-1"} {
		if got := s.best(0, nil).Name; got != want {
			t.Fatalf("%s is asked, not %s", got, want)
		}
		s.passOver(want)
	}
}
