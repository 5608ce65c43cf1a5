package endpoint

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// readBlock has the second endpoint that is asked for a block behave in some way. It returns how many are asked.
func (r *rig) readBlock(strict bool, second string) (_ Counted, asked int) {
	for _, e := range r.all {
		e.listed = 1
	}
	ballot := r.Blocks(1, 1, strict, r.now)
	var tries []*Try
	for range 40 {
		more, _, _ := ballot.Step(r.now)
		tries = append(tries, more...)
		if r.pass(20 * ms); asked == len(tries) {
			continue
		}
		try, odd := tries[asked], asked == 1
		switch asked++; {
		case odd && second == "hangs":
		case odd && second == "fails":
			ballot.End(try, Failed, r.now)
		default:
			receipts := []wire.Receipt{{Reverted: odd && second == "differs"}}
			ballot.Enter(try, []Block{{Block: wire.Block{Ref: block(1).BlockRef, Receipts: receipts}}})
			ballot.End(try, Answered, r.now)
		}
	}
	counted, _ := ballot.Result(r.now)
	return counted, asked
}

func TestAThirdEndpointIsAskedForBlocksOnlyIfTwoDoNotAgree(t *testing.T) {
	for _, strict := range []bool{false, true} {
		for second, want := range map[string]int{"agrees": 2, "differs": 3, "fails": 3, "hangs": 3} {
			got, asked := newRig(t, &node{}, &node{}, &node{}).readBlock(strict, second)
			if asked != want || got.Agreed != 1 || got.Blocks[0].Receipts[0].Reverted {
				t.Errorf("strict %t, and the second %s: %d were asked, for %+v", strict, second, asked, got)
			}
		}
	}
}

func TestEndpointsTakeTurnsAtBlocksUnlessFewHaveReceipts(t *testing.T) {
	for gap, want := range map[int][3]int{1: {5, 5, 5}, 4: {7, 7, 7}} {
		r, asked := newRig(t, &node{}, &node{}, &node{}), [3]int{}
		for range 7 {
			for range gap {
				r.nextBlock()
			}
			ballot := r.Blocks(r.head.Number, r.head.Number, false, r.now)
			tries, _, _ := ballot.Step(r.now)
			for _, try := range tries {
				asked[try.Place]++
				ballot.Enter(try, []Block{{Block: wire.Block{Ref: r.head.BlockRef, Receipts: []wire.Receipt{{}}}}})
				ballot.End(try, Answered, r.now)
			}
		}
		if asked != want {
			t.Errorf("with receipts in one block of %d, they were asked %v times", gap, asked)
		}
	}
}

func TestPendingNoncesWaitForAThirdEndpointUnlessItsQuotaHoldsIt(t *testing.T) {
	for _, c := range []struct {
		refused         float64
		thorough, skips bool
	}{{}, {refused: 20, skips: true}, {refused: 20, thorough: true}} {
		r := newRig(t, &node{}, &node{}, &node{})
		ballot := r.Nonces(c.thorough, r.now)
		tries, _, _ := ballot.Step(r.now)
		for _, try := range tries {
			try.Budget.Took(Reply{Through: 20, Refused: c.refused}, r.now)
		}
		for i, try := range tries[:2] {
			ballot.Enter(try, []order.Nonce{0})
			ballot.End(try, Answered, r.now)
			if _, _, done := ballot.Step(r.now); done != (i == 1 && c.skips) {
				t.Errorf("after %d answers, with %+v, done is %t", i+1, c, done)
			}
		}
	}
}
