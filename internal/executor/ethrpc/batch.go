package ethrpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/halving"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

const (
	// maxRequest is the size at which a request takes no more calls. geth refuses 5 MiB.
	maxRequest = 2 << 20
	// maxValues bounds the JSON values in a reply, each of which takes memory to parse.
	maxValues = 4 << 20
	// requestTimeout outlasts the 12 s for which Arbitrum's sequencer may hold a send.
	requestTimeout = 15 * time.Second
	// maxRationed is how many requests of one exchange may meet a rate limit in a row with nothing getting through.
	maxRationed, maxRationedAwaited = 3, 8
	// maxWait is the longest that a request waits for an endpoint that has asked to be left alone.
	maxWait = time.Second
)

// batch is a list of calls.
type batch struct {
	// bulky means that the reply may be very large.
	bulky bool
	// most, unless zero, bounds a reply's bytes more tightly than maxReply.
	most int64
	// sends means that it holds transactions, which the caller has budgeted and will repeat.
	sends bool
	// repeat means that the next request holds calls that have met a rate limit.
	repeat bool
	// sure means that its calls cannot fail on their own account, so a bad request can only be too large a batch.
	sure bool
	// sounds means that it only tests a size, which any failure of several calls is put down to.
	sounds bool
	// header means that it asks for a block, and reads none of its transactions.
	header bool
	size   int
	// write appends the method and parameters of call i.
	write func(r *request, i int)
	// read is given each call's result, which it must not keep, or its refusal. It may be given
	// one twice. An error makes the whole exchange an error, after the other calls have been read.
	read func(i int, result *fastjson.Value, refused *refusal) error
	// items, if set, is given the text of each item of a result that is a list, before read is given an empty list.
	items *[][]byte
}

// scratch is the memory of one request, which is reused.
type scratch struct {
	request request
	reply   bytes.Buffer
	parser  fastjson.Parser
	// open marks the calls that have had no reply but a rate limit.
	open []bool
	// explained counts those that have had a result, or a refusal of their own.
	explained int
}

// A block's receipts take a huge scratch. In one pool with the many small requests,
// every scratch would in time grow to that size.
var bulkyScratches, batchScratches = sync.Pool{New: newScratch}, sync.Pool{New: newScratch}

func newScratch() any { return new(scratch) }

func (s *scratch) parse(text []byte) (*fastjson.Value, error) {
	if len(text) > maxValues && bytes.Count(text, []byte(","))+bytes.Count(text, []byte("[")) > maxValues {
		return nil, errReplyLimit
	}
	v, err := s.parser.ParseBytes(text)
	if err != nil {
		return nil, errMalformed // The parser's error quotes the reply, which may quote the URL.
	}
	return v, nil
}

// exchange makes a batch's calls on one endpoint, in order. That is one request, unless the endpoint's limits
// call for several. A request that is twice refused whole is halved, and calls that are rationed wait and go again.
func (c *Client) exchange(ctx context.Context, e *remote, b batch) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !b.sends { // Their lane repeats those.
		defer context.AfterFunc(e.era.Load().ended, cancel)()
	}
	calls := make([]int, b.size)
	for i := range calls {
		calls[i] = i
	}
	// refused is the size of the last request that was refused whole. It is tooMany once a half has got through.
	most, refused, tooMany, rationed := c.profile().MaxBatch, 0, 0, 0
	began, refusedBefore := time.Now(), false
	for len(calls) > 0 {
		limit, err := c.awaitTurn(ctx, e, b, most)
		if err != nil {
			return err
		}
		bare := limit == 1
		count, again, err := c.postInTurn(ctx, e, b, calls[:min(len(calls), limit)], bare)
		switch {
		case errors.Is(err, errBatchLimit) && !bare && !refusedBefore:
			refusedBefore = true // A limit would refuse it again, and a gateway's stray error would not.
			continue
		case errors.Is(err, errTooLarge) && (count > 1 || !bare && errors.Is(err, errBatchLimit)):
			if most, refused = halving.Half(count), 0; errors.Is(err, errBatchLimit) { // A large reply is the fault of its calls.
				refused = count
			}
			continue
		case errors.Is(err, errBatchLimit) && len(calls) == b.size:
			return err
		case errors.Is(err, errRateLimited) && !b.sends:
			noteRationed(ctx)
			rationed++
			if len(again) < count {
				rationed = 0
			} else if count > 2 {
				most = count / 2 // A request that is larger than the quota's bucket would never get through.
			}
			if !mayRepeat(ctx, rationed) {
				return err
			}
			calls, b.repeat = append(again, calls[count:]...), true
			continue
		case errors.Is(err, errBatchLimit): // It is this call that is not wanted.
			most, refused, tooMany = c.profile().MaxBatch, 0, 0
		case !responded(err) && !errors.Is(err, errMalformed):
			return err
		case b.sounds && err != nil:
			return err
		default:
			tooMany = cmp.Or(refused, tooMany)
		}
		failure, calls, refusedBefore = cmp.Or(failure, err), calls[count:], false
		b.repeat = false
	}
	var lowered bool
	if tooMany > 0 {
		c.locked(func(now time.Time) { lowered = e.Budget.Calls.Halve(tooMany, began, now) })
	}
	if lowered {
		e.log.Info("RPC endpoint took only the halves of a batch, and gets smaller ones", "calls", halving.Half(tooMany))
	}
	return failure
}

// awaitTurn waits out a short hold, and returns the most calls for a request.
func (c *Client) awaitTurn(ctx context.Context, e *remote, b batch, most int) (int, error) {
	if !e.answersArrays() {
		most = 1
	}
	var wait time.Duration
	c.locked(func(now time.Time) {
		most, wait = e.Budget.Batch(min(most, e.Budget.MostCalls(quota.KindOf(ctx))), now), e.Budget.Rest(now)
	})
	if wait > 0 && !b.sends && (wait > maxWait || !awaitBudget(ctx, wait)) {
		noteRationed(ctx)
		return 0, errRateLimited
	}
	return most, nil
}

// post sends as many of the calls as fit one request. It returns how many that is, and those that met a rate limit.
func (c *Client) post(ctx context.Context, e *remote, b batch, calls []int, bare bool) (count int, rationed []int, err error) {
	scratches := &batchScratches
	if b.bulky {
		scratches = &bulkyScratches
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.request.afterID = e.takeIDs(len(calls))
	calls = calls[:s.request.encode(b, calls, bare)]
	if !b.repeat {
		if err = c.spend(ctx, e, s.request.methods); err != nil {
			return len(calls), calls, err
		}
	}
	began, size, carrying := time.Now(), len(s.request.buf), ctx
	if b.sounds {
		var cancel context.CancelFunc
		carrying, cancel = context.WithTimeout(ctx, soundingPatience)
		defer cancel()
	}
	s.open, s.explained = append(s.open[:0], slices.Repeat([]bool{true}, len(calls))...), 0
	s.reply.Reset()
	if err = e.carry(carrying, s.request.buf, &s.reply, cmp.Or(b.most, maxReply)); err == nil {
		if !bare && !e.answersArrays() {
			e.arrays.answered.Store(true)
		}
		if err = e.deliver(s, b, calls); e.httpURL == "" && errors.Is(err, errMalformed) {
			e.closeIdle() // Its socket may be a reply behind.
		}
	} else {
		s.request.buf = nil // net/http may still be writing it.
		err = e.deliverFailed(s, b, calls, bare, err)
	}
	e.metrics.observe(ctx, len(calls), time.Since(began), err)
	switch {
	case b.sounds && err != nil && len(calls) > 1 && ctx.Err() == nil && !errors.Is(err, errRateLimited):
		err = fmt.Errorf("%w: %s", errBatchLimit, err.Error())
	case !b.sounds && mayBeForSize(ctx, err, len(calls)-s.explained, time.Since(began)):
		c.locked(func(now time.Time) { c.sound(e, quota.KindOf(ctx), len(calls), size, began, now) })
	}
	var through, refused []string
	for k, i := range calls {
		if s.open[k] && errors.Is(err, errRateLimited) {
			rationed, refused = append(rationed, i), append(refused, s.request.methods[k])
		} else {
			through = append(through, s.request.methods[k])
		}
	}
	if responded(err) || len(rationed) > 0 {
		asked, _ := errors.AsType[retryAfter](err)
		c.locked(func(now time.Time) {
			if !bare && s.explained == len(calls) {
				e.Budget.Calls.Passed(len(calls), now)
			}
			e.Budget.Took(endpoint.Reply{
				Kind: quota.KindOf(ctx), Through: e.weigh(through), Refused: e.weigh(refused), Sends: b.sends, Repeat: b.repeat, RetryAfter: time.Duration(asked),
			}, now)
		})
	}
	return len(calls), rationed, err
}

// deliverFailed reads the reply to a request that has failed, since some nodes send a limit, or even a revert, with an error status.
func (e *remote) deliverFailed(s *scratch, b batch, calls []int, bare bool, err error) error {
	status, is := errors.AsType[statusError](err)
	if !is {
		return err
	}
	inner := e.deliver(s, b, calls)
	said, refused := errors.AsType[*refusal](inner)
	switch {
	case inner == nil || errors.Is(inner, errTooLarge) || errors.Is(inner, errRateLimited):
		return inner
	case status == http.StatusBadRequest && (b.sure || b.sends) && !bare:
		return errBatchLimit
	case refused:
		return fmt.Errorf("%w: %s", status, said.Error())
	}
	return err
}

// encode replaces the request's text. Each call's id is afterID and its place in the request, from 1.
func (r *request) encode(b batch, calls []int, bare bool) (count int) {
	r.buf, r.methods = r.buf[:0], r.methods[:0]
	if !bare {
		r.text("[")
	}
	for ; count < len(calls) && len(r.buf) < maxRequest; count++ {
		r.buf = strconv.AppendInt(r.text(`{"jsonrpc":"2.0","id":`).buf, int64(r.afterID+count+1), 10)
		b.write(r.text(`,"method":"`), calls[count])
		r.text(`]},`)
	}
	r.buf = r.buf[:len(r.buf)-1]
	if !bare {
		r.text("]")
	}
	return count
}

// deliver matches replies to calls by id, since they may come in any order or not at all.
func (e *remote) deliver(s *scratch, b batch, calls []int) error {
	replies, lists, err := s.repliesTo(b)
	if err != nil {
		return err
	}
	var limit, failure error
	for place, reply := range replies {
		k, result := reply.GetInt("id")-s.request.afterID-1, reply.Get("result")
		own := k >= 0 && k < len(calls) && s.open[k]
		var refused *refusal
		if field := errorIn(reply); !isNull(field) {
			refused = newRefusal(field, e.redact)
			// One error for several calls, or for none of them, is about the request.
			met := limitMet(refused, len(replies) == 1 && (len(calls) > 1 || !own))
			limit = cmp.Or(limit, met)
			if met != nil && (len(calls) > 1 || !errors.Is(met, errBatchLimit)) {
				continue
			}
			if met != nil {
				k, own = 0, true
			}
		}
		if own && (result != nil || refused != nil) {
			if s.open[k] = false; refused == nil || refused.isOwn() {
				s.explained++
			}
			if b.items != nil {
				*b.items = lists[place]
			}
			failure = cmp.Or(failure, b.read(calls[k], result, refused))
		} else if refused != nil {
			failure = fmt.Errorf("%w: %s", errMalformed, refused.Error())
		}
	}
	if slices.Contains(s.open, true) && !errors.Is(failure, errMalformed) {
		failure = errMalformed
	}
	return cmp.Or(limit, failure)
}

// repliesTo is replies without the parts that a batch does not read, or reads apart as lists.
func (s *scratch) repliesTo(b batch) (replies []*fastjson.Value, lists map[int][][]byte, err error) {
	text := s.reply.Bytes()
	if b.header {
		text = dropHashes(text)
	}
	if b.items != nil {
		if text, lists, err = liftLists(text); err != nil {
			return nil, nil, err
		}
	}
	replies, err = s.replies(text)
	return replies, lists, err
}

// replies parses one reply or an array of them. One to an earlier request shows that its socket is behind.
func (s *scratch) replies(text []byte) ([]*fastjson.Value, error) {
	root, err := s.parse(text)
	if err != nil {
		return nil, err
	}
	replies := root.GetArray()
	if root.Type() == fastjson.TypeObject {
		replies = []*fastjson.Value{root}
	}
	for _, reply := range replies {
		if id := reply.GetInt("id"); 0 < id && id <= s.request.afterID {
			return nil, errMalformed
		}
	}
	return replies, nil
}

// errorIn returns a reply's error, if any. Infura puts a bare one in the place of each reply that its rate limit refuses.
func errorIn(reply *fastjson.Value) *fastjson.Value {
	if field := reply.Get("error"); field != nil || reply.Exists("result") || !reply.Exists("code") {
		return field
	}
	if errors.Is(newRefusal(reply, strings.NewReplacer()).limit(), errRateLimited) {
		return reply
	}
	return nil
}

// limitMet returns the limit that a refusal shows, if any. whole means that it is about the request, and not one call.
func limitMet(r *refusal, whole bool) error {
	if limit := r.limit(); limit != nil || r.reverted() || !whole {
		return limit
	}
	return fmt.Errorf("%w: %s", errBatchLimit, r.Error())
}

// decoding adapts a function that wants only results. A refusal is an error, and null is ErrNotFound.
func decoding(read func(d *decoder, i int, result *fastjson.Value)) func(int, *fastjson.Value, *refusal) error {
	return func(i int, result *fastjson.Value, refused *refusal) error {
		if refused != nil {
			return refused
		}
		if isNull(result) {
			return chain.ErrNotFound
		}
		var d decoder
		read(&d, i, result)
		return d.err
	}
}
