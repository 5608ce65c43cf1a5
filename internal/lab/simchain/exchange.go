package simchain

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
)

// maxBatchReplyBytes is geth's limit.
const maxBatchReplyBytes = 25_000_000

var (
	errReplyTooLarge  = &ethjson.Error{Code: ethjson.CodeTooLarge, Message: "response too large"}
	errInvalidRequest = &ethjson.Error{Code: ethjson.CodeInvalidRequest, Message: "invalid request"}
)

// exchange is one request, which may be a batch, and its reply.
type exchange struct {
	*endpoint
	*buffers
	socket *socket // nil over HTTP

	fault   *condition    // as it was when the request arrived
	lag     uint64        // how many blocks this request cannot see
	arrived int64         // when it reached the endpoint
	hang    time.Duration // how long a send fault withholds the reply
	gas     uint64        // what its calls have run
	status  int
	sent    []sendResult // the results of the sends that have run ahead of their turn in the batch
	after   []func()     // subscriptions, which start once the reply has been written

	receipts *ethjson.Receipts // the last that was used, since a batch mostly asks about one block

	// If inPieces, the reply is out with part put in at partAt.
	inPieces bool
	part     []byte
	partAt   int
}

// buffers are the memory that exchanges reuse.
type buffers struct {
	parser    ethjson.Parser
	body, out []byte
	words     []byte // one call's arguments
	replies   []span
}

// span is where one call's reply lies in out.
type span struct{ start, end int }

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

func (e *endpoint) newExchange() *exchange {
	x := &exchange{endpoint: e, buffers: spareBuffers.Get().(*buffers), status: http.StatusOK}
	x.out, x.replies = x.out[:0], x.replies[:0]
	return x
}

func (x *exchange) release() { spareBuffers.Put(x.buffers) }

// serve answers x.body in x.out, and reports whether the reply reaches the client.
func (x *exchange) serve(client context.Context) bool {
	calls, batch, err := x.parser.Parse(x.body)
	if err == nil && !batch && bytes.HasPrefix(calls[0].Method, []byte("sim_")) {
		x.fault = &condition{}
		x.call(calls)
		return true
	}
	if !x.travel() {
		return false
	}
	x.requests.Add(1)
	x.fault, x.arrived = x.condition.Load(), time.Now().UnixNano()
	if x.lag = x.fault.hidden(x.blocks.Head(0).Number); x.fault.LagVaries {
		x.lag = uint64(x.chance() * float64(x.lag+1))
	}
	x.inPieces = x.socket == nil && len(calls) == 1 && calls[0].ID != nil && x.fault.PartialBatches == 0 && !x.fault.ShuffleBatches && !x.fault.rewrites()
	switch limiter := x.fault.limiter; {
	case err != nil:
		x.out = ethjson.AppendError(x.out, nil, err)
	case limiter != nil && !limiter.AllowN(time.Now(), min(len(calls), limiter.Burst())):
		x.refused.Add(uint64(len(calls)))
		x.overLimit(calls, batch)
	case batch:
		x.batch(client, calls)
	default:
		x.call(calls)
	}
	if x.hang > 0 {
		sleep(client, x.hang)
		return false
	}
	return sleep(x.ctx, x.slowness()) && x.travel()
}

func (x *exchange) batch(client context.Context, calls []ethjson.Call) {
	if limit := min(x.cfg.BatchLimit, cmp.Or(x.fault.BatchLimit, x.cfg.BatchLimit)); len(calls) > limit {
		x.tooLarge(calls, limit)
		return
	}
	x.out = append(x.out, '[')
	partial := x.happens(x.fault.PartialBatches)
	if partial {
		calls = calls[:x.below(len(calls))+1]
	}
	for i := range calls {
		if i > 0 && x.cfg.Pool.Answer == AnswerMined && client.Err() != nil {
			break // The rest would wait for blocks that nobody waits for.
		}
		start := len(x.out)
		if start > maxBatchReplyBytes && len(x.sent) == 0 {
			x.out = ethjson.AppendError(x.out, calls[i].ID, errReplyTooLarge)
		} else {
			x.call(calls[i:])
		}
		if len(x.out) > start {
			x.replies, x.out = append(x.replies, span{start, len(x.out)}), append(x.out, ',')
		}
	}
	switch {
	case len(x.replies) == 0:
		x.out = x.out[:0]
	case partial:
		x.rearrange(x.replies[:x.below(len(x.replies))])
	case x.fault.ShuffleBatches:
		x.rearrange(x.replies)
	default:
		x.out[len(x.out)-1] = ']'
	}
}

// rearrange makes the reply from some of a batch's replies.
func (x *exchange) rearrange(replies []span) {
	for i := len(replies) - 1; x.fault.ShuffleBatches && i > 0; i-- {
		j := x.below(i + 1)
		replies[i], replies[j] = replies[j], replies[i]
	}
	x.out = ethjson.AppendList(nil, len(replies), func(out []byte, i int) []byte {
		return append(out, x.out[replies[i].start:replies[i].end]...)
	})
}

// call runs the first of the calls and appends its reply. A send takes with it the sends that directly follow.
func (x *exchange) call(calls []ethjson.Call) {
	call := &calls[0]
	if len(call.Method) == 0 {
		x.out = ethjson.AppendError(x.out, call.ID, errInvalidRequest)
		return
	}
	if units := x.fault.units; units != nil && !units.AllowN(time.Now(), x.fault.Weight(string(call.Method))) {
		x.refused.Add(1)
		x.out = ethjson.AppendError(x.out, call.ID, errOverUnits)
		return
	}
	if string(call.Method) == sendMethod && len(x.sent) == 0 {
		x.sent = x.sendAll(calls)
	}
	out, err := x.run(call, ethjson.BeginResult(x.out, call.ID))
	if err != nil {
		out = ethjson.AppendError(x.out, call.ID, err)
	} else {
		out = append(out, '}')
	}
	if call.ID != nil {
		x.out = out
	}
}

func (x *exchange) run(call *ethjson.Call, out []byte) ([]byte, error) {
	m, known := methods[string(call.Method)]
	if !known || x.fault.Dialect.lacks(string(call.Method)) || x.isRelay() && !relayServes(string(call.Method)) {
		return nil, &ethjson.Error{Code: ethjson.CodeNoMethod, Message: fmt.Sprintf("the method %s does not exist/is not available", call.Method)}
	}
	x.calls[string(call.Method)].Add(1)
	// A send has already run, and its result must be taken even if that is an error in its arguments.
	if err := call.Params.Expect(m.least, m.most); err != nil && len(x.sent) == 0 {
		return nil, err
	}
	if x.fault.rewrites() {
		return x.lie(string(call.Method), m, &call.Params, out)
	}
	return m.run(x, &call.Params, out)
}
