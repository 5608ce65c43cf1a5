package dispatch_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var fleet = pki.Identity{Name: "fleet", Role: pki.Executor}

// node is a connected one that reports its file.
type node struct {
	*peer
	file *wire.Configuration
}

func (s *shard) join(who pki.Identity, parts ...wire.Part) node {
	n := node{&peer{}, &wire.Configuration{Placement: wire.Placement{Shards: 1}, Parts: parts}}
	s.Connect(n.peer, who)
	s.report(n)
	s.Receive(n.peer, &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}, s.now)
	return n
}

func (s *shard) report(nodes ...node) {
	for _, n := range nodes {
		s.Receive(n.peer, &wire.Message{Report: &wire.Report{Wall: s.now.Wall, Config: n.file}}, s.now)
	}
}

func (s *shard) warned(kind wire.WarningKind) (about []string) {
	for _, w := range s.Warnings() {
		if w.Kind == kind {
			about = append(about, w.Node)
		}
	}
	return about
}

func TestAPoolCannotOutvoteOtherNodesByItsSize(t *testing.T) {
	s := startedShard(t)
	for i := range 3 {
		s.join(fleet.Member(fmt.Sprint(i)), wire.Part{Name: wire.PartTuning, Digest: 1})
	}
	for _, name := range []string{"executor-1", "executor-2"} {
		s.join(pki.Identity{Name: name, Role: pki.Executor}, wire.Part{Name: wire.PartTuning, Digest: 2})
	}
	if odd := s.warned(wire.ConfigDiffers); !slices.Equal(odd, []string{"fleet.0", "fleet.1", "fleet.2"}) {
		t.Errorf("the odd ones are %q", odd)
	}
}

func TestALeaderForgetsMembersThatHaveGone(t *testing.T) {
	s := startedShard(t)
	var files []weak.Pointer[wire.Configuration]
	for i := range 100 {
		n := s.join(fleet.Member(fmt.Sprint(i)), wire.Part{Name: wire.PartTuning, Digest: uint64(i)})
		s.pass(t, time.Second)
		s.Disconnect(n.peer, s.now)
		files = append(files, weak.Make(n.file))
	}
	s.pass(t, time.Minute)
	runtime.GC()
	if kept := slices.DeleteFunc(files, func(p weak.Pointer[wire.Configuration]) bool { return p.Value() == nil }); len(kept) > 0 {
		t.Errorf("it keeps %d files", len(kept))
	}
	if view := s.Overview(); len(view.Executors) != 1 || len(view.Versions.Nodes) != 0 || s.warned(wire.ConfigDiffers) != nil {
		t.Errorf("it shows %+v", view)
	}
}
