package endpoint

import (
	"testing"
	"time"
)

func TestOnlyASecondReplacedPushMakesEveryPushCostAPoll(t *testing.T) {
	s := newScene(t, true)
	s.Subscribed(s.a, true)
	for i, wantPolls := range []bool{false, true} {
		pushed := s.block(uint64(100+2*i), 0)
		rival := pushed
		rival.Hash[0]++
		s.Pushed(s.a, Header{Head: pushed}, s.now, s.now)
		for range 2 {
			s.Polled(s.a, s.BeginPoll(s.a, s.now), Header{Head: rival}, Answered, s.now, s.now)
		}
		s.pass(1)
		if s.Pushed(s.a, Header{Head: s.block(pushed.Number+1, 0)}, s.now, s.now); s.a.nudged != wantPolls {
			t.Errorf("after %d replaced blocks, that a push causes a poll is %t", i+1, s.a.nudged)
		}
	}
}

func TestAMissedSlotCostsFewPollsWhereTwoEndpointsPush(t *testing.T) {
	for _, pushers := range []int{1, 2} {
		s, polls := newScene(t, true), 0
		s.profile.BlockTime = 12 * time.Second
		head := Header{Head: s.block(100, 0)}
		for _, e := range s.all[:pushers] {
			s.Subscribed(e, true)
			s.Pushed(e, head, s.now, s.now)
		}
		for end := s.now.Add(2 * s.profile.BlockTime); s.now.Before(end); s.now = s.NextPoll(s.a) {
			s.Polled(s.a, s.BeginPoll(s.a, s.now), head, Answered, s.now, s.now)
			polls++
		}
		if few := polls <= 1+pollsPerMissedSlot; few != (pushers == 2) || polls < 2 {
			t.Errorf("with %d subscriptions it took %d polls", pushers, polls)
		}
	}
}
