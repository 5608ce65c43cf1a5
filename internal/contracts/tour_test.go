package contracts_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestEachReadingOfATourSeesOnlyItsOwnUpdatesWithAnyGas(t *testing.T) {
	onEachNode(t, func(r *rig) {
		var tour contracts.Tour
		for cell := range 3 {
			store := contracts.Update{Call: r.call("trade", cell, 0), Value: *uint256.NewInt(1)}
			store.Tail = word(77)
			tour = append(tour, &contracts.Reading{Updates: []contracts.Update{store}, Views: []contracts.View{
				{Call: r.call("trade", cell, 5), Rehearsal: new(uint256.Int)}, {Call: r.call("burn"), Words: 1},
				{Call: r.call("cells", 0), Words: 1}, {Call: r.call("cells", 1), Words: 1}, {Call: r.call("cells", 2), Words: 1},
			}})
		}
		for gas, whole := uint64(150_000), 0; whole < len(tour); gas += 49_999 {
			whole = 0
			for cell, sight := range must.Get(tour.Decode(r.callLens(must.Get(tour.Encode()), gas))) {
				if sight.Views[4].Outcome == notReached {
					continue
				}
				want := [][]byte{word(0), word(0), word(0)}
				want[cell], whole = word(77), whole+1
				holds := func(got contracts.Result, want []byte) bool { return bytes.Equal(got.Data, want) }
				if sight.Views[0].Outcome != ran || sight.Views[1].GasUsed < allowance || !slices.EqualFunc(sight.Views[2:], want, holds) {
					r.Fatalf("with %d gas, reading %d gave %+v", gas, cell, sight)
				}
			}
			if gas > ample {
				r.Fatalf("only %d readings were made", whole)
			}
		}
	})
}

func TestATourHasTheGasToReturnItsLongestReply(t *testing.T) {
	r := onGeth(false)(t)
	long := &contracts.Reading{Views: slices.Repeat([]contracts.View{{Call: r.call("spew", contracts.MaxCopy), Words: contracts.MaxWords}}, contracts.MaxViews-2)}
	burn := contracts.View{Call: r.call("burn"), Words: 1}
	long.Views = append(long.Views, burn)
	tour := contracts.Tour{long, {Views: []contracts.View{burn}}}
	for gas, ended := uint64(2_000_000), false; !ended; gas += 99_999 {
		sights := must.Get(tour.Decode(r.callLens(must.Get(tour.Encode()), gas)))
		ended = len(sights) == len(tour)
	}
}

func TestAnAnswerThatIsNotAToursGivesNoValue(t *testing.T) {
	reading := &contracts.Reading{Views: make([]contracts.View, 1)}
	tour, reply := contracts.Tour{reading, reading}, slices.Concat([]byte{0, 0, 72}, make([]byte, 64), []byte{byte(ran), 0, 0, 0, 0, 0, 0, 0})
	must.Get(tour.Decode(slices.Concat(reply, reply)))
	for _, answer := range [][]byte{{0}, {0, 0, 0}, reply[:70], slices.Concat(reply, reply[:2]), slices.Concat(reply, reply, reply), word(1)} {
		if _, err := tour.Decode(answer); !errors.Is(err, contracts.ErrMalformed) {
			t.Errorf("%x gives %v", answer, err)
		}
	}
}
