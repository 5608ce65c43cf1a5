package lane

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A lane's head may be one that the endpoints have left. So beside each check of calls it asks which block they serve,
// and signs nothing on an older one. The call is then checked again at once, and that check must reach the block that the
// first was told of. It need not reach its own: on a chain that makes a block in each round trip, none ever would.

// freshness joins a job's two questions.
type freshness struct {
	// asking means that the endpoints have yet to say what they serve. resume is what waits for that.
	asking bool
	resume func()
	// served is their answer, if known.
	served chain.Served
	known  bool
	// surcharge, unless zero, is one past the index of the first answer on a rollup's fees.
	surcharge int
}

// readFresh begins the check of a job that may sign calls.
func (l *Lane) readFresh(j *job, queries []chain.Query) {
	l.askServed(j)
	l.world.Read(j.id, j.head.BlockRef, l.withSurcharge(j, l.withMarkPrice(j, queries)))
}

func (l *Lane) askServed(j *job) {
	if j.asking = j.plan.ReadsState; j.asking {
		l.world.AskServed(j.id)
	}
}

// onceServed runs what follows from a job's answers, as soon as it has both.
func (f *freshness) onceServed(then func()) {
	if f.asking {
		f.resume = then
	} else {
		then()
	}
}

// Served takes the answer to AskServed.
func (l *Lane) Served(id uint64, served chain.Served, known bool, now time.Duration) {
	l.now = now
	for _, j := range []*job{l.intake.job, l.repair.job} {
		if j != nil && j.id == id {
			j.asking, j.served, j.known = false, served, known
			if j.resume != nil {
				j.resume()
			}
		}
	}
}

// staleness says why no call may be signed on a check that has passed, or is empty. told, unless zero, is what
// was served when the check before it began, a moment ago.
func (l *Lane) staleness(j *job, c *check.Check, result *check.Result, told chain.Served) string {
	checked := j.head.BlockRef
	if l.cfg.Profile.MinEndpoints != 1 {
		checked = cmp.Or(result.Agreed, checked)
	}
	switch served := cmp.Or(told, j.served); {
	case c.ReadsNothing():
	case told.Block == 0 && !j.known:
		return "no RPC endpoint said in time which block is its newest"
	case checked.Number < served.Block:
		return fmt.Sprintf("it passed on block %d, and the endpoints already had block %d", checked.Number, served.Block)
	case max(j.head.Number, result.Later) < served.Shown:
		return fmt.Sprintf("it passed on block %d, and one endpoint already had block %d", j.head.Number, served.Shown)
	}
	return ""
}

// predates reports whether a block may lack a change that an order's client had seen. Past max_head_age no current block does.
// The guard needs no such rule, since it reads a member's conditions again, but for those that are enforced.
func (l *Lane) predates(block uint64, item *wire.Item) bool {
	spec := item.Spec
	if len(spec.Preconditions) == 0 && spec.Trigger == nil || item.Came == 0 || l.stamp.Wall > item.Came.Add(l.cfg.Profile.MaxHeadAge+time.Second) {
		return false
	}
	since, found := l.world.Since(item.Came.Std())
	return !found || block < since
}

func (l *Lane) early(item *wire.Item) wire.Verdict {
	return wire.Verdict{Order: item.Order, Block: l.head.Number, Early: true, Failure: order.Failure{Detail: "no two RPC endpoints have a block yet that is as new as the order"}}
}

// withoutEarly gives verdicts on the items that the head predates, which spares their checks, and returns the others.
func (l *Lane) withoutEarly(b *batch, items []wire.Item) []wire.Item {
	kept := make([]wire.Item, 0, len(items))
	for i := range items {
		if l.predates(l.head.Number, &items[i]) {
			b.verdicts = append(b.verdicts, l.early(&items[i]))
		} else {
			kept = append(kept, items[i])
		}
	}
	return kept
}

// again is the verdict on an order that is to be checked once more.
func (j *job) again(item *wire.Item, gas uint64, why string) wire.Verdict {
	var told chain.Served
	if j.known {
		told = j.served
	}
	return wire.Verdict{
		Order: item.Order, Revision: item.Spec.Revision, Block: j.head.Number, Gas: gas, Served: told.Block, Shown: told.Shown,
		Failure: order.Failure{Reason: order.Undecided, Detail: why},
	}
}

// mayBump reports whether a recheck is of a block that is new enough to sign on. If not, the next follows at once.
func (l *Lane) mayBump(j *job, c *check.Check, result *check.Result) bool {
	r := &l.repair
	if l.staleness(j, c, result, chain.Served{Block: r.told}) == "" { // This lane's head has reached whatever was Shown.
		return true
	}
	r.served, r.servedAt = j.served.Block, l.now
	r.hurry(l.now)
	return false
}

// mayResend reports whether a recheck that has passed lets its call go out again. A call that nodes have lost
// runs only if it does, so that takes as much as a signature.
func (l *Lane) mayResend(j *job, c *check.Check, result *check.Result) bool {
	return c.ReadsNothing() || l.mayRestOn(result) && l.mayBump(j, c, result)
}

// beginRecheck gives a recheck the block that the last fell short of, if that was a moment ago.
func (l *Lane) beginRecheck() {
	r := &l.repair
	r.told, r.served = r.served, 0
	if l.now-r.servedAt > l.cfg.MaxCheckAge {
		r.told = 0
	}
}
