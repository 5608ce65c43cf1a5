package dst

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// unchecked is the check time of a transaction for which some read was never made.
const unchecked = -time.Hour

var digestSeed = maphash.MakeSeed()

// checker holds what clients were told, what left the store, what the log committed and what the
// chains did against each other. Nothing that it knows reaches the code under test.
type checker struct {
	w *world
	// log is indexed by log index, and buf is scratch space for its digests.
	log []logged
	buf []byte
	// version is the ledger's, as of the newest entry.
	version uint8

	keys    map[string]*record
	byID    map[order.ID]*record
	records []*record
	// open counts the saved orders that have not ended, and events the changes of state.
	open, events int

	lanes map[order.LaneID]*laneRecord
	slots map[order.Slot]*record
	// calls holds the one call of each slot that a chain has seen, and slotOf the one slot of each try.
	calls  map[order.Slot]string
	slotOf map[string]order.Slot
	// turns holds the orders with slots of each exclusive tag and oco set, oldest first.
	turns map[string][]*record
	// suspensions are those that the log has set and not lifted.
	suspensions []*order.Suspension
	// suspenders are the tokens of the requests that it has granted, each of which is used for one request and its copies.
	suspenders []string
	lifts      lifts
	hindrances hindrances
	pasts
	carriages
}

type logged struct {
	consensus.Entry
	digest uint64
	at     time.Duration
}

// laneRecord is a lane, or a chain's settings under a zero signer.
type laneRecord struct {
	order.Lane
	epoch order.Epoch
	mode  order.Mode
	// accepted is the last nonce that an operator has accepted.
	accepted order.Nonce
	// firstFollowed is a chain's first cursor.
	firstFollowed uint64
	// added is when a chain got its first lane.
	added time.Duration
	// cursors are the blocks that a chain has been followed to, oldest first.
	cursors []followed
	// alarmed means that a chain has halted for a reorg of a final block.
	alarmed bool
}

type followed struct {
	order.BlockRef
	at time.Duration
}

// record is all that is known of one key.
type record struct {
	key string
	// sent are the specs that clients sent. Some were acknowledged as saved, and some refused for good.
	sent, saved, refused []*order.Spec
	// revising were first sent when it was saved already, and expired are those of them that were refused for their expiry.
	revising, expired []*order.Spec
	cancelling        bool
	cancelAnswers     []wire.Status
	// versions are the order as the log has had it, oldest first.
	versions []*order.Order
	// ruledAt is the number of the block of the last ruling against it.
	ruledAt uint64
	rulings []order.Failure
	// stoppedAt is the time of the entry that last gave it a failure. An open try may end it under another leader, whose time is earlier.
	stoppedAt order.Time
	// firstSent is when a client first sent it.
	firstSent time.Duration
	// triesWhenSent is how many tries had ended when each of sent first went out.
	triesWhenSent map[*order.Spec]int
	// sentBefore7 means that one went to a ledger which forgets, once a try is void, what came too late for it.
	sentBefore7 bool
	// overtakenAt is when an order of a lower priority was first signed while its present revision was queued.
	overtakenAt time.Duration
	// queuedAt is when it last joined the queue.
	queuedAt time.Duration
	// abandoned were refused in a history that is lost. eventsFrom is the first version of this generation.
	abandoned  []*order.Spec
	eventsFrom int
	// unreplayed means that it was open when a recovery began, and that no client has submitted it since.
	unreplayed bool
	// seats are its tries in carriers, of every history.
	seats []*seat
	// replacing were saved with no word that an earlier revision may still run.
	replacing []*order.Spec
	// throughSent are the versions that followed a reorg of its block, and are not sent. Each is owed that event first.
	throughSent []*order.Order
	// stillConfirmed are the versions that followed a confirmed one, from version 7. None may be told as a new fill.
	stillConfirmed []*order.Order
	// triesShown is how many of its tries showThatRelaysWork has answered.
	triesShown int
}

func (r *record) order() *order.Order {
	if len(r.versions) == 0 {
		return nil
	}
	return r.versions[len(r.versions)-1]
}

func newChecker(w *world) *checker {
	return &checker{
		w: w, log: make([]logged, 1), keys: map[string]*record{}, byID: map[order.ID]*record{},
		lanes: map[order.LaneID]*laneRecord{}, slots: map[order.Slot]*record{},
		calls: map[order.Slot]string{}, slotOf: map[string]order.Slot{}, turns: map[string][]*record{}, carriages: newCarriages(),
	}
}

func (k *checker) record(key string) *record {
	if k.keys[key] == nil {
		k.keys[key] = &record{key: key}
		k.records = append(k.records, k.keys[key])
	}
	return k.keys[key]
}

func (k *checker) lane(id order.LaneID) *laneRecord {
	if k.lanes[id] == nil {
		k.lanes[id] = &laneRecord{mode: order.Active}
	}
	return k.lanes[id]
}

// apply applies an entry to one replica. The first replica to reach an index is audited, and every
// other must do exactly as that one did, whatever it has cached, evicted or reloaded.
func (k *checker) apply(name string, state *ledger.Ledger, entry consensus.Entry, soFar func([]ledger.Outcome, []ledger.Change)) (*ledger.Command, []ledger.Outcome, []ledger.Change) {
	first := entry.Index == uint64(len(k.log))
	if !first {
		known := k.log[entry.Index]
		require(known.Term == entry.Term && bytes.Equal(known.Data, entry.Data), "%s commits another entry at index %d", name, entry.Index)
	}
	command, err := ledger.Decode(entry.Data)
	must.Succeed(err)
	outcomes, changes := state.ApplyInSteps(entry.Index, command, soFar)
	digest := k.digest(state, outcomes, changes)
	if first {
		k.log = append(k.log, logged{entry, digest, k.w.now})
		if command != nil {
			k.audit(state, command, outcomes, changes)
		}
	}
	require(k.log[entry.Index].digest == digest, "%s reaches another state at index %d", name, entry.Index)
	return command, outcomes, changes
}

func (k *checker) digest(state *ledger.Ledger, outcomes []ledger.Outcome, changes []ledger.Change) uint64 {
	buf := msgp.AppendUint64(k.buf[:0], state.LastEvent())
	if sum, summed := state.ChecksumAt(state.Applied()); summed {
		buf = msgp.AppendUint64(buf, sum)
	}
	add := func(value msgp.Marshaler) { buf, _ = value.MarshalMsg(buf) }
	for _, out := range outcomes {
		buf = msgp.AppendInt(buf, out.Committed)
		for i := range out.Results {
			add(&out.Results[i])
		}
	}
	for _, change := range changes {
		add(change.New)
	}
	for _, lane := range state.Lanes() {
		add(lane)
		add(state.Chain(lane.ID.ChainID))
	}
	k.buf = buf
	return maphash.Bytes(digestSeed, buf)
}

// released is shown everything that is sent to an executor.
func (k *checker) released(data []byte, m *wire.Message, to string) {
	require(m.LaneState != nil || !bytes.Contains(data, clusterSecret[:]), "%s is sent the secret of the marks outside a lane's stream", to)
	for at := bytes.Index(data, signatureMark); at >= 0; at = bytes.Index(data, signatureMark) {
		require(k.w.signatureAt(data[at:]).committed, "%s is sent a signature that the journal has not committed", to)
		require(m.LaneState != nil, "%s is sent a signature outside a lane's stream", to)
		data = data[at+len(signatureMark):]
	}
}

// broadcast is shown each of Kestrel's transactions when a chain first gets it.
func (k *checker) broadcast(c *modelChain, signed *signature) {
	tx := signed.tx
	require(signed.committed, "chain %d gets a transaction that the journal has not committed", c.ID)
	auditMarked(c, signed)
	if tx.outside = k.lost[signed]; tx.noop() {
		k.auditRelease(c, tx)
		return
	}
	slot, call := order.Slot{Lane: order.LaneID{ChainID: c.ID, Signer: tx.from}, Nonce: tx.nonce}, string(tx.call.Data)
	if former, used := k.calls[slot]; used {
		require(former == call, "slot %v carries two calls", slot)
	}
	if k.calls[slot] = call; tx.outside {
		return
	}
	_, successor, _ := strings.Cut(k.slots[slot].key, "/")
	o := k.slots[slot].order()
	call = fmt.Sprint(stem(tx.call.Data), "/", successor, " after ", slices.Index(slotsOf(o), slot)) // auditEarlierTries has seen to those.
	if c.finalReorged() {                                                                            // An earlier try that has run changes places with the last.
		return
	}
	if k.equalCalls[stem(tx.call.Data)] {
		call += " of " + o.Spec.Key
	}
	if former, used := k.slotOf[call]; used {
		require(former == slot, "one call has slots %v and %v", former, slot)
	}
	k.slotOf[call] = slot
}

// checkOf returns the check behind a transaction. An order that is not saved yet is known only from
// the work that the lane was given.
func (k *checker) checkOf(tx *wire.Unsigned, at order.BlockRef, h *heldLane) madeCheck {
	if tx.Manifest != nil && tx.Kind == order.Original {
		return k.checkOfCarrier(tx, at, h)
	}
	spec := h.given[tx.Order]
	if r := k.byID[tx.Order]; r != nil {
		i := slices.IndexFunc(r.versions, func(o *order.Order) bool { return o.Spec.Revision == tx.Revision })
		if require(i >= 0 || k.rollbacks > 0, "%s is signed at a revision that it never had", r.key); i >= 0 {
			spec = r.versions[i].Spec
		}
	}
	if spec == nil { // It is a no-op of a fence, a probe, or an order of a history that is lost.
		require(k.rollbacks > 0 || tx.FillsFence(), "order %d is signed, though no lane was given it", tx.Order)
		return madeCheck{began: unchecked}
	}
	began := k.w.now
	needs := func(data []byte) { began = min(began, h.sent(at, data)) }
	for i := range spec.Preconditions {
		needs(spec.Preconditions[i].Probe.Data)
	}
	if spec.Trigger != nil && tx.Kind == order.Original {
		needs(spec.Trigger.Probe.Data)
	}
	if isTransfer(spec.Call) {
		needs(transferName(spec.Call))
	} else if simulates(spec) && (tx.Kind == order.Original || !spec.SkipSimulate) {
		needs(spec.Call.Data)
		if tx.Kind != order.Noop {
			needs(tx.Call.Data)
		}
	}
	return madeCheck{spec: spec, began: began}
}

// madeCheck is what was checked, and when the oldest of its reads was sent.
type madeCheck struct {
	spec  *order.Spec
	began time.Duration
	// members stand in place of spec for a carrier.
	members []*order.Spec
}

func (k *checker) arrived(write *wire.Journal) {
	for i := range write.Txs {
		k.w.signatureAt(write.Txs[i].Signature[:]).arrived = k.w.now
	}
}

func (k *checker) proposed(command *ledger.Command) {
	for _, op := range command.Ops {
		for i := 0; op.Journal != nil && i < len(op.Journal.Txs); i++ {
			k.w.signatureAt(op.Journal.Txs[i].Signature[:]).proposed = k.w.now
		}
	}
}

func (k *checker) submitting(spec *order.Spec) {
	r := k.record(spec.Key)
	r.firstSent = cmp.Or(r.firstSent, k.w.now)
	if r.order() != nil && !slices.Contains(r.sent, spec) {
		r.revising = append(r.revising, spec)
	}
	r.sent, r.sentBefore7 = append(r.sent, spec), r.sentBefore7 || k.version < 7
	if r.triesWhenSent == nil {
		r.triesWhenSent = map[*order.Spec]int{}
	}
	if _, again := r.triesWhenSent[spec]; !again && r.order() != nil {
		r.triesWhenSent[spec] = len(r.order().Tries)
	}
}

// overtookRefusal reports whether a revision was refused for a try that was open since it was sent, and a repeat saved after that try's end.
func (r *record) overtookRefusal(spec *order.Spec, shown *order.Order) bool {
	wasTrue := shown.HasSlot() && !shown.Spec.Equal(spec) && r.triesWhenSent[spec] <= len(shown.Tries)
	return wasTrue && slices.ContainsFunc(r.versions, func(o *order.Order) bool { return o.Spec.Equal(spec) && len(o.Tries) > len(shown.Tries) })
}

func (k *checker) submitted(spec *order.Spec, result wire.Result) {
	r := k.record(spec.Key)
	k.w.logf("%s revision %d is answered %d", spec.Key, spec.Revision, result.Status)
	if k.answeredByRecovery(spec, result) {
		return
	}
	if left := result.Order.Order(); left != nil && left.Shrunk != nil {
		result.Order = order.Redact(k.whole(left))
		k.auditShrunkAnswer(spec, result.Status, result.Order.Order())
	}
	switch result.Status {
	case wire.Saved, wire.AlreadySaved:
		r.saved = append(r.saved, spec)
		k.auditReplacement(r, spec, result.Order.Order())
		if len(result.Order.Order().Tries) > 0 && r.sentBefore7 {
			r.refused = slices.DeleteFunc(slices.Clone(r.refused), spec.Equal)
		}
		require(slices.ContainsFunc(r.versions, func(o *order.Order) bool { return o.Spec.Equal(spec) }), "%s is acknowledged but not saved", r.key)
	case wire.Conflict, wire.StaleRevision, wire.TooLate:
		if result.Status == wire.StaleRevision && showsOpenTryOf(result.Order.Order(), spec) { // The answer itself says that it may still run.
			return
		}
		if result.Status == wire.TooLate {
			auditTooLate(r, spec, result.Order.Order())
			if r.sentBefore7 && r.overtookRefusal(spec, result.Order.Order()) {
				return
			}
		}
		r.refused = append(r.refused, spec)
		require(r.order() != nil && !r.order().Spec.Equal(spec), "%s is refused with status %d, though nothing else is saved", r.key, result.Status)
	case wire.Forbidden: // The API answers 503, since the executor itself has refused nothing.
		c := k.w.chain(spec.ChainID)
		require(c.unlisted && r.firstSent <= cmp.Or(k.lane(order.LaneID{ChainID: c.ID}).added, k.w.now), "%s is refused, though its chain is in service", r.key)
	case wire.AlreadyExpired:
		if slices.Contains(r.revising, spec) && !r.sentBefore7 {
			r.expired = append(r.expired, spec)
			k.auditExpiredStayRefused(r)
		}
	case wire.Firing:
		require(slices.ContainsFunc(r.versions, func(o *order.Order) bool {
			return o.State == order.Queued && o.Spec.Trigger != nil && o.Spec.Revision < spec.Revision
		}), "%s is told to wait, though it revises no stop that has fired", r.key)
	case wire.Overloaded, wire.DiskFull:
	default:
		require(false, "%s is answered with status %d", r.key, result.Status)
	}
}

func (k *checker) cancelled(key string, result wire.Result) {
	r := k.first(k.record(key))
	r.cancelAnswers = append(r.cancelAnswers, result.Status)
	if result.Status == wire.NeverExecutes {
		k.auditNoSeatLeft(r, r.seats, "is said never to execute")
	}
	o := k.newest(r).order()
	require(o != nil && (o.Ended() || (o.HasSlot() || o.Hold != 0 || hasOpenTry(o)) && o.Failure != nil), "the cancellation of %s is answered but not saved", key)
}

// got holds a read against the versions that the order has had since it was asked for.
func (k *checker) got(key string, since int, orders []*order.Order) {
	if len(orders) == 0 {
		require(since == 0, "a read misses %s", key)
		return
	}
	orders[0] = k.whole(orders[0])
	require(slices.ContainsFunc(k.record(key).versions[max(since-1, 0):], func(o *order.Order) bool {
		o = o.Seconded()
		return o.State == orders[0].State && len(o.Attempts) == len(orders[0].Attempts) && o.Spec.Equal(orders[0].Spec)
	}), "a read of %s is stale", key)
}
