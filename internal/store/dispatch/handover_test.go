package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALeaderThatIsCutFromItsOnlySignerHandsOver(t *testing.T) {
	s, signer := withVoters(t, "a"), &peer{}
	s.replicate(t, 2*time.Second, 0)
	s.Connect(signer, pki.Identity{Name: "only", Role: pki.Signer})
	s.Receive(signer, &wire.Message{Heartbeat: &wire.Heartbeat{}}, s.now)
	s.replicate(t, time.Second, 0)
	if heir, _ := s.Heir(wire.NoHandicap, s.now); heir != "a" {
		t.Errorf("after a second without its signer, the heir is %q", heir)
	}
}
