package api

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// batch is client.BatchInput with room for each order's own refusal.
type batch struct {
	Orders []entry `json:"orders"`
}

var (
	orderRule = ruleFor[client.Request]("OrderInput")
	batchRule = ruleFor[batch]("BatchInput")
)

// parseOrder returns equal specs for orders that mean the same. It applies only rules that never
// change, since an order that was once accepted must parse for ever.
func parseOrder(body []byte) (*order.Spec, *client.Problem) {
	request, refusal := decode[client.Request](body, orderRule)
	if refusal != nil {
		return nil, refusal
	}
	return specOf(request), nil
}

// parseBatch returns an entry for each order, already refused if the order is malformed.
func parseBatch(body []byte) ([]*entry, *client.Problem) {
	b, refusal := decode[batch](body, batchRule)
	return convertEach(b.Orders, func(e *entry) *entry { return e }), refusal
}

// entry reads one order of a batch. A fault is that order's alone.
func (d *decoder) entry(e *entry) (err error) {
	start, request := d.json.InputOffset(), &d.request
	*request = client.Request{}
	switch e.refusal, err = d.whole(request, orderRule); {
	case err != nil:
	case e.refusal != nil:
		e.spec = &order.Spec{Key: keyIn(bytes.TrimLeft(d.body[start:d.json.InputOffset()], ", \t\r\n"))}
	default:
		e.spec = specOf(request)
	}
	return err
}

// keyIn returns the first key that a malformed order gives, for its result to name.
func keyIn(text jsontext.Value) string {
	var named struct {
		Key jsontext.Value `json:"key"`
	}
	stopAtFirst := json.UnmarshalFunc(func(raw []byte, key *jsontext.Value) error {
		*key = bytes.Clone(raw)
		return io.EOF
	})
	// Whatever stops the reading, the key is then known or there is none.
	_ = json.Unmarshal(text, &named, json.WithUnmarshalers(stopAtFirst), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	key := unquote(named.Key)
	return string(key[:min(len(key), maxKey+1)])
}

const needsSelector = "must hold the function's selector, which appended bytes may not choose"

// checkOrder and checkCondition apply the rules that join several fields.
func checkOrder(r *client.Request) error {
	const needsTag = "needs a key with a tag, such as {account-17}stop-42"
	const asksForTries = "asks for further tries, which once forbids"
	tagged, scheduled := order.Tag(r.Key) != "", !r.NotBefore.IsZero()
	enforcedAfter := slices.IndexFunc(r.Postconditions, func(c client.Condition) bool { return c.Enforced })
	switch {
	case order.IsSuccessor(r.Key):
		return blame("key", client.CodeInvalidField, "holds '/', which marks a successor's key; only Kestrel makes those")
	case r.Exclusive && !tagged:
		return blame("exclusive", client.CodeInvalidField, needsTag)
	case r.OCO != "" && !tagged:
		return blame("oco", client.CodeInvalidField, needsTag)
	case r.After != "" && !tagged:
		return blame("after", client.CodeInvalidField, needsTag)
	case r.After != "" && order.Tag(r.After) != order.Tag(r.Key):
		return blame("after", client.CodeInvalidField, "must be a whole key with this order's tag, {%s}", order.Tag(r.Key))
	case r.After == r.Key:
		return blame("after", client.CodeInvalidField, "is this order's own key")
	case order.IsSuccessor(r.After):
		return blame("after", client.CodeInvalidField, "is a successor's key; name the key that was submitted, which stands for its successors too")
	case r.Once && r.Rearm != 0 && r.Rearm != client.NoRearm && r.Rearm != order.DefaultRearm:
		return blame("rearm", client.CodeInvalidField, asksForTries)
	case r.Once && r.RetryReverts.Count() != 0:
		return blame("retry_reverts", client.CodeInvalidField, asksForTries)
	case scheduled && r.ExpiresAt.IsZero():
		return blame("expires_at", client.CodeMissingField, "is required with not_before, so that an outage cannot fire the order long after its time")
	case scheduled && order.TimeOf(r.ExpiresAt) <= order.TimeOf(r.NotBefore):
		return blame("expires_at", client.CodeInvalidField, "must be later than not_before")
	case enforcedAfter >= 0:
		return blame(fmt.Sprintf("postconditions[%d].enforced", enforcedAfter), client.CodeInvalidField, "is only for a trigger or a precondition; leave out a postcondition that the venue enforces")
	case r.Append != nil && len(r.Data) < order.MinStem:
		return blame("data", client.CodeInvalidField, needsSelector)
	case r.Append != nil && len(r.Data) > order.MaxStem:
		return blame("data", client.CodeTooLarge, "is over the limit of %d bytes for a call with append", order.MaxStem)
	case r.GasLimit != 0 && r.GasLimit < chain.IntrinsicGas(r.Data):
		return blame("gas_limit", client.CodeInvalidField, "is below the %d gas that any transaction with this data needs", chain.IntrinsicGas(r.Data))
	}
	return nil
}

func checkCondition(c *client.Condition, signedGiven bool) error {
	value := wordOf(c.Value)
	negative := c.Value[0] == '-' && !value.IsZero()
	switch ordering := isOrdering(c.Op); {
	case c.Append != nil && len(c.Data) < order.MinStem:
		return blame("data", client.CodeInvalidField, needsSelector)
	case ordering && !signedGiven:
		return blame("signed", client.CodeMissingField, "is required with %s: true if the word is an int, false if it is a uint", c.Op)
	case ordering && negative && !c.Signed:
		return blame("value", client.CodeInvalidField, "is negative, but signed is false")
	case (negative || ordering && c.Signed) && negative != (value.Sign() < 0):
		return blame("value", client.CodeInvalidField, "is outside the range of a signed word, -2^255 to 2^255-1")
	}
	return nil
}

func isOrdering(op client.Op) bool { return op != client.Eq && op != client.Ne }
