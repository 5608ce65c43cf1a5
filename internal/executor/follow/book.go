package follow

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The book is a chain's distinct trigger calls. Those that many orders share, and those nearest to firing, are near: they are
// read at every block. The sweep reads the rest.

const (
	// A call is shared if sharedFrom orders rest on it.
	sharedFrom = 8
	// At most maxShared shared calls are near, maxNearest others that have yet to cross, and as many that have.
	maxShared, maxNearest = 750, 250
	// maxAfterMove takes the place of maxNearest while one near call in moveShare crosses.
	maxAfterMove, moveShare = 1000, 4
	// fewDirect is how many of those may need direct calls while their sweep is behind.
	fewDirect = 2
	// farthest is the distance of a call whose value says nothing of how soon it will fire.
	farthest = 1.0
	// crossed is the distance of a call that holds.
	crossed = -1.0
	// maxListed bounds the calls outside the near ones that an observation names as unreadable.
	maxListed = 1000
)

type probeSet = btree.BTreeG[*probe]

// newSet orders probes by a key, which must not change while they are in it.
func newSet[K cmp.Ordered](key func(*probe) K) *probeSet {
	return btree.NewBTreeGOptions(func(a, b *probe) bool {
		x, y := key(a), key(b)
		return x < y || x == y && a.number < b.number
	}, btree.Options{NoLocks: true})
}

func byDistance(one *probe) float64 { return one.distance }

type book struct {
	// shown is held for each change of byDigest and of a probe's value, since LastReading may run at any time.
	shown    *sync.Mutex
	byDigest map[common.Hash]*probe
	// nearest and oldest hold every probe. valueless holds those that the sweep could not read.
	nearest, oldest, shared, valueless *probeSet
	// added counts the probes, and series the leaders' series of changes.
	added, series uint64
	// since and expected name the next message. lost means that one was missed, and listing that the series has yet to name every call.
	since         order.Time
	expected      uint64
	lost, listing bool
	// The first pass was at began, and the last at now.
	began, now time.Duration
	// shortlisted are the digests in the leader's shortlist. This follower's own is next due at shortlistAt.
	shortlisted map[common.Hash]bool
	shortlistAt time.Duration
	// lastNear is what the near calls showed in the last pass.
	lastNear nearPass
	// submitted are read in the next pass, however far they are.
	submitted []*probe
}

// nearPass counts the near calls that a pass read, and those of them that had just crossed.
type nearPass struct {
	began         time.Duration
	read, crossed int
}

// places returns how many of the nearest calls the next pass reads. After a move it takes more, since the checks will soon leave
// the sweep little of the quotas. But at the last pass's pace it must end well within its time.
func (last *nearPass) places(now time.Duration) int {
	if last.crossed*moveShare < last.read {
		return maxNearest
	}
	inTime := time.Duration(last.read) * (ProbesTimeout / 2) / max(now-last.began, time.Millisecond)
	return max(min(int(inTime), maxAfterMove), maxNearest)
}

func newProbes(viewGas uint32) probes {
	return probes{
		viewGas: viewGas, sweep: newSweep(),
		book: book{
			shown: new(sync.Mutex), byDigest: map[common.Hash]*probe{},
			nearest: newSet(byDistance), oldest: newSet(func(one *probe) time.Duration { return one.answeredAt }),
			shared: newSet(func(one *probe) int { return -one.orders }), valueless: newSet(func(*probe) int { return 0 }),
		},
	}
}

// change takes a leader's message. What is known of a call outlasts a new series.
func (p *probes) change(changes *wire.BookChanges) {
	if changes.Number == 0 {
		p.since, p.expected, p.lost, p.listing = changes.Since, 0, false, true
		p.series++
		p.takeShortlist(changes.Shortlist)
	}
	p.lost = p.lost || changes.Since != p.since || changes.Number != p.expected
	p.expected++
	p.sweep.backlog = changes.Backlog
	for _, digest := range changes.Gone {
		if one := p.byDigest[digest]; one != nil {
			p.remove(one)
		}
	}
	for i := range changes.Watches {
		p.watch(&changes.Watches[i], changes.Submitted && !p.listing)
	}
	if p.listing && !changes.More {
		p.listing = false
		if !p.lost {
			p.removeUnlisted()
		}
		p.shortlisted = nil
	}
}

func (p *probes) removeUnlisted() {
	for _, one := range p.nearest.Items() {
		if one.series != p.series {
			p.remove(one)
		}
	}
}

func (p *probes) watch(w *wire.Watch, submitted bool) {
	digest := w.Probe.Digest()
	name, viewGas := wire.WatchName(digest, w.Updated), p.viewGas
	if w.Updated { // The guard reads it as a view, and no direct call could see the update.
		viewGas = cmp.Or(viewGas, restingGas)
	}
	one, known := p.byDigest[name]
	if !known {
		p.added++
		one = &probe{Probe: w.Probe, digest: digest, updated: w.Updated, viewGas: check.ProbeQuery(&w.Probe, viewGas).ViewGas}
		one.number, one.answeredAt, one.sweepAt, one.turn, one.distance = p.added, p.now, p.now, int(p.added/lensPart), farthest
		if p.listing && p.series == 1 { // It has waited since before this follower began.
			one.answeredAt = 0
		}
		one.presumedNear = p.shortlisted[digest]
		p.shown.Lock()
		p.byDigest[name], p.unread = one, true
		p.shown.Unlock()
		p.oldest.Set(one)
		p.nearest.Set(one)
	}
	if !w.Guarded || p.rotation.wants(one) {
		p.rotation.add(p, one)
	}
	if submitted && w.Orders >= one.orders && len(p.submitted) < maxSubmitted {
		p.submitted = append(p.submitted, one)
	}
	p.shared.Delete(one)
	if one.series, one.orders, one.bounds = p.series, w.Orders, w.Bounds; one.orders >= sharedFrom {
		p.shared.Set(one)
	}
	p.rank(one)
	if !known || one.holds && one.in != nil {
		p.sweep.hurry(one)
	}
}

func (p *probes) remove(one *probe) {
	p.shown.Lock()
	delete(p.byDigest, wire.WatchName(one.digest, one.updated))
	p.shown.Unlock()
	for _, set := range []*probeSet{p.nearest, p.oldest, p.shared, p.valueless} {
		set.Delete(one)
	}
	one.leaveSweep()
	one.removed = true
	p.submitted = slices.DeleteFunc(p.submitted, (*probe).gone)
	p.rotation.remove(one)
}

func (one *probe) gone() bool { return one.removed }

// rank follows a change of a probe's value or bounds.
func (p *probes) rank(one *probe) {
	distance := farthest
	if one.presumedNear {
		distance = 0
	}
	one.holds = false
	for i := 0; one.valued && i < len(one.bounds); i++ {
		b := &one.bounds[i]
		if (&order.Condition{Op: b.Op, Signed: b.Signed, Value: b.Value}).Holds(&one.value) {
			distance, one.holds = crossed, true
		} else if b.Op != order.Ne {
			distance = min(distance, gap(&one.value, &b.Value, b.Signed))
		}
	}
	if distance == one.distance {
		return
	}
	if one.hurried {
		one.in.hurried.Delete(one)
		defer one.in.hurried.Set(one)
	}
	p.nearest.Delete(one)
	one.distance = distance
	p.nearest.Set(one)
}

// gap returns the difference of two words as a part of the larger.
func gap(a, b *uint256.Int, signed bool) float64 {
	number := func(word *uint256.Int) float64 {
		if signed && word.Sign() < 0 {
			return -new(uint256.Int).Neg(word).Float64()
		}
		return word.Float64()
	}
	x, y := number(a), number(b)
	return math.Abs(x-y) / max(math.Abs(x), math.Abs(y), 1)
}

// heardOf notes that a probe's last answer was current at a time.
func (p *probes) heardOf(one *probe, at time.Duration) {
	p.oldest.Delete(one)
	one.answeredAt = at
	p.oldest.Set(one)
}

// takeAnswer notes a probe's value at a block, or its lack of one. Its read began at askedAt.
func (p *probes) takeAnswer(one *probe, answer *chain.Answer, block uint64, askedAt time.Duration) {
	if !answer.Disputed {
		p.heardOf(one, askedAt)
	}
	value, lack := one.valueOf(answer)
	p.shown.Lock()
	defer p.shown.Unlock()
	if one.lack = lack; lack == nil {
		if one.valueIn, one.valueAt = block, p.now; answer.Behind {
			one.valueIn = answer.BehindAt
		}
		p.setValue(one, &value)
	} else {
		one.presumedNear, one.valueAt = false, 0
		p.rank(one)
	}
}

// setValue takes a probe's new value, and hurries the sweep if that has crossed a bound.
func (p *probes) setValue(one *probe, value *uint256.Int) {
	before, rested, reads := one.value, (one.valued || one.presumedNear) && !one.holds, readsPerCrossing
	if one.distance == farthest {
		reads = readsPerFlag
	}
	one.value, one.valued, one.presumedNear = *value, true, false
	p.rank(one)
	if !rested || !one.holds {
		return
	}
	alarm := &p.sweep.alarm
	alarm.reads += reads
	if one.near {
		alarm.near = true
		p.lastNear.crossed++
	}
	if one.orders >= sharedFrom {
		alarm.move = max(alarm.move, gap(&before, value, one.bounds[0].Signed))
	}
}

// chooseNear moves probes between the near ones and the sweep. One that is set aside, or that the sweep is reading at this block, moves afterwards.
func (p *probes) chooseNear(at order.BlockRef) {
	chosen := map[*probe]bool{}
	choose := func(one *probe) {
		chosen[one] = true
		overtaken := one.sweptAt != (order.BlockRef{}) && one.sweptAt != at
		if one.in != nil || overtaken {
			one.sweptAt = order.BlockRef{}
			one.leaveSweep()
			p.valueless.Delete(one)
			one.near, p.prompt = true, append(p.prompt, one)
		}
	}
	p.shared.Scan(func(one *probe) bool {
		choose(one)
		return len(chosen) < maxShared
	})
	direct, mostDirect := 0, maxFollowedCalls
	if p.sweep.outOfLens.behind(p.now) {
		mostDirect = fewDirect
	}
	chooseNearest := func(from, below float64, places int) {
		others := 0
		p.nearest.Ascend(&probe{distance: from}, func(one *probe) bool {
			if chosen[one] || one.distance >= below {
				return one.distance < below
			}
			others++
			if one.direct {
				direct++
			}
			if !one.direct || direct <= mostDirect {
				choose(one)
			}
			return others < places
		})
	}
	// Stops on closed positions hold for ever, and must not take the places of those that are about to.
	chooseNearest(0, math.Inf(1), p.lastNear.places(p.now))
	chooseNearest(crossed, 0, maxNearest)
	for _, one := range p.submitted {
		choose(one)
	}
	p.submitted = nil
	p.prompt = slices.DeleteFunc(p.prompt, func(one *probe) bool {
		if one.near = chosen[one]; !one.near && !one.gone() {
			p.sweep.await(one, p.now)
			if one.trouble != "" { // It has lost its place unread.
				p.sweep.hurry(one)
			}
		}
		return !one.near
	})
	p.lastNear = nearPass{began: p.now}
}

// reportBook adds what the sweep could not read, and how old its readings are.
func (p *probes) reportBook(seen *wire.Observation) {
	listed := 0
	p.valueless.Scan(func(one *probe) bool {
		seen.Unreadable = append(seen.Unreadable, *one.lack)
		listed++
		return listed < maxListed
	})
	seen.Book = wire.BookReport{Lost: p.lost, Unlisted: p.valueless.Len() - listed, Shortlist: p.shortlist()}
	if one, found := p.oldest.Min(); found {
		seen.Book.Oldest, seen.Book.Inherited = p.now-max(one.answeredAt, p.began), one.answeredAt == 0 || p.listing
	}
}
