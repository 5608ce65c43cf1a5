package chain

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// scene is two reachable endpoints of a chain with one block a second, on a clock of its own.
type scene struct {
	*testing.T
	heads
	a, b *view
	now  time.Time
}

func newScene(t *testing.T, emptyBlocks bool) *scene {
	s := &scene{T: t, a: &view{reachable: true}, b: &view{reachable: true}, now: time.Unix(1_800_000_000, 0)}
	s.heads = heads{profile: Profile{BlockTime: time.Second, MaxHeadAge: 5 * time.Second, EmptyBlocks: emptyBlocks, Idling: Idles}, views: []*view{s.a, s.b}}
	return s
}

func (s *scene) pass(seconds int) { s.now = s.now.Add(time.Duration(seconds) * time.Second) }

// block returns a block whose timestamp is some seconds old.
func (s *scene) block(number uint64, age int64) Head {
	h := Head{Time: uint64(s.now.Unix() - age)}
	h.Number, h.Hash = number, common.Hash{1, byte(number), byte(h.Time)}
	return h
}

func (s *scene) show(v *view, block Head) Head {
	s.report(v, block, s.now, s.now)
	return block
}

// expect checks the current head. The zero header means none.
func (s *scene) expect(want Head) {
	s.Helper()
	head, expires, ok := s.newest(s.now)
	if !ok || !s.now.Before(expires) {
		head = Head{}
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
		s.expect(Head{})
		s.pass(60)
		s.show(s.b, s.block(99, 61))
		s.expect(Head{})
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
	s.expect(Head{})
}

func TestOldHeadIsNotTrustedAtStartOrAfterAPause(t *testing.T) {
	s := newScene(t, true)
	s.show(s.a, s.block(100, 30))
	s.expect(Head{})
	s.expect(s.show(s.a, s.block(130, 0)))
	s.pass(30)
	s.expect(Head{})
	for n := range 20 {
		s.show(s.a, s.block(131+uint64(n), 29-int64(n)))
		s.expect(Head{})
	}
	s.expect(s.show(s.a, s.block(160, 0)))
}

func TestIdleChainStaysCurrentWhileItAnswers(t *testing.T) {
	s := newScene(t, false)
	head := s.show(s.a, s.block(50_000, 86_400))
	s.show(s.b, s.block(3, 999_999)) // Still syncing.
	s.expect(Head{})
	s.a.served = head.Number
	s.expect(head)
	s.pass(30)
	s.expect(Head{})
	s.expect(s.show(s.a, head))
}

func TestSameHeightReorg(t *testing.T) {
	s := newScene(t, true)
	orphan := s.show(s.a, s.block(100, 0))
	s.pass(1)
	winner := s.show(s.a, s.block(100, 0))
	s.show(s.b, orphan)
	s.expect(winner)
	if s.b.has(winner.BlockRef) {
		t.Error("an endpoint on the orphan counts as having the winner")
	}
}

func TestReorgToAShorterChain(t *testing.T) {
	s := newScene(t, false)
	s.show(s.a, s.block(100, 0))
	s.pass(4)
	s.expect(s.show(s.a, s.block(95, 0)))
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
