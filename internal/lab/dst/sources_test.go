package dst

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// fetchMark begins the bytes of every fetch. The contract ignores them, and no two are equal.
const fetchMark = "+fetch"

// spoiltMark follows it in bytes that every contract refuses.
const spoiltMark = "-spoilt"

// frozenMark follows it in bytes that only a read of the price takes.
const frozenMark = "-frozen"

// updates verify the source's bytes.
var updates = []policy.Update{{Feed: order.Feed{Source: "prices"}, Call: order.Call{To: common.Address{0x0a}, Value: uint256.Int{updateFee}, Data: []byte("verify")}}}

// unknownID is one that no source has.
const unknownID = "mistyped"

// source is where a chain's orders get the bytes that they append.
type source struct {
	down    bool
	fetches int
	// spoils means that while it is down it gives spoilt bytes, and not an error.
	spoils bool
	// spoiltAt is since when it has given no good ones, or zero.
	spoiltAt time.Duration
	// ages means that while it is slow, its bytes are too old for the oracle by the time that they are mined.
	ages bool
	// downFor, if set, is an executor whose own adapter is dead.
	downFor *host
	// frozenFor are the executors whose own adapters give bytes that are too old for the oracle, though a view takes them.
	frozenFor []*host
	// onlyID, if set, is the one feed that this adapter lacks.
	onlyID string
	// gone, if set, names a source that is down for all.
	gone string
	// delay is added to each fetch.
	delay time.Duration
	// steady means that it gives the same bytes each time.
	steady bool
	// mark ends the bytes that it gives while it is up.
	mark string
	// tooOld, if set, ends bytes that every check now refuses.
	tooOld string
}

var sourceFault = fault{"source is down or slow", 3, onChain(func(w *world, c *modelChain) {
	if w.chance(0.6) {
		c.source.spoils = c.source.fetches%2 == 1
		change(w, &c.source.down, true, false)
	} else {
		c.source.ages = c.source.fetches%2 == 1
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
	mark := s.mark
	if s.ages && s.delay > 0 && !w.healed {
		mark = agingMark
	}
	if slices.Contains(s.frozenFor, asker) && !w.healed {
		mark = frozenMark
	}
	for _, feed := range chain.Feeds(queries) {
		if !s.steady {
			s.fetches++
		}
		if fetched[feed] = (chain.Fetched{Data: fmt.Append(nil, fetchMark, s.fetches, mark)}); (s.down || asker == s.downFor && (s.onlyID == "" || feed.ID == s.onlyID) || feed.Source == s.gone || feed.ID == unknownID) && !w.healed {
			fetched[feed] = chain.Fetched{Err: errors.New("it is down")}
			w.counts["failed fetches"]++
			if s.down && s.spoils {
				s.spoiltAt = cmp.Or(s.spoiltAt, w.now)
				fetched[feed] = chain.Fetched{Data: fmt.Append(nil, fetchMark, s.fetches, spoiltMark)}
			}
		} else {
			s.spoiltAt = 0
		}
	}
	whole, complete := chain.Complete(queries, fetched)
	return whole, func(answers []chain.Answer) []chain.Answer {
		for i, q := range whole {
			refused := slices.IndexFunc(q.Supplies, func(supply order.Supply) bool { return s.isRefused(supply.Data) })
			if a := &answers[i]; a.Status != chain.Unknown && refused >= 0 {
				*a = chain.Answer{Status: chain.Reverted, Detail: chain.UpdateRefuses(q.Supplies[refused].Feed, "price not signed"), Agreed: a.Agreed, UpdateFailed: true}
			} else if a.Status == chain.Answered && !q.Carrier && s.isRefused(q.Call.Data) {
				*a = chain.Answer{Status: chain.Reverted, Detail: "price not signed", Agreed: a.Agreed}
			}
		}
		return complete(answers)
	}
}

func (s *source) isRefused(data []byte) bool {
	return bytes.HasSuffix(data, []byte(frozenMark)) && data[0] != readPrice || bytes.HasSuffix(data, []byte(spoiltMark)) || s.tooOld != "" && bytes.HasSuffix(data, []byte(s.tooOld))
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

// Bugs 38 and 247. Only one of the two sources has an update call.
func TestEverNewBytesThatTheContractRefusesEndNoOrderWhoseUpdateCallRefusesThem(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.down, c.source.spoils = true, true
		verified, bare := w.newOrder(c, 0), w.newOrder(c, 0)
		verified.Append, bare.Append = &order.Feed{Source: "prices", ID: "a"}, &order.Feed{Source: "others", ID: "a"}
		w.submit(verified, bare)
		w.run(bytesPatience - time.Second)
		require(w.order(bare).State == order.Queued, "with no update call it is %s at once", w.order(bare).State)
		w.run(bytesPatience + time.Second)
		require(w.order(verified).State == order.Queued && w.order(bare).State == order.Failed, "they are %s and %s", w.order(verified).State, w.order(bare).State)
		c.source.down = false
		require(w.until(30*time.Second, func() bool { return w.order(verified).HasSlot() }), "it is not signed")
	})
}
