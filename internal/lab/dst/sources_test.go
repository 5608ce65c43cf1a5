package dst

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// fetchMark begins the bytes of every fetch. The contract ignores them, and no two are equal.
const fetchMark = "+fetch"

// unknownID is one that no source has.
const unknownID = "mistyped"

// source is where a chain's orders get the bytes that they append.
type source struct {
	down    bool
	fetches int
	// downFor, if set, is an executor whose own adapter is dead.
	downFor *host
	// gone, if set, names a source that is down for all.
	gone string
	// delay is added to each fetch.
	delay time.Duration
}

var sourceFault = fault{"source is down or slow", 3, onChain(func(w *world, c *modelChain) {
	if w.chance(0.6) {
		change(w, &c.source.down, true, false)
	} else {
		change(w, &c.source.delay, w.upTo(w.tuning.MaxCheckAge/2), 0)
	}
})}

// sometimesAppend gives feeds to an order's call and conditions.
func (w *world) sometimesAppend(spec *order.Spec) {
	if !w.chance(0.2) {
		return
	}
	feed := func() *order.Feed {
		return pick(w, &order.Feed{Source: "prices", ID: "a"}, &order.Feed{Source: "prices", ID: "b"}, nil)
	}
	spec.Append = feed()
	for i := range spec.Preconditions {
		spec.Preconditions[i].Probe.Append = feed()
	}
	if spec.Trigger != nil {
		spec.Trigger.Probe.Append = feed()
	}
}

// fetch completes queries as package sources does.
func (s *source) fetch(w *world, asker *host, queries []chain.Query) (whole []chain.Query, merge func([]chain.Answer) []chain.Answer) {
	fetched := map[order.Feed]chain.Fetched{}
	for _, feed := range chain.Feeds(queries) {
		s.fetches++
		if fetched[feed] = (chain.Fetched{Data: fmt.Append(nil, fetchMark, s.fetches)}); (s.down || asker == s.downFor || feed.Source == s.gone || feed.ID == unknownID) && !w.healed {
			fetched[feed] = chain.Fetched{Err: errors.New("it is down")}
			w.counts["failed fetches"]++
		}
	}
	return chain.Complete(queries, fetched)
}

// afterFetch calls read once a lane has fetched what its queries append. If nothing is left to ask a node, it answers the lane itself.
func (h *heldLane) afterFetch(id uint64, queries []chain.Query, read func(whole []chain.Query, answer func([]chain.Answer))) {
	whole, merge := h.chain.source.fetch(h.w, h.executor.host, queries)
	answer := func(answers []chain.Answer) {
		h.step(func(now time.Duration) { h.core.Answered(id, merge(answers), now) })
	}
	switch {
	case chain.Feeds(queries) == nil:
		read(queries, answer)
	case whole == nil:
		h.after(h.chain.source.delay+h.w.upTo(20*time.Millisecond), func() { answer(nil) })
	default:
		h.after(h.chain.source.delay+h.w.upTo(20*time.Millisecond), func() { read(whole, answer) })
	}
}

// stem returns a call's data as its client wrote it.
func stem(data []byte) string {
	own, _, _ := bytes.Cut(data, []byte(fetchMark))
	return string(own)
}

// makes reports whether a call is an order's, with whatever was fetched for it.
func makes(spec *order.Spec, call order.Call) bool {
	own := order.Call{To: call.To, Value: call.Value, Data: []byte(stem(call.Data))}
	return own.Equal(spec.Call) && (spec.Append != nil) == (len(own.Data) < len(call.Data))
}

func sameCall(a, b *order.Spec) bool {
	return a.Call.Equal(b.Call) && (a.Append == nil) == (b.Append == nil)
}
