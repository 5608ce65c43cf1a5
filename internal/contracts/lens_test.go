package contracts_test

import (
	"bytes"
	"errors"
	"math/big"
	"slices"
	"sort"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// callLens calls it from address zero, at the base fee.
func (r *rig) callLens(data []byte, gas uint64) []byte {
	const plenty = "0xffffffffffffffffffffffff"
	head := must.Get(r.node.HeaderByNumber(r.Context(), nil))
	var answer hexutil.Bytes
	must.Do(r, r.node.Client().Call(&answer, "eth_call",
		map[string]any{
			"from": common.Address{}, "to": contracts.LensAddress, "gas": hexutil.Uint64(gas),
			"gasPrice": (*hexutil.Big)(head.BaseFee), "data": hexutil.Bytes(data),
		},
		(*hexutil.Big)(head.Number),
		map[common.Address]any{{}: map[string]any{"balance": plenty}, contracts.LensAddress: map[string]any{"code": hexutil.Bytes(contracts.LensCode()), "balance": plenty}}))
	return answer
}

func (r *rig) read(reading *contracts.Reading, gas uint64) *contracts.Sight {
	sight := must.Get(reading.Decode(r.callLens(must.Get(reading.Encode()), gas)))
	head := must.Get(r.node.HeaderByNumber(r.Context(), nil))
	if sight.BaseFee.CmpBig(head.BaseFee) != 0 || sight.Time != head.Time {
		r.Errorf("the lens saw base fee %v and time %d, and the block has %v and %d", sight.BaseFee, sight.Time, head.BaseFee, head.Time)
	}
	return sight
}

func TestTheLensGivesEachViewItsOwnResult(t *testing.T) {
	onEachNode(t, func(r *rig) {
		r.send(stranger, &r.puppet, 0, ample, r.call("trade", 1, 42).Data)
		large, tailed := r.call("spew", 1<<20), r.call("context")
		large.Gas, tailed.Tail = 3_000_000, make([]byte, 10)
		baseFee := must.Get(r.node.HeaderByNumber(r.Context(), nil)).BaseFee.Int64()
		cases := []struct {
			view    contracts.View
			outcome contracts.Outcome
			data    []byte
		}{
			{contracts.View{Call: r.call("cells", 1), Words: 1}, ran, word(42)},
			{contracts.View{Call: r.call("burn"), Words: 1}, reverted, nil},
			{contracts.View{Call: r.call("trade", 1, 1), Words: 1}, reverted, nil},
			{contracts.View{Call: large, Words: 2}, ran, append(word(7), word(0)...)},
			{contracts.View{Call: r.call("cells", 1), FirstWord: 1, Words: 1}, ran, nil},
			{contracts.View{Call: contracts.Call{To: stranger.address}, Words: 1}, ran, nil},
			{contracts.View{Call: tailed, FirstWord: 1, Words: 8}, ran, slices.Concat(common.LeftPadBytes(contracts.LensAddress[:], 32), word(baseFee), word(14))},
			{contracts.View{Call: r.call("cells", 1), Words: 1}, ran, word(42)},
		}
		var reading contracts.Reading
		for _, c := range cases {
			reading.Views = append(reading.Views, c.view)
		}
		for i, got := range r.read(&reading, ample).Views {
			if got.Outcome != cases[i].outcome || !bytes.Equal(got.Data, cases[i].data) {
				r.Errorf("view %d gave %+v", i, got)
			}
		}
	})
}

func TestARehearsalLeavesNoTrace(t *testing.T) {
	onEachNode(t, func(r *rig) {
		free, tailed := new(uint256.Int), r.call("trade", 1, 1)
		tailed.Tail = word(5)
		cases := []struct {
			view    contracts.View
			outcome contracts.Outcome
			data    []byte
		}{
			{contracts.View{Call: r.call("trade", 1, 42), Rehearsal: uint256.NewInt(7)}, ran, nil},
			{contracts.View{Call: r.call("fail", 1, 32), Rehearsal: free}, reverted, bytes.Repeat([]byte{0xff}, 32)},
			{contracts.View{Call: r.call("burn"), Rehearsal: free}, reverted, nil},
			{contracts.View{Call: r.call("payBack"), Rehearsal: uint256.NewInt(7)}, ran, nil},
			{contracts.View{Call: tailed, Rehearsal: free}, ran, nil},
			{contracts.View{Call: contracts.Call{To: stranger.address}, Rehearsal: free}, contracts.NoCode, nil},
			{contracts.View{Call: r.call("cells", 1), Words: 1}, ran, word(0)},
			{contracts.View{Call: contracts.Call{To: r.puppet, Gas: 2 * ample}, Rehearsal: free}, notReached, nil},
		}
		var reading contracts.Reading
		for _, c := range cases {
			reading.Views = append(reading.Views, c.view)
		}
		for i, got := range r.read(&reading, ample).Views {
			if got.Outcome != cases[i].outcome || !bytes.Equal(got.Data, cases[i].data) {
				r.Errorf("call %d gave %+v", i, got)
			}
		}
	})
}

func TestAViewGetsItsWholeAllowanceOrIsNotRun(t *testing.T) {
	onEachNode(t, func(r *rig) {
		pair := []contracts.View{{Call: r.call("context"), Words: 1}, {Call: r.call("burn"), Words: 1}}
		reading := &contracts.Reading{Views: slices.Repeat(pair, 3)}
		alone := r.read(&contracts.Reading{Views: pair[:1]}, ample).Views[0].Data
		if left := new(big.Int).SetBytes(alone).Int64(); left > allowance || left < allowance-1_000 {
			r.Fatalf("a view finds %d gas", left)
		}
		for gas, last := uint64(60_000), notReached; last == notReached; gas += 2_999 {
			for i, got := range r.read(reading, gas).Views {
				last = got.Outcome
				whole := i%2 == 0 && bytes.Equal(got.Data, alone) || i%2 == 1 && got.GasUsed >= allowance
				if last != notReached && !whole || gas > ample {
					r.Fatalf("with %d gas, view %d gave %+v", gas, i, got)
				}
			}
		}
	})
}

func TestALargeViewGetsItsWholeAllowanceAtTheLeastGasThatRunsIt(t *testing.T) {
	r := onGeth(false)(t)
	for _, c := range []struct{ gas, size int }{{12_000_000, 0}, {5_000_000, contracts.MaxInput - 4}} {
		view := contracts.View{Call: r.call("context"), Words: 1}
		view.Gas, view.Data = uint64(c.gas), append(view.Data, make([]byte, c.size)...)
		read := func(gas int) contracts.Result {
			return r.read(&contracts.Reading{Views: []contracts.View{view}}, uint64(c.gas+gas)).Views[0]
		}
		least := sort.Search(3_000_000, func(gas int) bool { return read(gas).Outcome != notReached })
		if got, want := read(least), read(3_000_000); !bytes.Equal(got.Data, want.Data) || got.Outcome != ran {
			t.Errorf("with %d gas to spare it gave %+v, and with plenty %+v", least, got, want)
		}
	}
}

func TestAThousandViewsSeeWhatAnUpdateStored(t *testing.T) {
	onEachNode(t, func(r *rig) {
		store := contracts.Update{Call: r.call("trade", 1, 0), Value: *uint256.NewInt(1)}
		store.Tail = word(77)
		reading := &contracts.Reading{
			Updates: []contracts.Update{{Call: r.call("fail", 1, 1000)}, store},
			Views:   slices.Repeat([]contracts.View{{Call: r.call("cells", 1), Words: 1}}, contracts.MaxViews-2),
		}
		sight := r.read(reading, ample)
		if failed := sight.Updates[0]; failed.Outcome != reverted || len(failed.Data) != contracts.MaxCopy || sight.Updates[1].Outcome != ran {
			r.Errorf("the updates gave %+v", sight.Updates)
		}
		for i, got := range sight.Views {
			if !bytes.Equal(got.Data, word(77)) {
				r.Fatalf("view %d gave %+v", i, got)
			}
		}
	})
}

func TestAnAnswerThatIsNotTheLenssGivesNoValue(t *testing.T) {
	reading := &contracts.Reading{Views: make([]contracts.View, 2)}
	head, record := make([]byte, 64), append([]byte{byte(ran), 0, 0, 0, 0, 0, 0, 32}, word(1)...)
	must.Get(reading.Decode(slices.Concat(head, record, record)))
	if _, err := reading.Decode(nil); !errors.Is(err, contracts.ErrNoLens) {
		t.Errorf("an empty answer gives %v", err)
	}
	for _, answer := range [][]byte{word(1), head, slices.Concat(head, record), slices.Concat(head, record, record[:39]), slices.Concat(head, record, record, record), make([]byte, 80)} {
		if _, err := reading.Decode(answer); !errors.Is(err, contracts.ErrMalformed) {
			t.Errorf("%x gives %v", answer, err)
		}
	}
}
