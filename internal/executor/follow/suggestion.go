package follow

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const suggestionPeriod = 2 * time.Second

// suggestion reads the endpoints' suggested tip in the background, so that the leader has it before an order needs it.
type suggestion struct {
	answers <-chan []chain.Answer
	askAt   time.Duration
	tip     uint64
}

// suggested returns the last that was read, or zero.
func (f *Follower) suggested(head order.BlockRef, now time.Duration) uint64 {
	s := &f.suggestion
	if s.answers == nil && now >= s.askAt {
		s.answers, s.askAt = f.source.Try(head, []chain.Query{{Kind: chain.Tip}}), now+suggestionPeriod
	}
	select {
	case answers := <-s.answers:
		s.answers = nil
		if answers[0].Status == chain.Answered && answers[0].Number.IsUint64() {
			s.tip = answers[0].Number.Uint64()
		}
	default:
	}
	return s.tip
}
