package test_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/stops"
)

// The judge of a watch reads only the logs of testdata/Lax.sol's venue, which refuses nothing.

var (
	laxChanged = crypto.Keccak256Hash([]byte("Changed(uint256,uint256,uint256,uint256,uint256)"))
	laxPriced  = crypto.Keccak256Hash([]byte("Priced(uint256)"))
	laxTraded  = crypto.Keccak256Hash([]byte("Traded(uint256,uint256,uint256)"))
)

type laxStop struct{ firstVersion, turns, edit, trigger uint64 }

type laxTrade struct{ id, version, edit uint64 }

// laxBook is the venue at the end of some block.
type laxBook struct {
	price  uint64
	stops  map[uint64]laxStop
	traded map[uint64]bool
	trades []laxTrade
}

// due returns what the resolver owes, and the price allows, that has not traded.
func (b *laxBook) due() (due []laxTrade) {
	for _, id := range slices.Sorted(maps.Keys(b.stops)) {
		s := b.stops[id]
		version := s.firstVersion
		for id%3 != 0 && b.traded[version] && version < s.firstVersion+s.turns {
			version++
		}
		if version < s.firstVersion+s.turns && !b.traded[version] && b.price <= s.trigger {
			due = append(due, laxTrade{id, version, s.edit})
		}
	}
	return due
}

// replayLax returns the book after one branch's logs, and adds each trade that was due at the end of one of its blocks.
func replayLax(logs []types.Log, wasDue map[laxTrade]bool) *laxBook {
	b := &laxBook{stops: map[uint64]laxStop{}, traded: map[uint64]bool{}}
	for i, log := range logs {
		word := func(place int) uint64 { return common.BytesToHash(log.Data[32*place:][:32]).Big().Uint64() }
		switch log.Topics[0] {
		case laxPriced:
			b.price = word(0)
		case laxChanged:
			b.stops[log.Topics[1].Big().Uint64()] = laxStop{word(0), word(1), word(2), word(3)}
		case laxTraded:
			b.traded[word(0)], b.trades = true, append(b.trades, laxTrade{log.Topics[1].Big().Uint64(), word(0), word(1)})
		}
		if i == len(logs)-1 || logs[i+1].BlockNumber != log.BlockNumber {
			for _, trade := range b.due() {
				wasDue[trade] = true
			}
		}
	}
	return b
}

// judgeLax lists what is wrong with a chain, beside the branches that reorgs have taken away.
func judgeLax(canonical []types.Log, orphaned [][]types.Log) (faults []string) {
	wasDue, made := map[laxTrade]bool{}, map[uint64]bool{}
	for _, branch := range orphaned {
		replayLax(branch, wasDue)
	}
	book := replayLax(canonical, wasDue)
	for _, trade := range book.trades {
		if made[trade.version] {
			faults = append(faults, fmt.Sprintf("%+v has traded twice", trade))
		} else if !wasDue[trade] {
			faults = append(faults, fmt.Sprintf("%+v was due in no block", trade))
		}
		made[trade.version] = true
	}
	for _, trade := range book.due() {
		faults = append(faults, fmt.Sprintf("%+v is left open", trade))
	}
	return faults
}

func laxWords(numbers ...uint64) (data []byte) {
	for _, n := range numbers {
		data = append(data, stops.Word(n).Bytes()...)
	}
	return data
}

func TestTheJudgeOfWatchesCatchesEachFault(t *testing.T) {
	t.Parallel()
	block := uint64(0)
	logOf := func(topic common.Hash, words ...uint64) types.Log {
		block++
		return types.Log{BlockNumber: block, Topics: []common.Hash{topic, stops.Word(1)}, Data: laxWords(words...)}
	}
	calm, placed, moved, cancelled := logOf(laxPriced, 100), logOf(laxChanged, 8, 1, 1, 90), logOf(laxChanged, 8, 1, 2, 50), logOf(laxChanged, 8, 0, 3, 90)
	fallen, traded := logOf(laxPriced, 90), logOf(laxTraded, 8, 1)
	for _, c := range []struct {
		want string
		logs []types.Log
	}{
		{"", []types.Log{fallen, traded}}, {"twice", []types.Log{fallen, traded, traded}}, {"left open", []types.Log{fallen}},
		{"no block", []types.Log{traded}}, {"no block", []types.Log{moved, fallen, traded}}, {"no block", []types.Log{cancelled, fallen, traded}},
	} {
		faults := strings.Join(judgeLax(append([]types.Log{calm, placed}, c.logs...), nil), ", ")
		if !strings.Contains(faults, c.want) || (faults == "") != (c.want == "") {
			t.Errorf("got %q, want %q", faults, c.want)
		}
	}
}
