package ethrpc

import (
	"errors"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// dialect is how one endpoint must be asked. See remote.
type dialect struct{ estimatesByNumber, validatesRuns bool }

func (r *request) query(q *chain.Query, at order.BlockRef, in dialect) {
	switch q.Kind {
	case chain.Call:
		switch {
		case q.Time != 0:
			r.timed(q, at)
		case isFrames(q):
			r.frames(q, at)
		case isCondition(q):
			r.direct(q, at)
		default:
			r.method("eth_call").call(q).pin(at.Hash)
		}
	case chain.Estimate:
		r.method("eth_estimateGas").call(q).block(at, in.estimatesByNumber)
	case chain.Nonce:
		r.method("eth_getTransactionCount").hex(q.From[:]).pin(at.Hash)
	case chain.Balance:
		r.method("eth_getBalance").hex(q.From[:]).pin(at.Hash)
	case chain.Tip:
		r.method("eth_maxPriorityFeePerGas")
	case chain.Simulate:
		r.series(q.Series, at, in.validatesRuns)
	case chain.Codeless:
		r.method("eth_getCode").hex(q.Call.To[:]).pin(at.Hash)
	case chain.SlotPrice:
		r.slotPrice(at)
	case chain.Fingerprint:
		r.fingerprint(q.Accounts, at)
	default:
		panic("ethrpc: query of no kind")
	}
}

func (r *request) block(at order.BlockRef, byNumber bool) {
	if byNumber {
		r.text(",").quantity(at.Number)
	} else {
		r.pin(at.Hash)
	}
}

// decodeAnswer fills in the answer, and returns an error if it is Unknown.
func decodeAnswer(a *chain.Answer, q *chain.Query, result *fastjson.Value, refused *refusal) error {
	var d decoder
	switch {
	case refused != nil:
		*a = chain.Answer{Detail: refused.reason(), RevertData: refused.wholeData()}
		if a.Status, a.Limit = refused.meaning(q); q.Kind == chain.Simulate && a.Limit == 0 && refused.limit() == nil {
			a.Limit = chain.BadSeries
			return nil // The endpoint is not at fault.
		} else if q.Kind == chain.Fingerprint && refused.limit() == nil {
			a.Status, a.Limit = chain.Unknown, chain.NoMethod // It may have no state overrides, which is no fault.
			return nil
		} else if a.Status == chain.Unknown {
			return refused
		}
	case q.Kind == chain.Call:
		*a = chain.Answer{Status: chain.Answered, Data: d.window(result, q)}
	case q.Kind == chain.Fingerprint:
		*a = (chain.Answer{Status: chain.Answered, Data: d.bytes(result)})
		if len(a.Data) == 0 {
			*a = chain.Answer{Limit: chain.NoMethod} // It has ignored the overrides.
		}
	case q.Kind == chain.Codeless:
		code := d.bytes(result)
		*a = (chain.Answer{Status: chain.Answered, Data: crypto.Keccak256(code)})
		if len(code) == 0 {
			a.Number.SetOne()
		}
	case q.Kind == chain.Simulate:
		*a = chain.Answer{Status: chain.Answered, Runs: d.runs(result, q.Series)}
		if errors.Is(d.err, errGasCut) { // No trial can be made there, which is no fault.
			*a, d.err = chain.Answer{Limit: chain.NoMethod, Detail: d.err.Error()}, nil
		}
	default:
		*a = chain.Answer{Status: chain.Answered, Number: d.amount(result)}
	}
	if d.err != nil {
		*a = (chain.Answer{Detail: d.err.Error()})
		if q.Kind == chain.Simulate {
			a.Limit = chain.BadSeries
		}
	}
	return d.err
}
