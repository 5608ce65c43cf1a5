package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// Each request has a connection to itself:
//
//	backup  request
//	store            answer, chunks..., end
const (
	kindRequest = iota + 1
	kindAnswer
	kindChunk
	kindEnd
)

// request asks for the log, or for a base, or with neither only for the store's Standing.
type request struct {
	// From is the first entry wanted.
	From uint64
	Base bool
	// Salt offers to take a base in parts, and Held has the IDs of those that need not be sent.
	Salt, Held []byte `json:",omitempty"`
	// Days asks for the ended orders that the archive lacks, and Ends when some keys ended.
	Days *dayRequest `json:",omitempty"`
	Ends []string    `json:",omitempty"`
	// Shrink are orders that the archive holds. Only the leader takes them.
	Shrink []ledger.Archived `json:",omitempty"`
	// Progress is for the store to report, since it outlives a backup that dies.
	Progress progress
}

// progress is how far a shard's backup reaches.
type progress struct {
	Generation, Saved uint64
	// Trouble is why it does not reach further, if it knows.
	Trouble string
	// Broken means that the target has lost some of what was reported as saved.
	Broken bool
	// Stuck is why bases or pruning keep failing, if they do.
	Stuck string `json:",omitempty"`
	// ArchiveTrouble is why the archive's last pass failed, if it did.
	ArchiveTrouble string `json:",omitempty"`
}

// Standing is where a store stands.
type Standing struct {
	Cluster string
	Shard   int
	// Generation is zero until the store has passed its restart gate.
	Generation uint64
	Commit     uint64
	Leading    bool
	// Origin is where in a backup the shard was last restored from, or zero.
	Origin Point
}

type answer struct {
	Standing
	// Compacted means that the log starts after the request's From.
	Compacted bool
	// Base is the index of the state that follows. Sum is that of its entry, or zero if the store is of version 4 or no longer has it.
	Base, Sum uint64
	// InParts means that parts follow, and no tar file.
	InParts bool
	// Archives means that a dayOffer follows. Ends has one for each of the request's.
	Archives bool
	Ends     []ledger.End `json:",omitempty"`
	// Shrunk is how many of the request's have.
	Shrunk  int `json:",omitempty"`
	Problem string
}

func sendJSON(conn *link.Conn, kind byte, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return conn.Send(kind, link.Bytes(text))
}

func receiveJSON(conn *link.Conn, want byte, into any) error {
	kind, text, err := conn.Receive()
	if err != nil {
		return err
	}
	if kind != want {
		return fmt.Errorf("a frame of kind %d came where %d was due", kind, want)
	}
	return json.Unmarshal(text, into)
}

// chunks reads what follows an answer. A connection that closes before the end is an error.
type chunks struct {
	conn  *link.Conn
	rest  []byte
	ended bool
}

func (c *chunks) Read(into []byte) (int, error) {
	for len(c.rest) == 0 {
		if c.ended {
			return 0, io.EOF
		}
		kind, chunk, err := c.conn.Receive()
		if err != nil {
			return 0, errors.New("the store broke off: " + err.Error()) // Not wrapped, as its io.EOF is no end.
		}
		c.rest, c.ended = chunk, kind == kindEnd
	}
	n := copy(into, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}

// stores are one shard's.
type stores interface {
	names() []string
	// ask gives use a store's answer, and what follows it.
	ask(ctx context.Context, name string, r request, use func(answer, io.Reader) error) error
}

func (s *linkedStores) ask(ctx context.Context, name string, r request, use func(answer, io.Reader) error) error {
	conn, err := s.dial(ctx, name)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	var a answer
	switch err := errors.Join(sendJSON(conn, kindRequest, r), receiveJSON(conn, kindAnswer, &a)); {
	case err != nil:
		return err
	case a.Cluster != s.node.Cluster.ID || a.Shard != s.shard:
		return fmt.Errorf("it belongs to shard %d of cluster %q", a.Shard, a.Cluster)
	case a.Problem != "":
		return errors.New(a.Problem)
	}
	return use(a, &chunks{conn: conn})
}
