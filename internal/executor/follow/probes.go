package follow

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// ProbesTimeout keeps slow trigger calls from holding up blocks for long.
	ProbesTimeout = time.Second
	// trialParts is the most reads that one quarantine has in flight.
	trialParts = 16
	// partGrowth is how much larger parts get after a trial that most passed, or smaller if not.
	partGrowth = 4
	// maxGroups is how many reads the prompt probes may have of their own.
	maxGroups = 128
	// maxFollowedCalls is how many direct calls may share the budget for following with the lens. More are a sweep.
	maxFollowedCalls = 32
	// A probe's company grows after leastCalm answers in a row. Each time that it goes unanswered doubles that, up to mostCalm.
	leastCalm, mostCalm = 8, 1024
)

// probes reads the trigger calls. They share requests, so one slow call leaves its neighbours
// unanswered too. Whatever goes unanswered is therefore set aside and tried in the background, in
// ever smaller parts. Once answered it is read for each block again, but in no more company than it
// had then: calls that are each quick enough may be too slow together.
type probes struct {
	byDigest map[common.Hash]*probe
	// prompt are read for each block. Those that went unanswered last come first, so that an
	// endpoint too slow for all of them does not always cut off the same.
	prompt []*probe
	// inLens and outOfLens are those that are set aside. Thousands of direct calls must not stand in the way of one call of the lens.
	inLens, outOfLens aside
	// unread means that some have come since the last read.
	unread bool
	// viewGas is the chain's. See chain.Profile.
	viewGas  uint32
	rotation rotation
}

// aside holds probes that went unanswered: suspect among others, and slow alone. They are kept apart
// so that many slow calls do not stand in the way of one that only met a passing fault.
type aside struct{ suspect, slow quarantine }

func (p *probes) asideFor(one *probe) *aside {
	if one.direct {
		return &p.outOfLens
	}
	return &p.inLens
}

func (p *probes) quarantines() []*quarantine {
	return []*quarantine{&p.inLens.slow, &p.inLens.suspect, &p.outOfLens.slow, &p.outOfLens.suspect}
}

type probe struct {
	order.Probe
	digest common.Hash
	// viewGas is its allowance, or zero if it is of the direct kind. direct means that it is then read so, and not through the lens.
	viewGas uint32
	direct  bool
	// dueAt is when its next turn in the rotation is due, and missedTurn means that it has been given another.
	dueAt      time.Duration
	missedTurn bool
	// revert, unless empty, is how it last reverted in the lens. suspected means that it waits to be compared for that.
	revert    string
	suspected bool
	// last is its answer at the block lastAt, where it is not read again.
	last   chain.Answer
	lastAt order.BlockRef
	// trouble, unless empty, is why its last read was not answered.
	trouble string
	// company, unless zero, is the most probes that its read may hold. It grows when answers, which counts those in a row, reaches calm.
	company, calm, answers int
}

// answered lets a probe back towards one read for all, of which there are so many.
func (one *probe) answered(all int) {
	one.trouble = ""
	if one.answers++; one.answers < one.calm {
		return
	}
	if one.answers = 0; one.company == 0 {
		one.calm = 0
	} else if one.company *= partGrowth; one.company >= all {
		one.company = 0
	}
}

// quarantine holds probes that are set aside. They take turns at its trials, of which it runs one at a time.
type quarantine struct {
	waiting []*probe
	parts   []part
	// size is how many probes each part of the last trial had, and lead by how many the parts that
	// were answered outnumber the others.
	size, lead int
}

type part struct {
	probes  []*probe
	answers <-chan []chain.Answer
}

// replace takes a new set of probes, and keeps what is known of those that stay.
func (p *probes) replace(list []order.Probe) {
	former := p.byDigest
	p.byDigest = make(map[common.Hash]*probe, len(list))
	var direct, added []*probe
	for _, call := range list {
		digest := call.Digest()
		one := former[digest]
		if one == nil {
			one = &probe{Probe: call, digest: digest, viewGas: check.ProbeQuery(&call, p.viewGas).ViewGas}
			p.prompt, p.unread = append(p.prompt, one), true
			if one.viewGas == 0 {
				added = append(added, one)
			}
		}
		p.byDigest[digest] = one
		if one.viewGas == 0 {
			direct = append(direct, one)
		}
	}
	p.rotation.replace(direct, added, p.gone)
	p.prompt = slices.DeleteFunc(p.prompt, p.gone)
	for _, w := range p.quarantines() {
		w.waiting = slices.DeleteFunc(w.waiting, p.gone)
	}
}

func (p *probes) gone(one *probe) bool { return p.byDigest[one.digest] != one }

// readDirectly takes a trigger of the direct kind out of the lens. What that last gave no longer counts.
func (p *probes) readDirectly(one *probe) {
	if !one.direct {
		one.direct, one.lastAt, p.unread = true, order.BlockRef{}, true
	}
}

// read reports every probe as either a reading or unreadable.
func (p *probes) read(ctx context.Context, source Source, seen *wire.Observation, now time.Duration) {
	p.rotation.end(p, now)
	var answered []*probe
	for _, w := range p.quarantines() {
		answered = append(answered, p.collect(w)...)
	}
	p.prompt, p.unread = append(answered, p.prompt...), false
	if len(p.prompt) > 0 {
		p.readPrompt(ctx, source, seen)
	}
	for _, w := range p.quarantines() {
		w.report(seen)
		w.try(source, seen.At)
	}
	p.rotation.begin(source, seen.At, now)
}

func (p *probes) readPrompt(ctx context.Context, source Source, seen *wire.Observation) {
	ctx, cancel := context.WithTimeout(ctx, ProbesTimeout) //nolint:forbidigo // It only bounds a call of the Source.
	defer cancel()
	groups := p.takeGroups(seen)
	if len(groups) == 0 {
		return
	}
	answers, reads := make([][]chain.Answer, len(groups)), make([]func(Source), len(groups))
	directCalls := 0
	for g, group := range groups {
		answers[g] = make([]chain.Answer, len(group))
		ctx := ctx
		if group[0].direct {
			if directCalls += len(group); directCalls > maxFollowedCalls {
				ctx = quota.With(ctx, quota.Sweep)
			}
		}
		reads[g] = func(source Source) { copy(answers[g], source.Read(ctx, seen.At, queries(group))) }
	}
	source.Together(reads...)
	for g, group := range groups {
		for i, one := range group {
			if answer := &answers[g][i]; unanswered(answer) {
				one.calm, one.answers = min(max(2*one.calm, leastCalm), mostCalm), 0
				p.asideFor(one).suspect.admit(one, answer)
			} else {
				one.answered(len(p.byDigest))
				one.report(answer, seen)
				p.prompt = append(p.prompt, one)
				p.keep(one, answer, seen.At)
			}
		}
	}
}

// keep remembers an answer that another read of the same block could not change.
func (p *probes) keep(one *probe, answer *chain.Answer, at order.BlockRef) {
	if answer.Agreed && !answer.Behind && answer.Status != chain.Unknown && one.Append == nil {
		one.last, one.lastAt = *answer, at
	}
	if one.viewGas == 0 && !one.direct {
		p.rotation.note(p, one, answer)
	}
}

// takeGroups divides the prompt probes into reads, and reports those that have been read at this block already.
// Those for which there are too few reads share a last one, whatever their company. Direct calls hold up no call of the lens.
func (p *probes) takeGroups(seen *wire.Observation) (groups [][]*probe) {
	type sort struct {
		company int
		direct  bool
	}
	var rest, known []*probe
	filling := map[sort]int{}
	for _, one := range p.prompt {
		of := sort{one.company, one.direct}
		g, found := filling[of]
		switch {
		case one.lastAt == seen.At:
			one.report(&one.last, seen)
			known = append(known, one)
		case found && len(groups[g]) != one.company:
			groups[g] = append(groups[g], one)
		case len(groups) < maxGroups || one.company == 0:
			filling[of], groups = len(groups), append(groups, []*probe{one})
		default:
			rest = append(rest, one)
		}
	}
	p.prompt = known
	if len(rest) > 0 {
		groups = append(groups, rest)
	}
	return groups
}

// unanswered reports whether a probe may be slow. One whose source has failed was not even sent, and one
// that no endpoint can give a value was answered in time. In a quarantine those would never leave, and would hold up the rest.
func unanswered(answer *chain.Answer) bool {
	return answer.Status == chain.Unknown && !answer.FromSource && answer.Limit == 0
}

func queries(probes []*probe) []chain.Query {
	list := make([]chain.Query, len(probes))
	for i, one := range probes {
		list[i] = check.ProbeQuery(&one.Probe, cmp.Or(one.viewGas, restingGas))
		if one.direct {
			list[i].ViewGas = 0
		}
	}
	return list
}

func (one *probe) report(answer *chain.Answer, seen *wire.Observation) {
	switch word, lack := check.Word(&one.Probe, answer); {
	case answer.FromSource:
		seen.Unreadable = append(seen.Unreadable, wire.Unreadable{Probe: one.digest, Detail: answer.Detail, Unfed: true})
	case answer.Status == chain.Unknown:
		one.reportUnreadable("its call has no value: "+answer.Detail, seen)
	case answer.Status == chain.Reverted:
		one.reportUnreadable("its call reverted: "+answer.Detail, seen)
	case one.viewGas == 0 && answer.GasUsed >= doubtfulGas: // It may have caught a failed write, and given a fallback.
		one.reportUnreadable("its call is about to be read directly", seen)
	case lack != "":
		one.reportUnreadable(lack, seen)
	default:
		seen.Readings = append(seen.Readings, wire.Reading{Probe: one.digest, Value: word})
	}
}

func (one *probe) reportUnreadable(why string, seen *wire.Observation) {
	seen.Unreadable = append(seen.Unreadable, wire.Unreadable{Probe: one.digest, Detail: why})
}

// collect takes the parts of a quarantine's trial that have ended, and returns the probes that were answered.
func (p *probes) collect(w *quarantine) (answered []*probe) {
	w.parts = slices.DeleteFunc(w.parts, func(tried part) bool {
		var answers []chain.Answer
		select {
		case answers = <-tried.answers:
		default:
			return false
		}
		before := len(answered)
		for i, one := range tried.probes {
			switch {
			case p.gone(one):
			case !unanswered(&answers[i]):
				one.company, answered = len(tried.probes), append(answered, one)
			case len(tried.probes) == 1:
				p.asideFor(one).slow.admit(one, &answers[i])
			default:
				w.admit(one, &answers[i])
			}
		}
		if len(answered) > before {
			w.lead++
		} else {
			w.lead--
		}
		return true
	})
	return answered
}

func (w *quarantine) admit(one *probe, answer *chain.Answer) {
	one.trouble = "its call was not answered: " + answer.Detail
	w.waiting = append(w.waiting, one)
}

func (w *quarantine) report(seen *wire.Observation) {
	for _, one := range w.waiting {
		one.reportUnreadable(one.trouble, seen)
	}
	for _, tried := range w.parts {
		for _, one := range tried.probes {
			one.reportUnreadable(one.trouble, seen)
		}
	}
}

// try starts a trial unless one is running. Parts shrink until the slow calls stand alone, and grow
// again while they are answered, so that the quarantine empties quickly after an outage.
func (w *quarantine) try(source Source, at order.BlockRef) {
	if len(w.parts) > 0 {
		return
	}
	even := (len(w.waiting) + trialParts - 1) / trialParts
	switch {
	case w.size == 0:
		w.size = even
	case w.lead > 0:
		w.size = min(w.size*partGrowth, even)
	default:
		w.size = min(max(w.size/partGrowth, 1), even)
	}
	for w.lead = 0; len(w.waiting) > 0 && len(w.parts) < trialParts; {
		taken := slices.Clone(w.waiting[:min(w.size, len(w.waiting))])
		w.parts, w.waiting = append(w.parts, part{taken, source.Try(at, queries(taken))}), w.waiting[len(taken):]
	}
}
