package replica

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// The kinds of frame between store nodes. Raft's messages are a header and protobuf, chunks and notes are bytes, and the
// rest is JSON.
const (
	kindHello byte = iota + 1
	kindReady
	kindRaft
	kindMessage
	kindSnapshot
	kindFile
	kindChunk
	kindChecksum
	kindNote
	kindOpened
	// The rest go only to a peer whose hello has an Offer.
	kindAdvice
	kindWish
	kindVoucher
)

type raftFrame consensus.Message

// headerWords is the length of a consensus.Header on the wire, in words of 8 bytes.
const headerWords = 13

func (f raftFrame) MarshalMsg(buf []byte) ([]byte, error) {
	buf = binary.LittleEndian.AppendUint64(buf, f.Generation)
	for _, i := range [...]consensus.Incarnation{f.Sender, f.Receiver} {
		for _, word := range [...]uint64{i.ID, i.Number, i.Boot, uint64(i.Standing), i.Floor.Term, i.Floor.Index} {
			buf = binary.LittleEndian.AppendUint64(buf, word)
		}
	}
	return proto.MarshalOptions{}.MarshalAppend(buf, f.Raft)
}

func decodeRaft(payload []byte) (m consensus.Message, err error) {
	if len(payload) < 8*headerWords {
		return m, io.ErrUnexpectedEOF
	}
	word := func() uint64 {
		w := binary.LittleEndian.Uint64(payload)
		payload = payload[8:]
		return w
	}
	m.Generation, m.Raft = word(), new(pb.Message)
	for _, i := range [...]*consensus.Incarnation{&m.Sender, &m.Receiver} {
		i.ID, i.Number, i.Boot, i.Standing, i.Floor.Term, i.Floor.Index = word(), word(), word(), consensus.Standing(word()), word(), word()
	}
	return m, proto.Unmarshal(payload, m.Raft)
}

type jsonFrame struct{ value any }

func (f jsonFrame) MarshalMsg(buf []byte) ([]byte, error) {
	text, err := json.Marshal(f.value)
	return append(buf, text...), err
}

func encodeMessage(m consensus.Message) (kind byte, payload link.Payload) {
	if m.Raft != nil {
		return kindRaft, raftFrame(m)
	}
	return kindMessage, jsonFrame{m}
}

func decodeMessage(kind byte, payload []byte) (m consensus.Message, err error) {
	switch kind {
	case kindRaft:
		return decodeRaft(payload)
	case kindMessage:
		err = json.Unmarshal(payload, &m)
		return m, err
	}
	return m, unexpected(kind)
}

// expect reads one JSON frame of the given kind.
func expect(c *link.Conn, want byte, value any) error {
	kind, payload, err := c.Receive()
	if err != nil {
		return err
	}
	return decodeJSON(kind, payload, want, value)
}

func decodeJSON(kind byte, payload []byte, want byte, value any) error {
	if kind != want {
		return unexpected(kind)
	}
	return json.Unmarshal(payload, value)
}

func unexpected(kind byte) error { return fmt.Errorf("unexpected frame of kind %d", kind) }

// sendReady lets the peer go on.
func sendReady(c *link.Conn) error { return c.Send(kindReady, jsonFrame{}) }

func expectReady(c *link.Conn) error { return expect(c, kindReady, new(any)) }
