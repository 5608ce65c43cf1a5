package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// stuckRig has just sent the no-op of a call that three slow blocks left out.
func stuckRig(t *testing.T) *rig {
	t.Helper()
	r := newRig(ethereumID)
	r.offer(1)
	if r.run(37 * time.Second); !r.hasNoop(0) {
		t.Fatal("the call has no no-op")
	}
	return r
}

func (r *rig) sendsIn(d time.Duration) int {
	before := r.sends
	r.run(d)
	return r.sends - before
}

func TestANoopIsRepeatedBetweenSlowBlocksOnlyForAWhile(t *testing.T) {
	r := stuckRig(t)
	if sends := r.sendsIn(10 * repeatPeriod); sends != 10 {
		t.Errorf("it was sent %d times in ten periods", sends)
	}
	r.run(time.Minute)
	if sends := r.sendsIn(10 * r.cfg.Profile.BlockTime); sends > 20 {
		t.Errorf("a minute later, it was sent %d times in ten blocks", sends)
	}
}

func TestARepeatThatHangsIsTheLastForABlock(t *testing.T) {
	r := stuckRig(t)
	r.node = func([]order.Nonce) (chain.Sent, bool) { return chain.Sent{}, true }
	if sends := r.sendsIn(10 * repeatPeriod); sends != 1 {
		t.Errorf("it was sent %d times", sends)
	}
}

func TestNoNoopIsRepeatedWithoutCreditToSpare(t *testing.T) {
	r := stuckRig(t)
	r.world = creditlessRig{r}
	if sends := r.sendsIn(10 * repeatPeriod); sends != 0 {
		t.Errorf("it was sent %d times", sends)
	}
}

func TestACancellationThatHasTimeIsNotRepeated(t *testing.T) {
	r := newRig(ethereumID)
	r.offer(1)
	r.cancel(0)
	if sends := r.sendsIn(10 * repeatPeriod); sends != 1 {
		t.Errorf("it was sent %d times", sends)
	}
}

// Bug 169. Nine failures in ten leave 70 sends all lost once in 1,600 times.
func TestAFirstNonceWhoseSendsHangIsSentOftenOnlyForAWhile(t *testing.T) {
	r := newRig(simulatedID)
	r.node = func([]order.Nonce) (chain.Sent, bool) { return chain.Sent{}, true }
	r.offer(1)
	if sends := r.sendsIn(20 * time.Second); sends < 70 {
		t.Errorf("it was sent %d times in its first 20 s", sends)
	}
	r.run(15 * time.Second)
	if sends := r.sendsIn(20 * time.Second); sends > 20 {
		t.Errorf("it was sent %d times in a later 20 s", sends)
	}
}
