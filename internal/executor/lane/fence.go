package lane

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// fence signs the no-ops that use up a lane's nonces after a rollback. Once journaled, each is a slot like any other.
type fence struct {
	job *job
	// gas is the index of the estimate's answer.
	gas    int
	nextAt time.Duration
}

// fenceRoom returns how many no-ops to sign now. The nonces of outside transactions must be final first.
func (l *Lane) fenceRoom() int {
	if l.state.Fence <= l.state.Next || l.state.Mined > l.state.Next || len(l.slots) < l.state.Unmined() {
		return 0
	}
	return min(int(l.state.Fence-l.state.Next), maxBatch, l.cfg.Profile.MaxInFlightPerSigner-len(l.slots))
}

func (f *fence) step(l *Lane) {
	if f.job != nil || l.fenceRoom() <= 0 || l.now < f.nextAt || !l.current {
		return
	}
	stamp, fresh := l.world.Stamp()
	if !fresh {
		return
	}
	from, signer := l.state.Next, l.state.ID.Signer
	f.job = l.newJob(stamp, func() {
		if f.job = nil; l.state.Next == from {
			f.nextAt = l.now + reviewPeriod
		}
	})
	f.job.refused = func(*wire.Refusal) {}
	f.gas = f.job.plan.Add(chain.Query{Kind: chain.Estimate, From: signer, Call: order.Call{To: signer}})
	l.world.Read(f.job.id, f.job.head.BlockRef, f.job.plan.Queries)
}

func (f *fence) priced(l *Lane, answers []chain.Answer) {
	j := f.job
	l.noteMarket(j, answers)
	l.noteNoopGas(&answers[f.gas])
	gas, budget := l.market.noopGas, l.spare()
	fees, allowed := l.prices().first(gas, l.noopCeiling(gas, 0))
	cost := l.cost(order.Tx{Fees: fees})
	var txs []wire.Unsigned
	for room := l.fenceRoom(); allowed && len(txs) < room && !budget.Lt(&cost); budget.Sub(&budget, &cost) {
		txs = append(txs, wire.Unsigned{Kind: order.Noop, Nonce: l.state.Next + order.Nonce(len(txs)), Fees: fees})
	}
	l.sign(j, txs)
}

// noteNoopGas takes the estimate of a transaction from the signer to itself.
func (l *Lane) noteNoopGas(estimate *chain.Answer) {
	switch estimate.Status {
	case chain.Answered:
		l.market.noopGas = l.withMargin(estimate.Number.Uint64(), order.Call{})
	case chain.Reverted:
		l.market.noopGas = delegatedNoopGas
	default:
	}
}

// bumpedFence reports whether a slot holds a no-op whose fees have been raised on the way to a fence.
func (l *Lane) bumpedFence(s *slot) bool {
	attempts := s.order.Attempts
	return s.order.Nonce < l.state.Fence && len(attempts) > 1 && attempts[len(attempts)-2].Kind == order.Noop
}
