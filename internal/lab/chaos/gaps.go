package chaos

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// shunnedLine is how many calls in a row a chain shuns.
	shunnedLine = 4
	// takeoverPeriod is shorter than any wait for a no-op, so a clock that a takeover restarts never runs out.
	takeoverPeriod = 20 * time.Second
	// nearCeiling lifts dearChain's base fee to 40 gwei. Calls may pay 50, and no-ops 100.
	dearChain, nearCeiling = 9003, 400
)

// heldSlots are nonces of one lane.
type heldSlots struct {
	audit.Lane
	first, count uint64
}

func (t *trial) shunned(o audit.Order) bool {
	return slices.ContainsFunc(t.holds, func(h heldSlots) bool { return h.Lane == o.Lane && o.Nonce >= h.first && o.Nonce-h.first < h.count })
}

// keepGapPromise blocks a lane of each chain in a way that only no-ops clear, and meanwhile takes its holder and the
// leader away again and again. No fault here excuses a gap. On 9003 the call's cap is at its ceiling, and the chain
// wants half as much again.
func keepGapPromise(t *trial) {
	signer := t.info.Addresses[len(t.info.Addresses)-1]
	if dear := t.chains[dearChain]; dear != nil {
		t.check(dear.SetFaults(t.ctx, simchain.Faults{FeeSpike: simchain.FeeSpike{BaseFeeFactor: nearCeiling}}))
		t.awaitOrder(t.probe(dearChain), "is mined at the new fee", isMined)
	}
	for _, chainID := range t.chainIDs {
		hold := simchain.Hold{Sender: signer, Calls: shunnedLine}
		if chainID == dearChain {
			hold.Calls, hold.OutbidPercent = 0, 50
		}
		nonce, err := t.chains[chainID].Hold(t.ctx, hold)
		t.check(err)
		t.holds = append(t.holds, heldSlots{audit.Lane{ChainID: chainID, Signer: signer}, nonce, max(1, hold.Calls)})
	}
	t.burst(8 * shunnedLine * len(t.chainIDs) * len(t.info.Addresses))
	t.awaitHeld("each held nonce is signed", func(lane client.Lane, h heldSlots) bool { return lane.NextNonce > h.first })

	going, stop := context.WithCancel(t.ctx)
	var takeovers sync.WaitGroup
	takeovers.Go(func() {
		for load.Sleep(going, takeoverPeriod/2) == nil {
			leader := t.leader(0)
			t.fault(survivable("kill %s", leader), func() { t.restart(false, time.Second, leader) })
			if load.Sleep(going, takeoverPeriod/2-time.Second) == nil {
				t.takeOverHeld()
			}
		}
	})
	// The line is what was signed while the first nonce blocked. A call that is signed later has 60 s of its own.
	lineEnds := map[audit.Lane]uint64{}
	for cleared := t.clearedInTime(); cleared <= shunnedLine; cleared++ {
		began := time.Now()
		t.awaitHeld("the held nonces are cleared", func(lane client.Lane, h heldSlots) bool {
			if lane.MinedNonce <= h.first || lineEnds[h.Lane] == 0 {
				lineEnds[h.Lane] = min(lane.NextNonce, h.first+h.count)
			}
			return lane.MinedNonce >= min(lineEnds[h.Lane], h.first+cleared)
		})
		// One block reveals a further call and the next clears it, and a slot may be missed.
		took := time.Since(began)
		t.expect(cleared <= max(t.clearedInTime(), 1) || took < 3*t.blockTime(), "call %d of the line took %s more", cleared, took)
	}
	stop()
	takeovers.Wait()
	for _, chain := range t.chains {
		t.check(chain.Heal(t.ctx))
	}
	t.awaitRecovery()
}

// clearedInTime returns how many calls of the line must be cleared within one limit of their signing. A block shows only one
// to be shunned, and the first takes three. Where that leaves too few, the first has its limit from its turn,
// as in the audit, and the rest a block each.
func (t *trial) clearedInTime() uint64 {
	const firstTrial = 3
	if (firstTrial+shunnedLine)*t.blockTime() > audit.GapLimit {
		return 0
	}
	return shunnedLine
}

// awaitHeld waits until every lane that has held slots meets a condition.
func (t *trial) awaitHeld(what string, done func(client.Lane, heldSlots) bool) {
	t.awaitLanes(what, func(lane client.Lane) error {
		i := slices.IndexFunc(t.holds, func(h heldSlots) bool { return h.Lane == idOf(lane) })
		return unless(i < 0 || done(lane, t.holds[i]), "it is held")
	})
}

// takeOverHeld restarts the holders of those lanes, one after another.
func (t *trial) takeOverHeld() {
	lanes, _ := t.awaitLanes("the lanes are listed", anyLane)
	var holders []string
	for _, lane := range lanes {
		if lane.Holder != "" && slices.ContainsFunc(t.holds, func(h heldSlots) bool { return h.Lane == idOf(lane) }) {
			holders = append(holders, lane.Holder)
		}
	}
	for _, holder := range slices.Compact(slices.Sorted(slices.Values(holders))) {
		t.fault(survivable("kill %s", holder), func() { t.restart(false, 0, holder) })
		t.awaitReady(holder)
	}
}
