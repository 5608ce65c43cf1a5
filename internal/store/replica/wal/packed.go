package wal

import (
	"errors"
	"hash/crc32"

	"github.com/klauspost/compress/s2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// Packed is a consensus.Run as it is kept and sent. Numbers are little-endian.
//
//	checksum of all that follows:4 length of the body:4 last index:8 body
//
// The body is one of Raft's appends, compressed with S2.
type Packed []byte

const (
	packedHeaderSize = 16
	// runBytes bounds the data of a run, and so how long reading it holds up a write. A larger entry is a run by itself.
	runBytes = 256 << 10
)

var errBadRun = errors.New("a run of entries fails its checksum")

func (p Packed) last() uint64 { return order.Uint64(p[8:]) }

func (p Packed) check() error {
	if len(p) < packedHeaderSize || crc32.Checksum(p[4:], castagnoli) != order.Uint32(p) {
		return errBadRun
	}
	return nil
}

// Unpack returns the run, which shares no memory with p.
func (p Packed) Unpack() (run consensus.Run, err error) {
	if err := p.check(); err != nil {
		return run, err
	}
	body, err := s2.Decode(nil, p[packedHeaderSize:])
	if err != nil {
		return run, err
	}
	var m pb.Message
	err = proto.Unmarshal(body, &m)
	return consensus.Run{After: consensus.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}, Entries: m.GetEntries()}, err
}

// pack returns a run that starts above after, and ends at upTo at the latest. That must be committed.
func (l *Log) pack(after, upTo uint64) (Packed, error) {
	run, err := l.run(after, upTo)
	if err != nil {
		return nil, err
	}
	body, err := proto.Marshal(&pb.Message{Index: new(after), LogTerm: new(run.After.Term), Entries: run.Entries})
	p := append(make(Packed, packedHeaderSize), s2.Encode(nil, body)...)
	order.PutUint32(p[4:], uint32(len(p)-packedHeaderSize))
	order.PutUint64(p[8:], run.End().Index)
	order.PutUint32(p, crc32.Checksum(p[4:], castagnoli))
	return p, err
}

func (l *Log) run(after, upTo uint64) (run consensus.Run, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if run.After = l.state.Base; after < run.After.Index {
		return run, consensus.ErrCompacted
	} else if after > run.After.Index {
		run.After = consensus.Position{Term: l.places[after-l.first].term, Index: after}
	}
	run.Entries, err = l.entries(after+1, upTo+1, runBytes)
	return run, err
}
