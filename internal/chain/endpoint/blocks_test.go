package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOneEndpointCannotRaiseABlocksPrices(t *testing.T) {
	load := func(baseFee, tip uint64) *wire.Load {
		return &wire.Load{BaseFee: baseFee, Bids: []wire.Bid{{Tip: tip, Gas: 21_000}}}
	}
	honest := load(10, 2)
	for name, odd := range map[string]*wire.Load{"tips": load(10, 150), "the base fee": load(1000, 0), "no prices": load(10, 0)} {
		for _, loads := range [][2]*wire.Load{{odd, honest}, {honest, odd}} {
			r := newRig(t, &node{}, &node{})
			var lists []vote[[]Block]
			for i, e := range r.all {
				lists = append(lists, vote[[]Block]{by: e, value: []Block{{Block: wire.Block{Ref: block(1).BlockRef, Load: loads[i]}}}})
			}
			if got := r.countBlocks(lists, r.now); got.Agreed != 1 || got.Blocks[0].Load != honest {
				t.Errorf("%s: %+v", name, got)
			}
		}
	}
}

// The second endpoint loses two requests for a block, which time out much later.
func TestRequestsForBlocksThatWereLostLongAgoMakeNoEndpointSilent(t *testing.T) {
	for name, answers := range map[string]bool{"it answers the third": true, "the caller gives up": false} {
		r := newRig(t, &node{}, &node{})
		ballot, began := r.Blocks(1, 1, true, r.now), r.now
		var lost []*Try
		for r.now.Sub(began) < 2*repeatGap+time.Second {
			tries, _, _ := ballot.Step(r.now)
			for _, try := range tries {
				if try.Place == 1 && (len(lost) < 2 || !answers) {
					lost = append(lost, try)
					continue
				}
				ballot.Enter(try, []Block{{Block: wire.Block{Ref: block(1).BlockRef}}})
				ballot.End(try, Answered, r.now)
			}
			r.pass(100 * ms)
		}
		if owing := r.all[1].records[Blocks].owing; owing == answers {
			t.Errorf("%s: whether it owes an answer is %t", name, owing)
		}
		for _, try := range lost {
			r.pass(try.began.Add(15 * time.Second).Sub(r.now))
			ballot.End(try, Failed, r.now)
		}
		if state := r.all[1].State(Blocks, r.now); len(lost) < 2 || state >= Silent {
			t.Errorf("%s: after %d lost requests its state is %d", name, len(lost), state)
		}
	}
}

// No block has a receipt of ours, and every few seconds the second endpoint stumbles over one.
func TestStumblesOnAQuietChainDoNotAddUpToSilence(t *testing.T) {
	for name, first := range map[string]Result{"it is late": Answered, "it fails, and is asked again": Failed} {
		r := newRig(t, &node{}, &node{})
		ask := func(number uint64, result Result) {
			ballot := r.Blocks(number, number, true, r.now)
			tries, _, _ := ballot.Step(r.now)
			slices.SortFunc(tries, func(a, b *Try) int { return a.Place - b.Place })
			for _, try := range tries {
				if try.Place == 1 && result == Failed {
					ballot.End(try, Failed, r.now)
					continue
				}
				if try.Place == 1 && first == Answered {
					r.pass(time.Duration(number) * 300 * ms)
					ballot.Step(r.now)
				}
				ballot.Enter(try, []Block{{Block: wire.Block{Ref: block(number).BlockRef}}})
				ballot.End(try, Answered, r.now)
			}
		}
		for number := uint64(1); number < 6; number++ {
			if ask(number, first); first == Failed {
				ask(number, Answered)
			}
			if r.pass(4 * time.Second); r.all[1].State(Blocks, r.now) >= Silent {
				t.Fatalf("%s: it is silent after %d blocks", name, number)
			}
		}
	}
}

func TestAnEndpointThatWasSilentOnBlocksIsAskedBeforeAnotherDecidesAlone(t *testing.T) {
	for name, mended := range map[string]bool{"it has mended": true, "it still hangs": false} {
		r := newRig(t, &node{}, &node{}).trusting()
		for range 12 {
			r.all[1].records[Blocks].missed(r.now, r.now)
			r.pass(time.Second)
		}
		ballot := r.Blocks(1, 1, true, r.now)
		answer := func(try *Try) {
			receipts := []wire.Receipt{{Reverted: try.Place == 0}}
			ballot.Enter(try, []Block{{Block: wire.Block{Ref: block(1).BlockRef, Receipts: receipts}}})
			ballot.End(try, Answered, r.now)
		}
		tries, _, _ := ballot.Step(r.now)
		answer(tries[0])
		if _, _, done := ballot.Step(r.now); done || r.all[1].State(Blocks, r.now) != Silent {
			t.Fatalf("%s: the silent one is not waited for", name)
		}
		if mended {
			answer(tries[1])
		}
		r.pass(2 * grace)
		ballot.Step(r.now)
		if _, believed := ballot.Result(r.now); believed == mended {
			t.Errorf("%s: whether the first is believed is %t", name, believed)
		}
	}
}

func TestTimeInWhichNobodyWantedBlocksIsNoSilence(t *testing.T) {
	r := newRig(t, &node{}, &node{})
	for number := range uint64(5) {
		ballot := r.Blocks(number+1, number+1, true, r.now)
		tries, _, _ := ballot.Step(r.now)
		for _, try := range tries {
			ballot.End(try, Failed, r.now)
		}
		r.pass(5 * time.Second)
	}
	if state := r.all[1].State(Blocks, r.now); state >= Silent {
		t.Errorf("after five failures its state is %d", state)
	}
}
