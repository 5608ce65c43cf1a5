package lane

import (
	"bytes"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/chain"
	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A guard that could not be read is read again after guardRetry, one that is wrong after wrongGuardRetry, and a sound one after relearnAfter.
const guardRetry, wrongGuardRetry = 250 * time.Millisecond, 2 * time.Second

var guardCodeHash = crypto.Keccak256(guards.GuardCode())

// guarding is what the lane knows of its chain's guard.
type guarding struct {
	// address is the configured one. verified is that too, or zero, and trouble then says why, if that is known.
	address, verified common.Address
	trouble           string
	// usualUse and usualAlone are a little more than the members of the last carrier took on average, there and alone.
	usualUse, usualAlone uint64
	// refusesRefund means that the key has been seen to, and not seen to take one since.
	refusesRefund bool
	// probed means that the verified guard has answered the last probe. It answers only a keeper, and its code cannot change, so the next read is of no more.
	probed bool
	// read, unless zero, is the ID of the read that is out. The next begins at readAt.
	read   uint64
	readAt time.Duration
	// retry is the wait after a read that settles nothing. It doubles behind a quota, which the lanes' repeats would otherwise use up.
	retry time.Duration
}

// isRoutine reports whether nothing waits for the next read, and no check has cast doubt on the last.
func (g *guarding) isRoutine() bool { return g.verified != (common.Address{}) && g.readAt != 0 }

// stepGuard reads the guard's code, its list of keepers, and the price of the storage that its tickets fill. It also tries a refund,
// with which the endpoints' caps on gas are tested, so that a warning comes before any order has to wait.
func (l *Lane) stepGuard() {
	g := &l.guarding
	if l.cfg.Policy.Treasury.Has(l.state.ID.Signer) { // It sends no carrier, and need be no keeper.
		*g = guarding{}
		return
	}
	if g.address != l.cfg.Policy.Guard {
		*g = guarding{address: l.cfg.Policy.Guard}
	}
	if !l.cfg.Policy.HasGuard() || !l.abreast || g.read != 0 || l.now < g.readAt {
		return
	}
	if g.isRoutine() && (l.lacksCredit() || l.line.Stuck(&l.view)) { // It would take the quota that a no-op needs.
		return
	}
	refund := order.Call{To: g.address, Data: guards.Probe(guards.LeastProbeGas)}
	if !l.state.Balance.IsZero() { // Otherwise nodes refuse the call. Each check of a carrier with a value tries a refund too.
		refund.Value.SetOne()
	}
	queries := []chain.Query{
		{Kind: chain.SlotPrice},
		{Kind: chain.Call, From: l.state.ID.Signer, Call: refund, Gas: guards.LeastProbeGas, NeedsCap: l.cfg.Policy.NeedsCap(l.head.GasLimit)},
		{Kind: chain.Codeless, Call: order.Call{To: g.address}, Guard: g.address},
		{Kind: chain.Call, Call: order.Call{To: g.address, Data: guards.IsKeeper(l.state.ID.Signer)}},
	}
	if g.probed = g.probed && g.isRoutine(); g.probed {
		queries = queries[:2]
	}
	g.read = l.nextID()
	l.world.Read(g.read, l.head.BlockRef, queries)
}

// noteGuard takes the answers to any read, and reports whether they were stepGuard's. Silence changes nothing that is known.
func (l *Lane) noteGuard(id uint64, answers []chain.Answer) bool {
	g := &l.guarding
	if id != g.read {
		return false
	}
	l.noteSlotPrice(&answers[0], l.now)
	refund, brief := &answers[1], g.probed
	g.read, g.probed = 0, settled(refund) && guards.ProbeOutcome(refund.Data) == guards.NoCode
	if brief {
		if g.readAt = l.now; g.probed {
			g.readAt += relearnAfter
		}
		return true
	}
	code, keeper := &answers[2], &answers[3]
	wrong := func(format string, args ...any) {
		g.verified, g.trouble, g.readAt = common.Address{}, fmt.Sprintf(format, args...), l.now+wrongGuardRetry
	}
	if g.retry = min(2*g.retry, l.unpaidPeriod()); g.retry == 0 || l.world.OrderTime() == 0 || settled(code) && settled(keeper) {
		g.retry = guardRetry
	}
	switch g.readAt = l.now + g.retry; {
	case !settled(code):
	case !code.Number.IsZero():
		wrong("there is no code at the guard's address, %s", g.address)
	case !bytes.Equal(code.Data, guardCodeHash):
		wrong("the code at %s is not the guard's: its hash is %#x, and should be %#x", g.address, code.Data, guardCodeHash)
	case !settled(keeper):
	case common.BytesToHash(keeper.Data) == common.Hash{}:
		wrong("%s is no keeper of the guard at %s", l.state.ID.Signer, g.address)
	case refund.Status == chain.Reverted && refund.Agreed && guards.RefundFailed(refund.RevertData):
		g.refusesRefund = true
		wrong("%s", chain.RefusesRefund(l.state.ID.Signer))
	case g.refusesRefund && !settled(refund):
	default:
		g.verified, g.trouble, g.refusesRefund, g.readAt = g.address, "", false, l.now+relearnAfter
	}
	return true
}

// noteUses takes the members of a carrier that is to be signed.
func (g *guarding) noteUses(members []check.Passage) {
	var together, alone uint64
	for i := range members {
		together, alone = together+members[i].Uses, alone+max(members[i].Uses, members[i].RanAlone)
	}
	usual := func(sum uint64) uint64 { return (sum + sum/32) / uint64(len(members)) }
	g.usualUse, g.usualAlone = usual(together), usual(alone)
}

// settled reports whether enough endpoints have given an answer.
func settled(a *chain.Answer) bool {
	return a.Status == chain.Answered && !a.Short && (a.Earlier == nil || settled(&a.Earlier.Answer) && bytes.Equal(a.Data, a.Earlier.Data))
}
