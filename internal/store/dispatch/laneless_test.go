package dispatch_test

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestNoRecoveryEndsWithoutAFlagWhileNoSignerIsHeard(t *testing.T) {
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
	wantsSigner := func(step wire.Recover) bool {
		return strings.Contains(s.answer(t, wire.Request{Recover: &step}).Recovery.Refused, "start a signer")
	}
	if !wantsSigner(wire.Recover{Resume: true}) || wantsSigner(wire.Recover{Resume: true, AcceptUnwatched: true}) {
		t.Error("with no signer, only a plain resume must be refused for that")
	}
	s.report(node{s.signer, &wire.Configuration{Placement: wire.Placement{Shards: 1}}})
	if wantsSigner(wire.Recover{Resume: true}) {
		t.Error("the refusal outlasted its cause")
	}
}
