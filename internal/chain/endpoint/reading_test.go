package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

var purposes = map[string]Purpose{"watch": Watch, "check": Check, "confirm": Confirm}

func TestALiarIsNotBelievedBesideAnEndpointThatIsSteadilySlowOrBehind(t *testing.T) {
	for name, tc := range map[string]struct{ liar, honest node }{
		"250 ms slower":             {node{trip: 20 * ms}, node{trip: 270 * ms}},
		"heads 400 ms later":        {node{trip: 40 * ms}, node{trip: 40 * ms, lag: 400 * ms}},
		"slower, and later":         {node{trip: 20 * ms}, node{trip: 250 * ms, lag: 300 * ms}},
		"six blocks behind":         {node{trip: 2 * ms}, node{trip: 2 * ms, lag: 1500 * ms}},
		"the liar is 3 blocks on":   {node{trip: 2 * ms, lead: 3}, node{trip: 2 * ms}},
		"the liar is 300 blocks on": {node{trip: 2 * ms, lead: 300}, node{trip: 2 * ms}},
	} {
		for kind, purpose := range purposes {
			// The lie begins at each point between two blocks.
			for offset := time.Duration(0); offset < 250*ms; offset += 50 * ms {
				liar, honest := tc.liar, tc.honest
				r := newRig(t, &liar, &honest)
				if a, _ := r.read(purpose, probe); !believes(a, 1) && (purpose != Confirm || liar.lead < 300) {
					t.Errorf("%s, %s: the truth is not believed: %+v", name, kind, a)
				}
				r.nextBlock()
				r.pass(offset)
				liar.price = always(9)
				for range 3 {
					if a, took := r.read(purpose, probe); believes(a, 9) {
						t.Errorf("%s, %s: the lie was believed after %s", name, kind, took)
					}
				}
			}
		}
	}
}

func TestTwoHonestEndpointsCostTheSlowerOnesRoundTrip(t *testing.T) {
	r := newRig(t, &node{trip: 20 * ms}, &node{trip: 250 * ms})
	for _, purpose := range []Purpose{Watch, Check, Watch, Check} {
		r.nextBlock()
		a, took := r.read(purpose, probe)
		if a.Later != nil { // A block was made during the check, and the quicker one is asked about it.
			took -= 20 * ms
		}
		if !a.Agreed || a.Alone || took > 251*ms {
			t.Errorf("%+v took %s", a, took)
		}
	}
	if _, took := r.read(Watch, chain.Query{Kind: chain.Nonce}, chain.Query{Kind: chain.Balance}); took > 21*ms {
		t.Errorf("accounts took %s", took)
	}
}

func TestOfThreeTheTwoQuickestDecide(t *testing.T) {
	r := newRig(t, &node{trip: 300 * ms}, &node{trip: 10 * ms}, &node{trip: 30 * ms})
	r.nextBlock()
	r.pass(20 * ms)
	if a, took := r.read(Check, probe); !a.Agreed || took > 31*ms {
		t.Errorf("%+v took %s", a, took)
	}
}

func TestWhereOneOpinionIsEnoughAFailureCostsTheUsualTimeAndGraceOnce(t *testing.T) {
	for name, fail := range map[string]func(*rig, *node){
		"hangs":        func(_ *rig, n *node) { n.hangs = true },
		"refuses":      func(_ *rig, n *node) { n.fails = Failed },
		"rate-limited": func(_ *rig, n *node) { n.fails = Limited },
		"freezes":      func(r *rig, n *node) { n.frozenAt = n.head(r.now) },
	} {
		for failing := range 2 {
			r := newRig(t, &node{trip: 20 * ms}, &node{trip: 250 * ms}).trusting()
			fail(r, r.nodes[failing])
			own, other, lost := r.nodes[failing].trip, r.nodes[1-failing].trip, time.Duration(0)
			for range 8 {
				r.nextBlock()
				began := r.now
				for a, _ := r.read(Watch, probe); !believes(a, 1); a, _ = r.read(Watch, probe) {
					r.tick()
				}
				lost += max(r.now.Sub(began)-max(own, other), 0)
			}
			if lost > own+350*ms {
				t.Errorf("endpoint %d %s, which cost %s", failing, name, lost)
			}
			if a, took := r.read(Check, probe); !believes(a, 1) || !a.Alone || took > other+ms {
				t.Errorf("endpoint %d %s, and a check gives %+v after %s", failing, name, a, took)
			}
			if r.pass(chain.SilenceLimit + 4*time.Second); !r.warns("one opinion") {
				t.Errorf("endpoint %d %s, and the warnings are %v", failing, name, r.Warnings(r.now))
			}
			if a, _ := r.read(Confirm, probe); !a.Agreed {
				t.Errorf("endpoint %d %s for long, and nothing is confirmed", failing, name)
			}
		}
	}
}

func TestCanariesGoOnceWithEveryRead(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: 5 * ms}).trusting()
	quick, slow := r.nodes[0], r.nodes[1]
	for want := 1; want < 24; want++ {
		slow.hangs = want > 20
		if a, _ := r.read(Check, probe); !believes(a, 1) || quick.canaries != want || slow.canaries != 0 {
			t.Errorf("read %d gave %+v, and %d and %d have had canaries", want, a, quick.canaries, slow.canaries)
		}
	}
}

func TestWhereOneOpinionIsEnoughWhatCannotBeUndoneWaitsTenSeconds(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms}).trusting()
	r.nodes[1].hangs = true
	began := r.now
	for a, _ := r.read(Confirm, probe); !a.Agreed; a, _ = r.read(Confirm, probe) {
		r.tick()
	}
	if took := r.now.Sub(began); took < chain.SilenceLimit || took > chain.SilenceLimit+2*time.Second {
		t.Errorf("it took %s", took)
	}
}

func TestAnEndpointThatBecomesSlowIsSoonWaitedForAgain(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	r.nodes[1].trip = 250 * ms
	r.pass(1500 * ms) // With no reads at all.
	r.nodes[0].price = always(9)
	if a, _ := r.read(Check, probe); believes(a, 9) {
		t.Error("the lie was believed")
	}
}

func TestAnEndpointTooSlowForChecksStillConfirmsTriggers(t *testing.T) {
	r := newRig(t, &node{trip: 5 * ms}, &node{trip: 1200 * ms})
	if a, took := r.read(Check, probe); !believes(a, 1) || !a.Alone || took > 6*ms || !r.warns("too slow for max_check_age") {
		t.Errorf("%+v after %s, with warnings %v", a, took, r.Warnings(r.now))
	}
	if a, _ := r.read(Watch, probe); !believes(a, 1) || a.Alone {
		t.Errorf("a trigger reads %+v", a)
	}
	r.nodes[0].price = always(9)
	if a, _ := r.read(Watch, probe); believes(a, 9) {
		t.Error("the lie fired a trigger")
	}
}

func TestACheckMustPassOnTheNewestBlockToo(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms, lag: time.Second})
	moved := r.head.Number
	for _, n := range r.nodes {
		n.price = func(block uint64) byte { return byte(1 + block/moved) }
	}
	if a, took := r.read(Check, probe); believes(a, 1) || believes(a, 2) || a.Agreed || a.Earlier == nil || took > 2*ms {
		t.Errorf("%+v after %s", a, took)
	}
	r.pass(time.Second)
	if a, _ := r.read(Check, probe); !believes(a, 2) || a.Alone {
		t.Errorf("%+v once both have the block", a)
	}
}

func TestOnAChainThatMayBeIdleOneEndpointsBlocksWaitForTheOther(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	r.profile.EmptyBlocks, r.profile.Idling = false, chain.Idles
	last := r.nodes[1].head(r.now)
	r.nodes[1].frozenAt, r.nodes[0].price = last, func(block uint64) byte { return byte(1 + min(block/(last+1), 1)) }
	r.pass(time.Minute)
	for kind, purpose := range purposes {
		if a, _ := r.read(purpose, probe); believes(a, 2) && !a.Short {
			t.Errorf("%s believes the invented blocks", kind)
		}
	}
	if !r.warns("lacks blocks that another endpoint shows") {
		t.Error(r.Warnings(r.now))
	}
}

func TestWhatDecidesAnOrdersFateIsAlwaysCompared(t *testing.T) {
	from := common.Address{1}
	queries := []chain.Query{
		probe, {Kind: chain.Estimate}, {Kind: chain.Simulate}, {Kind: chain.Nonce}, {Kind: chain.Call, From: from},
	}
	for _, least := range []int{0, 1, 2} {
		s := newSet(2)
		s.profile.MinEndpoints = least
		if got := s.Read(Check, block(1).BlockRef, queries, maxAge, start).compared; len(got) != len(queries) {
			t.Errorf("with min_endpoints %d, queries %v are compared", least, got)
		}
	}
}

func TestAccountsAreComparedNowAndThen(t *testing.T) {
	s, accounts := newSet(2), 0
	for second := range 600 {
		accounts += len(s.Read(Watch, block(1).BlockRef, []chain.Query{{Kind: chain.Balance, From: common.Address{1}}}, 0, at(second)).compared)
	}
	if accounts != 30 {
		t.Errorf("in ten minutes, accounts were compared %d times", accounts)
	}
}

func TestOneEndpointCannotRaiseTheTip(t *testing.T) {
	for _, tips := range [][]byte{{150, 1}, {1, 150}, {150, 1, 1}, {0, 1, 150}} {
		var nodes []*node
		for i, tip := range tips {
			nodes = append(nodes, &node{trip: time.Duration(1+i) * ms, price: always(tip)})
		}
		r := newRig(t, nodes...)
		r.read(Check, chain.Query{Kind: chain.Tip})
		r.pass(10 * ms)
		if a, _ := r.read(Check, chain.Query{Kind: chain.Tip}); a.Number.Uint64() != 1 {
			t.Errorf("of %v, the tip is %d", tips, a.Number.Uint64())
		}
	}
}

func TestOverloadIsNotDoubled(t *testing.T) {
	s, hedges := newSet(2), 0
	const jobs = 1000
	for range jobs {
		b := Any[int](s, 0, start)
		first, _, _ := b.Step(start)
		repeats, _, _ := b.Step(at(1))
		hedges += len(repeats)
		b.Enter(first[0], 1)
		b.End(first[0], Answered, start)
	}
	if hedges < jobs/hedgeLimits.Cost || hedges > jobs/hedgeLimits.Cost+hedgeLimits.Burst+2 {
		t.Errorf("%d slow jobs made %d hedges", jobs, hedges)
	}
}

func TestHonestDifferencesAreNoDispute(t *testing.T) {
	number := func(n uint64) *chain.Answer { return &chain.Answer{Status: chain.Answered, Number: uint256.Int{n}} }
	words := func(a, b byte) *chain.Answer {
		return &chain.Answer{Status: chain.Answered, Data: slices.Concat(common.Hash{a}.Bytes(), common.Hash{b}.Bytes())}
	}
	runs := func(runs ...chain.Run) *chain.Answer { return &chain.Answer{Status: chain.Answered, Runs: runs} }
	for name, tc := range map[string]struct {
		query chain.Query
		a, b  *chain.Answer
		holds func(chain.Answer) bool
	}{
		"padded estimates": {chain.Query{Kind: chain.Estimate}, number(100), number(150), func(a chain.Answer) bool {
			return a.Number.Uint64() == 150 && a.Lowest.Uint64() == 100
		}},
		"a word that nobody reads": {chain.Query{Kind: chain.Call, Words: 1}, words(1, 2), words(1, 3), func(a chain.Answer) bool { return a.Data[0] == 1 }},
		"a word that is read":      {chain.Query{Kind: chain.Call, Words: 3}, words(1, 2), words(1, 3), nil},
		"coming blocks": {
			chain.Query{Kind: chain.Simulate},
			runs(chain.Run{Succeeded: true, GasUsed: 30}, chain.Run{Succeeded: true, GasUsed: 50}, chain.Run{GasUsed: 10}),
			runs(chain.Run{Succeeded: true, GasUsed: 70}, chain.Run{GasUsed: 40}, chain.Run{Succeeded: true, GasUsed: 20}),
			func(a chain.Answer) bool {
				return slices.Equal(a.Runs, []chain.Run{{Succeeded: true, GasUsed: 70}, {GasUsed: 50}, {GasUsed: 20}}) &&
					slices.Equal(a.Voices, []chain.Voice{{Run: chain.Run{Succeeded: true, GasUsed: 30}}, {Source: 1, Run: chain.Run{Succeeded: true, GasUsed: 70}}})
			},
		},
	} {
		p := newSet(2).all
		a, _ := countAnswers(p, 2, &tc.query, []vote[*chain.Answer]{{by: p[0], value: tc.a}, {by: p[1], value: tc.b}}, start)
		if p.inDispute(start) != (tc.holds == nil) || tc.holds != nil && (!a.Agreed || !tc.holds(a)) {
			t.Errorf("%s: %+v", name, a)
		}
	}
}

func TestAnIdleEndpointThatPushesHeadsIsPolledOnceAMinute(t *testing.T) {
	r, polls := newRig(t, &node{trip: 20 * ms}, &node{trip: 100 * ms}), 0
	examined := r.all[1].examined
	for last, end := r.all[1].lastPoll, r.now.Add(3*time.Minute); r.now.Before(end); r.tick() {
		if r.all[1].lastPoll != last {
			last, polls = r.all[1].lastPoll, polls+1
		}
	}
	if polls > 3 || r.all[1].examined != examined {
		t.Errorf("%d polls, and the last exam was %s later", polls, r.all[1].examined.Sub(examined))
	}
}

// The first endpoint leaves one query out, and the second's answer to that overtakes its answer to the rest.
func TestAnEndpointThatFillsInOneAnswerHasNotSecondedTheOthers(t *testing.T) {
	r := newRig(t, &node{}, &node{})
	reading := r.Read(Check, r.head.BlockRef, []chain.Query{probe, probe}, maxAge, r.now)
	part := reading.Parts[0]
	answer := func(try *Try, price byte, omits int) {
		_, indexes := part.Asks(try)
		answers := make([]chain.Answer, len(indexes))
		for k, i := range indexes {
			if i != omits {
				answers[k] = chain.Answer{Status: chain.Answered, Data: []byte{price}}
			}
		}
		part.Enter(try, indexes, answers, r.now)
		part.End(try, Answered, r.now)
	}
	tries, _, _ := part.Step(r.now)
	answer(tries[0], 2, 1)
	tries, _, _ = part.Step(r.now)
	answer(tries[0], 1, -1)
	answers := make([]chain.Answer, 2)
	if reading.Answers(answers, r.now); believes(answers[0], 2) {
		t.Error("one endpoint's word passed")
	}
}
