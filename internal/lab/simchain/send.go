package simchain

import (
	"cmp"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

const (
	sendMethod  = "eth_sendRawTransaction"
	defaultHang = 30 * time.Second
	// sendsPerWorker is the least work that is worth a goroutine: recovering a sender takes about 50 µs.
	sendsPerWorker = 8
)

var errSendTimedOut = &ethjson.Error{Code: ethjson.CodeTimeout, Message: "request timed out"}

// sendResult is one eth_sendRawTransaction on its way to an answer.
type sendResult struct {
	raw   []byte
	tx    *pool.Tx // nil if the arguments were wrong
	fault sendFault
	pool.Result
}

// sendFault is what befalls one send.
type sendFault struct {
	hang, fail, lost bool
	fate             pool.Fate
}

// sendAll runs the sends that calls starts with: it recovers their senders in parallel, then offers them to the pool
// in order, under one lock.
func (x *exchange) sendAll(calls []ethjson.Call) []sendResult {
	count := 1
	for count < len(calls) && string(calls[count].Method) == sendMethod && !x.sendsInTurn() {
		count++
	}
	sends, faults := make([]sendResult, count), x.sendFaults()
	for i := range sends {
		params := &calls[i].Params
		_ = params.Expect(1, 1) // Err repeats it
		sends[i].raw, sends[i].Err = params.Bytes(0), params.Err()
		if faults != (SendFaults{}) {
			sends[i].fault = faults.pick(x.chance())
		}
		if sends[i].fault.hang {
			x.hang = cmp.Or(time.Duration(faults.HangFor), defaultHang)
		}
	}
	x.decodeAll(sends)

	arrivals := make([]history.Arrival, 0, count)
	err := x.changePool(func(now int64) []history.Arrival {
		for i := range sends {
			if s := &sends[i]; s.tx != nil {
				arrivals = append(arrivals, x.offer(s, now))
			}
		}
		return arrivals
	})
	deadline := time.Now().Add(time.Duration(x.cfg.Pool.GapWait))
	for i := range sends {
		s := &sends[i]
		x.await(s, deadline)
		if s.fault.fail || err != nil {
			s.Err = errSendTimedOut
		}
	}
	return sends
}

// sendsInTurn reports whether each send of a batch must be answered before the next one runs.
func (x *exchange) sendsInTurn() bool {
	return x.cfg.Pool.Answer == AnswerMined || x.fault.units != nil
}

func (x *exchange) sendFaults() SendFaults {
	if x.number == controlEndpoint {
		return SendFaults{}
	}
	return cmp.Or(x.fault.Send, x.faults.Load().Send)
}

// pick turns a random number from [0, 1) into a fault.
func (f SendFaults) pick(draw float64) sendFault {
	for _, option := range [...]struct {
		chance float64
		fault  sendFault
	}{
		{f.HangLanded, sendFault{hang: true}},
		{f.HangLost, sendFault{hang: true, lost: true}},
		{f.ErrorLanded, sendFault{fail: true}},
		{f.ErrorLost, sendFault{fail: true, lost: true}},
		{f.Drop, sendFault{fate: pool.Drop}},
		{f.DropKnown, sendFault{fate: pool.DropKnown}},
	} {
		if draw -= option.chance; draw < 0 {
			return option.fault
		}
	}
	return sendFault{}
}

func (x *exchange) decodeAll(sends []sendResult) {
	terms := *x.terms.Load()
	workers := min(max(1, len(sends)/sendsPerWorker), runtime.GOMAXPROCS(0))
	decode := func(first int) {
		for i := first; i < len(sends); i += workers {
			if s := &sends[i]; s.Err == nil {
				s.tx, s.Err = x.decoder.Decode(s.raw, terms)
				if x.fault.Dialect == DialectLegacy && s.Err == nil && s.raw[0] == types.DynamicFeeTxType {
					s.Err = core.ErrTxTypeNotSupported
				}
			}
		}
	}
	var others sync.WaitGroup
	for first := 1; first < workers; first++ {
		others.Go(func() { decode(first) })
	}
	decode(0)
	others.Wait()
}

// offer gives a decoded send to the pool, and returns what the witness saw. It needs the pool's lock.
func (x *exchange) offer(s *sendResult, now int64) history.Arrival {
	switch {
	case s.tx.From == common.Address{}:
		s.Verdict = history.Malformed
	case s.fault.lost:
		s.Verdict = history.Lost
	case s.Err != nil:
		s.Verdict = history.Refused
	case x.isRelay() && s.tx.IsEmptySelfSend():
		s.Verdict = history.Dropped
		x.pool.Withdraw(s.tx.From, s.tx.Nonce, x.bit, now)
	default:
		s.tx.Protected = x.isRelay()
		seenHere := x.fault.SeparatePool && x.pool.Seen(s.tx, x.bit)
		s.Result = x.pool.Add(s.tx, x.bit, s.fault.fate, now)
		if x.fault.SeparatePool && !seenHere {
			x.answerAlone(s)
		}
		if x.cfg.Pool.Answer == AnswerAtOnce {
			x.keepSilent(s)
		}
	}
	arrival := history.Arrival{Tx: s.tx.Tx, At: x.arrived, Endpoint: x.number, Verdict: s.Verdict}
	if s.Err != nil {
		arrival.Error = s.Err.Error()
	}
	return arrival
}

// answerAlone takes back the refusals that a node could not make if it had only its own pool and its own head.
func (x *exchange) answerAlone(s *sendResult) {
	if s.Verdict == history.Known && errors.Is(s.Err, txpool.ErrAlreadyKnown) {
		s.Err = nil
	} else if state := x.head().State(); errors.Is(s.Err, core.ErrNonceTooLow) && state != nil && state.Nonce(s.tx.From) <= s.tx.Nonce {
		s.Verdict, s.Err = history.Dropped, nil
	}
}

// sendRawTransaction answers a send that sendAll has run.
func (x *exchange) sendRawTransaction(_ *ethjson.Params, out []byte) ([]byte, error) {
	s := &x.sent[0]
	x.sent = x.sent[1:]
	if s.Err != nil {
		return nil, s.Err
	}
	return ethjson.AppendData(out, s.tx.Hash[:]), nil
}
