package ethrpc

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// behindFeed reads what an oracle's update stores, which is one more than the feed's number. The feed's bytes have so much padding.
func behindFeed(oracle common.Address, feed, padding int, gas uint64) chain.Query {
	fetched := append(wordOf(feed), make([]byte, padding)...)
	q := viewOf(register, fetched, 50_000)
	q.Appended, q.Guard = len(fetched), spinner
	update := &order.Update{Call: order.Call{To: oracle, Value: uint256.Int{1}}, Gas: gas}
	q.Supplies = []order.Supply{{Feed: order.Feed{ID: strconv.Itoa(feed)}, Data: fetched, Update: update}}
	return q
}

func countingLensCalls(t *testing.T) (n *witnessNode, calls *atomic.Int64) {
	calls = new(atomic.Int64)
	return gethSeenBy(t, func(body []byte) []byte {
		calls.Add(int64(bytes.Count(body, []byte(common.Bytes2Hex(lensCode)))))
		return body
	}), calls
}

// Bugs 997 and 954.
func TestFiftyFeedsShareACall(t *testing.T) {
	n, calls := countingLensCalls(t)
	for _, c := range []struct{ feeds, padding, calls int }{{50, 0, 1}, {500, 0, 10}, {200, 1300, 4}, {12, 16<<10 - 32, 3}} {
		var queries []chain.Query
		for i := range 2 * c.feeds {
			queries = append(queries, behindFeed(register, i/2, c.padding, 1_000_000))
		}
		calls.Store(0)
		for i, a := range n.Confirm(t.Context(), n.head, queries) {
			if !bytes.Equal(a.Data, wordOf(i/2+1)) {
				t.Fatalf("%+v: view %d gives %+v", c, i, a)
			}
		}
		if int(calls.Load()) != c.calls {
			t.Errorf("%+v: they took %d calls", c, calls.Load())
		}
	}
}

func TestUpdatesThatUseUpTheirGasHoldNoOtherFeed(t *testing.T) {
	onRealNodes(t, func(t *testing.T, _ realNode, c *running) {
		const pairs = 24 // Together they need over twice a node's cap.
		queries := []chain.Query{behindFeed(register, 2*pairs, 0, 4_000_000_000)}
		for i := range pairs {
			queries = append(queries, behindFeed(invalid, pairs+i, 0, 5_000_000), behindFeed(register, i, 0, 1_000_000))
		}
		got := c.Confirm(t.Context(), c.headAt(t, 1).BlockRef, queries)
		if got[0].Limit != chain.OutOfGas || !strings.Contains(got[0].Detail, "cap on gas is too low for its source's update") {
			t.Errorf("an update that fits in no call gives %+v", got[0])
		}
		for i, pair := range slices.Collect(slices.Chunk(got[1:], 2)) {
			if !pair[0].UpdateFailed || !bytes.Equal(pair[1].Data, wordOf(i+1)) {
				t.Errorf("pair %d gives %+v", i, pair)
			}
		}
	})
}
