package dst

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// genesisNonce is how often a key was used before the cluster began.
func genesisNonce(key int) order.Nonce { return order.Nonce(7 * key) }

const poolReads = "reads of the pools"

// founder is an operator who knows that. Its changes ride on the entry that adds a lane, so that they draw nothing from a seed.
const founder = "founder"

// withoutFounders returns the outcomes of what the leader itself proposed.
func withoutFounders(command *ledger.Command, outcomes []ledger.Outcome) []ledger.Outcome {
	if i := slices.IndexFunc(command.Ops, func(op ledger.Op) bool { return op.Configure != nil && op.Configure.By == founder }); i >= 0 {
		return outcomes[:min(i, len(outcomes))]
	}
	return outcomes
}

func (w *world) acceptGenesisNonces(command *ledger.Command) {
	for _, op := range command.Ops {
		for _, id := range op.AddLanes {
			if nonce := genesisNonce(keyOf(id.Signer)); nonce != 0 && id.Signer != w.unaccepted {
				command.Ops = append(command.Ops, ledger.Op{Configure: &wire.Configure{Lane: id, AcceptNonce: nonce, By: founder}})
			}
			if id.Signer == w.newKey { // A restart would wait for it.
				command.Ops = append(command.Ops, ledger.Op{Configure: &wire.Configure{Lane: id, Mode: order.Paused, By: founder}})
			}
		}
		command.Ops = append(command.Ops, w.withoutNewKey(op.Observation)...)
	}
}

// withoutNewKey repeats a reading of the accounts while the new key is out of the configuration, since a chain's first lanes would wait for it.
func (w *world) withoutNewKey(seen *wire.Observation) []ledger.Op {
	if seen == nil || w.newKey == (common.Address{}) || !slices.ContainsFunc(seen.Accounts, func(a wire.Account) bool { return a.Quiet }) {
		return nil
	}
	id := order.LaneID{ChainID: seen.ChainID, Signer: w.newKey}
	return []ledger.Op{
		{Configure: &wire.Configure{Lane: id, By: founder}},
		{KeyMove: &ledger.KeyMove{Lane: id, To: order.Retired}},
		{Observation: &wire.Observation{ChainID: seen.ChainID, Epoch: seen.Epoch, At: seen.At, Accounts: seen.Accounts}},
		{KeyMove: &ledger.KeyMove{Lane: id, To: order.Unrecorded}},
	}
}

// acceptUsedKeys is one who knows that a stranger has used a key since.
func (w *world) acceptUsedKeys() {
	for _, id := range w.lanes {
		if c := w.chain(id.ChainID); c.meddled && !w.checker.lane(id).Started {
			w.configure(wire.Configure{Lane: id, AcceptNonce: c.head.nonces[keyOf(id.Signer)]})
		}
	}
}

// auditStart holds that no lane starts past nonces which nobody has answered for. A recovery answers for them, and a mark begins one.
func (k *checker) auditStart(lane *order.Lane, state *ledger.Ledger) {
	if was := k.lane(lane.ID); lane.Started && !was.Started && lane.First != 0 && state.Version() >= 8 && !state.Recovering() {
		require(lane.First == was.accepted || lane.Mined > lane.First, "lane %s starts at nonce %d, which no operator has accepted", lane.ID, lane.First)
	}
}

func (w *world) viewOf(id order.LaneID) wire.LaneView {
	lanes := w.leader().running.leader.Overview().Lanes
	return lanes[slices.IndexFunc(lanes, func(view wire.LaneView) bool { return view.Lane.ID == id })]
}

func (w *world) awaitUsedKey(id order.LaneID) {
	w.await("a lane that asks for an operator", func() bool { return w.health() != "" && w.viewOf(id).Health == wire.UsedKey })
}

func (w *world) acceptAndStart(id order.LaneID) {
	w.configure(wire.Configure{Lane: id, AcceptNonce: w.viewOf(id).UsedNonce})
	w.await("the lane's start", func() bool { return w.checker.lane(id).Started })
}

// importedKey starts the cluster with its second key paused and unread, as if that were yet to be imported.
func importedKey(w *world) {
	w.keys, w.newKey, w.unaccepted = 2, keyAddress(1), keyAddress(1)
}

func (w *world) importKey() order.LaneID {
	w.configure(wire.Configure{Lane: w.lanes[1], Mode: order.Active})
	w.newKey = common.Address{}
	w.awaitUsedKey(w.lanes[1])
	return w.lanes[1]
}

func TestAnImportedKeyWaitsForAnOperatorWhileTheOthersTrade(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		id := w.importKey()
		named := w.newOrder(c, 0)
		named.Signer = &id.Signer
		w.submit(named)
		w.confirms(w.send(c))
		w.leader().kill()
		w.confirms(w.send(c))
		w.cutThePower()
		w.confirms(w.signsWithin(20*time.Second, c))
		w.configure(wire.Configure{Lane: id, AcceptNonce: genesisNonce(1) - 1})
		w.run(10 * time.Second)
		require(w.attempts(named) == 0 && strings.HasSuffix(w.viewOf(id).Detail, "--nonce 7"), "the lane is %+v", w.viewOf(id))
		w.acceptAndStart(id)
		w.confirms(named)
	}, importedKey, smallWindow)
}

func TestAKeyThatIsUsedWhileItWaitsShowsItsNewNonce(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		id := w.importKey()
		c.meddle(1, order.Call{})
		w.await("the new nonce", func() bool { return w.viewOf(id).UsedNonce == genesisNonce(1)+1 })
		w.configure(wire.Configure{Lane: id, AcceptNonce: genesisNonce(1)})
		w.run(10 * time.Second)
		require(w.viewOf(id).Health == wire.UsedKey && w.health() == wire.Healthy, "the lane is %+v", w.viewOf(id))
		w.acceptAndStart(id)
	}, importedKey)
}

func TestOneWrongEndpointNeitherChangesNorHoldsUpAUsedKeysStart(t *testing.T) {
	for _, l := range []lie{nextNonce, hugeNonce, stalePool, silence} {
		t.Run(string(l), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.threeEndpoints(c).tell(l)
				id := w.importKey()
				for range 60 {
					w.run(500 * time.Millisecond)
					require(w.viewOf(id).UsedNonce == genesisNonce(1), "the lane is %+v", w.viewOf(id))
				}
				w.acceptAndStart(id)
				c.calm()
			}, importedKey)
		})
	}
}

// Bug 376. Only the second key has traded in the lost history. The first is unused, and could take the repeat.
// The story ends where a person must look at the chain, so it is not settled as a scenario is.
func TestARollbackToBeforeAChainStartedTradesNoKeyTwice(t *testing.T) {
	t.Parallel()
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.keys = 2
		smallWindow(w)
		w.addChain(publicPool, blockTime, 1, true)
		w.addChain(publicPool, blockTime, 1, true)
		c, unused, used := w.chains[1], w.lanes[2], w.lanes[3]
		c.nodes[0].tell(silence)
		w.found()
		w.run(5*time.Second + 3*w.savePeriod)
		m := w.mark()
		c.nodes[0].tell("")
		w.await("a healthy lane", func() bool { return w.viewOf(used).Health == wire.Healthy })
		w.configure(wire.Configure{Lane: unused, Mode: order.Draining})
		w.run(time.Second)
		lost := w.send(c)
		w.confirms(lost)
		w.rollBackEveryDisk(m)
		w.startAll()
		w.submit(lost)
		w.run(time.Minute)
		require(w.attempts(lost) == 0, "a repeat is signed")
		require(w.viewOf(used).Health == wire.UsedKey && strings.Contains(w.viewOf(unused).Detail, used.String()), "the lanes are:%s", lazy(w.describe))
		view := w.leader().running.leader.Overview()
		require(view.Chains[1].Health == wire.UsedKey && strings.Contains(fmt.Sprint(view.Warnings), used.String()), "the chain is %s: %v", view.Chains[1].Health, view.Warnings)
		w.configure(wire.Configure{Lane: used, Mode: order.Paused})
		before := w.counts[poolReads]
		w.run(time.Minute)
		require(w.attempts(lost) == 0, "a repeat is signed once the used lane is paused")
		require(w.counts[poolReads] == before, "a minute's wait for an operator took %d reads of the pools", w.counts[poolReads]-before) // Bug 632.
	})
	if failure != "" {
		t.Error(failure)
	}
}
