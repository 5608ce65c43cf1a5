package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Block is a block as one endpoint gave it.
type Block struct {
	wire.Block
	// Sums is whether its receipts add up to the gas that it used.
	Sums Test
	// LoggedFailure means that a failed receipt has logs of its contract, which no chain allows.
	LoggedFailure bool
}

// Counted are consecutive blocks, of which the first so many are Agreed. The others rest on one endpoint.
type Counted struct {
	Blocks []wire.Block
	Agreed int
}

// Blocks reads consecutive blocks. Each endpoint gives as many as it can of those from one number to another.
// If strict, only agreed ones are returned. Otherwise no slow endpoint is waited for.
func (s *Set) Blocks(from, last uint64, strict bool, now time.Time) *Ballot[[]Block, Counted] {
	// An endpoint that is behind may be left on an orphan, so only a caller that can wait consults it.
	need, height := needNear, last
	if strict {
		need, height = needAgreed, from
	}
	b := newBallot(s, Blocks, need, now, func(lists []vote[[]Block], now time.Time) (Counted, bool, progress) {
		switch c := s.countBlocks(lists, now); {
		case c.Agreed > 0 && (strict || c.Agreed == len(c.Blocks)):
			return Counted{c.Blocks[:c.Agreed], c.Agreed}, true, progress{}
		case len(c.Blocks) > 0 && !strict:
			return c, true, progress{wanting: true}
		}
		return Counted{}, false, progress{wanting: true, contested: len(lists) > 1 || len(lists) == 1 && !strict}
	})
	b.block.Number = height
	b.spareThird(now)
	b.onEnd = func(t *Try) {
		if len(b.votes) > 1 {
			b.spared = nil
		}
		var list []Block
		if i := slices.IndexFunc(b.votes, func(v vote[[]Block]) bool { return v.by == t.Endpoint }); i >= 0 {
			list = b.votes[i].value
		}
		t.noteUnread(list, from, last, t.result, t.ended)
	}
	// Only what somebody waits for makes an endpoint silent, and only receipts, or the very block that it missed,
	// show that it is no longer. An empty block may be all that it can give.
	b.keepsSilence = func(t *Try) bool {
		record := &t.records[Blocks]
		if t.result != Answered || !record.owing {
			return strict || record.long()
		}
		telling := strict || b.contested || record.long()
		return slices.ContainsFunc(b.votes, func(list vote[[]Block]) bool {
			return list.by == t.Endpoint && slices.ContainsFunc(list.value, func(b Block) bool {
				return b.Ref.Number == record.missedBlock || telling && len(b.Receipts) > 0
			})
		})
	}
	return b
}

// spareThird leaves blocks, which are the dearest call, to two of the endpoints that would be waited for. Near ones take turns,
// so that each is tested. A caller that can wait gets the quickest, which have most likely given the blocks before.
func (r *Request) spareThird(now time.Time) {
	ready := r.set.all.those(func(e *Endpoint) bool {
		hasBlock := r.has(e) || r.set.soonHas(e, r.block, near, now)
		return hasBlock && e.State(Blocks, now) == Sound && r.waitsFor(e, r.need, now)
	})
	if len(ready) <= 2 {
		return
	}
	turn := r.block.Number % uint64(len(ready))
	ready = slices.Concat(ready[turn:], ready[:turn])
	if r.need == needAgreed {
		slices.SortStableFunc(ready, func(a, b *Endpoint) int { return cmp.Compare(a.pace(Blocks), b.pace(Blocks)) })
	}
	slices.SortStableFunc(ready, func(a, b *Endpoint) int { return falseFirst(a.Budget.overdrawn(now), b.Budget.overdrawn(now)) })
	// A slow endpoint, or any where few blocks have receipts, might otherwise never have its turn at one.
	untested := func(e *Endpoint) bool {
		return e.listed == 0 || e.listed+uint64(len(ready)) < r.block.Number
	}
	r.spared, r.sparedFor = slices.DeleteFunc(ready[2:], untested), max(ready[0].usual(Blocks), ready[1].usual(Blocks))+grace
}

func (s *Set) countBlocks(lists []vote[[]Block], now time.Time) (c Counted) {
	for i := 0; ; i++ {
		var votes []vote[*wire.Block]
		for _, list := range lists {
			if i < len(list.value) {
				votes = append(votes, vote[*wire.Block]{by: list.by, value: &list.value[i].Block, flaw: list.by.flawOf(&list.value[i])})
			}
		}
		block, outcome := count(s.all, s.quorum(), Blocks, votes, compareBlocks, now)
		if block == nil || i > 0 && block.Parent != c.Blocks[i-1].Ref.Hash {
			return c
		}
		c.Blocks = append(c.Blocks, *block)
		if outcome.agreed() && c.Agreed == i {
			c.Blocks[i].Reached = earliestTime(votes, block)
			c.Agreed++
		}
		for _, v := range votes { // Prices are not compared, so no one endpoint may raise them.
			if taken := &c.Blocks[i]; v.value.Ref == taken.Ref && !v.by.wrong() && chain.Cheaper(v.value.Load, taken.Load) {
				taken.Load = v.value.Load
			}
		}
	}
}

func (e *Endpoint) flawOf(b *Block) string {
	switch {
	case b.LoggedFailure:
		return "it gave a failed receipt that has its contract's logs"
	case e.fails(b.Sums):
		return "its receipts do not add up to the gas that their block used"
	}
	return ""
}

// compareBlocks looks at all that an order's end is made of.
func compareBlocks(a, b *wire.Block) relation {
	switch {
	case a.Ref != b.Ref:
		return apart
	case a.Parent == b.Parent && slices.EqualFunc(a.Receipts, b.Receipts, func(x, y wire.Receipt) bool {
		return x.Hash == y.Hash && x.Signer == y.Signer && x.Reverted == y.Reverted && x.GasUsed == y.GasUsed && x.Fee == y.Fee &&
			slices.Equal(x.Updates, y.Updates) && slices.Equal(x.Members, y.Members)
	}):
		return same
	}
	return contradictory
}

// earliestTime returns a timestamp that an agreed block has surely reached. One endpoint can make it earlier, which only delays.
func earliestTime(votes []vote[*wire.Block], agreed *wire.Block) uint64 {
	if agreed.Load == nil {
		return 0
	}
	earliest := agreed.Load.Time
	for _, v := range votes {
		if v.value.Ref == agreed.Ref && v.value.Load != nil {
			earliest = min(earliest, v.value.Load.Time)
		}
	}
	return earliest
}
