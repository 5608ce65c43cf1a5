package replica

import (
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// scripted is a lone running node, and a peer that the test plays by hand.
type scripted struct {
	*cluster
	node, peer *host
}

func newScripted(t *testing.T) scripted {
	c := newCluster(t, 1, nil)
	c.leader()
	return scripted{c, c.hosts[0], c.addHost()}
}

// open connects as the peer, and exchanges hellos.
func (s scripted) open(h hello) *link.Conn {
	conn := must.Get(s.config(s.peer).Dial(s.t.Context(), s.node.Member))
	s.t.Cleanup(conn.Close)
	must.Succeed(errors.Join(conn.Send(kindHello, jsonFrame{h}), expect(conn, kindHello, new(hello))))
	return conn
}

// ask asks for a floor as an incarnation of the peer, and reports whether the node takes the question.
func ask(conn *link.Conn, as consensus.Incarnation) bool {
	nonce := rand.Uint64() | 1 // An earlier question may be answered twice.
	if conn.Send(kindMessage, jsonFrame{consensus.Message{Header: consensus.Header{Sender: as}, Ask: &consensus.Ask{Nonce: nonce}}}) != nil {
		return false
	}
	for {
		var m consensus.Message
		if expect(conn, kindMessage, &m) != nil {
			return false
		}
		if superseded := m.Receiver.Number > as.Number; superseded || m.Report.Nonce == nonce {
			return !superseded
		}
	}
}

func answers(conn *link.Conn) bool { return ask(conn, consensus.Incarnation{Number: 1, Boot: 1}) }

func TestAPeersEarlierProcessIsShutOut(t *testing.T) {
	s := newScripted(t)
	boot := func(n uint64) *link.Conn { return s.open(hello{Protocol: protocol, Cluster: "test", Boot: n}) }
	first, second := consensus.Incarnation{Number: 1, Boot: 2}, consensus.Incarnation{Number: 2, Boot: 1}
	old := boot(first.Boot)
	if !ask(old, first) {
		t.Fatal("the first process was refused")
	}
	fresh := boot(second.Boot)
	if !ask(fresh, second) {
		t.Fatal("the second process was refused")
	}
	if ask(old, first) || ask(boot(first.Boot), first) {
		t.Error("the first process was heard after the second")
	}
	if !ask(fresh, second) {
		t.Error("the first process displaced the second")
	}
}

func TestStrangersAreRefused(t *testing.T) {
	s := newScripted(t)
	for name, h := range map[string]hello{
		"protocol":   {Protocol: protocol + 1, Cluster: "test"},
		"cluster":    {Protocol: protocol, Cluster: "other"},
		"shard":      {Protocol: protocol, Cluster: "test", Shard: 1},
		"shards":     {Protocol: protocol, Cluster: "test", Shards: 2},
		"generation": {Protocol: protocol, Cluster: "test", Generation: 2},
	} {
		if answers(s.open(h)) {
			t.Errorf("served a peer of another %s", name)
		}
	}
}

func TestBadSnapshotChangesNothing(t *testing.T) {
	s := newScripted(t)
	want, data := s.commit(1, 10), []byte("data")
	good := crc32.Checksum(data, castagnoli)
	if !answers(s.open(hello{Protocol: protocol, Cluster: "test", Boot: 1})) {
		t.Fatal("the peer was refused")
	}
	for _, bad := range []struct {
		header fileHeader
		sum    uint32
	}{{fileHeader{"file", 4}, good + 1}, {fileHeader{"file", 3}, good}, {fileHeader{"file", 5}, good}, {fileHeader{"../file", 4}, good}} {
		var conn *link.Conn
		eventually(t, "the node takes a snapshot", func() bool {
			conn = s.open(hello{Protocol: protocol, Cluster: "test", Boot: 1, Errand: errandSnapshot})
			snapshot := consensus.Snapshot{Term: 9, At: consensus.Position{Term: 9, Index: 99}, Roster: consensus.Roster{Generation: 1}}
			return errors.Join(conn.Send(kindSnapshot, jsonFrame{manifest{snapshot, 1}}), expectReady(conn)) == nil
		})
		err := errors.Join(conn.Send(kindFile, jsonFrame{bad.header}), conn.Send(kindChunk, link.Bytes(data)),
			conn.Send(kindChecksum, jsonFrame{bad.sum}), expectReady(conn))
		if left := filesUnder(filepath.Join(s.node.dir, "raft", catchUpDir)); err == nil || len(left) > 0 {
			t.Errorf("%+v: got error %v, and files %v", bad, err, left)
		}
	}
	s.agree(want)
}

func TestOnlyAMemberIsSupplied(t *testing.T) {
	s := newScripted(t)
	s.commit(1, 10)
	for _, w := range []wish{{}, {Copy: true}} {
		conn := s.open(hello{Protocol: protocol, Cluster: "test", Boot: 1, Errand: errandFetch})
		must.Succeed(conn.Send(kindWish, jsonFrame{w}))
		if kind, _, err := conn.Receive(); err == nil {
			t.Errorf("%+v got a frame of kind %d", w, kind)
		}
	}
}
