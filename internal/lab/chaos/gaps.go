package chaos

import (
	"context"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	// shunnedLine is how many calls in a row a chain shuns.
	shunnedLine = 4
	// hidingBlocks is how many blocks that are nine tenths full may hide that a call is shunned.
	hidingBlocks = 3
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
	awaitCleared := func(calls uint64) {
		t.awaitHeld("the held nonces are cleared", func(lane client.Lane, h heldSlots) bool {
			if lane.MinedNonce <= h.first || lineEnds[h.Lane] == 0 {
				lineEnds[h.Lane] = min(lane.NextNonce, h.first+h.count)
			}
			return lane.MinedNonce >= min(lineEnds[h.Lane], h.first+calls)
		})
	}
	if h := t.holds[0]; t.slowBlocks() {
		// The 60 s begin when sound nonces have gone ahead, and stand still for a missed slot or a full block. So they are counted in blocks.
		awaitCleared(0)
		t.sleep(hidingBlocks * t.blockTime())
		awaitCleared(shunnedLine)
		took := t.blocksToClear(h, lineEnds[h.Lane])
		t.expect(time.Duration(took)*t.blockTime() <= audit.GapLimit, "the line took %d blocks", took)
	} else {
		awaitCleared(shunnedLine)
	}
	stop()
	takeovers.Wait()
	for _, chain := range t.chains {
		t.check(chain.Heal(t.ctx))
	}
	t.awaitRecovery()
}

// slowBlocks reports whether the 60 s have too few blocks to try each call of the line. The first takes three.
func (t *trial) slowBlocks() bool {
	const firstTrial = 3
	return (firstTrial+shunnedLine)*t.blockTime() > audit.GapLimit
}

// blocksToClear returns how many blocks were made from the turn of the first held nonce until those below end were used,
// less those that passed over the first no-op, and the full ones that may have hidden the calls.
func (t *trial) blocksToClear(h heldSlots, end uint64) uint64 {
	var turn, last, noopAfter, noopIn uint64
	t.await("the line is read", func(ctx context.Context) error {
		for slot, err := range t.api.Journal(ctx, h.ChainID, h.Signer, max(h.first, 1)-1) {
			switch {
			case err != nil || *slot.Nonce >= end:
				return err
			case *slot.Nonce < h.first:
				turn = slot.BlockNumber
			case *slot.Nonce == h.first:
				turn = max(turn, slot.Attempts[0].CheckedBlock)
				if i := slices.IndexFunc(slot.Attempts, func(a client.Attempt) bool { return a.Kind == "noop" }); i >= 0 {
					noopAfter, noopIn = slot.Attempts[i].CheckedBlock, slot.BlockNumber
				}
			}
			last = slot.BlockNumber
		}
		return nil
	})
	eth, err := ethclient.Dial(t.info.Chains[0].Control)
	if !t.check(err) {
		return 0
	}
	defer eth.Close()
	var passed, full uint64
	for number := turn + 1; number < last; number++ {
		if noopAfter < number && number < noopIn {
			passed++
		} else if header, err := eth.HeaderByNumber(t.ctx, new(big.Int).SetUint64(number)); t.check(err) && header.GasUsed >= header.GasLimit-header.GasLimit/10 {
			full++
		}
	}
	return max(last, turn) - turn - passed - min(full, hidingBlocks)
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
