package audit

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
)

const (
	ordersPath = "/v1/orders"
	statusPath = "/v1/status"
	// notSent is the status of a try that provably reached no executor.
	notSent = -1
	// unreadable is the code of a reply that is not what its status calls for.
	unreadable = "unreadable"
)

var stateNames = []client.State{"absent", client.Waiting, client.Queued, client.Sent, client.Included, client.Confirmed, client.Failed}

func stateOf(name client.State) state { return state(max(slices.Index(stateNames, name), 0)) }

func (s state) String() string { return string(stateNames[s]) }

func (s state) ended() bool { return s >= confirmed }

// Observe records one HTTP try. It is what client.Config.OnTry should be.
func (r *Record) Observe(t *client.Try) {
	e := entry{Start: t.Start.UnixNano(), End: t.End.UnixNano(), Status: t.Status}
	if t.Status == 0 && !t.Unknown() {
		e.Status = notSent
	}
	path, _, _ := strings.Cut(t.Path, "?")
	switch get := t.Method == http.MethodGet; {
	case path == statusPath:
		r.observeStatus(e, t)
	case get && path == ordersPath:
		r.observeList(e, t)
	case path == ordersPath:
		e.Kind, e.Spec = submitted, parseSpec(t.Body)
		r.observeOne(e, t)
	case get && len(t.Keys) == 1:
		e.Kind = fetched
		r.observeOne(e, t)
	case path == ordersPath+"/batch":
		r.observeBatch(e, t)
	case path == ordersPath+"/cancel":
		r.observeSweep(e, t)
	case len(t.Keys) == 1:
		e.Kind = cancelled
		r.observeOne(e, t)
	}
}

func (r *Record) observeOne(e entry, t *client.Try) {
	result := client.Result{Status: e.Status}
	switch {
	case succeeded(e.Status):
		_ = json.Unmarshal(t.Reply, &result.Order) // addResult notices an order that is missing.
	case e.Status > 0 && json.Unmarshal(t.Reply, &result.Problem) == nil && result.Problem != nil:
		result.Order = result.Problem.Order
	}
	e.Key = t.Keys[0]
	if o := result.Order; e.Kind == fetched && o != nil && e.Key == "carrier/"+o.TxHash.Hex() {
		return // A carrier's key is a lookup by its hash, and a member that ran in it has answered.
	}
	r.addResult(e, &result)
}

func (r *Record) observeBatch(e entry, t *client.Try) {
	var request struct {
		Orders []jsontext.Value `json:"orders"`
	}
	_ = json.Unmarshal(t.Body, &request) // An order without a spec must be refused.
	var reply client.BatchReply
	whole := client.Result{Status: e.Status}
	if succeeded(e.Status) {
		_ = json.Unmarshal(t.Reply, &reply) // addResult notices an order that is missing.
	} else {
		_ = json.Unmarshal(t.Reply, &whole.Problem) // Without a code, a 503 counts as unknown.
	}
	for i, key := range t.Keys {
		e.Kind, e.Key, e.Spec = submitted, key, nil
		if i < len(request.Orders) {
			e.Spec = parseSpec(request.Orders[i])
		}
		if len(reply.Results) == len(t.Keys) {
			r.addResult(e, &reply.Results[i])
		} else {
			r.addResult(e, &whole)
		}
	}
}

func (r *Record) addResult(e entry, result *client.Result) {
	e.Status = result.Status
	if result.Problem != nil {
		e.Code = result.Problem.Code
	}
	if result.Order != nil && result.Order.Key == e.Key {
		e.View = viewOf(result.Order)
	} else if succeeded(e.Status) || e.Status == http.StatusConflict {
		e.Code = unreadable
	}
	r.add(&e)
}

func (r *Record) observeList(e entry, t *client.Try) {
	var page client.OrderPage
	if e.Status != http.StatusOK || json.Unmarshal(t.Reply, &page) != nil {
		return
	}
	for i := range page.Orders {
		e.Kind, e.Key, e.View = fetched, page.Orders[i].Key, viewOf(&page.Orders[i])
		r.add(&e)
	}
}

func (r *Record) observeSweep(e entry, t *client.Try) {
	var request struct {
		Prefix string `json:"prefix"`
	}
	var problem client.Problem
	_ = json.Unmarshal(t.Reply, &problem) // Without a code, a 503 may be a proxy's.
	e.Code = problem.Code
	if (succeeded(e.Status) || e.unknown()) && json.Unmarshal(t.Body, &request) == nil {
		r.update(func(n *run) {
			n.Sweeps[request.Prefix] = append(n.Sweeps[request.Prefix], sweep{e.Start, e.End, e.Status})
		})
	}
}

func succeeded(status int) bool { return status == http.StatusOK || status == http.StatusAccepted }

// unknown reports whether a try may have changed something, then or later, without saying so.
func (e *entry) unknown() bool {
	return e.Status == 0 || e.Code == unreadable ||
		e.Status >= http.StatusInternalServerError && (e.Status != http.StatusServiceUnavailable || e.Code == "")
}

// refused reports whether a try certainly changed nothing, and said nothing of the order.
func (e *entry) refused() bool { return e.View == nil && !e.unknown() }

// bareAmounts reads an amount that is a JSON integer, as the API allows and the TypeScript client sends.
var bareAmounts = json.WithUnmarshalers(json.UnmarshalFunc(func(text []byte, a *client.Amount) error {
	*a = client.Amount(bytes.Trim(text, `"`))
	return nil
}))

func parseSpec(body []byte) *spec {
	var request client.Request
	// The option slows every field, so a benchmark's requests are read without it.
	if json.Unmarshal(body, &request) != nil && json.Unmarshal(body, &request, bareAmounts) != nil {
		return nil
	}
	return specOf(&request)
}

// specOf puts an order in a form in which equal orders are equal.
func specOf(q *client.Request) *spec {
	s := &spec{
		ChainID: q.ChainID, Append: feedOf(q.Append), To: q.To, Value: wordOf(q.Value), Data: q.Data, GasLimit: q.GasLimit, MaxFee: wordOf(q.MaxFee),
		MinBlock: q.MinBlock, Simulate: q.Simulate == nil || *q.Simulate, Exclusive: q.Exclusive, OCO: q.OCO, Revision: q.Revision,
		NotBefore: nanos(q.NotBefore.Truncate(time.Microsecond)), ExpiresAt: nanos(q.ExpiresAt.Truncate(time.Microsecond)),
		Priority: string(cmp.Or(q.Priority, client.Normal)), Rearm: uint8(q.Rearm), Signer: q.Signer, After: q.After,
		Once: q.Once, RetryReverts: uint8(q.RetryReverts),
	}
	for i := range q.Preconditions {
		s.Preconditions = append(s.Preconditions, conditionOf(&q.Preconditions[i]))
	}
	for i := range q.Postconditions {
		s.Postconditions = append(s.Postconditions, conditionOf(&q.Postconditions[i]))
	}
	if q.Trigger != nil {
		s.Trigger = []condition{conditionOf(q.Trigger)}
	}
	return s
}

func conditionOf(c *client.Condition) condition {
	signed := c.Signed && c.Op != client.Eq && c.Op != client.Ne
	return condition{To: c.To, Data: c.Data, Word: c.Word, Op: string(c.Op), Signed: signed, Value: wordOf(c.Value), Append: feedOf(c.Append), ViewGas: c.ViewGas, Enforced: c.Enforced}
}

func feedOf(f *client.Feed) feed {
	if f == nil {
		return feed{}
	}
	return feed(*f)
}

func wordOf(a client.Amount) (w common.Hash) {
	if a == "" {
		return w
	}
	return common.Hash(math.U256Bytes(a.Big()))
}

func nanos(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixNano()
}

// fingerprint is never 0.
func (s *spec) fingerprint() uint64 {
	if s.RetryReverts == uint8(client.NoRetries) { // A stop from version 7 shows that 0 without having been sent it.
		s = new(*s)
		s.RetryReverts = 0
	}
	var buf [512]byte
	packed, _ := s.MarshalMsg(buf[:0]) // Every field has an encoding.
	return cmp.Or(xxhash.Sum64(packed), 1)
}

func viewOf(o *client.Order) *view {
	v := &view{
		State: stateOf(o.State), Revision: o.Revision, ChangedAt: nanos(o.EndedAt), Deadline: nanos(o.Deadline),
		ChainID: o.ChainID, Signer: o.Signer, TxHash: o.TxHash, Block: o.BlockNumber, Appended: o.Appended,
	}
	if o.ChainID != 0 {
		v.Content, v.TopUp = specOf(&o.Request).fingerprint(), topUpOf(&o.Request)
	}
	v.NoRetries, v.FeeIncomplete = o.RetryReverts == client.NoRetries, o.FeeIncomplete
	v.Told = toldOf(o.Story)
	if o.Failure != nil {
		v.Reason = o.Failure.Reason
	}
	if o.Nonce != nil {
		v.Nonce = *o.Nonce
	}
	v.Attempts, v.Void, v.Logs = attemptsOf(o.Attempts), o.Void, digestShown(o.Logs)
	v.UpdateFee = low64(wordOf(o.UpdateFee))
	v.Unshared, v.Cancelling = low64(wordOf(o.UnsharedFee)), o.Stopping != nil && o.Stopping.Reason == "cancelled" || o.CancelledBy != ""
	share := low64(wordOf(o.FeePaid))
	for i := range o.Tries {
		v.Tries, share = append(v.Tries, viewOfTry(&o.Tries[i])), share-low64(wordOf(o.Tries[i].FeePaid))
	}
	if c := o.Carrier; c != nil {
		v.Seat = &seat{c.Guard, c.Place, c.Size, o.Outcome, o.SkipReason, o.RevertData, o.GasUsed, share, low64(wordOf(o.UpdateFee))}
	}
	for _, member := range o.Members {
		v.Members = append(v.Members, member.Key)
	}
	return v
}

func attemptsOf(shown []client.Attempt) (attempts []attempt) {
	for _, a := range shown {
		attempts = append(attempts, attempt{a.Kind, a.TxHash, a.Epoch, a.GasLimit, a.CheckedBlock, a.CheckedBlockHash, nanos(a.At)})
	}
	return attempts
}
