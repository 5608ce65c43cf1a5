package dst

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
)

// rehearse runs carriers one after another. A call that succeeds logs its data, unless the exchange has ignored it.
func (b *block) rehearse(calls []chain.Query) chain.Answer {
	state, answer := *b, chain.Answer{Status: chain.Answered}
	for _, q := range calls {
		run, _ := state.carry(q.From, q.Call, q.Gas, false)
		state.keep(run, q.Call.Value.Uint64())
		for _, s := range run.served {
			if s.Data = nil; s.Outcome == carried.Succeeded && !s.ignored {
				s.Data = crypto.Keccak256(s.call.Data)
			}
			answer.Data = s.AppendTo(answer.Data)
		}
	}
	return answer
}

func TestCompanyNeverCostsAnOrderItsTrade(t *testing.T) {
	throughGuard(t, "once the exchange begins to ignore a second trade", func(w *world, c *modelChain) {
		const burst = 20
		w.confirms(w.submitPlain(c, burst)...)
		require(w.counts["carriers"] < burst/2, "the first orders took %d carriers", w.counts["carriers"])
		c.tradesOnce = true
		w.run(time.Second)
		w.confirms(w.submitPlain(c, burst)...)
		var trades int64
		for _, position := range c.head.market.positions {
			trades += position
		}
		require(trades == 2*burst, "%d confirmed orders made %d trades", 2*burst, trades)
	}, threeKeys)
}
