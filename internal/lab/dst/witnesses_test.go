package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// newPanel signs nothing, since no simulated witness makes a commit up.
func (w *world) newPanel() *witness.Panel {
	panel := &witness.Panel{Nonce: w.rand.Uint64(), Finish: func(*wire.Commit) {}}
	for _, h := range w.hosts {
		if h.Role == pki.Executor || h.Role == pki.Signer {
			panel.Expected = append(panel.Expected, h.Name)
		}
	}
	return panel
}

func (s *store) hear(from *end, commit *wire.Commit, panel *witness.Panel) {
	panel.Hear(from.other.owner.Identity, *commit, s.monotonic())
	s.lead(func(dispatch.Clock) {})
}

// witnessedSince reports whether every signer has seen a commit that a moment's disks lack. A rollback
// that loses less than that, or that meets a signer which was away all along, may go unnoticed.
func (w *world) witnessedSince(m *moment) bool {
	return !slices.ContainsFunc(w.signers, func(signer *host) bool {
		return slices.ContainsFunc(m.disks, func(s storage) bool { return signer.witnessed.Index <= s.log.LastIndex() })
	})
}

// rollBack puts the stores' disks back once the signers can tell.
func (w *world) rollBack(m *moment) {
	w.await("a commit since the snapshot", func() bool { return w.witnessedSince(m) })
	w.goBack(m, false)
}

// cancelAfterSnapshot returns stops that the stores' snapshot holds open, and makes their triggers true.
func (w *world) cancelAfterSnapshot(c *modelChain) (m *moment, stops []*order.Spec) {
	for range 100 {
		stop := w.newOrder(c, 0)
		stop.Trigger, stops = priceIs(order.Lt, -5), append(stops, stop)
	}
	w.submit(stops...)
	w.awaitState(order.Waiting, stops...)
	m = w.mark()
	for _, stop := range stops {
		w.cancel(stop.Key)
	}
	w.awaitState(order.Failed, stops...)
	c.price = -10
	return m, stops
}

func TestOneWitnessKeepsCancelledStopsFromFiringAfterARollback(t *testing.T) {
	forget := func(hosts ...*host) {
		for _, h := range hosts {
			h.kill()
			h.witnessed = wire.Commit{}
		}
	}
	for name, restart := range map[string]func(*world){
		"only the signers' disks remember": func(w *world) {
			for _, h := range w.hosts {
				h.powerOff()
			}
		},
		"only one executor remembers": func(w *world) { forget(w.signers[0], w.signers[1], w.executors[0].host) },
		"the one signer that remembers is the last to connect": func(w *world) {
			forget(w.signers[0], w.executors[0].host, w.executors[1].host)
			for _, s := range w.stores {
				w.cut(w.signers[1], s.host)
			}
			w.after(4*time.Second, w.mendNetwork)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				m, stops := w.cancelAfterSnapshot(c)
				w.rollBack(m)
				restart(w)
				w.startAll()
				w.awaitResumed()
				for _, stop := range stops {
					w.fails(order.Cancelled, stop)
				}
			}, smallWindow)
		})
	}
}

// One voter never stops, but is cut off from the others while they go on. Their disks then go back
// further than its own, so it leads, on connections whose attestations are older than the loss.
func TestALeaderThatNeverRestartedHearsWhatItLacks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lt, -5)
		older := w.mark()
		w.submit(stop)
		w.awaitState(order.Waiting, stop)
		behind := w.stores[(slices.Index(w.stores, w.leader())+1)%len(w.stores)]
		w.await("a lull", func() bool {
			return !slices.ContainsFunc(w.stores, func(s *storeHost) bool {
				return s.log.LastIndex() != uint64(len(w.checker.log)-1) || s.running.writing != nil
			})
		})
		m := w.mark()
		for _, s := range w.stores {
			w.cut(behind.host, s.host)
		}
		w.cancel(stop.Key)
		w.fails(order.Cancelled, stop)
		w.run(2 * silenceLimit * time.Second)
		c.price = -10
		for i, s := range w.stores {
			if s != behind {
				s.kill()
				s.storage = older.disks[i]
			}
		}
		w.checker.rewind(m)
		w.checker.unaware = true
		w.mendNetwork()
		w.startAll()
		w.replayAndRecover()
		w.awaitResumed()
		w.fails(order.Cancelled, stop)
	}, smallWindow)
}

// The signers take long to start, as they do when they decrypt many keys.
func TestNothingEndsOrIsAnsweredUntilAWitnessWithAMemoryIsHeard(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		slice := w.submitTimed(c, time.Second, 3*time.Second)
		w.awaitState(order.Waiting, slice)
		w.run(w.savePeriod / 2)
		m := w.mark()
		w.confirms(slice)
		w.rollBack(m)
		for _, h := range w.hosts {
			if h.powerOff(); h.Role != pki.Signer {
				h.start()
			}
		}
		for _, e := range w.executors {
			e.cutFrom[c.host] = true // The chain would show the lost transaction.
		}
		w.cancel(slice.Key)
		w.run(20 * time.Second)
		w.ask(wire.Request{Overview: true}, func(*wire.Reply) bool { return true }) // Any entry would run the timers.
		w.run(time.Second)
		require(!w.order(slice).Ended(), "an order that ran ends %v", w.order(slice).Failure)
		require(w.warned(wire.AwaitingWitness, ""), "no warning says what the shard waits for")
		w.mendNetwork()
		w.startAll()
		w.awaitResumed()
		w.confirms(slice)
	}, smallWindow)
}

// The second history reuses the first one's term, and grows longer than it was.
func TestALateWitnessStillRaisesTheAlarm(t *testing.T) {
	scenario(t, publicPool, func(w *world, _ *modelChain) {
		m, late := w.mark(), w.signers[1]
		w.leader().kill()
		w.run(time.Second)
		w.startAll()
		w.rollBack(m)
		for _, h := range w.hosts {
			if h.kill(); h != late {
				h.witnessed = wire.Commit{}
				h.start()
			}
		}
		w.await("a longer history", func() bool { return w.signers[0].witnessed.Index > late.witnessed.Index+10 })
		require(!w.checker.recovering, "empty witnesses raise the alarm")
		late.start()
		w.awaitResumed()
	}, smallWindow)
}

func TestARollbackToBeforeARecoveryStartsAnother(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		first := w.mark()
		again := w.mark()
		w.rollBack(first)
		w.awaitResumed()
		lost := w.submitPlain(c, 3)
		w.confirms(lost...)
		w.rollBack(again)
		w.awaitResumed()
		w.confirms(append(lost, w.submitPlain(c, 1)...)...)
	}, smallWindow)
}

// The checker allows no recovery without a rollback.
func TestADeposedLeaderThatHearsOfLaterCommitsRaisesNoAlarm(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		old, signer := w.leader(), w.signers[0]
		deposed := old.running.leader
		old.pause(3 * time.Second)
		w.await("a later commit", func() bool { return signer.witnessed.Term > old.running.term })
		w.confirms(w.submitPlain(c, 1)...)
		// It wakes to this attestation before it hears of the new term.
		old.running.witnesses.Hear(signer.Identity, signer.witnessed, old.running.monotonic())
		require(old.running.leader == deposed && old.running.ledger.Lacks(signer.witnessed.TermID, signer.witnessed.Index), "the old leader knows better")
		old.running.lead(func(dispatch.Clock) {})
		w.run(4 * time.Second)
		w.confirms(w.submitPlain(c, 1)...)
	})
}

// A partition holds up all that one leader says to a signer, until a later leader has come and gone.
func TestADeposedLeadersLateMessagesMakeNoWitnessForget(t *testing.T) {
	scenario(t, publicPool, func(w *world, _ *modelChain) {
		signer := w.signers[0]
		for _, s := range w.followers() {
			s.cutFrom[signer] = true
		}
		first := w.leader()
		first.kill()
		w.await("a second leader", func() bool { return w.leader() != nil })
		deposed := w.leader()
		first.start()
		w.run(1500 * time.Millisecond)
		m := w.mark()
		deposed.powerOff()
		for _, s := range w.stores {
			s.cutFrom[signer] = s == deposed
		}
		for _, e := range w.ends {
			w.after(0, e.flush)
		}
		w.await("a commit of a third", func() bool { return w.witnessedSince(m) })
		w.leader().kill()
		w.run(10 * time.Millisecond)
		w.mendNetwork()
		w.run(10 * time.Millisecond)
		require(w.witnessedSince(m), "the signer has gone back to entry %d", signer.witnessed.Index)
	}, func(w *world) { w.signerCount = 1 })
}
