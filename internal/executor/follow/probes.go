package follow

import (
	"cmp"
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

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
	// It has only thriftyParts in the lens, until thriftLasts after a read has lacked the budget.
	thriftyParts, thriftLasts = 2, 10 * time.Second
	// partGrowth is how much larger parts get after a trial that most passed, or smaller if not.
	partGrowth = 4
	// maxGroups is how many reads the prompt probes may have of their own.
	maxGroups = 128
	// maxFollowedCalls is how many direct calls may share the budget for following with the lens. More are a sweep.
	maxFollowedCalls = 32
	// A probe's company grows after leastCalm answers in a row. Each time that it goes unanswered doubles that, up to mostCalm.
	leastCalm, mostCalm = 8, 1024

	notAnswered = "its call was not answered: "
)

// probes reads the trigger calls. The near ones share requests, so one slow call leaves its neighbours
// unanswered too. Whatever goes unanswered is therefore set aside and tried in the background, in
// ever smaller parts. Once answered it is read for each block again, but in no more company than it
// had then: calls that are each quick enough may be too slow together.
type probes struct {
	book
	sweep sweep
	// prompt are read for each block. Those that went unanswered last come first, so that an
	// endpoint too slow for all of them does not always cut off the same.
	prompt []*probe
	// inLens and outOfLens are those that are set aside. Thousands of direct calls must not stand in the way of one call of the lens.
	inLens, outOfLens aside
	// unread means that some have come since the last read.
	unread bool
	// thriftyUntil is for how long the budget counts as short.
	thriftyUntil time.Duration
	// viewGas is the chain's. See chain.Profile.
	viewGas  uint32
	rotation rotation
}

type probe struct {
	order.Probe
	digest common.Hash
	// updated is as in a wire.Watch.
	updated bool
	// viewGas is its allowance, or zero if it is of the direct kind. direct means that it is then read so, and not through the lens.
	viewGas uint32
	direct  bool
	// rotates means that it is in the rotation.
	rotates bool
	// dueAt is when its next turn in the rotation is due, and missedTurn means that it has been given another.
	dueAt      time.Duration
	missedTurn bool
	// revert, unless empty, is how it last reverted in the lens. suspected means that it waits to be compared for that.
	revert    string
	suspected bool
	// number breaks ties, and series is the last that listed it.
	number, series uint64
	// orders and bounds are as in a wire.Watch.
	orders int
	bounds []wire.Bound
	// value is the last that it had, if it is valued. distance is its gap from the nearest bound, and holds means that it is past one.
	value         uint256.Int
	distance      float64
	valued, holds bool
	// valueIn is the block of that value. It came at valueAt, which is zero if a later answer had none.
	valueIn uint64
	valueAt time.Duration
	// presumedNear means that it was on the shortlist, and has had no answer yet.
	presumedNear bool
	// lack, unless nil, is why its last answer had no value. That answer was last known to be current at answeredAt.
	lack       *wire.Unreadable
	answeredAt time.Duration
	// lastAt is a block where it is not read again. loneSince, unless zero, is when one endpoint alone read it there.
	lastAt    order.BlockRef
	loneSince time.Duration
	// in is where it waits in the sweep, or nil. It is due there at sweepAt, and turn says for which endpoint.
	in      *round
	sweepAt time.Duration
	turn    int
	// sweptAt, unless zero, is the block of the sweep's read whose answer it waits for.
	sweptAt order.BlockRef
	// sweptEarly means that it was hurried to its last such read.
	sweptEarly bool
	// misses counts the sweep's reads of it that have gone unanswered in a row.
	misses int
	// doubted means that only one endpoint has found it to lack a value.
	doubted bool
	// askedDirectly is what direct was when its last read began.
	near, hurried, removed, askedDirectly bool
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
	one.answers = 0
	if one.company == 0 {
		one.calm = 0
	} else if one.company *= partGrowth; one.company >= all {
		one.company = 0
	}
}

// setDirect takes a trigger of the direct kind out of the lens, or puts it back. What the lens last gave no longer counts.
func (p *probes) setDirect(one *probe, direct bool) {
	if one.direct == direct {
		return
	}
	one.direct = direct
	if direct {
		one.lastAt, p.unread = order.BlockRef{}, true
	}
	if one.in != nil {
		p.sweep.hurry(one)
	}
}

// read reports every near probe as either a reading or unreadable, and what the sweep has found.
func (p *probes) read(ctx context.Context, source Source, seen *wire.Observation, now time.Duration) {
	p.began, p.now = cmp.Or(p.began, now), now
	p.rotation.end(p, now)
	var answered []*probe
	for _, a := range []*aside{&p.inLens, &p.outOfLens} {
		p.collect(a, func(one *probe, _ *chain.Answer, tried *part) {
			one.company, answered = len(tried.probes), append(answered, one)
		})
	}
	p.prompt, p.unread = append(answered, p.prompt...), false
	p.chooseNear(seen.At)
	if len(p.prompt) > 0 {
		p.readPrompt(ctx, source, seen)
	}
	p.inLens.try(source, seen.At, p.lensTrialParts(), false, now)
	p.outOfLens.try(source, seen.At, trialParts, false, now)
	for _, w := range p.quarantines() {
		w.report(seen)
	}
	p.collectSwept(seen)
	p.startSweep(source, seen)
	p.reportBook(seen)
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
		ctx, asked := ctx, queries(group, 0, p.sweep.backlog)
		if group[0].direct {
			if directCalls += len(group); directCalls > maxFollowedCalls {
				ctx = quota.With(ctx, quota.Sweep)
			}
		}
		reads[g] = func(source Source) { copy(answers[g], source.Read(ctx, seen.At, asked)) }
	}
	source.Together(reads...)
	for g, group := range groups {
		for i, one := range group {
			switch answer := &answers[g][i]; {
			case p.noteBudget(one, answer):
				one.trouble, p.prompt = notAnswered+answer.Detail, append(p.prompt, one)
				one.reportUnreadable(one.trouble, seen)
			case unanswered(answer):
				one.calm, one.answers = min(max(2*one.calm, leastCalm), mostCalm), 0
				p.asideFor(one).suspect.admit(one, answer)
			default:
				p.takeNear(one, answer, seen)
			}
		}
	}
}

func (p *probes) takeNear(one *probe, answer *chain.Answer, seen *wire.Observation) {
	one.answered(len(p.byDigest))
	p.lastNear.read++
	p.takeAnswer(one, answer, seen.At.Number, p.now)
	one.report(seen)
	one.keep(answer, seen.At, false, p.now)
	p.prompt = append(p.prompt, one)
	p.rotation.note(p, one, answer)
}

// keep notes whether an answer stands for the whole of its block.
func (one *probe) keep(answer *chain.Answer, at order.BlockRef, inTurn bool, now time.Duration) {
	one.lastAt, one.loneSince = order.BlockRef{}, 0
	if (answer.Agreed || inTurn) && !answer.Behind && answer.Status != chain.Unknown && one.Append == nil {
		one.lastAt = at
	}
	if !answer.Agreed {
		one.loneSince = now
	}
}

// takeGroups divides the prompt probes into reads, and reports those that have been read at this block already.
// Those for which there are too few reads share a last one, whatever their company. Neither direct calls nor updates hold up the other views.
func (p *probes) takeGroups(seen *wire.Observation) (groups [][]*probe) {
	type sort struct {
		company         int
		direct, updated bool
	}
	var rest, known []*probe
	filling := map[sort]int{}
	for _, one := range p.prompt {
		of := sort{one.company, one.direct, one.updated}
		g, found := filling[of]
		switch {
		case one.lastAt == seen.At && !p.wantsSecond(one):
			p.heardOf(one, p.now)
			one.report(seen)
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
// that no endpoint can give a value, or that they differ on, was answered in time. In a quarantine those would never leave, and would hold up the rest.
func unanswered(answer *chain.Answer) bool {
	return answer.Status == chain.Unknown && !answer.FromSource && answer.Limit == 0 && !answer.Disputed
}

// noteBudget reports whether a probe went unanswered in the lens for want of budget. It is not set aside for that, since
// each smaller read would cost as much as the whole.
func (p *probes) noteBudget(one *probe, answer *chain.Answer) (lacked bool) {
	if lacked = unanswered(answer) && answer.Rationed && !one.askedDirectly; lacked {
		p.thriftyUntil = p.now + thriftLasts
	}
	return lacked
}

// queries returns those of a read. See chain.Query for turn and patient.
func queries(probes []*probe, turn int, patient bool) []chain.Query {
	list := make([]chain.Query, len(probes))
	for i, one := range probes {
		list[i] = check.ProbeQuery(&one.Probe, cmp.Or(one.viewGas, restingGas))
		if one.updated {
			list[i].Behind(*one.Append)
		}
		list[i].Turn, list[i].Patient, one.askedDirectly = turn, patient, one.direct
		if one.direct {
			list[i].ViewGas = 0
		}
	}
	return list
}

// valueOf returns the value in an answer, or why there is none.
func (one *probe) valueOf(answer *chain.Answer) (uint256.Int, *wire.Unreadable) {
	word, lack := check.Word(&one.Probe, answer)
	switch {
	case answer.FromSource:
		lack = answer.Detail
	case answer.Status == chain.Unknown:
		lack = "its call has no value: " + answer.Detail
	case answer.Status == chain.Reverted:
		lack = "its call reverted: " + answer.Detail
	case one.viewGas == 0 && answer.GasUsed >= doubtfulGas: // It may have caught a failed write, and given a fallback.
		lack = "its call is about to be read directly"
	case lack == "":
		return word, nil
	}
	return word, &wire.Unreadable{Probe: one.digest, Detail: lack, Unfed: answer.FromSource}
}

// report adds the probe's last answer to an observation.
func (one *probe) report(seen *wire.Observation) {
	if one.lack != nil {
		seen.Unreadable = append(seen.Unreadable, *one.lack)
		return
	}
	age := seen.At.Number - min(one.valueIn, seen.At.Number)
	seen.Readings = append(seen.Readings, wire.Reading{Probe: one.digest, Value: one.value, Updated: one.updated, Age: age})
}

func (one *probe) reportUnreadable(why string, seen *wire.Observation) {
	seen.Unreadable = append(seen.Unreadable, wire.Unreadable{Probe: one.digest, Detail: why})
}
