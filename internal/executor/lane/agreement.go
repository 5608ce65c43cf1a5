package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A bump or a resend needs two endpoints that are prompt, and the 60 s only two that agree. So a lane that cannot get its first call
// checked asks them about a no-op, and waits however long they take. See journal/bug-333-no-bump-and-no-noop.md.

// agreementLifetime is how long their answer is awaited and believed, and a signer's silence remembered.
const agreementLifetime = 10 * time.Second

func (l *Lane) stepAgreement() {
	p := &l.agreement
	isAwaited := p.id != 0 && l.now-p.askedAt < agreementLifetime
	if !l.line.Hindered() && !l.reads.lasts(l.now) || !l.current || isAwaited || l.now-p.askedAt < pingLifetime || l.lacksSigner() || l.world.SendRoom() == 0 {
		return
	}
	var plan check.Plan
	signer := l.state.ID.Signer
	plan.Order(&order.Spec{Call: order.Call{To: signer}}, signer, l.view.NoopGas, nil)
	p.id, p.askedAt = l.nextID(), l.now
	l.world.Confirm(p.id, quota.Send, l.chain.Cursor, plan.Queries)
}

// agreed takes any answer that both give. On a rollup that may be that the no-op lacks gas.
func (l *Lane) agreed(answers []chain.Answer) {
	p := &l.agreement
	if p.id = 0; !slices.ContainsFunc(answers, func(a chain.Answer) bool { return !a.Agreed }) {
		p.servedAt = l.now
	}
}

func (l *Lane) lacksSigner() bool {
	return l.signing.silence.last != 0 && l.now-l.signing.silence.last < agreementLifetime
}

// isOnlySlow is slot.View.OnlySlow.
func (l *Lane) isOnlySlow() bool {
	return l.agreement.servedAt != 0 && l.now-l.agreement.servedAt < agreementLifetime && !l.lacksSigner()
}
