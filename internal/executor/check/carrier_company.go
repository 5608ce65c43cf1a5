package check

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Members share a venue's transient storage, so one may succeed and do nothing where a transaction of its own would trade.
// A member is therefore signed behind others only once that is shown to be harmless. A rehearsal shows it: the members run
// as one carrier, and as one transaction each, and the member must log something, and the same both times.
// That then holds for calls of its function that use the same gas in their check. See journal/bug-177-second-call-ignored.md.

const (
	// sameGas allows for the guard's memory, which grows from member to member. It is less than any log or access to storage costs.
	sameGas = 48
	// maxPaths bounds what is remembered.
	maxPaths = 4096
	// endOfTime is the latest that a member can name.
	endOfTime = 1<<40 - 1
)

// path is a way through a function, as far as gas tells those apart.
type path struct {
	to       common.Address
	selector [4]byte
	gas      uint64
}

func pathOf(spec *order.Spec, uses uint64) path {
	p := path{to: spec.Call.To, gas: uses / sameGas}
	copy(p.selector[:], spec.Call.Data)
	return p
}

// Company is what rehearsals have shown.
type Company struct {
	harmless map[path]bool
	// wary holds the contracts at which company has changed a call. No rehearsal there vouches for another carrier.
	wary map[common.Address]bool
}

// Vouches reports whether a carrier of members that have passed needs no rehearsal.
func (c *Company) Vouches(members []Passage) bool {
	return len(members) < 2 || !slices.ContainsFunc(members[1:], c.doubts)
}

func (c *Company) doubts(m Passage) bool {
	isNew := func(v chain.Voice) bool { return !c.harmless[pathOf(m.Spec, v.GasUsed)] }
	return c.wary[m.Spec.Call.To] || !c.harmless[pathOf(m.Spec, m.Uses)] || slices.ContainsFunc(m.voices, isNew)
}

// Sample returns a few members whose rehearsal may vouch for all: one of each doubted path, behind its neighbour.
// It returns nil if that would save little.
func (c *Company) Sample(members []Passage) (sample []Passage) {
	taken, next := map[path]bool{}, 0
	for i, m := range members {
		switch p := pathOf(m.Spec, m.Uses); {
		case c.wary[p.to]:
			return nil
		case i > 0 && !taken[p] && c.doubts(m):
			sample = append(sample, members[max(i-1, next):i+1]...)
			taken[p], next = true, i+1
		}
	}
	if len(sample) > len(members)/2 {
		return nil
	}
	return sample
}

// Rehearsal is one carrier's part of a plan.
type Rehearsal struct {
	members         []Passage
	together, apart *simulation
}

// Rehearse adds the two runs of some members that have passed. start is the next block's timestamp.
func (p *Plan) Rehearse(terms *Carriage, signer common.Address, members []Passage, start uint64) *Rehearsal {
	riders := make([]*Rider, len(members))
	for i := range members {
		riders[i] = new(*members[i].Rider)
		riders[i].member.Until = endOfTime // The rehearsal's block is later than the next.
	}
	run := func(size int) *simulation {
		s, series := &simulation{}, &chain.Series{Start: start, BlockGas: terms.Head.GasLimit, BaseFee: terms.Head.BaseFee}
		for some := range slices.Chunk(riders, size) {
			carrier, call := p.carrierCall(terms, signer, some, len(s.carrier.Members), false)
			call.Price = max(call.Price, series.BaseFee)
			s.carrier.Members, series.Calls = append(s.carrier.Members, carrier.Members...), append(series.Calls, call)
		}
		s.query = p.Add(chain.Query{Kind: chain.Simulate, Carrier: true, Series: series})
		return s
	}
	return &Rehearsal{members: members, together: run(len(riders)), apart: run(1)}
}

// Casting is what a rehearsal makes of its members. Any that it does not list may try other company.
type Casting struct {
	// Together may be signed as one carrier. Each of Alone needs its own.
	Together, Alone []Passage
	// Unanswered have the result Why.
	Unanswered []Passage
	Why        Result
}

// Cast reads a rehearsal's part of the plan's answers, and learns from it.
func (c *Company) Cast(r *Rehearsal, answers []chain.Answer) Casting {
	together, apart := &answers[r.together.query], &answers[r.apart.query]
	first, rest := r.members[:1], r.members[1:]
	for _, answer := range []*chain.Answer{together, apart} {
		switch {
		case answer.Limit != 0:
			return Casting{Together: first, Alone: rest}
		case answer.Status != chain.Answered || answer.Short:
			why := unknown("too few RPC endpoints have rehearsed its carrier with eth_simulateV1: %s", answer.Detail)
			return Casting{Together: first, Unanswered: rest, Why: why}
		case answer.Alone && first[0].seconded:
			return Casting{Together: first, Alone: rest}
		}
	}
	if c.wary == nil {
		c.wary = map[common.Address]bool{}
	}
	if c.harmless == nil || len(c.harmless) > maxPaths {
		c.harmless = map[path]bool{}
	}
	casting, takes := Casting{Together: first}, r.takes(together, apart)
	for place := 1; place < len(r.members); place++ {
		m := r.members[place]
		if slices.ContainsFunc(takes, func(t take) bool { return t.changed(place) }) {
			c.wary[m.Spec.Call.To] = true
		}
		worked := inAll(takes, func(t take) bool { return t.logged(place) && !t.changed(place) })
		// A revert is no false success, and this order is to be signed in spite of one.
		revertsOpenly := m.Spec.SkipSimulate && inAll(takes, func(t take) bool { return t.together[place].Outcome == contracts.Reverted })
		switch {
		case !worked && !revertsOpenly:
			casting.Alone = append(casting.Alone, m)
		case len(casting.Alone) == 0: // Behind one that is left out, it would have other company than was rehearsed.
			casting.Together = r.members[:place+1]
		}
		if worked && inAll(takes, func(t take) bool { return t.together[place].GasUsed == takes[0].together[place].GasUsed }) {
			uses := takes[0].together[place].GasUsed
			c.harmless[pathOf(m.Spec, uses-sameGas/2)], c.harmless[pathOf(m.Spec, uses+sameGas/2)] = true, true
		}
	}
	return casting
}

// take is both runs by one endpoint. The Data of a record stands for the member's logs.
type take struct{ together, apart []contracts.Report }

func inAll(takes []take, holds func(take) bool) bool {
	return len(takes) > 0 && !slices.ContainsFunc(takes, func(t take) bool { return !holds(t) })
}

func (t take) logged(place int) bool { return len(t.together[place].Data) > 0 }

func (t take) changed(place int) bool {
	return t.together[place].Outcome == contracts.Succeeded && !bytes.Equal(t.together[place].Data, t.apart[place].Data)
}

// takes pairs the runs by endpoint, since each imagines a coming block in its own way. It returns nil if too few made both.
func (r *Rehearsal) takes(together, apart *chain.Answer) (takes []take) {
	x, y := r.together.reports(together), r.apart.reports(apart)
	if x == nil || y == nil {
		return nil
	}
	if len(together.Voices) < 2 && len(apart.Voices) < 2 {
		return []take{{x[0], y[0]}}
	}
	for i, voice := range together.Voices {
		if k := slices.IndexFunc(apart.Voices, func(v chain.Voice) bool { return v.Source == voice.Source }); k >= 0 {
			takes = append(takes, take{x[i+1], y[k+1]})
		}
	}
	if len(takes) < 2 {
		return nil
	}
	return takes
}
