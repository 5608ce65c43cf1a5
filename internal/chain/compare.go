package chain

import (
	"bytes"
	"slices"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Clients pad estimates differently. Two contradict each other only if one is over estimateSpread times the other.
const estimateSpread = 3

// CountAnswers decides one query from the endpoints' answers, which may include Unknown ones. An endpoint
// that met a limit of its own is not expected to answer, and its word counts only if no other has one.
func CountAnswers(panel agree.Panel, q *Query, votes []agree.Vote[*Answer], now time.Time) (Answer, agree.Outcome) {
	var room [4]agree.Vote[*Answer]
	var limited []agree.Vote[*Answer]
	var unknown Answer
	full, able := room[:0], panel
	for _, v := range votes {
		switch {
		case v.Value.Limit != 0:
			limited = append(limited, v)
			able = slices.DeleteFunc(slices.Clone(able), func(r *agree.Record) bool { return r == v.By })
		case v.Value.Status != Unknown:
			full = append(full, v)
		case v.Value.Detail != "":
			unknown.Detail = v.Value.Detail
		}
	}
	winner, outcome := agree.Count(able, agree.State, full, q.compare, now)
	if outcome == agree.Unanswered {
		winner, outcome = agree.Count(panel, agree.State, limited, func(_, _ *Answer) agree.Relation { return agree.Same }, now)
	}
	if winner == nil {
		return unknown, outcome
	}
	answer := *winner
	answer.Agreed = outcome == agree.Agreed
	if q.Kind == Estimate && answer.Status == Answered {
		answer.Lowest, answer.Number = estimates(winner, full)
	}
	if q.Kind == Simulate && answer.Status == Answered {
		answer.Runs = worstRuns(answer.Runs, full)
	}
	return answer, outcome
}

// worstRuns has each call fail if it does on any endpoint, and use the most gas that it does on any. Clients
// imagine a coming block differently, so runs that differ are no contradiction.
func worstRuns(runs []Run, votes []agree.Vote[*Answer]) []Run {
	runs = slices.Clone(runs)
	for _, v := range votes {
		for i, run := range v.Value.Runs {
			if !v.By.Wrong() {
				runs[i] = Run{Succeeded: runs[i].Succeeded && run.Succeeded, GasUsed: max(runs[i].GasUsed, run.GasUsed)}
			}
		}
	}
	return runs
}

// estimates returns the extremes of votes of which those that count are all estimates, and agree.
func estimates(winner *Answer, votes []agree.Vote[*Answer]) (lowest, highest uint256.Int) {
	lowest, highest = winner.Number, winner.Number
	for _, v := range votes {
		switch n := &v.Value.Number; {
		case v.By.Wrong():
		case n.Lt(&lowest):
			lowest = *n
		case n.Gt(&highest):
			highest = *n
		}
	}
	return lowest, highest
}

// compare looks only at what a verdict rests on. Clients word reverts differently.
func (q *Query) compare(a, b *Answer) agree.Relation {
	same := a.Status == b.Status
	switch x, y := a.Number.Float64(), b.Number.Float64(); {
	case !same || a.Status == Reverted || q.Kind == Tip:
	case q.Kind == Estimate:
		same = max(x, y) <= estimateSpread*min(x, y)
	case !q.Simulates():
		same = a.Number == b.Number && bytes.Equal(a.Data, b.Data)
	}
	if same {
		return agree.Same
	}
	return agree.Contradictory
}

// CountBlocks decides consecutive blocks from the endpoints' lists, which begin at one number and may
// differ in length. It returns the blocks on which something may rest, and how many of those are agreed.
// flaws may be nil, or give the agree.Vote.Flaw of each block in each list.
func CountBlocks(panel agree.Panel, lists []agree.Vote[[]wire.Block], flaws [][]string, now time.Time) (blocks []wire.Block, agreed int) {
	for i := 0; ; i++ {
		var votes []agree.Vote[*wire.Block]
		for k, list := range lists {
			if i >= len(list.Value) {
				continue
			}
			if votes = append(votes, agree.Vote[*wire.Block]{By: list.By, Value: &list.Value[i]}); flaws != nil {
				votes[len(votes)-1].Flaw = flaws[k][i]
			}
		}
		block, outcome := agree.Count(panel, agree.Blocks, votes, compareBlocks, now)
		if block == nil || i > 0 && block.Parent != blocks[i-1].Ref.Hash {
			return blocks, agreed
		}
		if blocks = append(blocks, *block); outcome == agree.Agreed && agreed == i {
			agreed++
		}
	}
}

// compareBlocks leaves out fees, which clients report differently and on which no verdict rests.
func compareBlocks(a, b *wire.Block) agree.Relation {
	switch {
	case a.Ref != b.Ref:
		return agree.Apart
	case a.Parent == b.Parent && slices.EqualFunc(a.Receipts, b.Receipts, func(x, y wire.Receipt) bool {
		return x.Hash == y.Hash && x.Signer == y.Signer && x.Reverted == y.Reverted && x.GasUsed == y.GasUsed
	}):
		return agree.Same
	}
	return agree.Contradictory
}
