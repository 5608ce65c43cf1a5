package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// eventLog is a script in which each shard has the events from 3 to last, numbered by their revisions.
type eventLog struct {
	last atomic.Uint64
	// hangUpEvery drops the connection instead of answering that often.
	hangUpEvery uint64
	asked       atomic.Uint64
}

func (l *eventLog) answer(shard int, request *wire.Request) *wire.Reply {
	const deleted = 2
	if l.hangUpEvery != 0 && l.asked.Add(1)%l.hangUpEvery == 0 {
		return nil
	}
	last, reply := l.last.Load(), &wire.Reply{Cursor: request.Events.After}
	switch {
	case reply.Cursor == wire.Latest:
		reply.Cursor = last
	case reply.Cursor == wire.Oldest:
		reply.Cursor = deleted
	case reply.Cursor < deleted:
		return &wire.Reply{Problem: wire.Gone}
	}
	for reply.Cursor < last && len(reply.Events) < min(request.Events.Limit, 7) {
		reply.Cursor++
		reply.Events = append(reply.Events, order.Event{Key: fmt.Sprint(shard), State: order.Failed, Reason: order.Expired, Revision: reply.Cursor, At: 1})
	}
	if len(reply.Events) == 0 {
		time.Sleep(request.Events.Timeout / 100)
	}
	return reply
}

func TestEventsMissNothingAcrossFailoversAndResumes(t *testing.T) {
	r := newRig(t, 2)
	log := &eventLog{hangUpEvery: 11}
	log.last.Store(100)
	r.play(log.answer)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	seen, from := map[string]uint64{"0": 2, "1": 2}, client.FromOldest
	for count := 0; count < 2*98; {
		for event, err := range r.client().Events(ctx, from) {
			if must.Get(event, err).Revision != seen[event.Key]+1 {
				t.Fatalf("got %+v after %v", event, seen)
			}
			seen[event.Key], from = event.Revision, event.Cursor
			if count++; count%20 == 0 || count == 2*98 {
				break
			}
		}
	}
}

// openStream returns a stream whose opening block has been read.
func (r *rig) openStream(query, lastID string) (id string, lines *bufio.Reader) {
	request := r.request("GET /v1/events"+query, "")
	request.Header.Set("Last-Event-ID", lastID)
	response, err := r.http.Do(request)
	must.Get(0, err)
	r.t.Cleanup(func() { _ = response.Body.Close() })
	lines = bufio.NewReader(response.Body)
	return nextLine(lines, "id: "), lines
}

func nextLine(lines *bufio.Reader, prefix string) string {
	for {
		if rest, ok := strings.CutPrefix(must.Get(lines.ReadString('\n')), prefix); ok {
			return strings.TrimSpace(rest)
		}
	}
}

func TestEventCursors(t *testing.T) {
	r := newRig(t, 1)
	log := &eventLog{}
	log.last.Store(10)
	r.play(log.answer)
	opening, fromNow := r.openStream("", "")
	nextLine(fromNow, ": keep-alive")
	log.last.Store(11)
	_, resumed := r.openStream("?cursor=oldest", opening)
	for _, stream := range []*bufio.Reader{fromNow, resumed} {
		data := []byte(nextLine(stream, "data: "))
		conformsTo(t, "Event", data)
		if event := as[client.Event](t, reply{body: data}); event.Revision != 11 || event.Reason != "expired" {
			t.Errorf("got %s", data)
		}
	}
	r.expect("GET /v1/events?cursor="+cursor{1}.encode("test"), "", 410, client.CodeCursorGone)
	for _, bad := range []string{"7", opening[1:], cursor{5}.encode("another cluster"), cursor{5, 5}.encode("test")} {
		r.expect("GET /v1/events?cursor="+bad, "", 400, client.CodeInvalidField)
	}
}

func TestStreamEndsWhenItCannotGoOn(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"token revoked":  func(r *rig) { must.Get(0, tokens.Remove(r.deps.Node.TokensFile, "admin-token")) },
		"store cut off":  func(r *rig) { r.stopShard[0]() },
		"events deleted": func(r *rig) { r.always(wire.Reply{Problem: wire.Gone}) },
		"shutdown":       func(r *rig) { r.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 2)
			log := &eventLog{}
			log.last.Store(2)
			r.play(log.answer)
			r.http.Timeout = patience
			_, lines := r.openStream("", "")
			end(r)
			if _, err := io.Copy(io.Discard, lines); err != nil {
				t.Error(err)
			}
		})
	}
}

// Bug 1010.
func TestATagsStreamOutlastsTheLossOfAnotherShardsEvents(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	log := &eventLog{}
	log.last.Store(6)
	tag := "{a}"
	own := r.deps.Store.Owner(tag).Number
	var lost atomic.Bool
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard != own && lost.Load() {
			return &wire.Reply{Problem: wire.Gone}
		}
		reply := log.answer(shard, request)
		for i := range reply.Events {
			reply.Events[i].Key = map[bool]string{true: tag}[shard == own]
		}
		return reply
	})
	_, open := r.openStream("?prefix="+url.QueryEscape(tag), "")
	lost.Store(true)
	nextLine(open, ": keep-alive")
	from := cursor{6, 6}.encode("test")
	_, resumed := r.openStream("?prefix="+url.QueryEscape(tag), from)
	log.last.Store(7)
	for _, stream := range []*bufio.Reader{open, resumed} {
		if event := as[client.Event](t, reply{body: []byte(nextLine(stream, "data: "))}); event.Revision != 7 {
			t.Errorf("got %+v", event)
		}
	}
	r.expect("GET /v1/events?cursor="+from, "", 410, client.CodeCursorGone)
}

// Bug 1014.
func TestATagsCursorGetsAPlaceInAShardThatComesBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	log := &eventLog{}
	log.last.Store(6)
	tag := "{a}"
	own := r.deps.Store.Owner(tag).Number
	var back atomic.Bool
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		if shard != own && !back.Load() {
			return nil
		}
		return log.answer(shard, request)
	})
	first, lines := r.openStream("?prefix="+url.QueryEscape(tag), "")
	r.expect("GET /v1/events?cursor="+first, "", 410, client.CodeCursorGone)
	for range maxOutage/keepAlive + 1 {
		nextLine(lines, ": keep-alive")
	}
	back.Store(true)
	if id := nextLine(lines, "id: "); id != (cursor{6, 6}).encode("test") {
		t.Errorf("the cursor is %s", id)
	}
}

func TestAShardThatIsDownHidesOnlyItsOwnEvents(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	log := &eventLog{}
	log.last.Store(6)
	r.play(log.answer)
	r.stopShard[1]()
	tagOf := map[int]string{}
	for i := range 20 {
		tag := fmt.Sprintf("{%d}", i)
		tagOf[r.deps.Store.Owner(tag).Number] = url.QueryEscape(tag)
	}

	_, resumed := r.openStream("", cursor{5, 4}.encode("test"))
	if id := nextLine(resumed, "id: "); id != (cursor{6, 4}).encode("test") {
		t.Errorf("the cursor %s does not keep the silent shard's place", id)
	}
	r.openStream("?prefix="+tagOf[0], "")
	// No place in the silent shard can be called now, and a stream of it alone has nothing to show.
	r.expect("GET /v1/events", "", 503, client.CodeUnavailable)
	r.expect("GET /v1/events?cursor=oldest&prefix="+tagOf[1], "", 503, client.CodeUnavailable)
}
