package follow_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
)

var dear = common.Address{5}

// tired is a chain whose reads run out of time if they hold more than most calls of dear.
type tired struct {
	*rig
	most, reads int
}

func newTired(t *testing.T, most int) *tired {
	s := &tired{rig: newRig(t), most: most}
	s.Follower = follow.New(chain.Profile{}, s, follow.PartSize)
	return s
}

func (s *tired) answer(queries []chain.Query) []chain.Answer {
	count := 0
	for _, q := range queries {
		if q.Call.To == dear {
			count++
		}
	}
	if count > s.most {
		return make([]chain.Answer, len(queries))
	}
	return s.rig.answer(queries)
}

func (s *tired) Read(_ context.Context, _ order.BlockRef, queries []chain.Query) []chain.Answer {
	if len(queries) > 0 && queries[0].Kind == chain.Call {
		s.reads++
	}
	return s.answer(queries)
}

func (s *tired) Try(_ order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	answers := make(chan []chain.Answer, 1)
	answers <- s.answer(queries)
	return answers
}

func (s *tired) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(s)
	}
}

func TestTriggersThatAreTooSlowOnlyTogetherAreAllRead(t *testing.T) {
	s := newTired(t, 50)
	s.watch(dear, 60)
	s.watch(prompt, 1)
	s.expect(s.passes(2), 61, 0)
	blind := 0
	for range 500 {
		if len(s.passes(1).Readings) < 61 {
			blind++
		}
	}
	if blind > 5 {
		t.Errorf("%d of 500 blocks left some unread", blind)
	}
}

func TestTriggersShareOneReadAgainOnceTheyCan(t *testing.T) {
	s := newTired(t, 0)
	s.watch(dear, 60)
	s.passes(10)
	s.most = 60
	s.passes(100)
	s.reads = 0
	if s.expect(s.passes(1), 60, 0); s.reads != 1 {
		t.Errorf("they took %d reads", s.reads)
	}
}
