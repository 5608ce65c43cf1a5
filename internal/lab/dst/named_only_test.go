package dst

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func keepsFirstKey(w *world) { w.namedOnly = []common.Address{keyAddress(0)} }

func (w *world) confirmsOnSharedKeys(specs ...*order.Spec) {
	w.confirms(specs...)
	for _, spec := range specs {
		require(w.order(spec).Signer != keyAddress(0), "%s was sent by the key that is kept", spec.Key)
	}
}

func TestAKeptKeySendsOnlyWhatNamesItThoughNoOtherLaneWorks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		setShared := func(mode order.Mode) {
			for _, id := range w.lanes[1:] {
				w.configure(wire.Configure{Lane: id, Mode: mode})
			}
			w.run(time.Second)
		}
		setShared(order.Paused)
		var unnamed []*order.Spec
		for i := range 200 {
			unnamed = append(unnamed, w.newOrder(c, 0))
			unnamed[i].Priority = order.Priority(i % order.Priorities)
		}
		named := w.newOrder(c, 0)
		named.Signer = new(keyAddress(0))
		w.submit(append(unnamed, named)...)
		w.confirms(named)
		setShared(order.Active)
		w.confirmsOnSharedKeys(unnamed...)
	}, threeKeys, keepsFirstKey)
}

func TestNoOrderFollowsAnotherOntoAKeptKey(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.finality = 40
		first, next, exit := w.exclusive(c), w.exclusive(c), w.newOrder(c, 0)
		first.Signer, exit.After = new(keyAddress(0)), first.Key
		w.submit(first, next, exit)
		w.confirmsOnSharedKeys(next, exit)
		c.finality = finalityBlocks
	}, threeKeys, goingEarly, finalByTag, keepsFirstKey)
}

func TestOrdersThatTakeTurnsOnAKeptKeyGoThoughNoOtherLaneWorks(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		setShared := func(mode order.Mode) {
			for _, id := range w.lanes[1:] {
				w.configure(wire.Configure{Lane: id, Mode: mode})
			}
			w.run(time.Second)
		}
		setShared(order.Paused)
		var unnamed []*order.Spec
		for range 200 {
			unnamed = append(unnamed, w.newOrder(c, 0))
		}
		w.submit(unnamed...)
		named := []*order.Spec{w.exclusive(c), w.exclusive(c), w.newOrder(c, 0)}
		named[2].OCO = "set"
		for _, spec := range named {
			spec.Signer = new(keyAddress(0))
		}
		w.submit(named...)
		w.confirms(named...)
		w.ranInTurn(named[:2])
		setShared(order.Active)
		w.confirmsOnSharedKeys(unnamed...)
	}, threeKeys, keepsFirstKey)
}
