package dst

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 236.
func TestOneDearOrderDoesNotPriceTheQueueBehindIt(t *testing.T) {
	for name, dear := range map[string]func(*world, *modelChain){
		"its value": func(w *world, c *modelChain) {
			deposit := w.newOrder(c, 0)
			deposit.Call.Value = uint256.Int{50 * milli}
			w.submit(deposit)
			w.confirms(deposit)
		},
		"many values": func(w *world, c *modelChain) {
			deposits := make([]*order.Spec, 200)
			for i := range deposits {
				deposits[i] = w.newOrder(c, 0)
				deposits[i].Call.Value = uint256.Int{20 * milli}
			}
			w.submit(deposits...)
			w.confirms(deposits...)
			w.run(10 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
				dear(w, c)
				c.setBalance(0, topUpTarget)
				c.setBalance(1, topUpTarget)
				w.run(30 * time.Second)
				before, specs := c.head.paid(), make([]*order.Spec, 400)
				for i := range specs {
					specs[i] = w.newOrder(c, 0)
				}
				w.submit(specs...)
				w.confirms(specs...)
				require(c.head.paid() == before, "cheap orders drew %d wei", c.head.paid()-before)
			}, withTreasury(7000*milli))
		})
	}
}

// Bug 237.
func TestNoClientCancelsATopUp(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		c.setBalance(0, 0)
		w.await("a top-up", func() bool { return len(w.checker.topUps()) > 0 })
		topUp, own := w.checker.topUps()[0].Spec, w.send(c)
		w.awaitState(order.Sent, topUp, own)
		w.checker.record(own.Key).cancelling = true
		var got []wire.Result
		w.ask(wire.Request{Cancel: []string{topUp.Key, own.Key, order.TopUpKey(topUp.ChainID, 2)}}, func(reply *wire.Reply) bool { got = reply.Results; return true })
		w.await("the answer", func() bool { return got != nil })
		require(got[0].Status == wire.Forbidden && got[1].Status == wire.MayExecute && got[2].Status == wire.Forbidden, "the answers are %d, %d and %d", got[0].Status, got[1].Status, got[2].Status)
		w.run(2 * time.Second)
		c.shunned = nil
		w.confirms(topUp)
		w.fails(order.Cancelled, own)
	}, withTreasury(5000*milli))
}

// Bug 240.
func TestASignerCatchesUpBeforeItPays(t *testing.T) {
	const dailyCap = 2 * topUpTarget
	for name, fault := range map[string]func(*world, *moment){
		"it restarts on an empty disk": func(w *world, _ *moment) {
			w.signers[0].kill()
			delete(w.treasury.disks, w.signers[0])
			w.signers[0].start()
		},
		"every signer's disk is lost with the stores'": func(w *world, m *moment) {
			w.goBack(m, true)
			for _, s := range w.signers {
				s.kill()
				delete(w.treasury.disks, s)
				s.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				w.policy.Treasury.DailyCap = uint256.Int{10 * dailyCap}
				before := w.mark()
				c.setBalance(0, 0)
				c.setBalance(1, 0)
				w.awaitPaid(c, dailyCap)
				fault(w, before)
				require(w.until(5*time.Minute, func() bool { return w.clients.unanswered == 0 }), "the recovery does not end")
				c.setBalance(0, 0)
				w.run(30 * time.Second)
				require(c.head.paid() == dailyCap, "it has paid %d wei", c.head.paid())
				w.policy.Treasury.DailyCap = uint256.Int{dailyCap}
				w.run(2 * time.Minute)
			}, withTreasury(dailyCap), func(w *world) { w.inFlight = 4 })
		})
	}
}

// Bug 288.
func TestAnIdleTreasuryDoesNotMakeItsChainHealthy(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.shunned = everything
		specs := w.flow(c, 10, time.Second)
		w.await("stuck lanes", func() bool { return w.laneView(0).Health == wire.Stuck && w.laneView(1).Health == wire.Stuck })
		w.run(12 * time.Second)
		health := w.leader().running.leader.Overview().Chains[0].Health
		require(health == wire.Stuck, "the chain is %s", health)
		c.shunned = nil
		w.confirms(specs...)
	}, withTreasury(5000*milli))
}

// Bug 289.
func TestKeysAreToppedUpThoughTheirCallsFillTheChainsLimit(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.mostMined, c.shunned = 0, everything
		specs := make([]*order.Spec, 30)
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
		}
		w.submit(specs...)
		w.await("a full chain", func() bool { return new(w.laneView(0).Lane).Unmined()+new(w.laneView(1).Lane).Unmined() == 8 })
		c.setBalance(0, 0)
		c.setBalance(1, 0)
		c.shunned = nil
		require(w.until(10*time.Second, func() bool { return c.head.paid() > 0 }), "no key is topped up")
		w.confirms(specs...)
	}, withTreasury(5000*milli), func(w *world) { w.inFlight, w.chainInFlight = 4, 8 })
}

// Bug 290.
func TestASignedTopUpIsWithdrawnFromAKeyThatIsStopped(t *testing.T) {
	for name, stop := range map[string]func(*world, *modelChain){
		"halted": func(_ *world, c *modelChain) { c.meddle(0, order.Call{}) },
		"paused": func(w *world, c *modelChain) { w.configure(wire.Configure{Lane: c.laneOf(0), Mode: order.Paused}) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.shunned = (*transaction).paysKey
				c.setBalance(0, topUpBelow/2)
				w.await("a top-up", func() bool { return len(w.checker.topUps()) > 0 })
				topUp := w.checker.topUps()[0].Spec
				w.awaitState(order.Sent, topUp)
				stop(w, c)
				w.run(5 * time.Second)
				c.shunned = nil
				w.run(5 * time.Second)
				require(c.head.paid() == 0, "the key is paid")
				w.fails(order.Cancelled, topUp)
			}, withTreasury(5000*milli))
		})
	}
}
