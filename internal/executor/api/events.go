package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	keepAlive = time.Second
	// maxOutage is how long a stream outlives its executor's contact with a shard. It then ends, so
	// that the client can try an executor that is not cut off.
	maxOutage  = 3 * time.Second
	retryPause = 50 * time.Millisecond
)

// cursor holds the number of the last event seen from each shard.
type cursor []uint64

// encode ends with a checksum that covers the cluster's ID, so that a cursor that was mangled, or
// is another cluster's, cannot silently skip events.
func (c cursor) encode(cluster string) string {
	var b []byte
	for _, position := range c {
		b = binary.AppendUvarint(b, position)
	}
	sum := crc32.Update(crc32.ChecksumIEEE([]byte(cluster)), crc32.IEEETable, b)
	return hex.EncodeToString(binary.BigEndian.AppendUint32(b, sum))
}

func parseCursor(text, cluster string, shards int) (cursor, bool) {
	switch text {
	case client.FromNow:
		return slices.Repeat(cursor{wire.Latest}, shards), true
	case client.FromOldest:
		return slices.Repeat(cursor{wire.Oldest}, shards), true
	}
	b, _ := hex.DecodeString(text) // Whatever is wrong with it shows when it is encoded again.
	c := make(cursor, shards)
	for i := range c {
		position, n := binary.Uvarint(b)
		c[i], b = position, b[max(n, 0):]
	}
	return c, c.encode(cluster) == text
}

// eventPage is a run of one shard's events. One with none gives the place of a shard that was silent at first.
type eventPage struct {
	shard int
	*wire.Reply
}

func (s *server) events(x *exchange) *client.Problem {
	// A browser reconnects to its first URL, with the newer cursor in this header.
	text := cmp.Or(x.request.Header.Get("Last-Event-ID"), x.query.Get("cursor"))
	at, valid := parseCursor(text, s.Node.Cluster.ID, len(s.Store.Shards))
	if !valid {
		return fieldProblem(client.CodeInvalidField, "cursor", "must be a cursor from this cluster, or %q", client.FromOldest)
	}
	prefix, refusal := x.prefix(x.query.Get("prefix"))
	if refusal != nil {
		return refusal
	}
	var followers sync.WaitGroup
	defer followers.Wait()
	ctx, done := s.whileServing(x)
	defer done()

	wanted := s.shardsWith(prefix)
	if text != client.FromNow && slices.ContainsFunc(wanted, func(shard *storeclient.Shard) bool { return at[shard.Number] == wire.Latest }) {
		return problem(client.CodeCursorGone, "this cursor is from a stream of one tag, and has no place in a shard that was down then")
	}
	if refusal := s.fixPositions(ctx, at, wanted); refusal != nil {
		return refusal
	}
	pages := make(chan eventPage)
	for _, shard := range s.Store.Shards {
		after := at[shard.Number]
		followers.Go(func() {
			if !slices.Contains(wanted, shard) {
				follow(ctx, shard, after, math.MaxInt64, pages)
				return
			}
			defer done()
			follow(ctx, shard, after, maxOutage, pages)
		})
	}
	x.writer.Header().Set("X-Accel-Buffering", "no")
	x.begin(http.StatusOK, streamType)
	s.stream(ctx, x, at, prefix, pages)
	return nil
}

// fixPositions runs before a reply starts, so that whatever the client does next is in the stream. A silent shard keeps its
// position, and hides no other's events. That fails only if it is wanted from now, or no wanted shard answers.
// A shard that is not wanted is followed only so that the cursor serves a wider prefix too, and its losses end nothing.
func (s *server) fixPositions(ctx context.Context, at cursor, wanted []*storeclient.Shard) *client.Problem {
	needed := func(shard *storeclient.Shard) bool {
		return slices.Contains(wanted, shard) && (len(wanted) == 1 || at[shard.Number] == wire.Latest)
	}
	briefly, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	refusals := onEach(s.Store.Shards, func(shard *storeclient.Shard) *client.Problem {
		within := briefly
		if needed(shard) {
			within = ctx
		}
		reply, refusal := read(within, shard, wire.Request{Events: &wire.Events{After: at[shard.Number], Limit: 1}})
		if refusal == nil {
			at[shard.Number] = reply.Cursor - uint64(len(reply.Events))
		}
		return refusal
	})
	for _, shard := range wanted {
		if refusal := refusals[shard.Number]; refusal != nil && (needed(shard) || !mustWait(refusal.Status)) {
			return refusal
		}
	}
	if slices.ContainsFunc(wanted, func(shard *storeclient.Shard) bool { return refusals[shard.Number] == nil }) {
		return nil
	}
	return refusals[wanted[0].Number]
}

// follow sends a shard's events to pages until they cannot be had. Their numbers are replicated,
// so a new leader goes on where the old one stopped.
func follow(ctx context.Context, shard *storeclient.Shard, after uint64, patience time.Duration, pages chan<- eventPage) {
	for heard := time.Now(); ctx.Err() == nil && time.Since(heard) < patience; {
		reply, _, refusal := ask(ctx, shard, keepAlive, wire.Request{Events: &wire.Events{After: after, Limit: maxPage, Timeout: keepAlive}})
		switch {
		case refusal != nil && !mustWait(refusal.Status):
			return
		case refusal != nil:
			time.Sleep(retryPause)
			continue
		case len(reply.Events) > 0, after == wire.Latest:
			after = reply.Cursor
			select {
			case pages <- eventPage{shard.Number, reply}:
			case <-ctx.Done():
			}
		}
		heard = time.Now()
	}
}

func (s *server) stream(ctx context.Context, x *exchange, at cursor, prefix string, pages <-chan eventPage) {
	cluster := s.Node.Cluster.ID
	ticks := time.NewTicker(keepAlive)
	defer ticks.Stop()
	// An ID without data is no event, but lets a client that is cut off at once resume from here.
	b, skipped := []byte("id: "+at.encode(cluster)+"\n\n"), false
	for x.lapsed() == nil { // A revoked token ends its streams.
		x.extendDeadline()
		x.write(b)
		if http.NewResponseController(x.writer).Flush() != nil {
			return
		}
		b = b[:0]
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
			if skipped { // Or a client whose own orders are quiet would be left with a cursor that grows too old.
				b, skipped = append(b, "id: "+at.encode(cluster)+"\n\n"...), false
			}
			b = append(b, ": keep-alive\n\n"...)
		case page := <-pages:
			if len(page.Events) == 0 {
				at[page.shard], skipped = page.Cursor, true
			}
			for i := range page.Events {
				at[page.shard] = page.Cursor - uint64(len(page.Events)-1-i)
				if skipped = !strings.HasPrefix(page.Events[i].Key, prefix); skipped {
					continue
				}
				id := at.encode(cluster)
				b = append(append(append(b, "id: "...), id...), "\ndata: "...)
				b = append(appendEvent(b, &page.Events[i], id), "\n\n"...)
			}
		}
	}
}
