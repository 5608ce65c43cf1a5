package api

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// typicalOrder has five words of calldata, two preconditions and checksummed addresses.
func typicalOrder(key string) string {
	call := func(words int) string {
		return "0xa9059cbb" + strings.Repeat(strings.Repeat("0", 48)+"12ab34cd56ef7890", words)
	}
	return orderJSON(key, fmt.Sprintf(`"data":%q,"expires_at":"2127-01-05T10:05:00Z","preconditions":[`+
		`{"to":%q,"data":%q,"op":"lte","signed":false,"value":"245000000000"},{"to":%[2]q,"data":%[4]q,"op":"gt","signed":true,"value":"-15"}]`,
		call(5), contract, call(1), call(2)))
}

func typicalBatch() string {
	orders := make([]string, maxBatch)
	for i := range orders {
		orders[i] = typicalOrder(fmt.Sprintf("{acct-%d:ETH}stop-42", i))
	}
	return `{"orders":[` + strings.Join(orders, ",") + `]}`
}

func BenchmarkParse(b *testing.B) {
	one, batch := []byte(typicalOrder("{acct-17:ETH}stop-42")), []byte(typicalBatch())
	b.Run("order", func(b *testing.B) {
		for b.Loop() {
			parsed(parseOrder(one))
		}
	})
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			parsed(parseBatch(batch))
		}
	})
}

func BenchmarkRender(b *testing.B) {
	saved := &order.Order{Spec: parsed(parseOrder([]byte(typicalOrder("k")))), State: order.Queued, AcceptedAt: order.TimeOf(time.Now())}
	text, result := appendOrder(nil, saved), &entry{spec: saved.Spec, answer: answer{status: http.StatusAccepted, saved: saved}}
	b.Run("order", func(b *testing.B) {
		for b.Loop() {
			text = appendOrder(text[:0], saved)
		}
	})
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			for range maxBatch {
				text = appendEntry(text[:0], result)
			}
		}
	})
}

// BenchmarkBatch runs from the request's first byte to the reply's last, with a leader that accepts everything.
func BenchmarkBatch(b *testing.B) {
	r, batch := newRig(b, 1), typicalBatch()
	for b.Loop() {
		response, err := r.http.Do(r.request("POST /v1/orders/batch", batch))
		must.Get(0, err)
		must.Get(io.Copy(io.Discard, response.Body))
		if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
			b.Fatal(response.Status)
		}
	}
}

// BenchmarkSubmit runs the Go client, the API and a leader that accepts everything in one process.
// With -cpu 1 its time is their CPU time together.
func BenchmarkSubmit(b *testing.B) {
	c := newRig(b, 1).client()
	request := as[client.Request](b, reply{body: []byte(typicalOrder("k"))})
	b.SetParallelism(32)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			must.Get(c.Submit(b.Context(), &request))
		}
	})
}
