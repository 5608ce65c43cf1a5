package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Fetched is a feed's bytes, or why there are none.
type Fetched struct {
	Data []byte
	Err  error
}

// HashFetched returns what stands for some bytes in an Answer.
func HashFetched(data []byte) uint64 { return cmp.Or(xxhash.Sum64(data), 1) }

// UpdateRefuses says that a feed's update call has failed, and why.
func UpdateRefuses(feed order.Feed, why string) string {
	return fmt.Sprintf("source %q, asked for %q: its update call refuses its bytes: %s", feed.Source, feed.ID, why)
}

// WhyUpdateFailed reads the lens's or the guard's record of an update that did.
func WhyUpdateFailed(update *order.Update, record *contracts.Result) string {
	switch {
	case record.Outcome == contracts.NoCode:
		return "there is no code at " + update.Call.To.Hex()
	case record.GasUsed >= update.Gas:
		return fmt.Sprintf("it used all of its gas_limit of %d", update.Gas)
	}
	return cmp.Or(RevertReason(record.Data), "execution reverted")
}

// Feeds returns each feed whose bytes some queries lack, once. A call in a Series must have a Fetch beside it.
func Feeds(queries []Query) (feeds []order.Feed) {
	var listed map[order.Feed]bool
	for i := range queries {
		for feed := range queries[i].feeds {
			if listed == nil {
				listed = map[order.Feed]bool{}
			}
			if !listed[feed] {
				listed[feed], feeds = true, append(feeds, feed)
			}
		}
	}
	return feeds
}

func (q *Query) feeds(yield func(order.Feed) bool) {
	if q.Append != nil && !yield(*q.Append) {
		return
	}
	for i := range q.Supplies {
		if q.Supplies[i].Data == nil && !yield(q.Supplies[i].Feed) {
			return
		}
	}
}

// EmptyView returns a view that needs no contract, for a query that only tests the updates before it.
func EmptyView() Query {
	identity := common.BytesToAddress([]byte{4})
	return Query{Kind: Call, Call: order.Call{To: identity}, Words: 1, ViewGas: order.MinViewGas}
}

// Behind has the query follow the updates of some feeds.
func (q *Query) Behind(feeds ...order.Feed) {
	for _, feed := range feeds {
		q.Supplies = append(q.Supplies, order.Supply{Feed: feed})
	}
}

// Complete returns what to ask the nodes once the queries' feeds are fetched, and how to turn those answers
// into one for each query. A query whose feed has failed is not asked, and its answer is Unknown.
func Complete(queries []Query, fetched map[order.Feed]Fetched) (asked []Query, merge func([]Answer) []Answer) {
	answers := make([]Answer, len(queries))
	for i, query := range queries {
		var got Fetched
		if query.Append != nil {
			got = fetched[*query.Append]
		}
		for _, supply := range query.Supplies {
			got.Err = cmp.Or(got.Err, fetched[supply.Feed].Err)
		}
		switch {
		case got.Err != nil:
			answers[i] = Answer{FromSource: true, Detail: got.Err.Error()}
		case query.Kind == Fetch:
			answers[i] = Answer{FromSource: true, Status: Answered, Data: got.Data}
		case query.Append != nil:
			answers[i].Fetched = HashFetched(got.Data)
			fallthrough
		default:
			asked = append(asked, query.completed(fetched))
		}
	}
	return asked, func(told []Answer) []Answer {
		for i := range answers {
			if answer := &answers[i]; !answer.FromSource {
				told[0].Fetched = answer.Fetched
				*answer, told = told[0], told[1:]
			}
			if answers[i].UpdateFailed {
				answers[i] = Answer{FromSource: true, Detail: answers[i].Detail}
			}
		}
		return answers
	}
}

func (q *Query) completed(fetched map[order.Feed]Fetched) Query {
	whole := *q
	if q.Append != nil {
		whole.Call, whole.Append = q.Call.Extended(fetched[*q.Append].Data), nil
		whole.Appended = len(whole.Call.Data) - len(q.Call.Data)
	}
	whole.Supplies = slices.Clone(q.Supplies)
	for i := range whole.Supplies {
		if supply := &whole.Supplies[i]; supply.Data == nil {
			supply.Data = fetched[supply.Feed].Data
		}
	}
	if q.Series != nil {
		whole.Series = new(*q.Series)
		whole.Series.Calls = slices.Clone(q.Series.Calls)
		for i := range q.Series.Calls {
			whole.Series.Calls[i] = q.Series.Calls[i].completed(fetched)
		}
	}
	return whole
}
