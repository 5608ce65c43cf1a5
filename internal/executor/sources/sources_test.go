package sources

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const secret = "s3cret"

// serve returns a client whose only source is "prices". It ends with the test.
func serve(t *testing.T, patience time.Duration, handle http.HandlerFunc) *Client {
	server := httptest.NewServer(handle)
	life, end := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	t.Cleanup(func() {
		end()
		tasks.Wait()
		server.Close()
	})
	urls := map[string]string{"prices": server.URL + "/feed?key=" + secret}
	return New(life, &tasks, func(name string) (string, error) {
		if urls[name] == "" {
			return "", errors.New("it is not in the executor's configuration")
		}
		return urls[name], nil
	}, patience)
}

func price(id string) order.Feed { return order.Feed{Source: "prices", ID: id} }

// echo answers each call with its own data.
func echo(queries []chain.Query) (answers []chain.Answer) {
	for _, query := range queries {
		if query.Series != nil {
			query = query.Series.Calls[0]
		}
		answers = append(answers, chain.Answer{Status: chain.Answered, Data: query.Call.Data})
	}
	return answers
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never: " + what)
		}
	}
}

func TestWhatASourceMayAnswer(t *testing.T) {
	most := strings.Repeat("ab", order.MaxAppended)
	c := serve(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		switch id := r.URL.Query().Get("id"); {
		case r.URL.Path != "/feed":
			t.Errorf("%s was asked for", r.URL)
		case id == "redirect":
			http.Redirect(w, r, "/elsewhere", http.StatusFound)
		case id == "fail":
			http.Error(w, r.URL.String(), http.StatusServiceUnavailable)
		case id == "abort":
			panic(http.ErrAbortHandler)
		case id == "ETH/USD &key=#" && r.URL.Query().Get("key") == secret:
			_, _ = fmt.Fprint(w, "0x01")
		default:
			_, _ = fmt.Fprint(w, strings.Replace(id, "most", most, 1))
		}
	})
	for id, want := range map[string]string{
		"0xAb01": "ab01", " ab01\r\n": "ab01", "0xmost\n": most, "ETH/USD &key=#": "01",
		"most00": "over the limit", "0x": "empty", "0xabc": "not hex", "<html>": "not hex",
		"redirect": "status 302", "fail": "status 503", "abort": "connection",
	} {
		got := c.fetch(price(id))
		if fmt.Sprintf("%x", got.Data) != want && (got.Err == nil || !strings.Contains(got.Err.Error(), want) || strings.Contains(got.Err.Error(), secret)) {
			t.Errorf("%q: got %d bytes and %v", id, len(got.Data), got.Err)
		}
	}
	if got := c.fetch(order.Feed{Source: "gone", ID: "ETH"}); got.Err == nil {
		t.Error("a source that is not configured answers")
	}
}

func TestEqualFetchesOfOneReadAreMadeOnce(t *testing.T) {
	var fetches atomic.Int64
	c := serve(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintf(w, "%x", fmt.Sprint(fetches.Add(1))) })
	call := func(data string, feed *order.Feed) chain.Query {
		return chain.Query{Kind: chain.Call, Call: order.Call{Data: []byte(data)}, Append: feed}
	}
	queries := []chain.Query{
		call("a", new(price("ETH"))), call("b", &order.Feed{Source: "gone", ID: "ETH"}), call("c", nil), {Kind: chain.Fetch, Append: new(price("ETH"))},
		{Kind: chain.Simulate, Series: &chain.Series{Calls: []chain.Query{call("d", new(price("ETH")))}}},
	}
	for _, want := range []string{"a1,,c,1,d1,", "a2,,c,2,d2,"} {
		var got string
		for _, answer := range c.Read(queries, echo) {
			got += string(answer.Data) + ","
		}
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestNothingGoesOnWaitingForASilentSource(t *testing.T) {
	var mended atomic.Bool
	c := serve(t, 100*time.Millisecond, func(w http.ResponseWriter, r *http.Request) {
		if !mended.Load() || r.URL.Query().Get("id") == "hangs" {
			<-r.Context().Done()
		}
		_, _ = fmt.Fprint(w, "01")
	})
	if got := c.fetch(price("hangs")); got.Err == nil {
		t.Fatal("it answered")
	}
	// From now on a fetch that waited for a silent source would hang the test.
	c.patience, c.memory = time.Hour, time.Hour
	if c.fetch(price("hangs")).Err == nil || c.fetch(price("BTC")).Err == nil {
		t.Fatal("it answered")
	}
	mended.Store(true)
	eventually(t, "a trial ends the source's silence", func() bool { return c.fetch(price("ETH")).Err == nil })
	if c.fetch(price("hangs")).Err == nil || c.fetch(price("SOL")).Err != nil {
		t.Fatal("one silent feed is not told from the others")
	}
}

func TestAWatchWaitsOnlyForItsFirstFetch(t *testing.T) {
	var fetches atomic.Int64
	c := serve(t, time.Hour, func(w http.ResponseWriter, r *http.Request) {
		n := fetches.Add(1)
		if n > 2 {
			<-r.Context().Done()
		}
		_, _ = fmt.Fprintf(w, "%02x", n)
	})
	watch := c.Watch(t.Context())
	newest := func() []byte {
		return watch.Read([]chain.Query{{Kind: chain.Call, Append: new(price("ETH"))}}, echo)[0].Data
	}
	if got := newest(); len(got) != 1 {
		t.Fatalf("the first read has %x", got)
	}
	eventually(t, "the source hangs", func() bool { return newest() != nil && fetches.Load() > 2 })
	if got := newest(); got[0] != 2 {
		t.Fatalf("the last read has %x", got)
	}
}

func TestIDsThatHangDoNotSilenceThoseThatAnswer(t *testing.T) {
	c := serve(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("0x01")) })
	c.memory = time.Hour
	for i, id := range []string{"good", "good", "new"} {
		if got := c.fetch(price(id)); got.Err != nil {
			t.Errorf("after %d others have hung, %q gives: %v", i, id, got.Err)
		}
		c.note(price(fmt.Sprint("bad", i)), c.late)
	}
	c.link("prices").answeredAt = time.Time{}
	if got := c.fetch(price("good")); got.Err != nil {
		t.Errorf("after a lull: %v", got.Err)
	}
}
