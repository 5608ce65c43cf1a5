package dst

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Every wait ends. Once faults are over, this judge reads the unsigned orders as a client would, and holds them against the chains:
//
//   - A due order moves on within waitLimit, unless the manual gives it a cause to wait.
//   - What it says that it waits for is true.
//   - No orders wait for each other in a circle.

const (
	waitLimit = 10 * time.Second
	// longFinality makes a needless wait for finality pass that limit.
	longFinality = 3 * waitLimit
)

var keyInText = regexp.MustCompile(`\{\w+\}\d+`)

type waitJudge struct {
	w *world
	// said has the last read of each unsigned order.
	said map[string]*wire.Reply
	// since is when each complaint began that has stood at every look.
	since map[complaint]time.Duration
}

// complaint is about one stay of an order in one state.
type complaint struct {
	key, what string
	stay      time.Duration
}

func (w *world) judgeWaits() {
	j := &waitJudge{w: w, said: map[string]*wire.Reply{}}
	w.every(time.Second, j.look)
}

func (j *waitJudge) look() {
	w, standing := j.w, map[complaint]time.Duration{}
	for _, r := range w.checker.records {
		o := r.order()
		if o == nil || o.Ended() || o.HasSlot() || o.Failure != nil {
			delete(j.said, r.key)
			continue
		}
		for _, what := range j.complaints(o) {
			it := complaint{r.key, what, r.queuedAt}
			began, old := j.since[it]
			if !old {
				began = w.now
			}
			standing[it] = began
			require(w.now-began <= waitLimit, "%s %s, and says %q:%s", r.key, what, j.words(r.key), lazy(func() string { return j.describeTag(o) }))
		}
		w.try(wire.Request{Get: &wire.Get{Key: r.key}}, func(reply *wire.Reply) {
			if len(reply.Orders) == 1 {
				j.said[r.key] = reply
			}
		})
	}
	j.since = standing
}

func (j *waitJudge) complaints(o *order.Order) (all []string) {
	if j.isDue(o) {
		cause := j.causeToWait(o)
		if j.w.counts["seconds waited for: "+cause]++; cause == "" {
			all = append(all, "is due, and waits for no cause")
		}
	}
	if !j.saysTheTruth(o) {
		all = append(all, "names an untrue cause")
	}
	key := o.Spec.Key
	for range len(j.said) {
		if key = j.awaited(key); key == o.Spec.Key {
			return append(all, "waits in a circle")
		}
	}
	return all
}

func (j *waitJudge) describeTag(of *order.Order) (text string) {
	for _, r := range j.w.checker.records {
		if o := r.order(); o != nil && !o.Ended() && tagOf(o.Spec) == tagOf(of.Spec) {
			s := o.Spec
			text += fmt.Sprintf("\n%s %s %s: due %t, exclusive %t, stop %t, named %t, guarded %t, oco %q, after %q, max_fee %s; %s",
				r.key, o.State, s.Priority, j.isDue(o), s.Exclusive, s.Trigger != nil, s.Signer != nil, j.goesGuarded(s), s.OCO, s.After, &s.MaxFee, j.words(r.key))
		}
	}
	return text
}

// words returns what an order says of its wait.
func (j *waitJudge) words(key string) (text string) {
	reply := j.said[key]
	if reply == nil {
		return ""
	}
	if reply.Place != nil {
		text = string(reply.Place.WaitingFor)
	}
	if check := reply.Page()[0].LastCheck; check != nil {
		text += ": " + check.Failure.Detail
	}
	return text
}

// awaited returns the key that an order says must move on first, or "". Finality comes by itself.
func (j *waitJudge) awaited(key string) string {
	if strings.Contains(j.words(key), "final") {
		return ""
	}
	return keyInText.FindString(j.words(key))
}

func (j *waitJudge) saysTheTruth(o *order.Order) bool {
	spec, words := o.Spec, j.words(o.Spec.Key)
	if key := keyInText.FindString(words); key != "" {
		other := j.w.checker.record(key).order()
		if order.Tag(key) != tagOf(spec) || other != nil && other.Ended() && len(j.unsettled(other)) == 0 {
			return false
		}
	}
	switch cause, _, _ := strings.Cut(words, ":"); wire.Obstacle(cause) {
	case wire.ForSibling:
		return spec.Exclusive || spec.OCO != "" || spec.After != "" || len(o.Tries) > 0
	case wire.ForBlock:
		return spec.MinBlock > j.w.chain(spec.ChainID).head.Number
	case wire.ForFees:
		return !spec.MaxFee.IsZero()
	case wire.ForPolicy:
		return isForbidden(spec)
	case wire.ForSource:
		return spec.Fetches()
	default:
		return true
	}
}

// isDue reports whether an order's own terms would let it trade now.
func (j *waitJudge) isDue(o *order.Order) bool {
	c := j.w.chain(o.Spec.ChainID)
	return o.Spec.NotBefore <= j.w.wall() && o.Spec.MinBlock <= c.head.Number && !j.w.restsOn(o) && c.head.market.permits(c.asChecked(o.Spec))
}

// openTry is a try whose nonce no final block has used.
type openTry struct {
	order.Slot
	carried, succeeded bool
}

func (j *waitJudge) unsettled(o *order.Order) (tries []openTry) {
	for _, slot := range slotsOf(o) {
		if j.w.chain(slot.Lane.ChainID).final.nonces[keyOf(slot.Lane.Signer)] <= slot.Nonce {
			tries = append(tries, openTry{slot, j.w.checker.at(slot).IsCarrier(), hadSucceeded(o)})
		}
	}
	return tries
}

func (j *waitJudge) goesGuarded(spec *order.Spec) bool {
	return j.w.policy.Guard == guard && isGuarded(spec.Call) && spec.Signer == nil
}

// canFollow reports whether an order can be kept behind a try before that is final.
func (j *waitJudge) canFollow(spec *order.Spec, try openTry) bool {
	return try.succeeded && try.Lane.ChainID == spec.ChainID && try.carried == j.goesGuarded(spec) && spec.Allows(try.Lane.Signer)
}

// causeToWait returns one that docs/orders.md or docs/guard.md gives a due order, or "".
func (j *waitJudge) causeToWait(o *order.Order) string {
	spec, k := o.Spec, j.w.checker
	var behind *order.LaneID
	if spec.After != "" {
		switch p := k.record(spec.After).order(); {
		case !hadSucceeded(p) && !p.Ended():
			return "its prerequisite"
		case p.Ended():
		case !j.canFollow(spec, openTry{p.Slot(), p.IsMember(), true}) || !p.IsMember() && !j.w.afterIncluded:
			return "its prerequisite's finality"
		case !p.IsMember():
			behind = new(p.Slot().Lane)
		}
	}
	for _, r := range k.records {
		other := r.order()
		if other == nil || other == o || other.IsCarrier() || tagOf(other.Spec) != tagOf(spec) {
			continue
		}
		inSet, inTurns := spec.OCO != "" && spec.OCO == other.Spec.OCO, spec.Exclusive && other.Spec.Exclusive
		for _, try := range j.unsettled(other) {
			oneGuard := try.carried && j.goesGuarded(spec) && try.Lane.ChainID == spec.ChainID
			switch {
			case inSet && (!oneGuard || try.succeeded || other.State == order.Sent):
				return "its oco set"
			case inTurns && (!j.canFollow(spec, try) || behind != nil && *behind != try.Lane):
				return "an exclusive order's try"
			}
		}
		if (inSet || inTurns) && j.standsAhead(other, o) {
			return "its turn"
		}
	}
	return ""
}

// standsAhead reports whether a queued order may hold up another with which it takes turns. One that waits for a reason of its own may not.
func (j *waitJudge) standsAhead(other, o *order.Order) bool {
	if other.State != order.Queued || !j.isDue(other) {
		return false
	}
	rank := [...]int{order.Urgent: 0, order.Normal: 1, order.Low: 2}
	lead, older := rank[o.Spec.Priority]-rank[other.Spec.Priority], other.DueAt < o.DueAt || other.DueAt == o.DueAt && other.ID < o.ID
	overdue := other.Spec.Signer != nil && j.w.wall().Sub(other.DueAt) > 2*longFinality
	return lead > 0 || older && (lead == 0 || overdue)
}

// tiedOrder draws an order that is likely to be tied to others.
func (w *world) tiedOrder() *order.Spec {
	c := w.chains[0]
	spec := w.newOrder(c, byte(w.rand.IntN(min(positions, 3))))
	spec.Exclusive, spec.Priority = w.chance(0.6), pick(w, order.Normal, order.Normal, order.Urgent, order.Low)
	if w.chance(0.35) {
		spec.Trigger = priceIs(pick(w, order.Lte, order.Gte), c.price+w.rand.Int64N(3)-1)
	}
	if w.chance(0.25) {
		spec.OCO = pick(w, "a", "b", "c")
	}
	if w.chance(0.12) {
		spec.Signer = new(pick(w, w.lanes...).Signer)
	}
	if w.chance(0.05) {
		spec.MaxFee[0] = tradeGas * usualBaseFee / 2
	}
	for range 3 {
		w.sometimesFollow(spec)
	}
	w.sometimesAppend(spec)
	return spec
}

// waitFaults need no operator.
var waitFaults = []string{"crash", "pause", "partition", "lost connection", "reorg", "slow endpoints", "emptied pools", "lagging node", "shunned calls", "source is down or slow", "revived carriers", "shard that is down"}

// tiedTrading goes on for two finalities after its faults have ended.
func (w *world) tiedTrading() {
	const faulty, period = 8 * time.Second, 500 * time.Millisecond
	w.keys, w.confirmations = pick(w, 2, 4), uint64(longFinality/period)
	w.addChain(publicPool, period, 2, true)
	if w.chance(0.25) {
		w.divide()
	}
	inEveryShard((*world).found)(w)
	c, end := w.chains[0], faulty+2*longFinality
	deck := slices.DeleteFunc(slices.Concat(faults, guardFaults, shardFaults), func(f fault) bool { return !slices.Contains(waitFaults, f.name) })
	for _, shard := range w.shards {
		for range pick(w, 6, 12, 20) {
			w.after(w.upTo(pick(w, faulty, faulty, end-longFinality)), func() { shard.submit(shard.tiedOrder()) })
		}
		for range pick(w, 0, 4, 12) {
			w.after(w.upTo(faulty-time.Second), func() { pick(w, deck...).strike(shard) })
		}
	}
	for range 20 {
		w.after(w.upTo(pick(w, faulty, faulty, end)), func() { c.price = w.rand.Int64N(5) - 2 })
	}
	w.run(faulty)
	inEveryShard((*world).heal)(w)
	w.run(waitLimit / 2)
	inEveryShard((*world).judgeWaits)(w)
	w.run(end - w.now)
	w.recover(20 * longFinality) // Each order may need one of its own.
}

func TestEveryWaitEnds(t *testing.T) {
	sweep(t, *seedCount/20, func(w *world) {
		pick(w, (*world).tiedTrading, withGuard((*world).tiedTrading), withGuard((*world).tiedTrading))(w)
	}).logCounts(t)
}

func TestTheJudgeOfWaitsNoticesWhatIsPlanted(t *testing.T) {
	t.Parallel()
	// lying has both orders say that they wait for the key that is given.
	lying := func(w *world, cause wire.Obstacle, awaits map[string]string) {
		j := &waitJudge{w: w, said: map[string]*wire.Reply{}}
		w.every(time.Second, func() {
			for key, other := range awaits {
				shown := &order.Order{Spec: new(order.Spec), LastCheck: &order.LastCheck{Failure: order.Failure{Detail: "it waits for " + other}}}
				j.said[key] = &wire.Reply{Orders: []order.Redacted{order.Redact(shown)}, Place: &wire.Place{WaitingFor: cause}}
			}
			j.look()
		})
	}
	for want, plant := range map[string]func(w *world, a, b string){
		"waits for no cause": func(w *world, _, _ string) { w.afterIncluded = true; w.judgeWaits() }, // The chain lacks that setting.
		"an untrue cause":    func(w *world, a, _ string) { lying(w, wire.ForFees, map[string]string{a: ""}) },
		"in a circle":        func(w *world, a, b string) { lying(w, wire.ForSibling, map[string]string{a: b, b: a}) },
	} {
		w := tracedWorld(*firstSeed)
		failure := w.play(func() {
			w.afterIncluded = false
			farFromFinal(w)
			w.addChain(publicPool, blockTime, 1, true)
			w.found()
			entry, a := w.guardedPair(w.chains[0])
			b := w.newOrder(w.chains[0], 0)
			b.After = entry.Key
			w.submit(entry, a, b)
			plant(w, a.Key, b.Key)
			w.run(2 * waitLimit)
		})
		if !strings.Contains(failure, want) {
			t.Errorf("want %q, and the judge says %q", want, failure)
		}
	}
}
