package dst

import (
	"cmp"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
)

// No entry, message or step may grow with the book. A world can give its leaders tiny limits, which a few hundred orders
// reach. The log's and the links' own limits shrink with them.

func tinyLimits(w *world) { w.limits = schedule.Limits{Bytes: 2 << 10, Orders: 8} }

// scaled returns one of production's limits in this world.
func (w *world) scaled(bytes int) int {
	return bytes / schedule.UsualLimits.Bytes * cmp.Or(w.limits, schedule.UsualLimits).Bytes
}

// auditEntry holds observations, writes and answers only to the log's real limit. Other nodes make them, and those keep their usual sizes.
func (w *world) auditEntry(command *ledger.Command) {
	size, others := 0, 0
	for i := range command.Ops {
		if op := &command.Ops[i]; op.Observation != nil || op.Journal != nil || op.Resolved != nil {
			others += op.Msgsize()
		} else {
			size += op.Msgsize()
		}
	}
	require(size <= w.scaled(consensus.MaxEntryBytes) && size+others <= consensus.MaxEntryBytes, "an entry of %d bytes is too large for the log", size+others)
}

func (w *world) auditFrame(f *frame) {
	require(len(f.data) <= w.scaled(link.MaxFrame), "a message of %d bytes is too large for a link", len(f.data))
}

// doomedCrowd returns exclusive orders whose checks have failed, and which wait for the finality of their tag's first order.
func (w *world) doomedCrowd(c *modelChain, count int) (doomed []*order.Spec) {
	c.finality = 10_000
	first := w.exclusive(c)
	w.submit(first)
	w.awaitState(order.Included, first)
	for range count {
		spec := w.exclusive(c)
		spec.Preconditions = []order.Condition{*priceIs(order.Eq, 1)}
		doomed = append(doomed, spec)
	}
	w.submit(doomed...)
	for _, spec := range doomed {
		w.await("a doom", func() bool { check := w.order(spec).LastCheck; return check != nil && check.Doom != nil })
	}
	return doomed
}

// Bug 830.
func TestACrowdOfDoomedOrdersEndsInEntriesThatFit(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"with no fault":      func(*world) {},
		"in an election":     func(w *world) { w.leader().kill() },
		"without its holder": func(w *world) { w.holder().kill() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				doomed := w.doomedCrowd(c, 200)
				c.finality = finalityBlocks
				w.awaitState(order.Confirmed, doomed[0])
				fault(w)
				w.run(time.Second)
				w.startAll()
				for _, spec := range doomed {
					w.fails(order.PreconditionFailed, spec)
				}
			}, threeKeys, finalByTag, tinyLimits)
		})
	}
}
