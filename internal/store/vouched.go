package store

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// vouchNote starts a note that holds a doubt. No encoded wire.Note starts so.
	vouchNote     = 0xc1
	vouchPatience = 500 * time.Millisecond
)

// doubt asks a follower whether some keys have a sum once it has applied Index. Without Keys it is the answer.
type doubt struct {
	ID, Index, Sum uint64
	Keys           []string
	Differs        bool
	from           string
}

// vouching holds each reply that shows orders until a majority has the same ones.
type vouching struct {
	mu   sync.Mutex
	last uint64
	held map[uint64]*heldReply
	// early are the doubts whose entry this follower has yet to apply. They are under the store's lock.
	early []doubt
}

type heldReply struct {
	needed, against int
	send            func()
}

// sendVouched needs the store's lock.
func (s *store) sendVouched(p *peer, m *wire.Message) {
	var d doubt
	for _, o := range m.Reply.Page() {
		d.Keys = append(d.Keys, o.Spec.Key)
	}
	problem := wire.Busy
	for _, result := range m.Reply.Results {
		if o := result.Order.Order(); o != nil {
			d.Keys, problem = append(d.Keys, o.Spec.Key), wire.Indeterminate
		}
	}
	if len(d.Keys) == 0 || len(s.voters()) < 2 {
		p.send(m)
		return
	}
	v := &s.vouching
	v.mu.Lock()
	if v.last++; v.held == nil {
		v.held = map[uint64]*heldReply{}
	}
	d.ID, d.Index, d.Sum = v.last, s.ledger.Applied(), s.ledger.SumOf(d.Keys)
	v.held[d.ID] = &heldReply{len(s.voters()) / 2, len(s.voters())/2 + 1, func() { p.send(m) }}
	v.mu.Unlock()
	for _, name := range s.voters() {
		if name != s.node.Name {
			s.sendDoubt(name, d)
		}
	}
	time.AfterFunc(vouchPatience, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.held[d.ID] != nil {
			delete(v.held, d.ID)
			p.send(&wire.Message{Reply: &wire.Reply{ID: m.Reply.ID, Problem: problem}})
		}
	})
}

func (s *store) sendDoubt(to string, d doubt) {
	data, _ := json.Marshal(d) // Encoding to memory cannot fail.
	s.replica.SendNote(to, append([]byte{vouchNote}, data...))
}

func (s *store) receiveDoubt(from string, data []byte) {
	d, v := doubt{from: from}, &s.vouching
	if json.Unmarshal(data, &d) != nil {
		return
	}
	if d.Keys != nil {
		go func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			v.early = append(v.early, d)
			s.vouch()
		}()
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if held := v.held[d.ID]; held != nil && d.Differs {
		if held.against--; held.against == 0 {
			go s.replica.Yield("", "its orders differ from the majority's")
		}
	} else if held != nil {
		if held.needed--; held.needed == 0 {
			delete(v.held, d.ID)
			held.send()
		}
	}
}

// vouch needs the store's lock. A follower that has gone past the entry may differ rightly, and the request is then repeated.
func (s *store) vouch() {
	s.vouching.early = slices.DeleteFunc(s.vouching.early, func(d doubt) bool {
		due := d.Index <= s.ledger.Applied()
		if same := s.ledger.SumOf(d.Keys) == d.Sum; due && (same || d.Index == s.ledger.Applied()) {
			s.sendDoubt(d.from, doubt{ID: d.ID, Differs: !same})
		}
		return due
	})
}
