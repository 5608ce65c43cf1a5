package tables

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
)

func undoneNote(o *client.Order) string {
	if !o.Undone {
		return ""
	}
	return "its final block was reorganised away, and its end may change once its nonce is final again"
}

func (t table) tries(o *client.Order) {
	for i, try := range o.Tries {
		standing, by := "void", ""
		if try.Open {
			standing = "given up, but not final,"
		}
		if try.Outcome != "" {
			by = ", by " + try.TxHash.Hex()
		}
		t.field(fmt.Sprint("try ", int(o.Omitted.Tries)+i+1), fmt.Sprintf("%s at nonce %d of %s%s: %s", standing, try.Nonce, try.Signer, by, text(&try.Failure)))
	}
	if len(o.Tries) > 0 {
		t.field("paid in all", o.FeePaid+" wei")
	}
	if o.FeeIncomplete {
		t.field("fee", "may be incomplete: it may have paid more in a history that the stores have lost")
	}
}

func (t table) carrier(o *client.Order) {
	if seat := o.Carrier; seat != nil {
		t.field("carrier", fmt.Sprintf("member %d of %d, through the guard %s", seat.Place+1, seat.Size, seat.Guard))
	}
}

func (t table) logs(o *client.Order) {
	for _, log := range o.Logs {
		t.field(fmt.Sprint("log ", log.LogIndex), log.Address)
		for _, topic := range log.Topics {
			t.field("  topic", topic)
		}
		t.field("  data", log.Data)
	}
}

func paidByCurrentTry(o *client.Order) *big.Int {
	paid := o.FeePaid.Big()
	paid.Sub(paid, o.Omitted.FeePaid.Big())
	for _, try := range o.Tries {
		paid.Sub(paid, try.FeePaid.Big())
	}
	return paid
}

func (t table) shrunk(o *client.Order) {
	t.field("shrunk", "its call, its tries and its fee are in the archive")
	if o.Outcome != "" {
		t.field("transaction", o.TxHash)
		t.field("block", o.BlockNumber)
	}
}

// Order prints all that is known of one order.
func Order(w io.Writer, o *client.Order) error {
	return write(w, func(t table) {
		t.field("key", o.Key)
		for _, member := range o.Members[min(1, len(o.Members)):] {
			t.field("carried with", member.Key)
		}
		t.field("state", o.State)
		t.field("undone", undoneNote(o))
		if o.State == client.Included {
			t.field("waits for", fmt.Sprintf("block %d to become final; `kestrel status` shows the chain's head and final block", o.BlockNumber))
		}
		if o.Queue != nil {
			t.field("queue", fmt.Sprintf("%d ahead, waiting for %s", o.Queue.Ahead, o.Queue.WaitingFor))
			t.field("eta", o.Queue.ETA)
		}
		t.field("outcome", o.Outcome)
		t.field("skipped for", o.SkipReason)
		t.field("failure", o.Failure)
		if o.Failure != nil && len(o.Failure.RevertData) > 0 {
			t.field("revert data", o.Failure.RevertData)
		}
		t.field("successor", o.Successor)
		t.field("stopping", o.Stopping)
		t.tries(o)
		if o.Held {
			t.field("held", heldNote)
		}
		if o.OutOfTurn {
			t.field("out of turn", "a reorg mined it although "+o.After+" had not succeeded")
		}
		t.field("submitted by", o.SubmittedBy)
		t.field("cancelled by", o.CancelledBy)
		t.field("adopted by", o.AdoptedBy)
		t.field("revert reason", o.RevertReason)
		if check := o.LastCheck; check != nil {
			t.field("last check", fmt.Sprintf("block %d: %s", check.BlockNumber, text(&check.Failure)))
		}
		if r := o.WouldHaveGone; r != nil {
			t.row("would have gone", fmt.Sprintf("at %s, in block %d", text(r.At), r.BlockNumber))
		}
		if o.Shrunk {
			t.shrunk(o)
		} else if o.ChainID != 0 {
			t.request(&o.Request)
		}
		t.field("accepted", o.AcceptedAt)
		t.field("expires", o.Deadline)
		t.story(o)
		t.field("ended", o.EndedAt)
		if o.Signer != (common.Address{}) {
			t.field("signer", o.Signer)
		}
		if o.Nonce == nil {
			return
		}
		t.field("nonce", *o.Nonce)
		if len(o.Appended) > 0 {
			t.field("appended", abridge(o.Appended))
		}
		t.field("transaction", o.TxHash)
		t.carrier(o)
		if o.Outcome != "" {
			t.field("block", o.BlockNumber)
			t.field("gas paid", fmt.Sprintf("%s wei for %d gas", paidByCurrentTry(o), o.GasUsed))
		}
		t.logs(o)
		t.attempts(o.Attempts)
	})
}

func (t table) request(r *client.Request) {
	t.field("chain", r.ChainID)
	t.field("to", r.To)
	t.field("data", abridge(r.Data))
	if r.Append != nil {
		t.field("append", feed(r.Append))
	}
	t.field("value", r.Value+" wei")
	t.field("max fee", r.MaxFee)
	t.field("priority", r.Priority)
	switch {
	case r.Once:
		t.field("once", "yes")
	case r.Rearm == client.NoRearm:
		t.field("rearm", "0")
	case r.Rearm != 0:
		t.field("rearm", uint8(r.Rearm))
	}
	if r.RetryReverts != 0 {
		t.field("retry reverts", fmt.Sprint(r.RetryReverts.Count()))
	}
	t.field("after", r.After)
	t.field("oco", r.OCO)
	if r.Exclusive {
		t.field("exclusive", "yes")
	}
	if r.Revision != 0 {
		t.field("revision", r.Revision)
	}
	if r.Trigger != nil {
		t.field("trigger", condition(r.Trigger))
	}
	for i := range r.Preconditions {
		t.field("precondition", condition(&r.Preconditions[i]))
	}
	for i := range r.Postconditions {
		t.field("postcondition", condition(&r.Postconditions[i]))
	}
	t.field("not before", r.NotBefore)
}

func condition(c *client.Condition) string {
	data := abridge(c.Data)
	if c.Append != nil {
		data += " and " + feed(c.Append)
	}
	if c.ViewGas != 0 {
		data += fmt.Sprintf(" as a view with %d gas", c.ViewGas)
	}
	text := fmt.Sprintf("word %d of %s(%s) %s %s", c.Word, c.To, data, c.Op, c.Value)
	if c.Enforced {
		text += ", which the venue enforces"
	}
	return text
}

func feed(f *client.Feed) string { return fmt.Sprintf("%q from %s", f.ID, f.Source) }

func abridge(data []byte) string {
	const most = 36
	if len(data) > most {
		return fmt.Sprintf("0x%x… (%d bytes)", data[:most], len(data))
	}
	return fmt.Sprintf("0x%x", data)
}

// note is the one thing most worth saying about an order besides its state.
func note(o *client.Order) string {
	switch {
	case o.Undone:
		return "undone: " + undoneNote(o)
	case o.Void:
		return "a void try, " + text(o.Stopping)
	case o.Successor != "":
		return fmt.Sprintf("rearmed as %s after %s", o.Successor, text(o.Failure))
	case o.Failure != nil:
		return text(o.Failure)
	case o.Stopping != nil:
		return "stopping, " + text(o.Stopping)
	case o.Held:
		return "held " + heldNote
	case o.WouldHaveGone != nil && o.Nonce == nil:
		return "would have gone at " + text(o.WouldHaveGone.At)
	case o.LastCheck != nil && o.Nonce == nil:
		return "last check, " + text(&o.LastCheck.Failure)
	case o.State == client.Included:
		return fmt.Sprintf("%s, but block %d is not final yet", o.Outcome, o.BlockNumber)
	}
	return o.Outcome
}

// Orders prints a line for each order.
func Orders(w io.Writer, orders []*client.Order) error {
	return write(w, func(t table) {
		t.header("KEY CHAIN STATE REVISION ACCEPTED NOTE")
		for _, o := range orders {
			var chain any = o.ChainID
			if o.ChainID == 0 { // It was cancelled before it was submitted.
				chain = ""
			}
			t.row(o.Key, chain, o.State, o.Revision, o.AcceptedAt, note(o))
		}
	})
}

// Journal prints a line for each attempt of each slot, and for each member of a carrier.
func Journal(w io.Writer, slots []*client.Order) error {
	return write(w, func(t table) {
		t.header("NONCE KEY STATE ATTEMPT EPOCH FEE_CAP TRANSACTION MINED_IN")
		for _, o := range slots {
			for _, a := range o.Attempts {
				var block any = ""
				if o.Outcome != "" && a.TxHash == o.TxHash {
					block = o.BlockNumber
				}
				t.row(*o.Nonce, holder(o), o.State, a.Kind, a.Epoch, a.MaxFeePerGas, a.TxHash, block)
			}
			for _, member := range o.Members {
				t.row(*o.Nonce, member.Key, "", "member", "", "", "", "")
			}
		}
	})
}

func holder(slot *client.Order) string {
	if len(slot.Members) > 0 {
		return fmt.Sprintf("(a carrier of %d)", len(slot.Members))
	}
	return slot.Key
}

// Submitted prints what became of submissions. Each that failed must have its Problem.
func Submitted(w io.Writer, results []client.Result) error {
	return outcomes(w, results, "already saved", "saved", "refused")
}

// Cancelled does the same for cancellations.
func Cancelled(w io.Writer, results []client.Result) error {
	return outcomes(w, results, "will never execute", "may still execute", "not cancelled")
}

func outcomes(w io.Writer, results []client.Result, ok, accepted, refused string) error {
	return write(w, func(t table) {
		t.header("KEY RESULT STATE NOTE")
		for _, r := range results {
			verdict, order := ok, cmp.Or(r.Order, &client.Order{})
			switch {
			case errors.Is(r.Err, client.ErrUnknown):
				t.row(r.Key, "unknown", "", r.Err)
				continue
			case r.Problem != nil:
				t.row(r.Key, refused, order.State, r.Problem)
				continue
			case r.Status == http.StatusAccepted:
				verdict = accepted
			case order.UnknownKey:
				verdict = "no such order"
			}
			t.row(r.Key, verdict, order.State, note(order))
		}
	})
}

// CancelSummary prints what became of a cancellation by prefix.
func CancelSummary(w io.Writer, s *client.CancelSummary) error {
	return write(w, func(t table) {
		t.row("will never execute", s.Cancelled)
		t.row("may still execute", s.MayExecute)
		t.row("already confirmed", s.Confirmed)
	})
}

// Event prints one event as a line.
func Event(w io.Writer, e *client.Event) error {
	note := cmp.Or(e.Reason, e.Outcome)
	if e.OutOfTurn {
		note += ", out of turn"
	}
	if e.Reason != "" && (e.State == client.Waiting || e.State == client.Queued) {
		note += fmt.Sprintf(", so try %d is given up", e.Tries)
	}
	if e.Successor != "" {
		note += ", rearmed as " + e.Successor
	}
	return write(w, func(t table) {
		t.row(e.At, fmt.Sprintf("%-9s", e.State), e.Key, note)
	})
}
