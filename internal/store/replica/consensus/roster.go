package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// ID is a member's number in Raft.
type ID = uint64

// IDOf derives an ID from a name. It is never zero, nor one of the highest values, which Raft reserves.
func IDOf(name string) ID {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])>>1 | 1
}

// Member is a store node. The name is its certificate's.
type Member struct{ Name, Address string }

// Seat is a member's place in a roster.
type Seat struct {
	Member
	Voter bool
}

// Roster is a shard's membership. Its slices are shared, and never changed in place.
type Roster struct {
	// Generation is 0 on an empty disk and 1 in a new shard. A forced recovery raises it. Nodes of two generations
	// hold different histories, and must not be connected.
	Generation uint64
	Index      uint64 // of the entry that made this roster
	Seats      []Seat
	Removed    []string
	Replacing  string // the voter that the latest replacement removes
}

func (r Roster) newerThan(o Roster) bool {
	return r.Generation > o.Generation || r.Generation == o.Generation && r.Index > o.Index
}

func (r Roster) seat(name string) (Seat, bool) {
	i := slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Name == name })
	if i < 0 {
		return Seat{}, false
	}
	return r.Seats[i], true
}

// leaving names the voter whose replacement has its vote already, if there is one.
func (r Roster) leaving() string {
	if _, seated := r.seat(r.Replacing); !seated || len(r.voters()) < len(r.Seats) {
		return ""
	}
	return r.Replacing
}

func (r Roster) removed(id ID) bool {
	return slices.ContainsFunc(r.Removed, func(name string) bool { return IDOf(name) == id })
}

func (r Roster) voters() []string {
	var names []string
	for _, s := range r.Seats {
		if s.Voter {
			names = append(names, s.Name)
		}
	}
	return names
}

func (r Roster) confState() *pb.ConfState {
	cs := pb.EnsureConfState(nil)
	for _, s := range r.Seats {
		if s.Voter {
			cs.Voters = append(cs.Voters, IDOf(s.Name))
		} else {
			cs.Learners = append(cs.Learners, IDOf(s.Name))
		}
	}
	return cs
}

// with returns r with s in place of any seat of the same name.
func (r Roster) with(s Seat) Roster {
	r.Seats = append(r.otherSeats(s.Name), s)
	return r
}

// without returns r with name removed for good.
func (r Roster) without(name string) Roster {
	r.Seats = r.otherSeats(name)
	r.Removed = append(slices.Clone(r.Removed), name)
	return r
}

func (r Roster) otherSeats(name string) []Seat {
	return slices.DeleteFunc(slices.Clone(r.Seats), func(s Seat) bool { return s.Name == name })
}
