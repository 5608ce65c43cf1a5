package watch_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestANewLogIsAnsweredAtOnceDespiteOneBadEndpoint(t *testing.T) {
	for name, c := range map[string]struct {
		fault  node
		within time.Duration
	}{
		"sound": {node{}, 300 * time.Millisecond}, "drops": {node{drops: true}, 300 * time.Millisecond}, "lags": {node{lag: 5}, 300 * time.Millisecond},
		"down": {node{down: true}, 400 * time.Millisecond}, "lies": {node{lies: true}, 400 * time.Millisecond},
		"invents": {node{invents: 50}, 400 * time.Millisecond}, "hangs": {node{hangs: true}, 900 * time.Millisecond},
	} {
		for place := range 3 {
			t.Run(fmt.Sprint(name, place), func(t *testing.T) {
				r := newRig(t, 1)
				*r.nodes[place] = c.fault
				r.nodes[place].Place = place
				r.run(time.Second)
				for id := range uint64(10) {
					r.mine(id)
					r.run(c.within)
					r.expectPresent()
				}
			})
		}
	}
}

func TestTheLogsOfANewBranchAreReadBeforeItIsFinal(t *testing.T) {
	for depth := 1; depth < finalDepth-2; depth++ {
		for length := 1; length <= depth+2; length++ {
			r := newRig(t, 1)
			r.run(4 * time.Second)
			r.mine(1)
			r.run(time.Second / 5)
			r.halted = true
			r.undo(depth)
			r.mine(1, 2)
			for range length - 1 {
				r.mine()
			}
			r.run(time.Second)
			r.expectPresent()
		}
	}
}

func TestTheCursorWaitsForTwoEndpointsAndSaysWhy(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[0].drops, r.nodes[1].down, r.nodes[2].down = true, true, true
	r.mine(1)
	if r.run(20 * time.Second); r.next != 0 || r.last.ReadTo != 0 || !strings.Contains(r.last.Trouble, "are unread: RPC endpoint") {
		t.Fatalf("on one endpoint's word, the watch came to %+v", r.last)
	}
	r.nodes[2].down = false
	if r.run(2 * time.Second); r.next+10 < r.final || r.last.ReadTo+3 < r.head().Number || r.last.Trouble != "" {
		t.Fatalf("at block %d, the watch has only come to %+v", r.head().Number, r.last)
	}
	r.expectPresent()
}

func TestOldLogsAreReadInRangesThatHalveAndGoOnAfterAFailover(t *testing.T) {
	r := newRig(t, 1)
	for i := range uint64(30_000) {
		if i%100 == 0 {
			r.mine(0, 1+i/100)
		} else {
			r.mine()
		}
	}
	r.nodes[0].span, r.nodes[1].span, r.nodes[2].span = 100, 100, 10
	r.run(time.Second)
	r.mine(1000)
	if r.run(300 * time.Millisecond); r.heard[1000].at == 0 {
		t.Error("a new log waited for the old ones")
	}
	r.run(3 * time.Second)
	if r.next < 10_000 || r.next > 25_000 || r.last.ReadTo != r.next-1 {
		t.Fatalf("midway, the watch is at %+v", r.last)
	}
	r.restart()
	r.run(5 * time.Second)
	r.expectPresent()
	if n := r.nodes[0]; r.next < 30_000 || n.logCalls > 800 || n.refusals > 40 {
		t.Errorf("the cursor is at %d after %d calls, of which %d were refused", r.next, n.logCalls, n.refusals)
	}
	if asked := r.nodes[0].resolved + r.nodes[1].resolved + r.nodes[2].resolved; asked > 2*350 {
		t.Errorf("302 subjects in 601 logs took %d answers", asked)
	}
}

func TestAFiredRunGoesBeforeAFloodOfDust(t *testing.T) {
	r := newRig(t, 1)
	r.run(time.Second)
	r.mine(ids(1, 15_000)...)
	r.run(300 * time.Millisecond)
	r.tell(wire.Due{Subject: subject(15_000), Urgent: true})
	if r.run(100 * time.Millisecond); r.heard[15_000].at == 0 || r.heard[14_999].at != 0 {
		t.Fatalf("the fired run has %+v, and its neighbour %+v", r.heard[15_000], r.heard[14_999])
	}
}

func TestADueSubjectIsAnsweredAtItsBlockWithThatBlocksStamp(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[1].lag, r.nodes[2].lag = 4, 4
	r.run(3 * time.Second)
	least := r.head().Number
	r.tell(wire.Due{Subject: subject(1), MinBlock: least, Urgent: true})
	for r.heard[1].at == 0 && r.now < 10*time.Second {
		r.run(tick)
	}
	if age := r.now - r.last.Stamp; r.heard[1].at != least || age < 3*blockTime || age > 4*blockTime {
		t.Fatalf("an answer for block %d came from %d, and counts as %s old", least, r.heard[1].at, age)
	}
}

func TestSubjectsThatTheGasDoesNotReachAreAskedAgain(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[0].reach, r.nodes[1].reach, r.nodes[2].reach = 1, 7, 30
	r.mine(ids(1, 300)...)
	r.run(3 * time.Second)
	r.expectPresent()
}

func TestASubjectOnWhichEndpointsDifferHoldsUpNothing(t *testing.T) {
	r := newRig(t, 1)
	r.moody[2] = true
	r.mine(1, 2, 3)
	mined := r.head().Number
	r.run(400 * time.Millisecond)
	r.expectPresent()
	if r.run(15 * time.Second); r.next <= mined || !strings.Contains(r.heard[2].terms, "differ") {
		t.Fatalf("the cursor is at %d, and the subject has %+v", r.next, r.heard[2])
	}
	r.moody[2] = false
	r.run(15 * time.Second)
	r.expectPresent()
}

func TestALeaderThatTakesNothingStopsTheWork(t *testing.T) {
	r := newRig(t, 1)
	r.deaf = true
	r.mine(ids(1, 10_000)...)
	if r.run(10 * time.Second); r.count != wire.MaxUntaken || r.nodes[0].resolved > 2000 {
		t.Fatalf("%d reports were sent, and an endpoint resolved %d subjects", r.count, r.nodes[0].resolved)
	}
}

func TestEachLoggedSubjectEndsOnItsPresentTerms(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed)
			draw, liar := r.random.IntN, r.nodes[seed%3]
			for range 60 {
				switch n := r.nodes[draw(3)]; draw(10) {
				case 0:
					n.down, n.hangs, n.lag, n.span, n.reach = draw(3) == 0, draw(5) == 0, uint64(draw(4)), draw(4), draw(4)
				case 1:
					liar.drops, liar.lies, liar.invents = draw(2) == 0, draw(2) == 0, draw(5)
				case 2:
					r.restart()
				case 3, 4:
					r.undo(1 + draw(finalDepth))
					for range draw(4) {
						r.mine(uint64(100 + draw(1000)))
					}
				default:
					r.mine(uint64(100 + draw(1000)))
				}
				r.run(tick * time.Duration(draw(60)))
			}
			for _, n := range r.nodes {
				n.down, n.hangs = false, false
			}
			r.run(40 * time.Second)
			r.expectPresent()
			if r.next+25 < r.final {
				t.Errorf("the cursor is at %d, and the final block is %d", r.next, r.final)
			}
		})
	}
}

func TestAPreviewShowsTheNewestSubjects(t *testing.T) {
	r := newRig(t, 1)
	r.mine(1, 2, 3)
	for range 3000 {
		r.mine()
	}
	r.mine(4, 3)
	r.nodes[0].down, r.nodes[1].span = true, 200
	sample, err := watch.Preview(r, definition, []order.Subject{subject(9)}, 3)
	at := sample.At
	var got []uint64
	for _, a := range sample.Answers {
		if got = append(got, idOf(a.Subject)); a.Detail != revertedWith+r.terms(idOf(a.Subject), at.Number) {
			t.Errorf("subject %s has %+v", a.Subject, a)
		}
	}
	if err != nil || at != r.head().BlockRef || fmt.Sprint(got) != "[9 3 4 2]" || len(sample.Unseen) > 0 {
		t.Errorf("got subjects %v at %v: %v", got, at, err)
	}
	wrong, first := *definition, []order.LogWord{{Topic: 1}}
	for _, event := range []order.WatchedEvent{{Topic: changed, Subject: []order.LogWord{{Topic: 2}}}, {Topic: changed, Subject: first, Topics: 3}} {
		wrong.Events = []order.WatchedEvent{event}
		if _, err := watch.Preview(r, &wrong, nil, 3); !errors.Is(err, watch.ErrMisdeclared) {
			t.Errorf("%+v, which its logs do not fit, gave %v", event, err)
		}
	}
	wrong.Events = []order.WatchedEvent{definition.Events[0], {Signature: "Misspelt", Subject: first}}
	if sample, err := watch.Preview(r, &wrong, nil, 1); err != nil || len(sample.Answers) != 1 || len(sample.Unseen) != 1 || sample.Unseen[0].Signature != "Misspelt" {
		t.Errorf("a misspelt event gave %+v, %v", sample, err)
	}
	r.nodes[1].down = true
	if _, err := watch.Preview(r, definition, nil, 1); err == nil || !strings.Contains(err.Error(), "answers are unread") {
		t.Errorf("one endpoint alone gave %v", err)
	}
}

// deploying is a chain that shows the block with the resolver only at some time.
type deploying struct {
	*rig
	shownAt time.Duration
	without order.BlockRef
}

func (d deploying) View() watch.View {
	if d.now >= d.shownAt && d.head().BlockRef == d.without {
		d.mine()
	}
	return d.rig.View()
}

func (d deploying) LacksCode(at order.BlockRef, address common.Address) bool {
	return at == d.without && address == definition.Resolver
}

// Bug 725.
func TestAPreviewWaitsAMomentForTheBlockThatDeployedItsResolver(t *testing.T) {
	for lag, want := range map[time.Duration]error{time.Second: nil, time.Minute: watch.ErrNoCode} {
		r := newRig(t, 1)
		r.mine(1)
		began := r.now
		if _, err := watch.Preview(deploying{r, began + lag, r.head().BlockRef}, definition, nil, 1); !errors.Is(err, want) || r.now > began+3*time.Second {
			t.Errorf("with a lag of %s, got %v after %s", lag, err, r.now-began)
		}
	}
}
