package replica

import (
	"encoding/json"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-perps/kestrel/internal/link"
	"github.com/kestrel-perps/kestrel/internal/replica/consensus"
)

// The kinds of frame between store nodes. Raft's messages are protobuf, chunks and notes are bytes, and the rest is JSON.
const (
	kindHello byte = iota + 1
	kindReady
	kindRaft
	kindAsk
	kindReport
	kindSnapshot
	kindFile
	kindChunk
	kindChecksum
	kindBackoff
	kindNote
)

type raftFrame struct{ *pb.Message }

func (f raftFrame) MarshalMsg(buf []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buf, f.Message)
}

type jsonFrame struct{ value any }

func (f jsonFrame) MarshalMsg(buf []byte) ([]byte, error) {
	text, err := json.Marshal(f.value)
	return append(buf, text...), err
}

func encodeMessage(m consensus.Message) (kind byte, payload link.Payload) {
	switch {
	case m.Ask != nil:
		return kindAsk, jsonFrame{m.Ask}
	case m.Report != nil:
		return kindReport, jsonFrame{m.Report}
	case m.Backoff != nil:
		return kindBackoff, jsonFrame{m.Backoff}
	}
	return kindRaft, raftFrame{m.Raft}
}

func decodeMessage(kind byte, payload []byte) (m consensus.Message, err error) {
	switch kind {
	case kindRaft:
		m.Raft = new(pb.Message)
		err = proto.Unmarshal(payload, m.Raft)
	case kindAsk:
		err = json.Unmarshal(payload, &m.Ask)
	case kindReport:
		err = json.Unmarshal(payload, &m.Report)
	case kindBackoff:
		err = json.Unmarshal(payload, &m.Backoff)
	default:
		err = unexpected(kind)
	}
	return m, err
}

// expect reads one JSON frame of the given kind.
func expect(c *link.Conn, want byte, value any) error {
	kind, payload, err := c.Receive()
	if err != nil {
		return err
	}
	if kind != want {
		return unexpected(kind)
	}
	return json.Unmarshal(payload, value)
}

func unexpected(kind byte) error { return fmt.Errorf("unexpected frame of kind %d", kind) }

// sendReady lets the peer go on.
func sendReady(c *link.Conn) error { return c.Send(kindReady, jsonFrame{}) }

func expectReady(c *link.Conn) error { return expect(c, kindReady, new(any)) }

var errSuperseded = errors.New("the peer has started again since it opened this connection")
