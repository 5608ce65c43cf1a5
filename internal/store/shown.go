package store

import (
	"sync"

	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// shownCommit is the message that shows witnesses a commit. It names every lane twice, and all of them get it a hundred times a second.
// So it is signed and encoded once, by the first connection's writer that needs it, and not under the store's lock.
type shownCommit struct {
	unsigned *wire.Commit
	encoded  func() ([]byte, error)
}

// MarshalMsg implements link.Payload.
func (c *shownCommit) MarshalMsg(buf []byte) ([]byte, error) {
	encoded, err := c.encoded()
	return append(buf, encoded...), err
}

// commitSigner is guarded by the store's lock.
type commitSigner struct {
	notary witness.Notary
	last   *shownCommit
}

func (s *commitSigner) signed(commit *wire.Commit) *shownCommit {
	if s.last == nil || s.last.unsigned != commit {
		s.last = &shownCommit{commit, sync.OnceValues(func() ([]byte, error) {
			signed := *commit
			s.notary.Sign(&signed)
			return (&wire.Message{Commit: &signed}).MarshalMsg(nil)
		})}
	}
	return s.last
}
