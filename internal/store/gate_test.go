package store

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A store that is cut off from the others hears a witness only as that connects, and the shard may have gone on for long since.
func TestOpeningAGateHearsTheWitnessesAnew(t *testing.T) {
	s := withKeys(t)
	s.witnesses.Expected = []string{"executor-1"}
	peers := []*peer{peerOfVersion(t, version.Newest), peerOfVersion(t, version.Newest), peerOfVersion(t, version.Newest)}
	connect := func(p *peer) *peer {
		s.join(p)
		s.hear(p, wire.Commit{})
		return p
	}
	p := connect(peers[0])
	for command := range 2 {
		if _, heard := s.witnessed(); heard || !dropped(p) {
			t.Fatalf("command %d goes by what was said before it", command)
		}
		p = connect(peers[command+1])
		if _, heard := s.witnessed(); !heard || dropped(p) {
			t.Fatalf("command %d does not take the new answer", command)
		}
	}
}
