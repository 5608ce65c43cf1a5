package lane

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// probePatience is how long the leader's request for a no-op that tries a tip stands.
const probePatience = 1500 * time.Millisecond

// fence signs the no-ops that use up a lane's nonces after a rollback or fill its vacant ones, and those that try a lower tip. Once journaled, each is a slot like any other.
type fence struct {
	job *job
	// gas is the index of the estimate's answer.
	gas    int
	nextAt time.Duration
	// refusal is why the signers forbade the last no-ops, if they did.
	refusal string
	// probeUntil is when the leader's request for a probe lapses.
	probeUntil time.Duration
	allowance  allowance
}

// allowance keeps a restart's fence to half of what a lane has beyond its reserve, so that it can still trade. An open call
// reserves about twice a no-op's price or more, so those no-ops cover as many as the lane could have had.
type allowance struct {
	// The holder first saw the fence that ends at end while the lane was at the nonce from. balance is its highest since.
	from, end order.Nonce
	balance   uint64
	// spent means that the last pricing found no open slot, and no funds for a no-op.
	spent bool
}

// inRestartFence reports whether the lane has a restart's fence to get through. A recovery's has its chain halted.
func (l *Lane) inRestartFence() bool { return l.state.Fence > l.state.Mined && l.chain.Halt == "" }

// isFenceCutShort reports whether all is mined that the lane can afford of a restart's fence.
func (l *Lane) isFenceCutShort() bool {
	a := &l.fence.allowance
	return l.inRestartFence() && a.end == l.state.Fence && a.spent && len(l.slots) == 0
}

// left returns how many more no-ops it allows at the market's price.
func (a *allowance) left(l *Lane) int {
	v := &l.view
	if a.end != l.state.Fence {
		*a = allowance{from: l.state.Next, end: l.state.Fence}
	}
	a.balance = max(a.balance, v.Balance)
	each := saturated(new(l.cost(order.Tx{Fees: order.Fees{Gas: v.NoopGas, MarkGas: v.MarkGas, Cap: v.Price()}})))
	most := min((a.balance-min(v.Reserve(), a.balance))/2/max(each, 1), uint64(a.end-a.from))
	return max(int(most), 1) - int(l.state.Next-a.from)
}

// fenceRoom returns how many no-ops to sign now. The nonces of outside transactions must be final first.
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
	l.view.HoldsUpChain = l.inRestartFence()
	if f.job != nil || l.fenceRoom() <= 0 || l.now < f.nextAt || !l.current || !l.stamped {
		return
	}
	from, signer := l.state.Next, l.state.ID.Signer
	f.job = l.newJob(l.stamp, func() {
		f.job = nil
		if l.state.Next == from {
			f.nextAt = l.now + reviewPeriod
		} else {
			f.refusal = ""
		}
	})
	f.job.refused = func(refusal *wire.Refusal) { f.refusal = refusal.Detail }
	f.job.plan.Nonce(signer) // Any node that is there answers this.
	f.gas = f.job.plan.Add(chain.Query{Kind: chain.Estimate, From: signer, Call: order.Call{To: signer}})
	l.world.Read(f.job.id, f.job.head.BlockRef, f.job.plan.Queries)
}

func (f *fence) priced(l *Lane, answers []chain.Answer) {
	l.noteNoopGas(&answers[f.gas])
	var txs []wire.Unsigned
	vacant := l.vacant()
	budget, room := less(l.state.Balance, l.reserved), l.fenceRoom()
	thrifty := vacant == nil && room > 0 && l.inRestartFence()
	if thrifty {
		budget, room = l.spare(), min(room, f.allowance.left(l))
	}
	for len(txs) < room {
		fees, ok := l.view.FirstNoop(l.forGas(budget, order.Call{}))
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
