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

func TestAVoterThatAppliesNothingIsNeitherHealthyNorAnHeir(t *testing.T) {
	s := withVoters(t, "a")
	for _, stuck := range []bool{true, false} {
		s.replicate(t, 3*time.Second, 0)
		s.Reported(pki.Identity{Name: "a", Role: pki.Store}, &wire.Report{Wall: s.now.Wall, Stuck: stuck}, s.now)
		if heir, _ := s.Heir(wire.LowDisk, s.now); s.Overview().Stores[0].Healthy == stuck || (heir == "") != stuck {
			t.Errorf("stuck %t: the stores are %+v, and the heir is %q", stuck, s.Overview().Stores, heir)
		}
	}
}
