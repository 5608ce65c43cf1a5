package lane

import (
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// probePatience is how long the leader's request for a no-op that tries a tip stands.
	probePatience = 1500 * time.Millisecond
	// firstStride is how many no-ops a fence begins with. A quota that nobody has stated shows only once sends have met it.
	firstStride = 16
	// clearWithin is how much of the blocks' time the open slots of all lanes may need, and of the quota's if each has to go again.
	clearWithin = 20 * time.Second
	// estimateLasts is how long a fence goes on without reading a no-op's gas again. That read can cost as much as the sends.
	estimateLasts = 30 * time.Second
)

// fence signs the no-ops that use up a lane's nonces after a rollback or fill its vacant ones, and those that try a lower tip. Once journaled, each is a slot like any other.
type fence struct {
	job *job
	// gas is the index of the estimate's answer, which serves until estimateUntil.
	gas           int
	estimateUntil time.Duration
	nextAt        time.Duration
	// stride is how many no-ops the last write added.
	stride int
	// refusal is why the signers forbade the last no-ops, if they did.
	refusal string
	// probeUntil is when the leader's request for a probe lapses.
	probeUntil time.Duration
	allowance  allowance
}

// fenceRoom returns how many no-ops are called for. The ledger must have moved the lane past outside transactions first.
func (l *Lane) fenceRoom() int {
	if vacant := l.vacant(); vacant != nil {
		return len(vacant)
	}
	if l.now < l.fence.probeUntil && l.state.Mined == l.state.Next {
		return 1
	}
	if l.state.Fence <= l.state.Next || l.state.Mined > l.state.Next || len(l.slots) < l.state.Unmined() {
		return 0
	}
	return min(int(l.state.Fence-l.state.Next), maxBatch, l.window()-len(l.slots))
}

// pace returns how many of those to sign now. A lane signs only what it can send at once and clear in time, and only once
// everything that is signed has been sent. See journal/fence-within-means.md.
func (f *fence) pace(l *Lane) int {
	room := l.fenceRoom()
	if room <= 0 || l.state.Fence <= l.state.Next || l.vacant() != nil {
		return room
	}
	for s := range l.unmined(l.state.Mined) {
		if !s.Sent {
			return 0
		}
	}
	if l.world.IsQuotaAwaited() {
		return 0
	}
	if each := l.world.OrderTime() * time.Duration(len(l.world.Addresses())); each > 0 {
		room = min(room, max(int(clearWithin/each), 1)-len(l.slots))
	}
	perBlock := min(l.head.GasLimit/(l.view.NoopGas+l.view.MarkGas), math.MaxInt32)
	inBlocks := int(perBlock) * max(int(clearWithin/l.cfg.Profile.BlockTime), 1)
	room = min(room, max(inBlocks/max(len(l.world.Addresses()), 1), 1)-len(l.slots))
	return min(room, max(firstStride, 2*f.stride), max(l.world.SendRoom(), 1-len(l.slots)))
}

// vacant returns the first nonces below the lane's next that nothing fills.
func (l *Lane) vacant() (nonces []order.Nonce) {
	for _, nonce := range l.view.Progress.Vacant {
		if nonce >= l.state.Mined && l.slots[nonce] == nil && len(nonces) < maxBatch {
			nonces = append(nonces, nonce)
		}
	}
	return nonces
}

func (f *fence) step(l *Lane) {
	if l.view.HoldsUpChain = l.inRestartFence(); l.view.HoldsUpChain {
		l.view.RestartFence = l.state.Fence
	} else if l.state.Fence > l.state.Mined { // A recovery must get through, whatever it costs.
		l.view.RestartFence = 0
	}
	if f.job != nil || l.now < f.nextAt || !l.current || !l.stamped || f.pace(l) <= 0 {
		return
	}
	from, signer := l.state.Next, l.state.ID.Signer
	f.job = l.newJob(l.stamp, func() {
		f.job, f.stride = nil, int(l.state.Next-from)
		if l.state.Next == from {
			f.nextAt = l.now + reviewPeriod
		} else {
			f.refusal = ""
		}
	})
	f.job.refused = func(refusal *wire.Refusal) { f.refusal = refusal.Detail }
	if l.now < f.estimateUntil && l.state.Fence > from {
		f.sign(l)
		return
	}
	f.job.plan.Nonce(signer) // Any node that is there answers this.
	f.gas = f.job.plan.Add(chain.Query{Kind: chain.Estimate, From: signer, Call: order.Call{To: signer}})
	l.world.Read(f.job.id, f.job.head.BlockRef, f.job.plan.Queries)
}

func (f *fence) priced(l *Lane, answers []chain.Answer) {
	l.noteNoopGas(&answers[f.gas])
	f.estimateUntil = l.now + estimateLasts
	f.sign(l)
}

func (f *fence) sign(l *Lane) {
	var txs []wire.Unsigned
	vacant := l.vacant()
	budget, room := less(l.state.Balance, l.reserved), f.pace(l)
	thrifty := vacant == nil && room > 0 && l.inRestartFence()
	view := l.view
	if thrifty {
		if l.halfSpare(view.Balance)/l.noopCost(&view) < uint64(l.state.Fence-l.state.Mined) {
			view.Prices.Suggested = 0 // Its fence gets further on the least tip.
		}
		budget, room = l.spare(), min(room, f.allowance.room(l, l.noopCost(&view)))
	}
	for len(txs) < room {
		fees, ok := view.FirstNoop(l.forGas(budget, order.Call{}))
		if !ok {
			break
		}
		budget = less(budget, l.cost(order.Tx{Fees: fees}))
		nonce := l.state.Next + order.Nonce(len(txs))
		if vacant != nil {
			nonce = vacant[len(txs)]
		}
		txs = append(txs, wire.Unsigned{Kind: order.Noop, Nonce: nonce, Fees: fees})
	}
	f.probeUntil, f.allowance.spent = 0, thrifty && len(txs)+len(l.slots) == 0 && !l.view.TooHigh()
	l.sign(f.job, txs)
}
