package dst

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxFence keeps seeds quick. A fence takes twice as many no-ops as a lane may have in flight.
const maxFence = 16

// loseHistory takes the stores back, after a while, to where they are now.
func (w *world) loseHistory(announced bool) {
	// These are the limits that docs/recovery-reference.md states: a lane that starts after the backup is unwatched, and
	// a fence holds unless a reorg undoes a final block, or takes the chain two windows behind the lost journal.
	covered := func() bool {
		return !w.healed && !slices.ContainsFunc(w.lanes, func(id order.LaneID) bool {
			lane, c := w.checker.lane(id), w.chain(id.ChainID)
			return !lane.Started || c.finalReorged() || lane.Next > c.final.nonces[keyOf(id.Signer)]+order.Nonce(2*w.inFlight)
		})
	}
	if w.inFlight > maxFence || !covered() || w.checker.unaware {
		return
	}
	m := w.mark()
	// A commit of another generation says nothing about this one's disks.
	witnessed := func() bool {
		return w.witnessedSince(m) && !slices.ContainsFunc(w.signers, func(h *host) bool { return h.witnessed.Generation != m.checker.generation })
	}
	w.after(w.upTo(pick(w, 300*time.Millisecond, 3*time.Second)), func() {
		if covered() && w.checker.rollbacks == m.checker.rollbacks && (announced || witnessed()) {
			w.goBack(m, announced)
		}
	})
}

// replayTime says when clients replay.
type replayTime uint8

const (
	duringTheRecovery replayTime = iota + 1
	// afterItsEnd is before the chains are active again. A client's retry would otherwise bring back a key whose cancellation is lost.
	afterItsEnd
	// whileTrading is lateReplay after that, and is only for clients that submit nothing else meanwhile.
	whileTrading
	// ordersWhileTrading is as late, but the cancellations come during the recovery.
	ordersWhileTrading
)

const lateReplay = 2 * time.Second

// unpause lets every chain trade once a recovery has ended.
func (w *world) unpause() {
	if w.checker.staysPaused {
		return
	}
	for _, c := range w.chains {
		id := order.WholeChain(c.ID)
		w.configure(wire.Configure{Lane: id, Mode: order.Active, Version: new(w.checker.lane(id).SettingsVersion)})
	}
}

// replayAndRecover does what clients and the operator do after a rollback. A later rollback starts them again.
func (w *world) replayAndRecover() {
	k, rollback := w.checker, w.checker.rollbacks
	w.clients.unanswered++
	step := func(do func()) {
		w.after(retryDelay, func() {
			if k.rollbacks != rollback {
				w.clients.unanswered--
			} else {
				do()
			}
		})
	}
	// ask goes on with the reply, unless there has been another rollback.
	ask := func(request wire.Request, then func(*wire.Reply)) {
		answered := false
		w.ask(request, func(reply *wire.Reply) bool {
			if slices.ContainsFunc(reply.Results, func(r wire.Result) bool { return r.Status == wire.DiskFull || r.Status == wire.Overloaded }) {
				return false
			}
			if !answered {
				step(func() { then(reply) })
			}
			answered = true
			return true
		})
	}
	cancel := func(then func(*wire.Reply)) {
		var cancels wire.Request
		for _, r := range k.records {
			if r.cancelling && r.isClients() {
				cancels.Cancel = append(cancels.Cancel, r.key)
			}
		}
		cancels.Overview = len(cancels.Cancel) == 0
		ask(cancels, func(reply *wire.Reply) {
			k.awaitsReplay = false
			then(reply)
		})
	}
	replay := func(then func(*wire.Reply)) {
		var submits wire.Request
		for _, spec := range k.replayed() {
			submits.Submit = append(submits.Submit, wire.Submission{Spec: spec})
		}
		submits.Overview = len(submits.Submit) == 0
		cancel(func(*wire.Reply) { ask(submits, then) })
	}
	finish := func(*wire.Reply) {
		w.clients.unanswered--
		w.unpause()
		for _, spec := range k.replayed() {
			w.submit(spec)
		}
	}
	when := cmp.Or(k.replays, pick(w, duringTheRecovery, afterItsEnd, ordersWhileTrading))
	k.awaitsReplay = when == afterItsEnd
	var operate func(*wire.Reply)
	operate = func(reply *wire.Reply) {
		switch next := w.nextStep(reply.Recovery); {
		case next != nil:
			next.List = &wire.ListOutside{Limit: ledger.MaxPage}
			ask(wire.Request{Recover: next}, operate)
		case when == duringTheRecovery:
			finish(nil)
		case when == afterItsEnd:
			replay(finish)
		default:
			w.unpause()
			w.after(lateReplay, func() { step(func() { replay(finish) }) })
		}
	}
	var await func(*wire.Reply)
	await = func(*wire.Reply) {
		lead := func(*wire.Reply) { ask(wire.Request{Recover: &wire.Recover{}}, operate) }
		switch {
		case k.unaware || !k.recovering:
			ask(wire.Request{Recover: &wire.Recover{}}, await)
		case when == duringTheRecovery:
			replay(lead)
		case when == ordersWhileTrading:
			cancel(lead)
		default:
			lead(nil)
		}
	}
	k.recovering = false
	await(nil)
}

// replayed returns all that clients have sent, but for what was refused for good, with each key's newest revision first.
// What one history refused, a later one may have saved.
func (k *checker) replayed() (specs []*order.Spec) {
	for _, r := range k.records {
		first := len(specs)
		for i, spec := range r.sent {
			refused := slices.ContainsFunc(r.abandoned, spec.Equal) && !slices.ContainsFunc(r.saved, spec.Equal)
			if !r.isSuccessor() && r.isClients() && !slices.Contains(r.sent[:i], spec) && !refused {
				specs = append(specs, spec)
			}
		}
		slices.SortStableFunc(specs[first:], func(a, b *order.Spec) int { return cmp.Compare(b.Revision, a.Revision) })
	}
	return specs
}

// nextStep returns the operator's answer to where a recovery stands, or nil once it has ended.
func (w *world) nextStep(view *wire.Recovery) *wire.Recover {
	w.logf("the recovery waits for step %d: %s %v", view.Next, view.Refused, view.Lanes)
	// The operator accepts an unseen nonce only on a chain where others are known to use the keys.
	explained := view.Next == wire.StepResume && !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool {
		return ln.Unwatched != "" && (!strings.Contains(ln.Unwatched, "delegation") || !w.chain(ln.Lane.ChainID).meddled)
	})
	switch {
	case !view.Active:
		return nil
	case view.Next == wire.StepFence && w.chance(0.7):
		return &wire.Recover{Fence: true}
	case view.Next != wire.StepAdopt:
		return &wire.Recover{Resume: true, AcceptUnwatched: explained} // It must be refused until it is safe.
	}
	var step wire.Recover
	for _, listed := range view.Listed {
		tx := w.chain(listed.Slot.Lane.ChainID).transactions[listed.Hash]
		require(tx.mark() == nil, "the operator is asked about a transaction that has its mark: %+v", listed)
		ran := func(r *record) bool {
			return slices.ContainsFunc(r.sent, func(spec *order.Spec) bool { return makes(spec, tx.call) })
		}
		if i := slices.IndexFunc(w.checker.records, ran); i >= 0 {
			step.Adopt = append(step.Adopt, wire.Adopt{Key: w.checker.records[i].key, Hash: listed.Hash, Indexed: true, OtherCall: true})
		} else {
			step.Dismiss = append(step.Dismiss, listed.Hash)
		}
	}
	return &step
}

// wonInLostHistory reports whether a final block has a lost call of another member of a spec's oco set, which succeeded. Its key need not be known.
func (k *checker) wonInLostHistory(spec *order.Spec) bool {
	return slices.ContainsFunc(k.w.signatures, func(s *signature) bool {
		if !k.lost[s] || s.tx == nil || s.tx.noop() || s.order.Spec.Key == spec.Key || setOf(s.order.Spec) != setOf(spec) {
			return false
		}
		mined := k.w.chain(s.order.Spec.ChainID).final.receipt(s.tx.from, s.tx.nonce)
		return mined != nil && mined.hash == s.tx.hash && !mined.reverted
	})
}

// wonByHand reports whether another key has adopted a stranger's success that made the call of a member of a spec's oco set. Its order may not show that yet.
func (k *checker) wonByHand(spec *order.Spec) bool {
	return slices.ContainsFunc(k.records, func(r *record) bool {
		o := r.order()
		if o == nil || r.key == spec.Key || o.Adoption == nil || o.State != order.Confirmed || k.signedFor(o.Inclusion.Hash) != nil {
			return false
		}
		ran := k.w.chain(o.Spec.ChainID).transactions[o.Inclusion.Hash].call
		return slices.ContainsFunc(r.sent, func(sent *order.Spec) bool { return setOf(sent) == setOf(spec) && makes(sent, ran) })
	})
}

func smallWindow(w *world) { w.inFlight = maxFence }

func (w *world) awaitResumed() {
	w.await("the recovery", func() bool { return w.checker.recovering })
	w.await("the end of the recovery", func() bool { return !w.checker.recovering })
}

func TestAKeyThatRanAfterTheBackupIsAdopted(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		lost := w.submitPlain(c, 40)
		w.confirms(lost...)
		w.goBack(m, true)
		w.awaitResumed()
		w.confirms(lost...)
		for _, spec := range lost {
			require(w.order(spec).Adoption != nil, "%s is not adopted", spec.Key)
		}
		w.confirms(w.submitPlain(c, 1)...)
	}, smallWindow)
}

func TestAStopThatWasCancelledAfterTheBackupDoesNotFire(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		cancelled, kept := w.newOrder(c, 0), w.newOrder(c, 0)
		cancelled.Trigger, kept.Trigger = priceIs(order.Lt, -5), priceIs(order.Lt, -5)
		w.submit(cancelled, kept)
		w.awaitState(order.Waiting, cancelled, kept)
		m := w.mark()
		w.cancel(cancelled.Key)
		w.fails(order.Cancelled, cancelled)
		w.goBack(m, true)
		c.price = -10
		w.awaitResumed()
		w.confirms(kept)
		w.fails(order.Cancelled, cancelled)
	}, smallWindow)
}

// The revision came too late, which only the lost history knew. The mark shows that it did not run.
func TestARefusedRevisionWinsNoSet(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		ran := w.send(c)
		late := *ran
		late.Revision, late.OCO = 1, "set"
		w.submit(&late)
		w.confirms(ran)
		w.goBack(m, true)
		w.await("the recovery", func() bool { return w.checker.recovering })
		w.submit(&late)
		w.awaitResumed()
		rival := w.newOrder(c, 0)
		rival.OCO = late.OCO
		w.submit(rival)
		w.confirms(rival)
	}, smallWindow)
}

// Every slice makes the same call. Some are kept and some lost. Of each kind one runs as it was, one after a revision,
// one is cancelled, and one is put off until after the recovery.
func TestEqualSlicesTradeOnceEachUnderTheirOwnHashes(t *testing.T) {
	for _, announced := range []bool{false, true} {
		for _, replays := range []replayTime{duringTheRecovery, afterItsEnd, whileTrading} {
			t.Run(fmt.Sprint(announced, replays), func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) {
					w.checker.replays = replays
					trade := w.newOrder(c, 0)
					w.checker.equalCalls = map[string]bool{string(trade.Call.Data): true}
					place := func() (specs []*order.Spec) {
						for range 4 {
							slice := w.newOrder(c, 0)
							slice.Call, slice.NotBefore = trade.Call, w.wall().Add(3*time.Second)
							slice.ExpiresAt = slice.NotBefore.Add(5 * time.Second)
							specs = append(specs, slice)
						}
						w.submit(specs...)
						w.awaitState(order.Waiting, specs...)
						return specs
					}
					kept := place()
					m := w.mark()
					var ran, cancelled, putOff []*order.Spec
					for _, specs := range [][]*order.Spec{kept, place()} {
						revised, later := *specs[1], *specs[3]
						revised.Revision, later.Revision = 1, 1
						later.Trigger, later.ExpiresAt = priceIs(order.Lt, -5), 0
						w.submit(&revised, &later)
						w.cancel(specs[2].Key)
						ran, cancelled, putOff = append(ran, specs[0], &revised), append(cancelled, specs[2]), append(putOff, &later)
					}
					w.confirms(ran...)
					hashes := map[string]common.Hash{}
					for _, spec := range ran {
						hashes[spec.Key] = w.order(spec).Inclusion.Hash
					}
					w.run(100 * time.Millisecond)
					w.goBack(m, announced)
					c.price = -10
					w.awaitResumed()
					w.confirms(slices.Concat(ran, putOff)...)
					for _, spec := range ran {
						o := w.order(spec)
						require(o.Inclusion.Hash == hashes[spec.Key] && o.Spec.Revision == spec.Revision, "%s shows another's trade", spec.Key)
					}
					for _, spec := range cancelled {
						w.fails(order.Cancelled, spec)
					}
				}, smallWindow)
			})
		}
	}
}

// The fence makes the kept try void, and the chain trades again before the cancellation is back.
func TestASignedOrderWhoseCancellationWasLostGetsNoOtherTry(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.checker.replays, c.shunned = whileTrading, calls
		spec := w.send(c)
		m := w.mark()
		w.cancel(spec.Key)
		w.fails(order.Cancelled, spec)
		w.goBack(m, true)
		w.awaitResumed()
		c.shunned = nil
		w.fails(order.Cancelled, spec)
	}, smallWindow)
}

// No witness is left to notice, so only the mark shows that the stores have gone back.
func TestAMarkedTransactionThatTheJournalLacksStartsARecovery(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		lost := w.submitPlain(c, 1)
		w.confirms(lost...)
		w.goBack(m, false)
		for _, h := range w.hosts {
			h.kill()
			h.witnessed = wire.Commit{}
		}
		w.startAll()
		w.awaitResumed()
		w.confirms(lost...)
	}, smallWindow)
}

// No node holds the lost signatures, and the pending nonce shows none. A miner has kept all but the
// first, and takes each as soon as its nonce comes up.
func TestLostSignaturesBehindAGapRunOnce(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		c.shunned = calls
		lost := w.submitPlain(c, maxFence)
		for _, spec := range lost {
			w.awaitAttempts(spec, 1)
		}
		gap := w.order(lost[0]).Nonce
		w.goBack(m, true)
		w.restartExecutors()
		c.emptyPools()
		c.shunned, c.favoured = nil, func(seen []*transaction) *transaction {
			if seen[0].nonce == gap {
				return nil
			}
			return seen[0]
		}
		w.awaitResumed()
		w.confirms(lost...)
		require(w.counts["ended: adopted"] == maxFence-1, "%d lost signatures were mined", w.counts["ended: adopted"])
	}, smallWindow)
}

// The lost journal saw a whole window mined, and signed another. A reorg then takes the first away,
// and a miner keeps the second until it competes with a new order.
func TestTheFenceReachesPastAReorg(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		undone := w.submitPlain(c, maxFence)
		w.awaitState(order.Included, undone...)
		c.halted = true
		kept := w.submitPlain(c, maxFence)
		for _, spec := range kept {
			w.awaitAttempts(spec, 1)
		}
		w.goBack(m, true)
		w.restartExecutors()
		c.emptyPools()
		c.reorg(finalityBlocks, false)
		c.halted = false
		w.awaitResumed()
		c.favoured = firstAttempt
		w.confirms(append(undone, kept...)...)
	}, smallWindow)
}

func TestALeaderWithoutTheKeyMissesNoLostTransaction(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		lost := w.submitPlain(c, 5)
		w.confirms(lost...)
		w.files.usual = w.writeFile(missingKey.make)
		w.goBack(m, true)
		w.await("the lost blocks", func() bool {
			leader := w.leader()
			return leader != nil && leader.running.ledger.Recovering() && leader.running.ledger.Chain(c.ID).Cursor.Number >= c.head.Number
		})
		w.files.usual = nil
		for _, h := range w.hosts {
			h.kill()
		}
		w.startAll()
		w.awaitResumed()
		w.confirms(lost...)
		require(w.counts["ended: adopted"] == len(lost), "%d were adopted", w.counts["ended: adopted"])
	}, smallWindow)
}

// The rollback is noticed only after the odd leader has told a follower which keys to look for.
func TestOneVoterWithoutTheKeyMissesNoLostTransaction(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint("store-", i+1), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				m := w.mark()
				lost := w.submitPlain(c, 5)
				w.confirms(lost...)
				w.files.oddHost, w.files.odd = w.stores[i].host, w.writeFile(missingKey.make)
				w.rollBack(m)
				for _, h := range w.hosts {
					if h.kill(); h.Role != pki.Signer {
						h.start()
					}
				}
				w.await("a leader", func() bool { return w.leader() != nil })
				other := w.stores[(i+1)%len(w.stores)]
				if other == w.leader() {
					other = w.stores[(i+2)%len(w.stores)]
				}
				other.kill() // The two that are left are split on the key.
				w.run(10 * time.Second)
				w.startAll()
				w.awaitResumed()
				w.confirms(lost...)
				require(w.counts["ended: adopted"] == len(lost), "%d were adopted", w.counts["ended: adopted"])
			}, smallWindow)
		})
	}
}

// The operator tries so often that an attempt shares a command with the lost transaction's block.
func TestResumingAChainDuringARecoveryLeavesNoHalt(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		w.confirms(w.submitPlain(c, 1)...)
		w.goBack(m, true)
		w.await("the recovery", func() bool { return w.checker.recovering })
		found := func() bool {
			leader := w.leader()
			return leader != nil && leader.running.ledger.Lanes()[0].Mined > 0
		}
		whole := order.LaneID{ChainID: c.ID}
		for end := w.now + recoveryLimit; !w.until(200*time.Microsecond, found); {
			require(w.now < end, "the lost transaction is not found")
			w.configure(wire.Configure{Lane: whole, Mode: order.Active})
		}
		// An attempt that is still on its way would clear a second halt.
		halt := w.leader().running.ledger.Chain(c.ID).Halt
		require(strings.HasSuffix(halt, wire.RecoveryHint), "a halt would outlast the recovery: %s", halt)
		w.awaitResumed()
		w.confirms(w.submitPlain(c, 1)...)
	}, smallWindow)
}

// The snapshot catches a signature on the disk of a leader that is cut off. The lost history drops
// it, and runs the order on another lane. After the rollback that store leads again, and commits it.
func TestAKeyIsAdoptedThoughTheRollbackRevivesAnotherSignature(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		old := w.leader()
		others := slices.DeleteFunc(slices.Clone(w.stores), func(s *storeHost) bool { return s == old })
		w.ambush(beforeSign, func(*host) {
			w.cut(old.host, others[0].host)
			w.cut(old.host, others[1].host)
		})
		spec := w.submitPlain(c, 1)[0]
		w.await("the proposal", func() bool { return len(w.signatures) > 0 && w.signatures[0].proposed > 0 })
		w.run(50 * time.Millisecond)
		m := w.mark()
		for _, signer := range w.signers {
			signer.kill()
		}
		w.await("another leader", func() bool { return w.leader() != nil && w.leader() != old })
		w.mendNetwork()
		first := order.LaneID{ChainID: c.ID, Signer: w.signatures[0].signer}
		w.configure(wire.Configure{Lane: first, Mode: order.Paused})
		w.await("the pause", func() bool {
			return slices.ContainsFunc(w.leader().running.ledger.Lanes(), func(ln *order.Lane) bool { return ln.Mode == order.Paused })
		})
		w.startAll()
		w.confirms(spec)
		require(w.order(spec).Slot().Lane != first, "the order keeps its lane")
		w.rollBack(m)
		w.await("open gates", func() bool {
			return !slices.ContainsFunc(others, func(s *storeHost) bool {
				return s.process == nil || s.running.core.View().Gate != consensus.GateOpen
			})
		})
		w.cut(others[0].host, others[1].host)
		w.awaitAttempts(spec, 1)
		require(w.order(spec).Slot().Lane == first, "the dropped signature is not revived")
		w.mendNetwork()
		w.awaitResumed()
		w.confirms(spec)
		require(w.order(spec).Adoption != nil, "%s is not adopted", spec.Key)
	}, smallWindow, func(w *world) { w.keys = 2 })
}

func TestARecoveryEndsPaused(t *testing.T) {
	for _, announced := range []bool{false, true} {
		t.Run(fmt.Sprint(announced), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				m := w.mark()
				w.confirms(w.submitPlain(c, 1)...)
				w.run(100 * time.Millisecond)
				w.checker.staysPaused = true
				w.goBack(m, announced)
				w.awaitResumed()
				spec := w.submitPlain(c, 1)[0]
				w.run(10 * time.Second)
				require(w.order(spec).State == order.Queued, "the order is %s", w.order(spec).State)
				w.configure(wire.Configure{Lane: order.WholeChain(c.ID), Mode: order.Active})
				w.confirms(spec)
			}, smallWindow)
		})
	}
}
