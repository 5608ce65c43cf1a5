package endpoint

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// scene is two reachable endpoints of a chain with one block a second, on a clock of its own.
type scene struct {
	*testing.T
	*Set
	a, b *Endpoint
	now  time.Time
}

func newScene(t *testing.T, emptyBlocks bool) *scene {
	s := &scene{T: t, Set: newSet(2), now: start}
	s.a, s.b = s.all[0], s.all[1]
	s.profile = chain.Profile{BlockTime: time.Second, MaxHeadAge: 5 * time.Second, EmptyBlocks: emptyBlocks, Idling: chain.Idles}
	return s
}

func (s *scene) pass(seconds int) { s.now = s.now.Add(time.Duration(seconds) * time.Second) }

// block returns a block whose timestamp is some seconds old.
func (s *scene) block(number uint64, age int64) chain.Head {
	h := chain.Head{Time: uint64(s.now.Unix() - age)}
	h.Number, h.Hash = number, common.Hash{1, byte(number), byte(h.Time)}
	return h
}

func (s *scene) show(e *Endpoint, block chain.Head) chain.Head {
	s.report(e, Header{Head: block}, s.now, s.now)
	return block
}

// expect checks the current head. The zero header means none.
func (s *scene) expect(want chain.Head) {
	s.Helper()
	s.chooseHead(s.now)
	head, expires := s.Newest()
	if !s.now.Before(expires) {
		head = chain.Head{}
	}
	if head != want {
		s.Fatalf("current head is %d %x, want %d %x", head.Number, head.Hash[:3], want.Number, want.Hash[:3])
	}
}

func TestLaggingEndpointNeverBecomesCurrent(t *testing.T) {
	for _, emptyBlocks := range []bool{true, false} {
		s := newScene(t, emptyBlocks)
		s.show(s.b, s.block(97, 3))
		s.expect(s.show(s.a, s.block(100, 0)))
		s.a.reachable = false
		s.expect(chain.Head{})
		s.pass(60)
		s.show(s.b, s.block(99, 61))
		s.expect(chain.Head{})
		s.expect(s.show(s.b, s.block(160, 0)))
	}
}

func TestLoadBalancerDoesNotRewindTheHead(t *testing.T) {
	s := newScene(t, true)
	head := s.show(s.a, s.block(100, 0))
	s.show(s.a, s.block(98, 2))
	s.expect(head)
}

func TestHeadExpiresEvenIfRepeated(t *testing.T) {
	s := newScene(t, true)
	ahead := s.show(s.a, s.block(100, -3600))
	s.pass(4)
	s.expect(ahead)
	s.pass(2)
	s.show(s.a, ahead)
	s.show(s.b, ahead)
	s.expect(chain.Head{})
}

func TestOldHeadIsNotTrustedAtStartOrAfterAPause(t *testing.T) {
	s := newScene(t, true)
	s.show(s.a, s.block(100, 30))
	s.expect(chain.Head{})
	s.expect(s.show(s.a, s.block(130, 0)))
	s.pass(30)
	s.expect(chain.Head{})
	for n := range 20 {
		s.show(s.a, s.block(131+uint64(n), 29-int64(n)))
		s.expect(chain.Head{})
	}
	s.expect(s.show(s.a, s.block(160, 0)))
}

func TestIdleChainStaysCurrentWhileItAnswers(t *testing.T) {
	s := newScene(t, false)
	head := s.show(s.a, s.block(50_000, 86_400))
	s.show(s.b, s.block(3, 999_999)) // Still syncing.
	s.expect(chain.Head{})
	s.a.served = head.Number
	s.expect(head)
	s.pass(30)
	s.expect(chain.Head{})
	s.expect(s.show(s.a, head))
}

func TestSameHeightReorg(t *testing.T) {
	s := newScene(t, true)
	orphan := s.show(s.a, s.block(100, 0))
	s.pass(1)
	winner := s.show(s.a, s.block(100, 0))
	s.show(s.b, orphan)
	s.expect(winner)
	if s.b.Has(winner.BlockRef) {
		t.Error("an endpoint on the orphan counts as having the winner")
	}
}

func TestReorgToAShorterChain(t *testing.T) {
	s := newScene(t, false)
	s.show(s.a, s.block(100, 0))
	s.pass(4)
	s.expect(s.show(s.a, s.block(95, 0)))
}

// slowScene has both endpoints show two blocks, 12 s apart. It returns the second, and a rival of the first.
func slowScene(t *testing.T) (s *scene, top, rival chain.Head) {
	s = newScene(t, true)
	s.profile.BlockTime, s.profile.MaxHeadAge = 12*time.Second, time.Minute
	s.show(s.b, s.show(s.a, s.block(99, 0)))
	rival = s.block(99, 1)
	s.pass(12)
	return s, s.show(s.b, s.show(s.a, s.block(100, 0))), rival
}

// Bug 196.
func TestASlowBlockThatAllHaveLeftIsGivenUpWithinHalfABlock(t *testing.T) {
	s, top, rival := slowScene(t)
	s.pass(1)
	s.show(s.b, s.show(s.a, rival))
	s.expect(top)
	s.pass(5)
	s.expect(rival)
}

func TestOrphansDoNotRewindTheHeadWhileSlotsAreMissed(t *testing.T) {
	for name, orphaned := range map[string]func(second int) (a, b bool){
		"one endpoint stays on it":           func(int) (a, b bool) { return true, false },
		"two balancers show it now and then": func(second int) (a, b bool) { return second%2 == 0, second%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s, top, orphan := slowScene(t)
			heads := map[bool]chain.Head{false: top, true: orphan}
			for second := range 36 {
				s.pass(1)
				a, b := orphaned(second)
				s.show(s.a, heads[a])
				s.show(s.b, heads[b])
				s.expect(top)
			}
		})
	}
}

func TestAbsurdHeightIsForgotten(t *testing.T) {
	for name, then := range map[string]func(*scene){
		"it recovers": func(s *scene) { s.show(s.a, s.block(103, 1)) },
		"it dies":     func(s *scene) { s.a.reachable = false },
		"it sticks":   func(*scene) {},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, true)
			s.show(s.b, s.block(100, 0))
			s.show(s.a, s.block(1<<60, -1<<30))
			s.pass(4)
			then(s)
			s.expect(s.show(s.b, s.block(104, 0)))
		})
	}
}

func TestAnOldHeadIsCurrentOnlyOnAChainThatIsIdle(t *testing.T) {
	for name, tc := range map[string]struct {
		chainID uint64
		change  func(s *scene, head *chain.Head)
		current bool
	}{
		"Arbitrum":                  {42161, func(*scene, *chain.Head) {}, false},
		"anvil's fork of Arbitrum":  {42161, func(s *scene, _ *chain.Head) { s.a.minesOnDemand, s.all = true, s.all[:1] }, true},
		"anvil":                     {31337, func(s *scene, _ *chain.Head) { s.all = s.all[:1] }, true},
		"no preset, one endpoint":   {43114, func(s *scene, _ *chain.Head) { s.all = s.all[:1] }, false},
		"no preset, an empty block": {43114, func(_ *scene, head *chain.Head) { head.GasUsed = 0 }, false},
		"no preset, two agree":      {43114, func(*scene, *chain.Head) {}, true},
		"no preset, said to idle":   {43114, func(s *scene, _ *chain.Head) { s.profile.Idling, s.all = chain.Idles, s.all[:1] }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, false)
			s.profile, _, _ = chain.DefaultProfile(tc.chainID)
			head := s.block(100, 0)
			head.GasUsed = 21_000
			tc.change(s, &head)
			s.expect(s.show(s.a, head))
			s.pass(6 * 3600)
			s.show(s.b, head)
			if s.show(s.a, head); !tc.current {
				head = chain.Head{}
			}
			s.expect(head)
		})
	}
}

func TestAForkIsADisputeOnlyWhileItGrows(t *testing.T) {
	for grows, disputed := range map[uint64]bool{0: false, 1: true} {
		s := newScene(t, true)
		var own [2]chain.Head
		for n := range uint64(8) {
			for i, v := range s.all {
				if number := 100 + n*[]uint64{1, grows}[i]; number != own[i].Number {
					block := s.block(number, 0)
					block.Hash[9], block.Parent = byte(i), own[i].Hash
					own[i] = s.show(v, block)
				}
			}
			s.noteForks(s.now)
			s.pass(1)
		}
		if got := s.a.disputing(s.now); got != disputed {
			t.Errorf("a fork that grows by %d is disputed: %t", grows, got)
		}
	}
}

func TestCutOffNeedsEveryEndpointsPollToHang(t *testing.T) {
	s := newScene(t, true)
	answer := func(e *Endpoint, poll Poll) { s.Polled(e, poll, Header{Head: s.block(1, 0)}, Answered, s.now, s.now) }
	answer(s.a, s.BeginPoll(s.a, s.now))
	answer(s.b, s.BeginPoll(s.b, s.now))
	s.pass(1)
	if s.doubt(s.now); !s.a.nudged || !s.b.nudged {
		t.Error("a slow request brought no polls")
	}
	s.BeginPoll(s.a, s.now)
	s.now = s.now.Add(2 * grace)
	poll := s.BeginPoll(s.b, s.now)
	if s.CutOff(s.now) {
		t.Error("cut off while one poll is not late")
	}
	if s.now = s.now.Add(2 * grace); !s.CutOff(s.now) {
		t.Error("not cut off while both polls hang")
	}
	if answer(s.b, poll); s.CutOff(s.now) {
		t.Error("still cut off after an answer")
	}
}

func TestAtOneHeightTwoEndpointsOutrankALaterBlock(t *testing.T) {
	s := newScene(t, true)
	s.all = append(s.all, newSet(1).all...)
	shared := s.show(s.a, s.block(100, 0))
	s.show(s.b, shared)
	s.pass(1)
	s.show(s.all[2], s.block(100, 0))
	s.expect(shared)
}

func TestAnEndpointIsNotWrongToLackAHeadThatItHasTakenBack(t *testing.T) {
	s := newScene(t, true)
	s.show(s.a, s.block(100, 0))
	shorter := s.show(s.b, s.block(98, 0))
	s.show(s.a, shorter)
	for range 4 {
		exam := s.BeginExam(s.a, s.now)
		s.noteAncestry(s.a, exam, make([]order.BlockRef, len(exam.Numbers)), s.now)
		s.pass(1)
	}
	if s.expect(shorter); s.a.wrong() {
		t.Errorf("it is wrong, since %s", s.a.evidence)
	}
}

func TestPushedHeadsWithWrongHashesDoNotStopTriggers(t *testing.T) {
	r, unread := newRig(t, &node{trip: ms, mispushes: true}, &node{trip: 30 * ms}, &node{trip: 60 * ms}), 0
	for range 40 {
		r.nextBlock()
		if a, _ := r.read(Watch, probe); a.Status != chain.Answered || r.head.BlockRef != block(r.head.Number).BlockRef {
			unread++
		}
	}
	if unread > 1 {
		t.Errorf("%d of 40 heads were false, or their triggers went unread", unread)
	}
}
