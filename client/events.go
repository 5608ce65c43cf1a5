package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"
)

// Where an event stream can start, besides an Event's Cursor.
const (
	FromNow    = ""
	FromOldest = "oldest"
)

// streamSilence is how long a stream may be silent. An executor sends a keep-alive every second.
const streamSilence = 3 * time.Second

// Cursor returns where the event stream stands now. Take it before submitting, and Events will
// miss nothing of what follows.
func (c *Client) Cursor(ctx context.Context) (string, error) {
	return c.CursorOf(ctx, "", FromNow)
}

// CursorOf returns where EventsOf would start, once an executor has opened that stream. It needs only the shards that the stream does.
func (c *Client) CursorOf(ctx context.Context, prefix, cursor string) (string, error) {
	s := subscription{call: call{Client: c}, prefix: prefix, cursor: cursor}
	err := s.run(ctx)
	return cmp.Or(cursor, s.cursor), err
}

// Events yields every change of state after cursor, at least once and in order per key, moving to
// another executor whenever one fails. The last item is an error: the context's, or a *Problem
// that no retry can cure, such as CodeCursorGone.
func (c *Client) Events(ctx context.Context, cursor string) iter.Seq2[*Event, error] {
	return c.EventsOf(ctx, "", cursor)
}

// EventsOf is Events for the keys that start with prefix.
func (c *Client) EventsOf(ctx context.Context, prefix, cursor string) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		s := subscription{call: call{Client: c}, prefix: prefix, cursor: cursor, yield: yield}
		if err := s.run(ctx); err != nil {
			yield(nil, err)
		}
	}
}

type subscription struct {
	call
	prefix, cursor string
	// yield is nil if only a cursor is wanted.
	yield   func(*Event, error) bool
	stopped bool
	// opened means that a stream has shown the URLs to be right.
	opened bool
}

func (s *subscription) run(ctx context.Context) error {
	var last *Try
	for !s.stopped {
		next, wait := s.pick(false)
		select {
		case <-ctx.Done():
			return gaveUp(ctx, last)
		case <-time.After(wait):
		}
		t := &Try{Executor: next.url, Method: http.MethodGet, Path: "/v1/events?cursor=" + url.QueryEscape(s.cursor), executor: next}
		if s.prefix != "" {
			t.Path += "&prefix=" + url.QueryEscape(s.prefix)
		}
		s.follow(ctx, t)
		// Kestrel never answers 404 here. A gateway does while it has no route to an executor.
		if unrouted := s.opened && t.Status == http.StatusNotFound; settles(t.Status) && !unrouted {
			return t.problem
		}
		if !s.stopped && ctx.Err() == nil {
			last = t
			s.failed(t)
		}
	}
	return nil
}

// follow reads one stream until it breaks. It sets the try's status only if it is refused.
func (s *subscription) follow(ctx context.Context, t *Try) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	silence := time.AfterFunc(streamSilence, hangUp)
	defer silence.Stop()
	response, err := s.open(ctx, t)
	t.Err = err
	if err != nil {
		return
	}
	defer response.Body.Close() //nolint:errcheck // The stream is over either way.
	if response.StatusCode >= http.StatusMultipleChoices {
		t.read(response)
		return
	}
	s.opened = true
	s.consume(response.Body, silence)
	t.Err = io.ErrUnexpectedEOF
}

func (s *subscription) consume(stream io.Reader, silence *time.Timer) {
	var id string
	var event *Event
	for lines := bufio.NewScanner(stream); !s.stopped && lines.Scan(); silence.Reset(streamSilence) {
		silence.Stop() // A slow consumer is not a silent executor.
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(": "))
		switch {
		case string(field) == "id":
			id = string(value)
		case string(field) == "data":
			if event = new(Event); json.Unmarshal(value, event) != nil {
				return
			}
		case len(lines.Bytes()) == 0:
			// The cursor moves only with a whole event, so one that is cut short comes again.
			s.cursor = cmp.Or(id, s.cursor)
			if s.yield == nil {
				s.stopped = s.cursor != ""
			} else if event != nil {
				s.call = call{Client: s.Client}
				s.stopped = !s.yield(event, nil)
			}
			id, event = "", nil
		}
	}
}
