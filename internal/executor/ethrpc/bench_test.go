package ethrpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// canned serves fixed bytes to all but polls, so that a benchmark measures the client.
func canned(b *testing.B, reply []byte) (*running, *rpc.Client) {
	polls := new(script)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start := make([]byte, 64)
		n, _ := io.ReadFull(r.Body, start)
		if r.Method != http.MethodPost || bytes.Contains(start, []byte("eth_chainId")) {
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start[:n]), r.Body))
			polls.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(reply)
	}))
	b.Cleanup(server.Close)
	profile := profileOf(scriptedID)
	profile.MaxBatch = 1000
	c := start(b, profile, server.URL)
	c.headAt(b, 0)
	return c, must.Get(rpc.Dial(server.URL))
}

func BenchmarkRead(b *testing.B) {
	for _, size := range []int{5, 100, 800} {
		var replies []string
		for id := 1; id <= size; id++ {
			replies = append(replies, fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"result":"%s"}`, id, hashOf(1)))
		}
		reply := []byte("[" + strings.Join(replies, ",") + "]")
		c, _ := canned(b, reply)
		query := chain.Query{Kind: chain.Call, From: testSigner, Call: order.Call{To: echo, Data: make([]byte, 132)}}
		b.Run(fmt.Sprintf("kestrel/%d", size), func(b *testing.B) {
			queries := slices.Repeat([]chain.Query{query}, size)
			for b.Loop() {
				requireAnswered(b, c.Read(b.Context(), genesis, queries))
			}
		})
		b.Run(fmt.Sprintf("go-ethereum/%d", size), func(b *testing.B) {
			connections := &http.Client{}
			for b.Loop() {
				// A new client numbers its calls from 1, as the canned reply does. The connection is kept.
				client := must.Get(rpc.DialOptions(b.Context(), c.remotes[0].httpURL, rpc.WithHTTPClient(connections)))
				calls := make([]rpc.BatchElem, size)
				for i := range calls {
					call := map[string]any{"from": query.From, "to": query.Call.To, "data": hexutil.Bytes(query.Call.Data)}
					calls[i] = rpc.BatchElem{Method: "eth_call", Args: []any{call, rpc.BlockNumberOrHashWithHash(genesis.Hash, true)}, Result: new(hexutil.Bytes)}
				}
				must.Do(b, client.BatchCallContext(b.Context(), calls))
				must.Do(b, calls[size-1].Error)
			}
		})
	}
}

// fullReceipts returns a block of 2,500 transactions and its receipts as geth writes them, each with one log.
func fullReceipts() (outline, string) {
	o := outline{Head: chain.Head{BlockRef: genesis}}
	var receipts []string
	for i := range uint64(2500) {
		o.hashes = append(o.hashes, hashOf(i))
		place := fmt.Sprintf(`"blockHash":"%s","blockNumber":"0x0","transactionHash":"%s","transactionIndex":"%#x"`, o.Hash, hashOf(i), i)
		log := fmt.Sprintf(`{"address":"%s","topics":["%[2]s","%[2]s","%[2]s"],"data":"%[2]s",%s,"logIndex":"0x0","removed":false}`, echo, common.Hash{}, place)
		receipts = append(receipts, fmt.Sprintf(`{%s,"contractAddress":null,"cumulativeGasUsed":"0xa410","effectiveGasPrice":"0x5f5e100","from":"%s",`+
			`"gasUsed":"0xa410","logs":[%s],"logsBloom":"0x%0512d","status":"0x1","to":"%s","type":"0x2"}`, place, testSigner, log, 0, echo))
	}
	return o, "[" + strings.Join(receipts, ",") + "]"
}

func BenchmarkReceipts(b *testing.B) {
	o, receipts := fullReceipts()
	reply := []byte(`{"jsonrpc":"2.0","id":1,"result":` + receipts + "}")
	c, theirs := canned(b, reply)
	b.Run("parse", func(b *testing.B) {
		b.SetBytes(int64(len(reply)))
		for b.Loop() {
			var d decoder
			_, lists, err := liftLists(reply)
			d.receipts(lists[0], o, ours)
			must.Do(b, errors.Join(err, d.err))
		}
	})
	b.Run("kestrel", func(b *testing.B) {
		for b.Loop() {
			must.Get(scanner{Client: c.Client, e: c.remotes[0], signers: ours}.scan(b.Context(), o, false))
		}
	})
	b.Run("go-ethereum", func(b *testing.B) {
		for b.Loop() {
			must.Get(ethclient.NewClient(theirs).BlockReceipts(b.Context(), rpc.BlockNumberOrHashWithHash(o.Hash, false)))
		}
	})
}

// BenchmarkFailover breaks the endpoint in use under 1,000 reads a second, and reports the slowest
// read of the next two seconds and how many got no answer.
func BenchmarkFailover(b *testing.B) {
	for _, tc := range endpointFaults {
		b.Run(tc.name, func(b *testing.B) {
			c, control := startSimulator(b, 9001)
			var (
				mu         sync.Mutex
				reads      sync.WaitGroup
				slowest    time.Duration
				unanswered int
			)
			tick := time.Tick(time.Millisecond)
			for i := range 2500 {
				if <-tick; i == 500 {
					must.Do(b, control.SetEndpointFaults(b.Context(), c.favourite(), tc.faults))
				}
				reads.Go(func() {
					began := time.Now()
					head, _ := c.Current()
					answers := c.Read(b.Context(), head.BlockRef, nonceQueries(10))
					mu.Lock()
					defer mu.Unlock()
					slowest = max(slowest, time.Since(began))
					if slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status != chain.Answered }) {
						unanswered++
					}
				})
			}
			reads.Wait()
			b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
			b.ReportMetric(float64(unanswered), "unanswered")
		})
	}
}
