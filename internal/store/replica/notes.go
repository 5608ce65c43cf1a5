package replica

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// SendNote passes a copy of a few bytes to the Config.OnNote of another store of the shard, whatever the state of either's
// gate. It never waits for the network, and drops the note if there is no connection.
func (n *Node) SendNote(to string, note []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.peers[consensus.IDOf(to)]; p != nil {
		if s := p.pick(n.core.BootOf(consensus.IDOf(to)), true); s != nil {
			_ = s.Send(kindNote, link.Bytes(note)) // The connection's reader reports that it closed.
		}
	}
}

// receiveNote drops a note from a process that has been superseded.
func (n *Node) receiveNote(s *session, note []byte) {
	current := false
	n.with(func(c *consensus.Core) { current = c.BootOf(s.id) == s.Boot })
	if current && n.cfg.OnNote != nil {
		n.cfg.OnNote(s.Peer.Name, slices.Clone(note))
	}
}
