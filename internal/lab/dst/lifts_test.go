package dst

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// After a lift that cancels, no order gets a try that it covers and that had been due or signed while suspended. It cancels no other.

// lifts is what the checker knows of that, from the log and the orders' states alone.
type lifts struct {
	// made are the lifts that have been granted, and standing the suspensions as of the last entry, with those that still cancel.
	made     []wire.Lift
	standing []*order.Suspension
	// at is the time of the last entry.
	at order.Time
	// stopped have been due or signed, and suspended ever since. touched have been that under some suspension since their chain last had none.
	stopped, touched map[*record]bool
	// doomed are the stopped ones that a lift has covered, with the entry that set its suspension. forfeit are the touched ones.
	doomed  map[*record]uint64
	forfeit map[*record]bool
	// idle are the plain stops whose tries were mined in vain while nothing covered them. It is false for one that may have been due since.
	idle map[order.ID]bool
	// inVain are all whose tries were mined in vain from version 9. Each is idle once its chain has no suspension, unless a lift may have taken it.
	inVain map[order.ID]bool
}

func (l lifts) clone() lifts {
	l.made, l.stopped, l.touched, l.doomed, l.forfeit = slices.Clip(l.made), maps.Clone(l.stopped), maps.Clone(l.touched), maps.Clone(l.doomed), maps.Clone(l.forfeit)
	l.idle, l.inVain = maps.Clone(l.idle), maps.Clone(l.inVain)
	return l
}

func anyCovers(suspensions []*order.Suspension, o *order.Order) bool {
	return slices.ContainsFunc(suspensions, func(s *order.Suspension) bool { return scopeOf(s).covers(o) })
}

// isStopped takes a suspended order. Of one that is held, only its terms show that it would be queued.
func (l *lifts) isStopped(o *order.Order) bool {
	if l.idle[o.ID] && awaitsFinalityInVain(o) {
		return false
	}
	held := o.Hold != 0 && o.Spec.Trigger == nil && o.Spec.After == "" && o.Spec.NotBefore <= l.at
	rests := o.State == order.Waiting && o.Failure == nil && o.WaitsFor() == order.ByEarlierTry && o.LastCheck != nil && o.LastCheck.RestUntil > o.Spec.NotBefore
	return !o.Ended() && (o.State == order.Queued || o.Blocked() || held || rests || o.HasSlot() && !o.IsCarrier() && !o.FillsFence())
}

func awaitsFinalityInVain(o *order.Order) bool {
	return o != nil && o.Spec.Trigger != nil && !o.IsMember() && o.State == order.Included &&
		(o.Inclusion.Outcome == order.CallReverted || o.Inclusion.Outcome == order.NoopMined)
}

// noteIdle takes an entry's changes, and its readings. One that is followed, and fires a stop under a suspension, makes that stop due.
func (k *checker) noteIdle(command *ledger.Command, outcomes []ledger.Outcome, changes []ledger.Change, either, now []*order.Suspension) {
	l := &k.lifts
	for _, change := range changes {
		if o := change.New; k.version >= order.MarksDueFrom && awaitsFinalityInVain(o) && !awaitsFinalityInVain(change.Old) {
			delete(l.idle, o.ID)
			l.inVain[o.ID] = true
			if !anyCovers(l.standing, o) || !anyCovers(now, o) {
				l.idle[o.ID] = !anyCovers(either, o)
			}
		}
	}
	for i, op := range command.Ops {
		for id := range l.idle {
			r := k.byID[id]
			if op.Observation == nil || r == nil || r.order().Spec.Trigger == nil || !anyCovers(either, r.order()) {
				continue
			}
			trigger := r.order().Spec.Trigger
			fires := func(read wire.Reading) bool {
				return read.Probe == trigger.Probe.Digest() && trigger.Holds(&read.Value)
			}
			if slices.ContainsFunc(op.Observation.Readings, fires) {
				l.idle[id], l.touched[r] = false, true
				if outcomes[i].Followed != nil && awaitsFinalityInVain(r.order()) && anyCovers(l.standing, r.order()) && anyCovers(k.suspensions, r.order()) {
					l.stopped[r] = true
				}
			}
		}
	}
}

// idleAfterABreak takes an entry that changed the suspensions. One that ends a chain's last and sets its next leaves it open what was due.
func (k *checker) idleAfterABreak(now []*order.Suspension) {
	l := &k.lifts
	for id := range l.inVain {
		r := k.byID[id]
		if r == nil || !awaitsFinalityInVain(r.order()) {
			continue
		}
		onChain := func(s *order.Suspension) bool { return s.ChainID == r.order().Spec.ChainID }
		kept := func(s *order.Suspension) bool {
			return onChain(s) && slices.ContainsFunc(l.standing, func(before *order.Suspension) bool { return before.SetIn == s.SetIn })
		}
		if slices.ContainsFunc(l.standing, onChain) && !slices.ContainsFunc(now, kept) {
			l.idle[id] = l.idle[id] || !l.forfeit[r] && !slices.ContainsFunc(now, onChain)
		}
	}
}

// noteLift takes a lift that was granted, before its entry's changes.
func (k *checker) noteLift(lift *wire.Lift) {
	if slices.Contains(k.lifts.made, *lift) {
		return
	}
	k.lifts.made = append(k.lifts.made, *lift)
	k.suspensions = slices.DeleteFunc(slices.Clone(k.suspensions), func(s *order.Suspension) bool { return s.Name == lift.Name })
	if !lift.Cancel {
		maps.DeleteFunc(k.lifts.stopped, func(r *record, _ bool) bool { return !anyCovers(k.suspensions, r.order()) })
	}
}

// auditLifts takes an entry whose changes have been audited. earlier is how many lifts had been made before it.
func (k *checker) auditLifts(state *ledger.Ledger, command *ledger.Command, outcomes []ledger.Outcome, changes []ledger.Change, earlier int) {
	l, now := &k.lifts, state.Suspensions()
	l.at = command.Time
	if l.stopped == nil {
		l.stopped, l.touched, l.doomed, l.forfeit = map[*record]bool{}, map[*record]bool{}, map[*record]uint64{}, map[*record]bool{}
		l.idle, l.inVain = map[order.ID]bool{}, map[order.ID]bool{}
	}
	either := slices.Concat(l.standing, now, k.suspensions)
	if k.noteIdle(command, outcomes, changes, either, now); len(either) == 0 {
		return
	}
	var changed []*record
	for _, change := range changes {
		r := k.record(change.New.Spec.Key)
		if changed = append(changed, r); change.Old != nil {
			l.look(r, change.Old, either)
		}
		if change.New.Ended() && change.New.CancelledBy != lifter {
			delete(l.touched, r)
		}
		l.look(r, change.New, either)
	}
	for _, lift := range l.made[earlier:] {
		if at := slices.IndexFunc(either, func(s *order.Suspension) bool { return s.Name == lift.Name && s.SetIn == lift.SetIn }); lift.Cancel && at >= 0 {
			k.condemn(either[at])
		}
	}
	for _, change := range changes {
		if r := k.record(change.New.Spec.Key); change.New.CancelledBy == lifter && change.Old != nil && change.Old.CancelledBy == "" {
			require(l.forfeit[r], "%s is cancelled, and had not been due by the lift", r.key)
		}
	}
	if !slices.Equal(l.standing, now) {
		changed = k.records
		k.requireCancelled(now)
		k.idleAfterABreak(now)
	}
	for _, r := range changed {
		if o := r.order(); o != nil && l.isStopped(o) && anyCovers(now, o) && !r.isTopUp() {
			l.touched[r] = true
			if _, wasIdle := l.idle[o.ID]; !wasIdle || !awaitsFinalityInVain(o) {
				l.stopped[r] = true
			}
		} else if o != nil {
			l.look(r, o, either)
		}
	}
	l.stand(now)
}

// look takes a version of an order, and the suspensions that may have been in force with it.
func (l *lifts) look(r *record, o *order.Order, suspensions []*order.Suspension) {
	covered := anyCovers(suspensions, o)
	if covered && l.isStopped(o) {
		l.touched[r] = true
	}
	if o.Ended() || !covered {
		delete(l.stopped, r)
	}
}

// stand ends an entry.
func (l *lifts) stand(now []*order.Suspension) {
	if slices.Equal(l.standing, now) {
		return
	}
	l.standing = now
	maps.DeleteFunc(l.stopped, func(r *record, _ bool) bool { return !anyCovers(now, r.order()) })
	maps.DeleteFunc(l.touched, func(r *record, _ bool) bool {
		return !slices.ContainsFunc(now, func(s *order.Suspension) bool { return s.ChainID == r.order().Spec.ChainID })
	})
}

// condemn fixes what a lift must cancel, and what it may.
func (k *checker) condemn(s *order.Suspension) {
	for _, r := range k.records {
		if o := r.order(); o != nil && o.Hold != 0 && k.lifts.isStopped(o) && scopeOf(s).covers(o) && !r.isTopUp() { // Its time may have come with no change.
			k.lifts.stopped[r], k.lifts.touched[r] = true, true
		}
		if !k.lifts.touched[r] || !scopeOf(s).covers(r.order()) || strings.HasPrefix(r.key, "{kestrel-watch") {
			continue
		}
		if k.lifts.forfeit[r] = true; k.lifts.stopped[r] {
			k.lifts.doomed[r] = s.SetIn
		}
	}
}

// requireCancelled judges the doomed orders of the suspensions that have gone. One may have a slot, by a try from before the lift.
func (k *checker) requireCancelled(standing []*order.Suspension) {
	for _, r := range k.records {
		setIn, doomed := k.lifts.doomed[r]
		if o := r.order(); doomed && !slices.ContainsFunc(standing, func(s *order.Suspension) bool { return s.SetIn == setIn }) {
			require(o.Ended() || o.CancelledBy != "" || o.Failure != nil || o.HasSlot(), "%s had been due, and its lift leaves it %s", r.key, o.State)
		}
	}
}

// liftStorm is a storm in which suspensions come and go, beside revisions, wrong endpoints and lost histories.
func (w *world) liftStorm() {
	w.drawWorld()
	w.found()
	deck, end := w.drawFaults(), w.paced(8*time.Second, 16*time.Second)
	for _, f := range faults {
		if f.name == "wrong endpoint" {
			deck = append(deck, f)
		}
	}
	w.planWeather(deck, end)
	for w.now < end {
		w.strike(suspensionFaults[0])
		w.run(w.upTo(end / 4))
		if w.chance(0.3) {
			w.loseHistory(true)
		}
		for range 4 {
			if w.run(w.upTo(end / 16)); len(w.clients.specs) > 0 {
				w.revise(pick(w, w.clients.specs...))
			}
		}
		w.liftAll(w.chance(0.8))
	}
	w.every(500*time.Millisecond, func() { w.liftAll(false) })
	w.settle()
}

func TestLiftSeeds(t *testing.T) {
	for name, story := range map[string]func(*world){"plain": (*world).liftStorm, "guarded": withGuard((*world).liftStorm)} {
		t.Run(name, func(t *testing.T) {
			all := sweep(t, *seedCount/15, story)
			if all.logCounts(t); all.runs >= 20 && all.counts["cancelled by a lift"] == 0 {
				t.Error("no lift cancelled anything")
			}
		})
	}
}

func (w *world) cancelAll() {
	w.await("the lift", func() bool {
		w.liftAll(true)
		w.run(500 * time.Millisecond)
		return len(w.checker.lifts.standing) == 0
	})
}

// Bugs 840 and 843.
func TestOneWrongEndpointSwaysNeitherARehearsalNorALift(t *testing.T) {
	t.Parallel()
	for _, l := range []lie{zeros, zeroPrice, wrongPrice, contractReverts, successes} {
		for liar := range 2 {
			onEitherRoute(t, string(l), func(w *world, c *modelChain) {
				c.MinEndpoints, c.price = 0, 3
				c.addNode()
				w.restartExecutors()
				w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
				w.run(2 * time.Second)
				c.nodes[liar].tell(l)
				sound, untrue := w.atPrice(c, 3), w.atPrice(c, 0)
				w.submit(sound, untrue)
				w.run(6 * time.Second)
				view := w.stopped()
				require(view.Stopped+view.Failing == 2 && !view.Suspension.Failed(w.order(sound)) && !view.Suspension.Passed(w.order(untrue)), "the counts are %+v", view)
				w.cancelAll()
				w.fails(order.Cancelled, sound)
				w.fails(order.Cancelled, untrue)
			})
		}
	}
}

// Bug 839.
func TestARehearsalGoesOnAfterATriggerHasRevertedAndItsLaneHasMoved(t *testing.T) {
	bothRoutes(t, func(w *world, c *modelChain) {
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		w.movePrice(c, 3)
		stop := w.newOrder(c, 0)
		stop.Trigger, stop.Preconditions = condition(readPrice, whileOpen, order.Lte, 5), []order.Condition{*priceIs(order.Lte, 1)}
		w.submit(stop)
		w.await("its failure", func() bool { return w.stopped().Failing == 1 })
		w.movePrice(c, -1)
		w.run(5 * time.Second)
		w.holder().kill()
		w.startAll()
		w.movePrice(c, 1)
		w.await("its pass", func() bool { return w.stopped().Passed == 1 })
		w.cancelAll()
	})
}

// Bug 962.
func TestAnOrderWhoseTryComesToNothingAfterALiftGetsNoOther(t *testing.T) {
	t.Parallel()
	onEitherRoute(t, "route", func(w *world, c *modelChain) {
		c.shunned = calls
		spec := w.send(c)
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		w.cancelAll()
		w.await("its no-op", func() bool { return c.head.nonces[keyOf(w.lanes[0].Signer)] > 0 })
		c.shunned = nil
		w.fails(order.Cancelled, spec)
	})
}

// Bug 964.
func TestALiftTakesAStopThatRevertedBeforeItsSuspensionOnlyIfItFiresUnderIt(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ fires, final bool }{
		"rests": {}, "rests and is final": {final: true}, "fires": {fires: true}, "fires and is final": {true, true},
	} {
		for route, option := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
			t.Run(name+"/"+route, func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) {
					stop := w.newOrder(c, 0)
					stop.Trigger, stop.Call, stop.RetryReverts, stop.Once = priceIs(order.Eq, -1), w.call(trade, 0, -1), 1, false
					c.price, c.shunned = -1, everything
					w.submit(stop)
					w.awaitState(order.Sent, stop)
					c.price, c.shunned = -2, nil
					w.await("its revert", func() bool { return c.head.nonces[keyOf(w.lanes[0].Signer)] > 0 })
					w.movePrice(c, 1)
					w.run(3 * time.Second)
					w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
					w.replaceLeaderAfter(0)
					if w.run(5 * time.Second); story.fires {
						w.movePrice(c, -1)
						w.run(2 * time.Second)
						w.movePrice(c, 1)
					}
					require(w.order(stop).HasSlot() != w.order(stop).Spec.Guarded, "it is %s", w.order(stop).State)
					require(w.checker.lifts.stopped[w.checker.record(stop.Key)] == story.fires, "the checker is wrong about whether a lift must take it")
					if story.final {
						w.run(130 * blockTime)
					}
					w.cancelAll()
					if c.price = -1; !story.fires {
						w.confirms(stop)
						return
					}
					w.awaitState(order.Failed, stop)
					require(w.order(stop).CancelledBy == lifter, "it ends with %v", w.order(stop).Failure)
				}, option, farFromFinal)
			})
		}
	}
}

// Bug 963.
func TestOrdersThatAwaitTheirBlockHoldUpNoRehearsal(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		for _, n := range c.nodes {
			n.delay = 100 * time.Millisecond
		}
		early := make([]*order.Spec, 400)
		for i := range early {
			early[i] = w.newOrder(c, 0)
			early[i].MinBlock = 10_000
		}
		w.submit(early...)
		w.run(4 * time.Second)
		w.submitPlain(c, 1)
		w.run(3 * time.Second)
		view := w.stopped()
		require(view.Passed == 1, "the counts are %+v", view)
		w.cancelAll()
	}, func(w *world) { w.tuning.MaxQueued = 1000 })
}

// Bug 882.
func TestARehearsalReadsPostconditions(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		spec := w.newOrder(c, 0)
		spec.Postconditions = []order.Condition{*priceIs(order.Eq, 7)}
		w.submit(spec)
		w.run(5 * time.Second)
		view := w.stopped()
		require(view.Failing == 1 && view.Passed == 0 && w.order(spec).State == order.Queued, "the counts are %+v", view)
		w.cancelAll()
	}, guarded)
}

// Bug 883.
func TestTheRunOfAClosedSubjectWouldNotHaveGone(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		v := w.startWatch()
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		w.putStop(0, stop{opening: 1, trades: 1, below: -5})
		w.putStop(1, stop{opening: 1, trades: 1, below: -5})
		w.run(3 * time.Second)
		v.set(0, stop{opening: 1})
		w.run(2 * time.Second)
		w.movePrice(c, -5)
		w.run(5 * time.Second)
		view := w.stopped()
		require(view.Stopped == 1 && view.Passed == 1 && view.Failing == 1, "the counts are %+v", view)
		w.liftAll(false)
		w.closeVenue()
	}, farFromFinal)
}

func TestALiftCountsTheOrdersThatFailWithThoseItCancels(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		entry, exit, last, resting, behind := w.newOrder(c, 0), w.newOrder(c, 0), w.newOrder(c, 0), w.newOrder(c, 0), w.newOrder(c, 0)
		exit.After, last.After, resting.Trigger, behind.After = entry.Key, exit.Key, priceIs(order.Lte, -9), resting.Key
		w.suspend(order.Suspension{Name: "entry", ChainID: c.ID, Prefix: entry.Key})
		w.submit(last, exit, entry, resting, behind)
		w.run(time.Second)
		view := w.stopped()
		require(view.Stopped == 1 && view.Dependents == 2, "the counts are %+v", view)
		w.cancelAll()
		w.fails(order.DependencyFailed, exit)
		w.fails(order.DependencyFailed, last)
		c.price = -9
		w.confirms(resting, behind)
	})
}

func TestALiftThatCancelsIsRefusedAtVersion8AndRehearsalsGoOn(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.suspend(order.Suspension{Name: "all", ChainID: c.ID})
		due := w.submitPlain(c, 1)
		w.await("its pass", func() bool { return w.stopped().Passed == 1 })
		refusal := ""
		w.try(wire.Request{Lift: &wire.Lift{Name: "all", SetIn: w.stopped().Suspension.SetIn, Cancel: true}}, func(reply *wire.Reply) { refusal = reply.Detail })
		w.run(time.Second)
		require(strings.Contains(refusal, "kestrel upgrade") && w.stopped().Passed == 1, "it is answered %q", refusal)
		w.liftAll(false)
		w.confirms(due...)
	}, func(w *world) { w.foundedAt = 8 })
}
