package api

import (
	"io"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// render writes one of the API's types as a line of JSON. The types always encode, and a client that
// has gone will ask again, so no error is of use.
func render(w io.Writer, value any) {
	_ = json.MarshalWrite(w, value, jsontext.AllowInvalidUTF8(true)) // Bad text, as in a revert reason, is replaced.
	_, _ = io.WriteString(w, "\n")
}

// shownOrder is a client.Order that can show a zero, where zero is a value and not a missing field.
// Its own fields hide the embedded ones of the same names.
type shownOrder struct {
	client.Order
	To          *common.Address `json:"to,omitzero"`
	Data        *hexutil.Bytes  `json:"data,omitzero"`
	Revision    *uint64         `json:"revision,omitzero"`
	BlockNumber *uint64         `json:"block_number,omitzero"`
	BlockHash   *common.Hash    `json:"block_hash,omitzero"`
	GasUsed     *uint64         `json:"gas_used,omitzero"`
}

// These are the client's types that hold an order, with a shownOrder in its place.
type (
	shownProblem struct {
		*client.Problem
		Order *shownOrder `json:"order,omitzero"`
	}
	shownResult struct {
		client.Result
		Order *shownOrder `json:"order,omitzero"`
	}
	shownBatch struct {
		Results []shownResult `json:"results"`
	}
	shownPage struct {
		Orders []*shownOrder `json:"orders"`
		Next   *string       `json:"next"`
	}
	shownJournal struct {
		Slots []*shownOrder `json:"slots"`
		Next  *uint64       `json:"next"`
	}
)

// orderOf returns nil for nil.
func orderOf(saved *order.Order) *shownOrder {
	if saved == nil {
		return nil
	}
	o := &shownOrder{Order: client.Order{
		State:      client.State(saved.State.String()),
		Held:       saved.Failure == nil && (saved.Hold == order.InDoubt || saved.Hold == order.Unclaimed),
		AcceptedAt: shownTime(saved.AcceptedAt), Deadline: shownTime(saved.Deadline), EndedAt: shownTime(saved.EndedAt),
		Attempts: convertEach(saved.Attempts, attemptOf),
	}}
	if saved.CancelledInAdvance() || saved.Adoption != nil && saved.Adoption.Bare {
		o.Key, o.ChainID = saved.Spec.Key, saved.Spec.ChainID
	} else {
		o.Request = requestOf(saved.Spec)
		o.To, o.Data, o.Revision = &o.Request.To, &o.Request.Data, &o.Request.Revision
	}
	switch {
	case saved.Failure == nil || saved.State == order.Confirmed:
	case saved.State == order.Failed:
		o.Failure = new(failureOf(saved.Failure))
	default:
		o.Stopping = new(failureOf(saved.Failure))
	}
	if check := saved.LastCheck; check != nil {
		o.LastCheck = &client.LastCheck{Failure: failureOf(&check.Failure), BlockNumber: check.Block, At: shownTime(check.At)}
	}
	if adoption := saved.Adoption; adoption != nil {
		o.AdoptedBy = adoption.By
		addSlot(o, saved, adoption.Slot)
	} else if saved.HasSlot() {
		addSlot(o, saved, saved.Slot())
	}
	return o
}

func failureOf(f *order.Failure) client.Failure {
	if f.Reason == order.Undecided {
		return client.Failure{Reason: client.Delayed, Detail: f.Detail}
	}
	return client.Failure{Reason: string(f.Reason), Detail: f.Detail}
}

func addSlot(o *shownOrder, saved *order.Order, slot order.Slot) {
	o.Signer, o.Nonce = slot.Lane.Signer, new(uint64(slot.Nonce))
	mined := saved.Inclusion
	if mined == nil || mined.Outcome == order.TakenByStranger || mined.Hash == (common.Hash{}) {
		o.TxHash = saved.Newest().Hash
		return
	}
	o.TxHash, o.Outcome, o.RevertReason = mined.Hash, mined.Outcome.String(), mined.Revert
	o.BlockNumber, o.BlockHash = &mined.Block.Number, &mined.Block.Hash
	o.GasUsed, o.FeePaid = &mined.GasUsed, client.Amount(mined.Fee.Dec())
}

func attemptOf(a *order.Attempt) client.Attempt {
	return client.Attempt{
		Kind: a.Kind.String(), TxHash: a.Hash, Epoch: uint64(a.Epoch), At: shownTime(a.At),
		GasLimit: a.Fees.Gas, MaxFeePerGas: amountOf(a.Fees.Cap), MaxPriorityFeePerGas: amountOf(a.Fees.Tip),
		CheckedBlock: a.Checked.Number, CheckedBlockHash: a.Checked.Hash,
	}
}

func amountOf(wei uint64) client.Amount { return client.Amount(strconv.FormatUint(wei, 10)) }

func ordersOf(saved []*order.Order) []*shownOrder {
	return convertEach(saved, func(o **order.Order) *shownOrder { return orderOf(*o) })
}

func batchReplyOf(entries []*entry) *shownBatch {
	reply := &shownBatch{Results: make([]shownResult, len(entries))}
	for i, e := range entries {
		reply.Results[i] = shownResult{client.Result{Key: e.spec.Key, Status: e.code(), Problem: e.refusal}, orderOf(e.saved)}
	}
	return reply
}

func eventOf(e *order.Event, cursor string) *client.Event {
	event := &client.Event{Key: e.Key, State: client.State(e.State.String()), Revision: e.Revision, At: shownTime(e.At), Cursor: cursor}
	if e.State == order.Failed {
		event.Reason = string(e.Reason)
	}
	if e.Outcome != order.TakenByStranger {
		event.Outcome = e.Outcome.String()
	}
	return event
}
