package bench

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/trace"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// round is one batch's way from the leader and back to it. Its times are Unix nanoseconds, or zero if it got no such step.
type round struct {
	lane order.LaneID
	// handed and asked are when its work and its request for signatures left, and taken and atSigner when those came.
	handed, taken, asked, atSigner int64
	// signed is when the first signatures left, atLeader when they came, and saved when they were applied.
	signed, atLeader, saved int64
	// given is when its holder said that it was over, and over when the leader heard that.
	given, over int64
	signer      string
	keys        map[order.ID]string
}

// path is one order's way to its first slot.
type path struct {
	fired, handed, saved int64
	// checks counts the rounds that it was in until then, and last is the one that signed it.
	checks int
	last   *round
	// slots is how many it got in all.
	slots int
}

// spell is a time from which a shard's queue waited for something.
type spell struct {
	from int64
	what string
}

// paths joins the nodes' steps for one chain.
type paths struct {
	byKey  map[string]*path
	rounds []*round
	// heads is when each executor first told of the price move's block, and readings when each shard first had its prices.
	heads    map[string]int64
	readings map[int]int64
	// spells are by shard, and shards has each lane's.
	spells map[int][]spell
	shards map[order.LaneID]int
	// verdicts counts them by their words, without numbers.
	verdicts map[string]int

	byStamp, byBatch map[roundID]*round
}

// roundID has a batch's stamp, or its number.
type roundID struct {
	lane order.LaneID
	mark int64
}

var numbers = regexp.MustCompile(`0x[0-9a-fA-F]+|[0-9]+`)

func joinSteps(steps []step, priceBlock uint64) *paths {
	p := &paths{
		byKey: map[string]*path{}, heads: map[string]int64{}, readings: map[int]int64{}, spells: map[int][]spell{}, shards: map[order.LaneID]int{},
		verdicts: map[string]int{}, byStamp: map[roundID]*round{}, byBatch: map[roundID]*round{},
	}
	for _, s := range steps {
		switch s.Kind {
		case trace.Head:
			if s.Number >= priceBlock {
				p.heads[s.node.Name] = cmp.Or(p.heads[s.node.Name], s.At)
			}
		case trace.Readings:
			if s.Received && s.Number >= priceBlock {
				p.readings[s.node.Shard] = cmp.Or(p.readings[s.node.Shard], s.At)
			}
		case trace.Holdup:
			p.spells[s.node.Shard] = append(p.spells[s.node.Shard], spell{s.At, s.Keys[0]})
		case trace.Fired, trace.Saved:
			p.changed(s)
		case trace.Work:
			p.worked(s)
		default:
			p.passed(s)
		}
	}
	return p
}

func (p *paths) of(key string) *path {
	if p.byKey[key] == nil {
		p.byKey[key] = &path{}
	}
	return p.byKey[key]
}

func (p *paths) changed(s step) {
	for _, key := range s.Keys {
		o := p.of(key)
		if s.Kind == trace.Fired {
			o.fired = cmp.Or(o.fired, s.At)
			continue
		}
		if o.slots++; o.saved == 0 && o.last != nil {
			o.saved, o.last.saved = s.At, cmp.Or(o.last.saved, s.At)
		}
	}
}

// worked takes either end of a hand-out first, since two machines' clocks may differ by more than it takes.
func (p *paths) worked(s step) {
	r := p.byStamp[roundID{s.Lane, s.Stamp}]
	if r == nil {
		r = &round{lane: s.Lane, handed: s.At, keys: map[order.ID]string{}}
		p.rounds, p.byStamp[roundID{s.Lane, s.Stamp}], p.byBatch[roundID{s.Lane, int64(s.Number)}] = append(p.rounds, r), r, r
	}
	if !s.Received {
		p.shards[s.Lane] = s.node.Shard
		return
	}
	r.taken = s.At
	for i, key := range s.Keys {
		if o := p.of(key); o.saved == 0 {
			r.keys[s.Orders[i]], o.handed, o.checks = key, cmp.Or(o.handed, r.handed), o.checks+1
		}
	}
}

// passed takes a later message of a round. Of a hedged one, the first counts.
func (p *paths) passed(s step) {
	r := p.byStamp[roundID{s.Lane, s.Stamp}]
	if s.Kind == trace.Ready {
		r = p.byBatch[roundID{s.Lane, int64(s.Number)}]
	}
	if r == nil {
		return
	}
	ends := map[trace.Kind][2]*int64{trace.Sign: {&r.asked, &r.atSigner}, trace.Journal: {&r.signed, &r.atLeader}, trace.Ready: {&r.given, &r.over}}[s.Kind]
	end := ends[0]
	if s.Received {
		end = ends[1]
	}
	if *end = cmp.Or(*end, s.At); s.Kind == trace.Journal && !s.Received {
		r.signer = cmp.Or(r.signer, s.node.Name)
	}
	for _, id := range s.Orders {
		if o := p.byKey[r.keys[id]]; o != nil && o.saved == 0 {
			o.last = r
		}
	}
	for _, words := range s.Keys {
		p.verdicts[cmp.Or(numbers.ReplaceAllString(words, "N"), "it passed, and needs another check")]++
	}
}

// stretch is a part of a lane's time.
type stretch struct {
	what string
	to   int64
}

const (
	onTheWay = "sending between nodes"
	inVain   = "waiting for a check or a write that came to nothing"
)

// stretches divides a round, from when it was handed out.
func (r *round) stretches() []stretch {
	if r.saved == 0 {
		return []stretch{{onTheWay, r.taken}, {inVain, max(r.given, r.atLeader)}, {onTheWay, r.over}}
	}
	return []stretch{
		{onTheWay, r.taken}, {"waiting for the check's answers", r.asked}, {onTheWay, r.atSigner}, {"waiting for signatures", r.signed},
		{onTheWay, r.atLeader}, {"waiting for the commit", r.saved}, {onTheWay, r.over},
	}
}

// laneTime returns the nanoseconds that all lanes spent on each thing in a span. One without a batch waits for what its shard's queue does.
func (p *paths) laneTime(from, to int64) map[string]float64 {
	spent, reached := map[string]float64{}, map[order.LaneID]int64{}
	pass := func(lane order.LaneID, what string, until int64) {
		if since := max(reached[lane], from); min(until, to) > since {
			spent[what], reached[lane] = spent[what]+float64(min(until, to)-since), min(until, to)
		}
	}
	idle := func(lane order.LaneID, until int64) {
		spells := p.spells[p.shards[lane]]
		i, _ := slices.BinarySearchFunc(spells, reached[lane], func(s spell, at int64) int { return cmp.Compare(s.from, at) })
		what := "no order is due"
		if i > 0 {
			what = spells[i-1].what
		}
		for ; i < len(spells) && spells[i].from < until; i++ {
			pass(lane, "idle: "+what, spells[i].from)
			what = spells[i].what
		}
		pass(lane, "idle: "+what, until)
	}
	for _, r := range p.rounds {
		idle(r.lane, r.handed)
		for _, s := range r.stretches() {
			pass(r.lane, s.what, s.to)
		}
	}
	for lane := range p.shards {
		idle(lane, to)
	}
	return spent
}
