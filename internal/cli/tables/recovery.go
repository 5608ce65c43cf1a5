package tables

import (
	"fmt"
	"io"
	"strings"

	"github.com/kestrel-perps/kestrel/client"
)

const heldNote = "since the store went back in time, until it is submitted again or released"

// Recovery prints what is lost, how far the recovery has come, and what to do next.
func Recovery(w io.Writer, r *client.Recovery) error {
	return write(w, func(t table) {
		for _, shard := range r.Shards {
			t.row(fmt.Sprintf("Shard %d is halted: %s.", shard.Shard, shard.Cause))
			t.row("Orders and cancellations newer than the state that it went back to are lost, until clients send them again.")
			if !shard.KnownUntil.IsZero() {
				t.row("That state has everything up to " + text(shard.KnownUntil) + ".")
			} else {
				t.row("Nothing shows up to when that state has everything. Have clients replay from before each snapshot or backup that it came from.")
			}
			if !shard.LastLossAfter.IsZero() {
				t.row("That allows for an earlier loss. A client that had replayed it by " + text(shard.LastLossAfter) + " need go back only to then.")
			}
			t.row()
			t.header("CHAIN SIGNER WINDOW FINAL FENCE UNWATCHED")
			for _, ln := range shard.Lanes {
				fence := "not started"
				if ln.FenceNonce != 0 {
					fence = text(ln.FenceNonce)
				}
				t.row(ln.ChainID, ln.Signer, ln.Window, ln.FinalNonce, fence, ln.Unwatched)
			}
			for _, ln := range shard.Lanes {
				if ln.StaysHalted != "" {
					t.row(fmt.Sprintf("Lane %d/%s will stay halted, since somebody else may have its key: %s.", ln.ChainID, ln.Signer, ln.StaysHalted))
				}
			}
			t.row()
		}
		if r.Released > 0 {
			t.row("Released", fmt.Sprint(r.Released, ", of which any that was cancelled in the lost history will run"))
		}
		if len(r.Shards) > 0 {
			t.row("Lost calls found by their marks", r.Marked)
		}
		t.row("Outside transactions", r.Outside)
		t.row("Held orders", r.Held)
		t.row()
		t.row("Next: " + r.Advice)
	})
}

// Outside prints outside transactions with the orders that they hold.
func Outside(w io.Writer, transactions []client.Outside) error {
	return write(w, func(t table) {
		t.header("TRANSACTION CHAIN SIGNER NONCE TO OUTCOME HOLDS")
		for _, tx := range transactions {
			outcome := "succeeded"
			switch {
			case !tx.Final:
				outcome = "not final"
			case tx.Reverted:
				outcome = "reverted"
			}
			keys := strings.Join(tx.Keys, " / ")
			if tx.MoreKeys > 0 {
				keys += fmt.Sprintf(" (and %d more)", tx.MoreKeys)
			}
			t.row(tx.TxHash, tx.ChainID, tx.Signer, tx.Nonce, tx.To, outcome, keys)
		}
	})
}

// Resolutions prints how many transactions were adopted or dismissed, and why the others were not.
func Resolutions(w io.Writer, r *client.Resolutions) error {
	return write(w, func(t table) {
		if len(r.Refused) > 0 {
			t.header("TRANSACTION KEY REFUSED")
		}
		for _, left := range r.Refused {
			t.row(left.TxHash, left.Key, left.Why)
		}
		t.row(fmt.Sprintf("%d done, %d refused", r.Done, len(r.Refused)))
	})
}
