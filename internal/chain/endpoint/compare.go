package endpoint

import (
	"bytes"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Clients pad estimates differently. Two contradict each other only if one is over estimateSpread times the other.
const estimateSpread = 3

// countAnswers decides one query from the endpoints' answers, which may include Unknown ones. An endpoint that met a
// limit of its own is not expected to answer, and its word counts only if no other has one. That leaves a quorum short,
// except of a series: few endpoints run those, and one that says it cannot has had its say.
func countAnswers(p panel, quorum int, q *chain.Query, votes []vote[*chain.Answer], now time.Time) (chain.Answer, outcome) {
	var room [4]vote[*chain.Answer]
	var limited []vote[*chain.Answer]
	var unknown chain.Answer
	full, able := room[:0], p
	for _, v := range votes {
		switch {
		case v.value.Limit != 0 && q.Kind == chain.Fingerprint: // It can still give the receipts that this would stand for.
			limited = append(limited, v)
		case v.value.Limit != 0:
			limited = append(limited, v)
			able = slices.DeleteFunc(slices.Clone(able), func(e *Endpoint) bool { return e == v.by })
		case v.value.Status != chain.Unknown:
			full = append(full, v)
		case v.value.Detail != "":
			unknown.Detail = v.value.Detail
		}
	}
	needed := quorum
	if q.Kind == chain.Simulate && slices.ContainsFunc(limited, func(v vote[*chain.Answer]) bool { return !v.by.wrong() }) {
		needed = 1
	}
	compare := func(a, b *chain.Answer) relation { return compareAnswers(q, a, b) }
	winner, outcome := count(able, needed, Queries, full, compare, now)
	if outcome == unbacked && q.Turn != 0 { // Nothing rests on a read in turn until another endpoint repeats it.
		lone, _, _ := leading(full, compare)
		winner, outcome = lone.value, tentative
	}
	if outcome == unanswered {
		winner, outcome = count(p, quorum, Queries, limited, func(_, _ *chain.Answer) relation { return same }, now)
	}
	if winner == nil {
		return unknown, outcome
	}
	if lack := lowCap(limited); lack != nil && quorum > 1 && !outcome.agreed() { // No carrier is signed on one word, so say why there is no second.
		winner, full = lack, nil
	}
	answer := *winner
	answer.Agreed, answer.Alone, answer.Lowest = outcome.agreed(), outcome != seconded, answer.Number
	answer.Short = quorum > 1 && !answer.Agreed
	if answer.Status == chain.Reverted && answer.Limit == 0 && outcome == seconded {
		answer.Detail, answer.RevertData = agreedReason(full)
	}
	for _, v := range full {
		if v.by.wrong() {
			continue
		}
		takeWorse(q, &answer, v.value)
		if len(v.value.Runs) > 0 {
			answer.Voices = append(answer.Voices, chain.Voice{Source: v.by.Place, Run: v.value.Runs[0]})
		} else if q.Carrier {
			answer.Voices = append(answer.Voices, chain.Voice{Source: v.by.Place, Records: string(v.value.Data)})
		}
	}
	return answer, outcome
}

// reasonsDiffer is the Detail of a revert for which no two endpoints give the same reason.
const reasonsDiffer = "execution reverted, and the RPC endpoints give different reasons"

// agreedReason returns why a call reverts, if two endpoints say the same. Clients word a revert differently, so its bytes decide where both have any or none.
func agreedReason(votes []vote[*chain.Answer]) (detail, data string) {
	reverts := func(v vote[*chain.Answer]) bool { return !v.by.wrong() && v.value.Status == chain.Reverted }
	for i, v := range votes {
		for k, w := range votes {
			switch a, b := v.value, w.value; {
			case i == k || !reverts(v) || !reverts(w):
			case a.RevertData == b.RevertData && len(a.Detail) <= len(b.Detail), b.RevertData == "" && strings.Contains(b.Detail, a.Detail):
				return a.Detail, a.RevertData
			}
		}
	}
	return reasonsDiffer, ""
}

// takeWorse gives an answer the higher of two estimates, or has each of its runs fail if it does in either
// and use the most gas that it does in either. Clients imagine a coming block differently.
func takeWorse(q *chain.Query, a, other *chain.Answer) {
	switch {
	case a.Status != chain.Answered || other.Status != chain.Answered:
	case q.Kind == chain.Estimate && other.Number.Gt(&a.Number):
		a.Number = other.Number
	case q.Kind == chain.Estimate && other.Number.Lt(&a.Lowest):
		a.Lowest = other.Number
	case q.Kind == chain.Simulate:
		a.Runs = slices.Clone(a.Runs)
		for i, run := range other.Runs {
			a.Runs[i].Succeeded, a.Runs[i].GasUsed = a.Runs[i].Succeeded && run.Succeeded, max(a.Runs[i].GasUsed, run.GasUsed)
			a.Runs[i].Floored = a.Runs[i].Floored || run.Floored
		}
	}
}

// compareAnswers looks only at what a verdict rests on. Clients word reverts differently.
func compareAnswers(q *chain.Query, a, b *chain.Answer) relation {
	alike := a.Status == b.Status
	switch x, y := a.Number.Float64(), b.Number.Float64(); {
	case !alike && q.Kind == chain.Estimate:
		return apart // Some clients estimate in the next block, or at the real base fee.
	case !alike || a.Status == chain.Reverted || q.Kind == chain.Tip:
	case q.Kind == chain.Estimate:
		alike = max(x, y) <= estimateSpread*min(x, y)
	case q.Carrier:
		alike = sameOutcomes(a.Data, b.Data, q.Warms)
	case !q.Simulates():
		alike = a.Number == b.Number && sameWords(a.Data, b.Data, q.Words)
	}
	if alike {
		return same
	}
	return contradictory
}

func sameWords(a, b []byte, words uint64) bool {
	if words == 0 {
		return bytes.Equal(a, b)
	}
	word := func(data []byte, i int) []byte {
		return data[min(i*common.HashLength, len(data)):min((i+1)*common.HashLength, len(data))]
	}
	for ; words != 0; words &= words - 1 {
		if i := bits.TrailingZeros64(words); !bytes.Equal(word(a, i), word(b, i)) {
			return false
		}
	}
	return true
}

// suggestion is the tip that an endpoint last suggested.
type suggestion struct {
	tip uint256.Int
	at  time.Time
}

// tip returns the median of the recent suggestions, or of two the lower. Too low a tip costs a bump, and
// too high a one costs the signers their funds.
func (s *Set) tip(now time.Time) (uint256.Int, bool) {
	var tips []uint256.Int
	for _, e := range s.all {
		if !e.wrong() && now.Sub(e.tip.at) < maxPollGap {
			tips = append(tips, e.tip.tip)
		}
	}
	if len(tips) == 0 {
		return uint256.Int{}, false
	}
	slices.SortFunc(tips, func(a, b uint256.Int) int { return a.Cmp(&b) })
	return tips[(len(tips)-1)/2], true
}
