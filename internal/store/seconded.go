package store

import (
	"encoding/binary"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sumNote starts a note that holds only a checksum. No encoded wire.Note starts so.
const sumNote = 0xc1

// seconding holds a leader's messages until a majority has shown the checksum that the leader had when it made them.
type seconding struct {
	mu sync.Mutex
	// own are the leader's checksums that no majority has shown yet, and theirs each voter's newest.
	own    []wire.Checksum
	theirs map[string]wire.Checksum
	needed int
	held   []heldMessage
}

type heldMessage struct {
	after uint64
	send  func()
}

func (g *seconding) pass(send func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.own) == 0 {
		send()
		return
	}
	g.held = append(g.held, heldMessage{g.own[len(g.own)-1].Index, send})
}

func (g *seconding) applied(sum wire.Checksum, voters int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.needed = voters / 2; g.needed > 0 {
		g.own = append(g.own, sum)
		g.release()
	}
}

func (g *seconding) hear(from string, note []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.theirs == nil {
		g.theirs = map[string]wire.Checksum{}
	}
	g.theirs[from] = wire.Checksum{Index: binary.BigEndian.Uint64(note[1:]), Sum: binary.BigEndian.Uint64(note[9:])}
	g.release()
}

func (g *seconding) release() {
	for i, agreeing := len(g.own)-1, 0; i >= 0; i-- {
		for _, theirs := range g.theirs {
			if theirs == g.own[i] {
				agreeing++
			}
		}
		if agreeing >= g.needed {
			for ; len(g.held) > 0 && g.held[0].after <= g.own[i].Index; g.held = g.held[1:] {
				g.held[0].send()
			}
			g.own = g.own[i+1:]
			return
		}
	}
}

func (g *seconding) drop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own, g.held = nil, nil
}

// second tells the leader of this follower's checksum.
func (s *store) second() {
	s.mu.Lock()
	sum := s.ledger.Checksum()
	s.mu.Unlock()
	s.replica.SendNote(s.replica.Status().Leader, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{sumNote}, sum.Index), sum.Sum))
}
