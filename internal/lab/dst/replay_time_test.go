package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 267.
func TestARollbackGivesATimeToReplayFrom(t *testing.T) {
	for name, lose := range map[string]func(*world, *modelChain, *moment){
		"a witness shows it": func(w *world, _ *modelChain, m *moment) { w.rollBack(m) },
		"a chain shows it": func(w *world, c *modelChain, m *moment) {
			w.confirms(w.send(c))
			w.rollBackEveryDisk(m)
		},
		"a witness of a lost term comes after another restart": func(w *world, _ *modelChain, m *moment) {
			w.leader().kill()
			w.run(3 * time.Second)
			late := w.signers[1]
			remembered := late.witnessed
			w.rollBackEveryDisk(m)
			late.witnessed = remembered
			for _, s := range w.stores {
				w.cut(late, s.host)
			}
			w.startAll()
			w.run(10 * time.Second)
			w.restartStores()
			w.run(10 * time.Second)
			w.mendNetwork()
		},
	} {
		script := func(w *world, c *modelChain) {
			w.run(3 * w.savePeriod)
			m, snapshotAt := w.mark(), w.wall()
			w.run(5 * time.Second)
			lose(w, c, m)
			w.startAll()
			w.await("the recovery", func() bool { return w.checker.recovering })
			var until order.Time
			w.ask(wire.Request{Recover: &wire.Recover{}}, func(r *wire.Reply) bool {
				until = r.Recovery.KnownUntil
				return true
			})
			w.run(3 * time.Second)
			require(snapshotAt.Add(-2*time.Second) < until && until <= snapshotAt, "it gives %s for a snapshot of %s", until.Std(), snapshotAt.Std())
			w.replayAndRecover()
			w.awaitResumed()
		}
		t.Run(name, func(t *testing.T) { scenario(t, publicPool, script, smallWindow) })
	}
}
