package ledger

import (
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A lost signature may lie in any pool, or in a paused executor, and can be mined for as long as its
// nonce is unused. But a lane never signs further than its window past the chain's nonce. So once a whole
// window of nonces after the last lost transaction is final, none is left. No-ops use them up. A lost
// transaction that wins against its no-op is one more outside transaction, and the fence moves past it.

func (l *Ledger) startFences(lanes []wire.LaneWindow) {
	r := &l.recovery
	for _, fence := range lanes {
		_, ln := l.lane(fence.Lane)
		if ln == nil {
			continue
		}
		i := findWindow(r.Fences, fence.Lane)
		if i < 0 {
			r.Fences = append(r.Fences, fence)
		} else if was := &r.Fences[i].Window; fence.Window > *was {
			if ln.Fence != 0 {
				ln.Fence += order.Nonce(fence.Window - *was)
			}
			*was = fence.Window
		}
		l.stopFenced(ln, ln.Mined, ln.Next)
	}
	l.extendFences()
}

// stopFenced stops the calls in a range of unmined slots, if their lane has a fence. The lost history
// may have been stopping them, and the halt would keep those that no node has in the fence's way.
func (l *Ledger) stopFenced(ln *lane, from, to order.Nonce) {
	if findWindow(l.recovery.Fences, ln.ID) < 0 {
		return
	}
	for nonce := from; nonce < to; nonce++ {
		if o := l.inSlot(ln, nonce); o != nil {
			l.stop(o, &order.Failure{Reason: order.Fenced, Detail: "it was signed but not mined when the store went back in time"})
		}
	}
}

func findWindow(windows []wire.LaneWindow, id order.LaneID) int {
	return slices.IndexFunc(windows, func(w wire.LaneWindow) bool { return w.Lane == id })
}

func (l *Ledger) extendFences() {
	for _, fence := range l.recovery.Fences {
		_, ln := l.lane(fence.Lane)
		window := order.Nonce(fence.Window)
		if ln.Started && ln.Fence == 0 {
			ln.Fence = max(ln.Next, ln.Mined) + window
		}
		if ln.Started {
			ln.Fence = max(ln.Fence, ln.Outside+window)
		}
	}
}

func (r *recovery) noteUnseen(id order.LaneID) {
	if !slices.Contains(r.Unseen, id) {
		r.Unseen = append(r.Unseen, id)
	}
}

// fenceProgress returns a lane's part in the recovery, and the step that it waits for.
func (l *Ledger) fenceProgress(ln *order.Lane, configured []wire.LaneWindow) (wire.LaneRecovery, wire.RecoveryStep) {
	_, record := l.lane(ln.ID)
	view := wire.LaneRecovery{Lane: ln.ID, Final: ln.Final, Fence: ln.Fence, StaysHalted: l.staysHalted(record).String()}
	known := findWindow(configured, ln.ID)
	if known < 0 && l.RetiredForGood(ln.ID) {
		return view, wire.StepResume
	}
	if known < 0 {
		view.Unwatched = "its key or chain is not in the configuration, so it cannot be fenced"
		return view, wire.StepResume
	}
	if ln.First > 0 && !l.readFromStart(ln) {
		view.Unwatched = fmt.Sprintf("the store's state may be from before the lane started, so its transactions below nonce %d are not listed", ln.First)
	}
	if slices.Contains(l.recovery.Unseen, ln.ID) {
		view.Unwatched = "a nonce was used without a transaction that the follower saw, as by an EIP-7702 delegation"
	}
	if lost := l.chains[ln.ID.ChainID].Unrecorded; lost > 0 {
		view.Unwatched = fmt.Sprintf("its chain has had %d more outside transactions than can be listed", lost)
	}
	if l.recovery.Forgot {
		view.Unwatched = fmt.Sprintf("keys may have adopted over %d transactions of another shard's addresses in the lost history, and only the last of those are remembered", maxGiven)
	}
	view.Window = configured[known].Window
	i := findWindow(l.recovery.Fences, ln.ID)
	if i < 0 || l.recovery.Fences[i].Window < view.Window {
		return view, wire.StepFence
	}
	view.Window = l.recovery.Fences[i].Window
	if !ln.Started || ln.Final < ln.Fence {
		return view, wire.StepSettle
	}
	return view, wire.StepResume
}

// MayProbe reports whether a lane may send one no-op that replaces nothing, to find out whether its chain makes blocks while another lane waits,
// or whether miners need the tip that is offered to short-lived orders.
func (l *Ledger) MayProbe(id order.LaneID) bool {
	c, ln := l.lane(id)
	if ln == nil || l.version < 5 || l.Recovering() || ln.Unmined() > 0 || ln.ModeOn(&c.Chain) != order.Active {
		return false
	}
	return c.Debt.Suggested != 0 || slices.ContainsFunc(c.lanes, func(other *lane) bool { return other.Unmined() > 0 })
}

// mayProbeBehind reports whether a lane may put one no-op behind its open calls, to find out whether nodes take anything of it.
func (l *Ledger) mayProbeBehind(ln *lane) bool {
	if l.version < 5 || l.Recovering() || ln.Unmined() == 0 {
		return false
	}
	last := l.At(order.Slot{Lane: ln.ID, Nonce: ln.Next - 1})
	return last != nil && (!last.FillsFence() || len(last.Attempts) > 1) // A probe's attempts may run out.
}

// fill journals a no-op of the fence, a probe, or one for a vacant nonce. It gets an order of its own, which has failed from the start,
// so that its slot is sent, bumped and settled like any other.
func (l *Ledger) fill(ln *lane, signed *wire.Signed, checked order.BlockRef) error {
	tx, spec := &signed.Tx, &order.Spec{ChainID: ln.ID.ChainID}
	why, vacant := fenceNoop, l.version >= 5 && ln.vacant(tx.Nonce)
	switch {
	case vacant:
		why = vacancyNoop
	case tx.Nonce >= ln.Fence:
		why = probeNoop
		if l.mayProbeBehind(ln) {
			why = sendsNoop
		}
	case l.version >= RestartFenceFrom && !l.Recovering():
		why = restartNoop
	}
	switch {
	case l.version >= 5 && tx.Nonce < ln.Next && !vacant:
		return ErrNonce
	case tx.Kind != order.Noop || why == probeNoop && !l.MayProbe(ln.ID):
		return ErrOrder
	case !vacant && (tx.Nonce != ln.Next || !ln.nextFree()):
		return ErrNonce
	case !signs(l.MarkSecret(), ln.ID, signed, order.Name{}, spec.Call):
		return ErrCall
	}
	for try := 0; spec.Key == "" || !l.owns(spec.Key) || l.Order(spec.Key) != nil; try++ {
		spec.Key = order.FenceKey(signed.Hash, try)
	}
	o := l.create(&order.Order{
		Spec: spec, State: order.Sent, Signer: ln.ID.Signer, Nonce: tx.Nonce, Failure: why, Indexed: l.version >= 5 && why != fenceNoop,
		Attempts: []order.Attempt{{Kind: order.Noop, Fees: tx.Fees, Hash: signed.Hash, Signature: signed.Signature, Epoch: ln.Epoch, Checked: checked, At: l.now, Mark: tx.Mark}},
	})
	if vacant {
		ln.ids[tx.Nonce-ln.Base] = o.ID
		return nil
	}
	ln.ids = append(ln.ids, o.ID)
	ln.Next++
	return nil
}

// vacant reports whether a nonce is open and has no order, because a reorg has undone the final outside transaction that used it.
func (ln *lane) vacant(nonce order.Nonce) bool {
	return ln.Mined <= nonce && nonce < ln.Next && ln.orderAt(nonce) == 0
}

// Vacant returns the first of a lane's vacant nonces, which only no-ops can fill.
func (l *Ledger) Vacant(id order.LaneID, most int) (nonces []order.Nonce) {
	_, ln := l.lane(id)
	for nonce := ln.Mined; l.Version() >= 5 && nonce < min(ln.Next, ln.Outside) && len(nonces) < most; nonce++ {
		if ln.vacant(nonce) {
			nonces = append(nonces, nonce)
		}
	}
	return nonces
}

var (
	fenceNoop   = &order.Failure{Reason: order.Fenced, Detail: "no client's order, but a no-op that uses up a nonce after the store went back in time"}
	restartNoop = &order.Failure{Reason: order.Fenced, Detail: "no client's order, but a no-op that uses up a nonce after every store restarted"}
	vacancyNoop = &order.Failure{Reason: order.Fenced, Detail: "no client's order, but a no-op that uses the nonce of an outside transaction which a reorg has undone"}
	probeNoop   = &order.Failure{Reason: order.Fenced, Detail: "no client's order, but a no-op that tests whether the chain makes blocks, or what tip it takes"}
	sendsNoop   = &order.Failure{Reason: order.Fenced, Detail: "no client's order, but a no-op that tests whether nodes take its lane's transactions"}
)
