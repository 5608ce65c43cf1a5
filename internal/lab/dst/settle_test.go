package dst

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// recoveryLimit is the promise: this long after the last fault, every gap is filled and every order has ended.
const recoveryLimit = 60 * time.Second

// heal ends every fault. Only a minority of the stores' clocks stays wrong.
func (w *world) heal() {
	w.logf("everything heals")
	w.rates, w.healed, w.healedAt = calmRates, true, w.now
	clear(w.ambushes)
	for _, c := range w.chains {
		if c.finalReorged() { // A confirmed order's call is sent again as it was, since it can have no bump.
			c.tipFloor = 0
		}
		c.calm()
	}
	w.mendNetwork()
	w.mendClocks()
	w.allowTrades()
	for _, s := range w.stores {
		s.stalledUntil, s.full = 0, false
	}
	for _, e := range w.executors {
		if e.running.leaving {
			e.kill()
		}
	}
	w.startAll()
	for _, h := range w.hosts {
		h.process.resume()
	}
}

func TestHealingEndsANodesLag(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		n := c.nodes[0]
		n.lag = time.Minute
		w.run(time.Second)
		w.heal()
		for range 70 {
			w.run(time.Second)
			require(n.head.Number+1 >= c.head.Number, "the node has block %d of %d", n.head.Number, c.head.Number)
		}
	})
}

func (w *world) settle() {
	inEveryShard((*world).heal)(w)
	w.recover(w.reopenedDelay())
}

// drainTime is how much longer than recoveryLimit the open orders may take on full chains. They are sure of a
// quarter of a block's target, and each that takes turns with others may have to wait for a final block.
// The limit on gaps is never lengthened.
func (w *world) drainTime() (most time.Duration) {
	var records []*record
	for _, shard := range w.shards {
		records = append(records, shard.checker.records...)
	}
	for _, c := range w.chains {
		if most += c.slowFinality(); c.crowd == nil {
			continue
		}
		// A lifted fee falls by an eighth a block at best, and a recovery waits for finality twice.
		blocks := 3*float64(c.finality) + 2*feeDenominator*math.Log(c.head.lift)
		for _, r := range records {
			if slices.ContainsFunc(r.sent, func(spec *order.Spec) bool { return spec.ChainID == c.ID }) && (r.order() == nil || !r.order().Ended()) {
				blocks += max(float64(8*tradeGas)/float64(c.capacity), 2/float64(w.inFlight))
				if spec := r.sent[len(r.sent)-1]; spec.Exclusive || spec.OCO != "" || spec.Rearm > 0 || spec.After != "" {
					blocks += float64(c.finality + 2)
				}
			}
		}
		most += time.Duration(blocks) * c.BlockTime
	}
	return most
}

// recover requires every order to end in time, and audits the result. A run that is late goes on for a while, so that
// it is audited too, and so that its failure says whether it was only slow.
func (w *world) recover(grace time.Duration) {
	healed, healedAt, usual := w.now, w.wall(), recoveryLimit+grace+w.drainTime()
	limit := usual
	const overtime, mostTrapped, step = 5 * time.Minute, 15 * time.Minute, 250 * time.Millisecond
	late, trapped, ownTimes := "", time.Duration(0), ownTimes{}
	for slices.ContainsFunc(w.shards, func(shard *world) bool { return !shard.recovered() }) {
		if w.now-healed >= limit+trapped && late == "" {
			late = w.describe()
		}
		most := limit + min(trapped, mostTrapped) + overtime
		require(w.now-healed < most, "stuck: no recovery within %s of healing:%s", most, lazy(w.describe))
		inEveryShard((*world).operate)(w)
		w.run(step)
		limit = usual + w.timeToEndFences(healedAt)
		if key, longest := ownTimes.advance(w, step); longest > limit && late == "" {
			late = " " + key + ", which no trap holds up," + w.describe()
		}
		if w.isTrapped() {
			trapped += step
			w.showThatRelaysWork()
		}
	}
	w.recovery = w.now - healed
	rollbacks := 0
	for _, shard := range w.shards {
		k := shard.checker
		k.auditEffects()
		k.auditCarriages()
		k.auditEvents()
		k.auditReplicas()
		rollbacks += k.rollbacks
	}
	require(late == "", "slow: the recovery took %s, after %d rollbacks, and its limit is %s. It then stood at:%s", w.recovery, rollbacks, limit, late)
	if w.recovery >= limit+step {
		w.isLate(lateBehindATrap, "slow: the recovery took %s behind calls that a relay drops, and its limit is %s", w.recovery, limit)
	}
}

type lazy func() string

func (l lazy) String() string { return l() }

// operate does what people would: it resumes what is halted or held, and cancels the orders that
// rightly rest on. A trigger that is true must fire by itself.
func (w *world) operate() {
	for _, c := range w.chains {
		lanes := slices.DeleteFunc(slices.Clone(w.lanes), func(id order.LaneID) bool { return id.ChainID != c.ID })
		for _, id := range append(lanes, order.LaneID{ChainID: c.ID}) {
			if lane := w.checker.lane(id); lane.Halt != "" && !w.haltsAreFalse() || max(lane.mode, lane.Mode) != order.Active || lane.Ceilings != (order.Ceilings{}) {
				w.configure(wire.Configure{Lane: id, Mode: order.Active, CallCeiling: new(uint64), NoopCeiling: new(uint64), Version: new(lane.SettingsVersion)})
			}
		}
	}
	w.acceptUsedKeys()
	for _, id := range w.lanes {
		// A reorg has undone an outside transaction, and no slot has its nonce. Its sender sends another.
		c, key := w.chain(id.ChainID), keyOf(id.Signer)
		if nonce := c.head.nonces[key]; c.meddled && (c.finalReorged() || nonce < w.checker.lane(id).First) &&
			nonce < w.checker.lane(id).Next && w.checker.slots[order.Slot{Lane: id, Nonce: nonce}] == nil {
			c.meddle(key, order.Call{})
		}
	}
	for _, r := range w.checker.records {
		if o := r.order(); o != nil && !o.Ended() && !o.IsCarrier() && !order.IsRunKey(r.key) && w.restsOn(o) {
			w.cancel(r.key)
		}
	}
}

// restsOn reports whether an open order may wait for ever: for its trigger, for a key that was never saved, for a policy that
// allows it, or for a price that its max_fee covers. A signed one may only if no other waits behind it.
func (w *world) restsOn(o *order.Order) bool {
	if o.Spec.ChainID == 0 || o.HasSlot() && o.Nonce+1 < w.checker.lane(o.Slot().Lane).Next {
		return false
	}
	c := w.chain(o.Spec.ChainID)
	untriggered := o.Spec.Trigger != nil && !c.head.market.permits(c.asChecked(o.Spec))
	// It leaves room for a margin on the gas, and for a tip that outbids the crowd.
	price := max(o.Spec.GasLimit, 2*tradeGas) * (2*c.head.BaseFee + 16*max(c.tipFloor, usualTip))
	orphan := o.Spec.After != "" && w.checker.record(o.Spec.After).order() == nil
	return !o.HasSlot() && (orphan || untriggered || isForbidden(o.Spec)) || !o.Spec.MaxFee.IsZero() && o.Spec.MaxFee.LtUint64(price)
}

func (w *world) recovered() bool {
	k := w.checker
	return k.open == 0 && w.clients.unanswered == 0 && len(w.clients.events) >= k.events && (k.rollbacks == 0 || w.clients.cursor == k.eventFloor+uint64(k.events)) &&
		!slices.ContainsFunc(w.lanes, func(id order.LaneID) bool {
			lane := k.lane(id)
			falselyHalted := w.haltsAreFalse() && lane.Halt+k.lane(order.LaneID{ChainID: id.ChainID}).Halt != ""
			return !lane.Started || falselyHalted || w.chain(id.ChainID).head.nonces[keyOf(id.Signer)] < lane.Next
		})
}

func (w *world) describe() string {
	var text strings.Builder
	for _, shard := range w.shards {
		text.WriteString(shard.describeShard())
	}
	return text.String()
}

func (w *world) describeShard() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nshard %d: %d requests unanswered, %d of %d events read", w.shard, w.clients.unanswered, len(w.clients.events), w.checker.events)
	for _, s := range w.stores {
		status := s.running.core.Status()
		status.Members = nil
		fmt.Fprintf(&text, "\n%+v", status)
	}
	if leader := w.leader(); leader != nil {
		view := leader.running.leader.Overview()
		for _, c := range view.Chains {
			model := w.chain(c.Chain.ID)
			fmt.Fprintf(&text, "\nchain %d (%s): %s, followed to %d of %d", c.Chain.ID, model.name, c.Health, c.Chain.Cursor.Number, model.head.Number)
		}
		for _, v := range view.Lanes {
			l := v.Lane
			fmt.Fprintf(&text, "\nlane %d/%x: %s %s; final %d, mined %d, next %d", l.ID.ChainID, l.ID.Signer[0], v.Health, v.Detail, l.Final, l.Mined, l.Next)
		}
	}
	shown := 0
	for _, r := range w.checker.records {
		if o := r.order(); o != nil && !o.Ended() && shown < 5 {
			shown++
			fmt.Fprintf(&text, "\norder %d %s: %s at %d/%x/%d, %d attempts, %v %v\n\t%+v", o.ID, r.key, o.State, o.Spec.ChainID, o.Signer[0], o.Nonce, len(o.Attempts), o.Failure, o.LastCheck, *o.Spec)
		}
	}
	return text.String()
}

// countEffects returns how often the canonical chains have run each call, and for whom they ran those that several keys make.
func (k *checker) countEffects() (executed map[string]int, ofEqualCalls map[string][]*order.Spec) {
	executed, ofEqualCalls = map[string]int{}, map[string][]*order.Spec{}
	for _, c := range k.w.chains {
		for b := c.head; b != nil; b = b.parent {
			for _, r := range b.receipts {
				for _, call := range r.effects() {
					if k.equalCalls[stem(call.Data)] {
						signed := k.madeFor(c, r, call)
						ofEqualCalls[signed.Key] = append(ofEqualCalls[signed.Key], signed)
					} else {
						executed[stem(call.Data)]++
					}
				}
			}
		}
	}
	return executed, ofEqualCalls
}

// auditEffects holds what clients were told against the canonical chains, without the journal.
func (k *checker) auditEffects() {
	executed, ofEqualCalls := k.countEffects()
	winners := map[string]string{}
	for _, r := range k.records {
		if r.isSuccessor() {
			continue
		}
		effects := ofEqualCalls[r.key]
		// Revisions may share a call, which then counts as that of the one last saved.
		specs := r.sent
		if o := r.order(); o != nil {
			specs = append([]*order.Spec{k.ranAs(o)}, specs...)
		}
		for _, spec := range specs {
			for ; executed[string(spec.Call.Data)] > 0; executed[string(spec.Call.Data)]-- {
				effects = append(effects, spec)
			}
		}
		line := k.line(r)
		// Only a reorg of a final no-op lets a call run beside a later try's.
		undone := len(slices.DeleteFunc(slices.Clone(line), func(r *record) bool { return !k.endUndone(r) }))
		tries := len(line)
		if o := line[len(line)-1].order(); o != nil {
			tries += len(o.Tries)
			undone += k.triesUndone(line[len(line)-1])
		}
		require(len(effects) <= min(1+undone, tries), "%s has %d effects", r.key, len(effects))
		if r.auditRevisions(effects, undone > 0); undone > 0 {
			continue
		}
		if isLostRun := order.IsRunKey(r.key) && r.order() == nil; isLostRun { // No client submits it again. auditTrades counts its effect.
			continue
		}
		if r.isTopUp() && r.order() == nil && k.w.leaderLacksTreasury(r.sent[0].ChainID) { // Only a leader that has one looks up lost top-ups.
			continue
		}
		r.auditOutcome(line[len(line)-1].order(), effects)
		if len(effects) == 1 && effects[0].OCO != "" {
			set := setOf(effects[0])
			require(winners[set] == "", "%s and %s of one oco set both take effect", winners[set], r.key)
			winners[set] = r.key
		}
	}
}

func (w *world) leaderLacksTreasury(chainID uint64) bool {
	return w.files.oddHost == w.leader().host && w.files.odd.Chain(chainID) == nil
}

// endUndone reports whether an order ended in a final block that was then replaced. Only such an end
// may be wrong, and only on a chain that halted to say so.
func (k *checker) endUndone(r *record) bool {
	o := r.order()
	if !slices.ContainsFunc(r.versions, func(was *order.Order) bool {
		return was.HasSlot() && was.Ended() && (was == o || was.Inclusion.Outcome != o.Inclusion.Outcome && o.Adoption == nil) &&
			k.faultOfTry(was, k.w.chain(o.Spec.ChainID).head) != "" && k.w.chain(o.Spec.ChainID).undid(was)
	}) {
		return false
	}
	k.w.counts["ends undone"]++
	require(k.lane(order.LaneID{ChainID: o.Spec.ChainID}).alarmed, "the end of %s was undone, and its chain never halted", r.key)
	return true
}

// auditOutcome takes the last order of a key's line.
func (r *record) auditOutcome(o *order.Order, effects []*order.Spec) {
	executed := len(effects) > 0
	require(executed == (o != nil && o.State == order.Confirmed), "%s has %d effects, against its end", r.key, len(effects))
	require(!executed || !slices.Contains(r.cancelAnswers, wire.NeverExecutes), "%s executes after a cancellation said that it never would", r.key)
	require(executed || !slices.Contains(r.cancelAnswers, wire.Executed), "a cancellation said that %s had executed", r.key)
}

// auditRevisions lets a revision that was answered as replaced run only if a final block was undone.
func (r *record) auditRevisions(effects []*order.Spec, undone bool) {
	o := r.order()
	require(len(effects) == 0 || !slices.ContainsFunc(r.refused, effects[0].Equal), "%s executes a revision that was refused", r.key)
	for _, spec := range r.saved {
		require(o.Spec.Revision > spec.Revision || o.Spec.Equal(spec) || o.State == order.Confirmed && (undone || !slices.Contains(r.replacing, spec)), "%s loses acknowledged revision %d", r.key, spec.Revision)
	}
}

// auditEvents requires the subscriber to have seen each key's changes of state, all and in order.
func (k *checker) auditEvents() {
	seen := map[string][]order.Event{}
	for _, event := range k.w.clients.events {
		seen[event.Key] = append(seen[event.Key], event)
	}
	for _, r := range k.records {
		var old *order.Order
		events := seen[r.key]
		k.auditOpenTriesTold(r, events)
		for i, o := range r.versions {
			if slices.Contains(r.throughSent, o) && i >= r.eventsFrom {
				require(len(events) > 0 && events[0].State == order.Sent, "the events miss that a reorg undid %s", r.key)
				events = events[1:]
			}
			if o = o.Seconded(); isEvent(old, o) && i >= r.eventsFrom {
				require(len(events) > 0 && events[0].State == o.State && events[0].Revision == o.Spec.Revision, "the events miss that %s became %s", r.key, o.State)
				require(events[0].Moved == (slices.Contains(r.stillConfirmed, r.versions[i]) || hasMoved(old, o) && old.Dependency == o.Dependency && old.Successor == o.Successor), "an event of %s is wrong on whether its end is new", r.key)
				events = events[1:]
			}
			old = o
		}
		require(len(events) == 0, "%s has events for changes that it never had", r.key)
	}
}

// auditReplicas brings every replica to the end of the log, and compares all that they then save.
func (k *checker) auditReplicas() {
	const eventsTable = 'e' // Its pages end wherever checkpoints fell, so it is read as a client would.
	var first [][]byte
	for i, h := range k.w.stores {
		s := h.running
		if s.saving { // Its ledger cannot take another checkpoint yet.
			s.load()
		}
		for _, entry := range k.log[s.ledger.Applied()+1:] {
			k.apply(s.Name, s.ledger, entry.Entry, func([]ledger.Outcome, []ledger.Change) {})
		}
		s.ledger.Checkpoint().Write(s.disk.Table())
		var saved [][]byte
		for key, value := range s.disk.Scan(nil, []byte{0xff}) {
			if key[0] != eventsTable {
				saved = append(saved, key, value)
			}
		}
		if i == 0 {
			first = saved
		}
		for n := range min(len(first), len(saved)) {
			require(bytes.Equal(first[n], saved[n]), "%s saves another state than %s, at %q:\n%x\n%x", s.Name, k.w.stores[0].Name, saved[n&^1], saved[n], first[n])
		}
		require(len(first) == len(saved), "%s saves more or less than %s", s.Name, k.w.stores[0].Name)
		k.auditScans(s)
	}
}

func (k *checker) auditScans(s *store) {
	events := ledger.Scan(s.disk, &wire.Request{Events: &wire.Events{After: wire.Oldest, Limit: ledger.MaxPage}}).Events
	same := func(a, b order.Event) bool { return reflect.DeepEqual(a, b) }
	require(slices.EqualFunc(events, k.w.clients.events[:min(k.events, ledger.MaxPage)], same), "%s saves other events than were streamed", s.Name)
	open := ledger.Scan(s.disk, &wire.Request{List: &wire.List{Limit: 1}}).Orders
	require(len(open) == 0, "%s lists an ended order as open", s.Name)
	slots := 0
	for _, id := range k.w.lanes {
		slot := order.Slot{Lane: id}
		for _, o := range ledger.Scan(s.disk, &wire.Request{Slots: &wire.Slots{From: slot, Limit: ledger.MaxPage}}).Page() {
			require(o.Shrunk == nil, "%s lists %s, which has shrunk, in a slot", s.Name, o.Spec.Key)
			slot = o.FirstSlotFrom(slot)
			require(k.slots[slot] == k.keys[o.Spec.Key], "%s lists %s in another's slot", s.Name, o.Spec.Key)
			slots, slot.Nonce = slots+1, slot.Nonce+1
		}
	}
	for _, r := range k.slots {
		if s.ledger.Order(r.key).Shrunk != nil {
			slots++
		}
	}
	require(slots == len(k.slots), "%s lists %d of %d slots", s.Name, slots, len(k.slots))
}
