package follow

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Triggers of the direct kind are read through the lens too, since a reading only decides which orders get checked. But the lens
// is another sender, and forbids writes. So one that uses much gas there is read directly, and a rotation reads each both ways
// now and then, to find the functions that differ. One that begins to revert in the lens is compared at once. It is not
// simply read directly, since a stale oracle makes thousands revert, and their calls would use up a quota.
//
// The guard reads every condition as a view, as the lens does. So of the triggers that only guarded orders have, one of each function joins the
// rotation, and the others only once they or their function have shown a sign. See journal/cheap-triggers.md.

const (
	// restingGas is the allowance with which the lens reads a trigger of the direct kind.
	restingGas = 1_000_000
	// doubtfulGas is the use from which the lens's value is not believed.
	doubtfulGas = restingGas / 2
	// The rotation compares up to turnSize triggers in each turnPeriod, and none more often than in comparePeriod.
	turnSize      = 32
	turnPeriod    = 4 * time.Second
	comparePeriod = time.Minute
	// maxRemembered bounds the functions that are known to differ, though no trigger names them.
	maxRemembered = 1024
)

// function is a contract and a selector.
type function struct {
	to       common.Address
	selector string
}

func functionOf(p *order.Probe) function {
	const selectorSize = 4
	return function{p.To, string(p.Data[:min(len(p.Data), selectorSize)])}
}

// likeness is what comparisons have shown of a function in the lens. It only ever rises.
type likeness uint8

const (
	alike likeness = iota
	// revertsInLens has its triggers read directly while they revert there.
	revertsInLens
	// unlike has them all read directly. They may look the same both ways until they should fire, as a flag does.
	unlike
)

// doubtful reports whether a trigger has used so much gas in the lens that it may have tried to write, or been cut short.
func doubtful(a *chain.Answer) bool { return a.Limit == chain.OutOfGas || a.GasUsed >= doubtfulGas }

// plainRevert reports whether a call reverted with gas to spare.
func plainRevert(a *chain.Answer) bool { return a.Status == chain.Reverted && a.Limit == 0 }

// rotation holds the triggers of the direct kind. One of each function is compared at once, and the others take turns.
type rotation struct {
	functions map[function]likeness
	// users counts each function's triggers, and removed those that have gone but may still be listed.
	users   map[function]int
	removed int
	// firsts and fresh are due at once, and compared are the rest. Each list is in the order of dueAt.
	firsts, fresh, compared []*probe
	// turn is being compared, with two answers for each trigger. The next is due at nextAt.
	turn   []part
	nextAt time.Duration
	// reverted have begun to revert in the lens. They are compared beside their turns, in one trial at a time.
	reverted []*probe
	trial    part
	// now is when the triggers were last read.
	now time.Duration
}

// wants reports whether a trigger of guarded orders is to join for its function's sake.
func (r *rotation) wants(one *probe) bool {
	of := functionOf(&one.Probe)
	return r.users[of] == 0 || r.functions[of] == unlike
}

// add takes a trigger, unless it is a view or has it already.
func (r *rotation) add(p *probes, one *probe) {
	if one.viewGas != 0 || one.rotates {
		return
	}
	if r.functions == nil {
		r.functions, r.users = map[function]likeness{}, map[function]int{}
	}
	of := functionOf(&one.Probe)
	one.rotates, one.dueAt = true, r.now
	p.setDirect(one, r.functions[of] == unlike)
	if r.users[of]++; r.users[of] > 1 || r.functions[of] != alike {
		r.fresh = append(r.fresh, one)
	} else {
		r.firsts = append(r.firsts, one)
	}
}

// remove takes a trigger that has gone. Its function's likeness stays: a stop's trigger goes while it is checked, and if the
// lens has fired it wrongly, that must be known when it comes back.
func (r *rotation) remove(one *probe) {
	if !one.rotates {
		return
	}
	of := functionOf(&one.Probe)
	if r.users[of]--; r.users[of] == 0 {
		delete(r.users, of)
		if len(r.functions) > maxRemembered {
			delete(r.functions, of)
		}
	}
	if r.removed++; 2*r.removed > len(r.firsts)+len(r.fresh)+len(r.compared) {
		for _, list := range []*[]*probe{&r.firsts, &r.fresh, &r.compared, &r.reverted} {
			*list = slices.DeleteFunc(*list, (*probe).gone)
		}
		r.removed = 0
	}
}

// next returns the list whose first trigger is to be compared now, or nil. The one that fell due first goes first.
func (r *rotation) next(now time.Duration) *[]*probe {
	oldIsDue := len(r.compared) > 0 && r.compared[0].dueAt <= now
	switch {
	case len(r.firsts) > 0:
		return &r.firsts
	case now < r.nextAt:
		return nil
	case len(r.fresh) > 0 && (!oldIsDue || r.fresh[0].dueAt < r.compared[0].dueAt):
		return &r.fresh
	case oldIsDue:
		return &r.compared
	}
	return nil
}

// rest has a trigger wait for its next turn.
func (r *rotation) rest(one *probe, now time.Duration) {
	one.dueAt, r.compared = now+comparePeriod, append(r.compared, one)
}

// needsDirect reports whether a trigger is to be read directly, given its answer in the lens.
func (r *rotation) needsDirect(one *probe, byLens *chain.Answer) bool {
	known := r.functions[functionOf(&one.Probe)]
	return doubtful(byLens) || known == unlike || known == revertsInLens && plainRevert(byLens)
}

// note takes a trigger's answer, which matters if it is of the direct kind and came through the lens.
func (r *rotation) note(p *probes, one *probe, byLens *chain.Answer) {
	if doubtful(byLens) || plainRevert(byLens) {
		r.add(p, one)
	}
	if !one.rotates || one.direct {
		return
	}
	before := one.revert
	one.revert = ""
	if plainRevert(byLens) {
		one.revert = "reverted: " + byLens.Detail
	}
	if r.needsDirect(one, byLens) {
		p.setDirect(one, true)
	} else if one.revert != "" && one.revert != before {
		r.suspect(one)
	}
}

func (r *rotation) suspect(one *probe) {
	if !one.suspected {
		one.suspected, r.reverted = true, append(r.reverted, one)
	}
}

// tryReverted starts a trial of those that have begun to revert, unless one is running. It takes one of each function first.
func (r *rotation) tryReverted(source Source, at order.BlockRef) {
	if r.trial.probes != nil {
		return
	}
	var taken []*probe
	seen := map[function]bool{}
	for _, repeats := range []bool{false, true} {
		r.reverted = slices.DeleteFunc(r.reverted, func(one *probe) bool {
			switch of := functionOf(&one.Probe); {
			case one.direct || one.revert == "" || one.gone():
			case len(taken) < turnSize && (repeats || !seen[of]):
				seen[of], taken = true, append(taken, one)
			default:
				return false
			}
			one.suspected = false
			return true
		})
	}
	if taken != nil {
		r.trial = compare(source, at, taken...)
	}
}

// begin starts a trial and a turn, if they are due and not running. A turn's triggers share a read, but for those that one has left unanswered.
func (r *rotation) begin(source Source, at order.BlockRef, now time.Duration) {
	r.tryReverted(source, at)
	r.now = now
	if len(r.turn) > 0 {
		return
	}
	var together []*probe
	for len(r.turn)+len(together) < turnSize {
		list := r.next(now)
		if list == nil {
			break
		}
		one := (*list)[0]
		switch *list = (*list)[1:]; {
		case one.gone():
		case one.direct && one.trouble != "": // It is slow, and would go unanswered.
			r.rest(one, now)
		case one.missedTurn:
			r.turn = append(r.turn, compare(source, at, one))
		default:
			together = append(together, one)
		}
	}
	if together != nil {
		r.turn = append(r.turn, compare(source, at, together...))
	}
	if len(r.turn) > 0 {
		r.nextAt = now + turnPeriod
	}
}

// compare starts to read some triggers both ways.
func compare(source Source, at order.BlockRef, probes ...*probe) part {
	var both []chain.Query
	for _, one := range probes {
		both = append(both, check.ProbeQuery(&one.Probe, restingGas), check.ProbeQuery(&one.Probe, 0))
	}
	return part{probes: probes, answers: source.Try(at, both)}
}

// end takes the answers of the turn and the trial, as far as they have come.
func (r *rotation) end(p *probes, now time.Duration) {
	ended := func(read part, then func(one *probe, answered bool)) bool {
		select {
		case answers := <-read.answers:
			for i, one := range read.probes {
				if answered := r.judge(p, one, &answers[2*i], &answers[2*i+1]); !one.gone() {
					then(one, answered)
				}
			}
			return true
		default:
			return false
		}
	}
	r.turn = slices.DeleteFunc(r.turn, func(read part) bool {
		return ended(read, func(one *probe, answered bool) { r.endTurn(one, answered, now) })
	})
	if ended(r.trial, func(one *probe, answered bool) {
		if !answered {
			r.suspect(one)
		}
	}) {
		r.trial = part{}
	}
}

// endTurn gives a trigger that went unanswered a second turn at once, and after that lets it wait for its next.
func (r *rotation) endTurn(one *probe, answered bool, now time.Duration) {
	if one.missedTurn = !answered && !one.missedTurn; one.missedTurn {
		r.fresh = slices.Insert(r.fresh, 0, one)
	} else {
		r.rest(one, now)
	}
}

// judge decides from a comparison how a trigger is read, and reports whether it could.
func (r *rotation) judge(p *probes, one *probe, byLens, directly *chain.Answer) bool {
	switch {
	case doubtful(byLens):
	case byLens.Status == chain.Unknown || directly.Status == chain.Unknown || byLens.Behind != directly.Behind:
		return false
	case sameValue(&one.Probe, byLens, directly):
	case plainRevert(byLens):
		r.learn(p, functionOf(&one.Probe), revertsInLens)
	default:
		r.learn(p, functionOf(&one.Probe), unlike)
	}
	p.setDirect(one, r.needsDirect(one, byLens))
	return true
}

// learn applies what one trigger has shown to all of its function.
func (r *rotation) learn(p *probes, of function, shown likeness) {
	if r.functions[of] >= shown {
		return
	}
	r.functions[of] = shown
	for _, one := range p.byDigest {
		if one.viewGas == 0 && functionOf(&one.Probe) == of && (shown == unlike || one.revert != "") {
			r.add(p, one)
			p.setDirect(one, true)
		}
	}
}

// sameValue takes two reverts for the same unless both give data, and that differs.
func sameValue(probe *order.Probe, a, b *chain.Answer) bool {
	x, lacksX := check.Word(probe, a)
	y, lacksY := check.Word(probe, b)
	sameRevert := a.RevertData == b.RevertData || a.RevertData == "" || b.RevertData == ""
	return a.Status == b.Status && sameRevert && x == y && (lacksX == "") == (lacksY == "")
}
