package ledger_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The stores went back unaware, to before a key was added. So they started its lane anew, past all that it had run.
func TestALaneThatMayHaveStartedAfterTheRollbackIsUnwatched(t *testing.T) {
	late := order.LaneID{ChainID: 1, Signer: common.Address{0xc}}
	for name, c := range map[string]struct {
		rollback  wire.Rollback
		unwatched string
	}{
		"restored":                         {wire.Rollback{}, ""},
		"noticed by an operator":           {wire.Rollback{ServedSince: 1}, "below nonce 20"},
		"a witness knows an earlier start": {wire.Rollback{ServedSince: 1, Starts: []order.Slot{{Lane: late, Nonce: 3}}}, "below nonce 20"},
		"a witness knows the same start":   {wire.Rollback{ServedSince: 1, Starts: []order.Slot{{Lane: late, Nonce: 20}}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.do(ledger.Op{AddLanes: []order.LaneID{late}})
				r.accept(late, 20)
				r.observe(wire.Observation{At: r.Chain(1).Cursor, Accounts: []wire.Account{{Signer: late.Signer, Nonce: 20, Quiet: true}}})
				r.step(wire.Recover{Begin: &c.rollback})
				view := r.Recovery(append(slices.Clone(fencedLanes), wire.LaneWindow{Lane: late, Window: fenceWindow})).Lanes
				r.says(view[0].Unwatched+view[1].Unwatched, "")
				r.says(view[2].Unwatched, c.unwatched)
			})
		})
	}
}

func TestARecoveryLiftsOnlyTheHaltsThatTheLostHistoryExplains(t *testing.T) {
	steal := func(r *rig) common.Hash {
		hash := r.ranOutside(spec("theft"))
		r.finalize()
		return hash
	}
	dismiss := func(r *rig, hash common.Hash) { r.step(wire.Recover{Dismiss: []common.Hash{hash}}) }
	notice := func(r *rig) { r.do(ledger.BeginRecovery("noticed", r.now, r.now)) }
	resumeLane := func(r *rig) { r.do(ledger.Op{Configure: &wire.Configure{Lane: laneA, Mode: order.Active}}) }
	for name, c := range map[string]struct {
		history func(*rig)
		halt    string
	}{
		"stolen before a restore":     {func(r *rig) { dismiss(r, steal(r)); r.restore() }, "journal does not hold"},
		"stolen before two restores":  {func(r *rig) { dismiss(r, steal(r)); r.restore(); r.restore() }, "journal does not hold"},
		"stolen before a rollback":    {func(r *rig) { dismiss(r, steal(r)); notice(r) }, "journal does not hold"},
		"stolen in the lost history":  {func(r *rig) { r.restore(); dismiss(r, steal(r)) }, "journal does not hold"},
		"resumed during the recovery": {func(r *rig) { dismiss(r, steal(r)); r.restore(); resumeLane(r) }, ""},
		"adopted before the recovery": {func(r *rig) { r.adopt("theft", steal(r), ""); notice(r) }, ""},
		"stolen after a lost order's call": {func(r *rig) {
			lost, stolen := steal(r), steal(r)
			notice(r)
			dismiss(r, stolen)
			r.adopt("theft", lost, "")
		}, "nonce 1 was used"},
		"halted by a lost order's call": {func(r *rig) { hash := steal(r); notice(r); r.adopt("theft", hash, "") }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				c.history(r)
				r.fence()
				r.endRecovery("")
				r.says(r.lane(laneA).Halt, c.halt)
				resumeLane(r)
				r.restore()
				r.fence()
				r.endRecovery("")
				r.says(r.Chain(1).Halt+r.lane(laneA).Halt+r.lane(laneB).Halt, "")
			})
		})
	}
}
