package dst

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// updateFee is what the oracle takes. No number of members shares it evenly.
	updateFee = 1_000_003
	// agingMark ends bytes that the oracle takes in a simulation, and finds too old in a block.
	agingMark = "-aging"
	// lowMark ends bytes with which the oracle stores lowPrice.
	lowMark, lowPrice = "-low", -50
)

// takes plays the oracle's part in a call that has gone through otherwise.
func (m *market) takes(call order.Call, inBlock bool) bool {
	if call.To != updates[0].Call.To {
		return true
	}
	if bytes.HasSuffix(call.Data, []byte(lowMark)) {
		m.price = lowPrice
	}
	return !inBlock || !bytes.HasSuffix(call.Data, []byte(agingMark))
}

// updatesMade returns what a follower reads of them in a receipt's logs.
func (r *receipt) updatesMade() (made []wire.UpdateReceipt) {
	for _, s := range r.served {
		for _, record := range s.updates {
			made = append(made, wire.UpdateReceipt{Place: int(record.Index), Succeeded: record.Outcome == carried.Succeeded, GasUsed: record.GasUsed})
		}
	}
	return made
}

// auditSources requires each feed's bytes to travel once, and a member to need the update calls of its own feeds, with those bytes, and no other.
func (s *seat) auditSources() {
	spec, c := s.spec, s.carrier
	var needs uint64
	note := func(feed *order.Feed, data []byte) {
		tail := string(data[len(stem(data)):])
		require((feed != nil) == (tail != ""), "%s is carried with the bytes %q for the feed %v", spec.Key, tail, feed)
		if feed == nil {
			return
		}
		c.bytesOf[*feed] = cmp.Or(c.bytesOf[*feed], tail)
		require(c.bytesOf[*feed] == tail, "the carrier of %s has two answers of one feed", spec.Key)
		if feed.Source != updates[0].Feed.Source {
			return
		}
		isOwn := func(made carried.Call) bool {
			return callOf(&made).Equal(order.Call{To: updates[0].Call.To, Value: uint256.Int{updateFee}, Data: []byte("verify" + tail)})
		}
		require(count(c.Updates, isOwn) == 1, "the carrier of %s does not make its update call once", spec.Key)
		needs |= 1 << slices.IndexFunc(c.Updates, isOwn)
	}
	note(spec.Append, s.Call.Data)
	own, _ := s.Split(guard)
	sent := slices.Concat(own, s.Postconditions)
	for i, condition := range slices.Concat(carriedConditions(spec), spec.Postconditions) {
		note(condition.Probe.Append, sent[i].Data)
	}
	require(s.Needs == needs, "%s needs the updates %b, and is carried with %b", spec.Key, needs, s.Needs)
	if s.place == len(c.Members)-1 {
		require(bytes.Count(c.call.Data, []byte(fetchMark)) == len(c.bytesOf), "the carrier of %s does not hold each feed's bytes once", spec.Key)
	}
}

// auditUpdateFee requires a try to show its equal part of what was paid to each update that it needs, give or take the wei that is left over.
// It returns what the try shows.
func (s *seat) auditUpdateFee(shown *order.Inclusion) uint64 {
	var least, most uint64
	for _, place := range s.carrier.paidUpdates() {
		needsIt := func(m carried.Member) bool { return m.Needs>>place&1 == 1 }
		if payers := uint64(count(s.carrier.Members, needsIt)); needsIt(*s.Member) {
			least, most = least+updateFee/payers, most+(updateFee+payers-1)/payers
		}
	}
	fee := updateFeeOf(shown)
	require(least <= fee && fee <= most, "%s shows %d wei for updates, and owes from %d to %d", s.spec.Key, fee, least, most)
	return fee
}

func updateFeeOf(in *order.Inclusion) uint64 { return cmp.Or(in.UpdateFee, new(uint256.Int)).Uint64() }

// paidUpdates returns the places of those that succeeded in a final block.
func (c *carrierRecord) paidUpdates() (places []int) {
	if mined := c.receiptIn(c.chain.final); mined != nil {
		for _, made := range mined.updatesMade() {
			if made.Succeeded {
				places = append(places, made.Place)
			}
		}
	}
	return places
}

func fed(spec *order.Spec, source, id string) *order.Spec {
	spec.Append = &order.Feed{Source: source, ID: id}
	return spec
}

// fedStop returns one that fires at the price that lowMark stores.
func (w *world) fedStop(c *modelChain) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.Trigger = priceIs(order.Lte, lowPrice)
	spec.Trigger.Probe.Append = &order.Feed{Source: "prices", ID: "a"}
	return spec
}

func TestGuardedOrdersWithSources(t *testing.T) {
	throughGuard(t, "share each feed's bytes and its update", func(w *world, c *modelChain) {
		var specs []*order.Spec
		for _, id := range []string{"a", "b", "a", "b", "a"} {
			specs = append(specs, fed(w.newOrder(c, 0), "prices", id))
		}
		require(len(w.together(c, specs...).Updates) == 2, "it does not make one update for each feed")
		c.shunned = nil
		w.confirms(specs...)
	})
	throughGuard(t, "wait for a source at fault, while others go on", func(w *world, c *modelChain) {
		c.source.down, c.source.spoils = true, true
		verified, bare, other := fed(w.newOrder(c, 0), "prices", "a"), fed(w.newOrder(c, 0), "others", "a"), w.newOrder(c, 0)
		w.submit(verified, bare, other)
		w.confirms(other)
		w.run(bytesPatience - 5*time.Second)
		for spec, why := range map[*order.Spec]string{verified: "its update call refuses", bare: "names no update call"} {
			o := w.order(spec)
			require(o.State == order.Queued && strings.Contains(o.LastCheck.Failure.Detail, why), "%s is %s: %+v", spec.Key, o.State, o.LastCheck)
		}
		c.source.down = false
		w.confirms(verified, bare)
	})
	throughGuard(t, "go on beside a mistyped id", func(w *world, c *modelChain) {
		mistyped, sound := fed(w.newOrder(c, 0), "prices", unknownID), fed(w.newOrder(c, 0), "prices", "a")
		w.submit(mistyped, sound)
		w.confirms(sound)
		require(w.order(mistyped).State == order.Queued, "it does not wait")
	})
	throughGuard(t, "fail for a revert of their own", func(w *world, c *modelChain) {
		hopeless := fed(w.newOrder(c, 0), "prices", "a")
		hopeless.Call = w.call(broken, 0, anyPrice)
		w.submit(hopeless)
		w.fails(order.SimulationReverted, hopeless)
	})
	throughGuard(t, "pay for stale bytes with a try", func(w *world, c *modelChain) {
		c.source.mark = agingMark
		spec := fed(w.newOrder(c, 0), "prices", "a")
		spec.NoRearm = true
		w.submit(spec)
		w.awaitAttempts(spec, 1)
		w.awaitOutcome(c, spec, carried.UpdateFailed)
		c.source.mark = ""
		w.runsWithin(2*time.Second, c, spec)
	}, farFromFinal)
	throughGuard(t, "fire by what their update stores, which a plain twin does not see", func(w *world, c *modelChain) {
		member, twin := w.fedStop(c), unguarded(w.fedStop(c))
		w.submit(member, twin)
		w.run(3 * time.Second)
		require(w.order(member).State == order.Waiting, "it has fired early")
		c.shunned, c.source.mark = everything, lowMark
		w.awaitAttempts(member, 1)
		w.run(3 * time.Second)
		fired := func(o *order.Order) bool { return o.State != order.Waiting }
		require(!slices.ContainsFunc(w.checker.record(twin.Key).versions, fired), "the twin has fired on a price that is not stored")
		c.shunned = nil
		w.confirms(member, twin)
	})
}
