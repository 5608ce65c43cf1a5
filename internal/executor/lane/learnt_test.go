package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// renew begins another lease after a pause, and returns the guard of its first word to the leader. No read is answered meanwhile.
func (r *guardRig) renew(pause time.Duration, change func(*Config)) common.Address {
	learnt, cfg := r.Learnt(), r.cfg
	change(&cfg)
	r.clock += pause
	r.alter = func(_ *chain.Query, a *chain.Answer) { *a = chain.Answer{} }
	r.Lane = New(cfg, r)
	r.Recall(learnt, r.clock)
	r.tell()
	r.run(2 * tick)
	r.alter = r.answer
	return r.ready.Guard
}

func TestTheNextLeaseBelievesInTheGuardOnlyWhereTheLastWouldHave(t *testing.T) {
	same := func(*Config) {}
	r := newGuardRig(t)
	for range 3 {
		if r.renew(relearnAfter/4, same) != r.guard {
			t.Fatal("it has forgotten the guard")
		}
	}
	if r.renew(relearnAfter/4, same) == r.guard {
		t.Error("elections have prolonged its belief")
	}
	r = newGuardRig(t)
	if guard := r.renew(0, func(c *Config) { c.Policy = new(*c.Policy); c.Policy.Guard[0]++ }); guard != (common.Address{}) {
		t.Errorf("with another guard in its file, it believes in %s", guard)
	}
}

// rationedGuardRig is behind a quota that pays for an order in a second.
type rationedGuardRig struct {
	*guardRig
	credit, reads int
}

func (r *rationedGuardRig) SendRoom() int               { return r.credit }
func (r *rationedGuardRig) OrderTime() time.Duration    { return time.Second }
func (r *rationedGuardRig) Addresses() []common.Address { return make([]common.Address, 4) }

// Bug 571.
func TestASoundGuardIsReadAgainOnlyWithCreditAndEverMoreSeldom(t *testing.T) {
	r := &rationedGuardRig{guardRig: newGuardRig(t)}
	r.world, r.alter = r, func(q *chain.Query, a *chain.Answer) {
		if *a = (chain.Answer{}); q.Kind == chain.Codeless {
			r.reads++
		}
	}
	if r.run(2 * relearnAfter); r.reads > 0 || r.ready.Guard != r.guard {
		t.Fatalf("without credit it made %d reads, and says %+v", r.reads, r.ready)
	}
	r.credit = 1
	if r.run(10 * time.Second); r.reads == 0 || r.reads > 6 {
		t.Errorf("with credit it made %d reads in 10 s", r.reads)
	}
}
