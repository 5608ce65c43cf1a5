package ethrpc

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// numberedWords is a result in which each word holds its own number.
func numberedWords(count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, "%064x", i)
	}
	return `"result":"0x` + text.String() + `"`
}

func TestLittleOfALargeResultIsKept(t *testing.T) {
	result := numberedWords(1 << 16)
	c := startScripted(t, &script{reply: func(scriptedCall) string { return result }})
	for _, word := range []uint32{0, 63, 64, 1<<16 - 1} {
		probe := order.Probe{Word: word}
		a := c.Read(t.Context(), genesis, []chain.Query{check.ProbeQuery(&probe, 0)})[0]
		if value, lack := check.Word(&probe, &a); lack != "" || value.Uint64() != uint64(word) || cap(a.Data) > 2*chain.WindowWords*common.HashLength {
			t.Errorf("word %d is %s (%s), and %d bytes are kept", word, &value, lack, cap(a.Data))
		}
	}
}

func TestFewLargeRepliesAreReadAtOnce(t *testing.T) {
	const readers = 4 * maxLarge
	result := numberedWords(modestReply / common.HashLength)
	// Each call is asked once, found to be large, and asked again. Those second requests are held until they are counted.
	var mu sync.Mutex
	asked, held, release := map[string]int{}, 0, make(chan struct{})
	c := startScripted(t, &script{reply: func(scriptedCall) string { return result }, intercept: func(_ http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
		i := slices.IndexFunc(calls, func(call scriptedCall) bool { return call.Method == "eth_call" && call.canary() == "" })
		if i < 0 {
			return false
		}
		mu.Lock()
		name := string(calls[i].Params[0])
		asked[name]++
		if asked[name] == 1 {
			mu.Unlock()
			return false
		}
		held++
		mu.Unlock()
		<-release
		return false
	}})
	var reads sync.WaitGroup
	for i := range byte(readers) {
		reads.Go(func() {
			if a := c.Read(t.Context(), genesis, []chain.Query{check.ProbeQuery(&order.Probe{Data: []byte{i}}, 0)})[0]; a.Status != chain.Answered {
				t.Errorf("%+v", a)
			}
		})
	}
	var most int
	eventually(t, "every call has been asked, and some again", func() bool {
		mu.Lock()
		defer mu.Unlock()
		most = held
		return len(asked) == readers && held >= maxLarge
	})
	close(release)
	if reads.Wait(); most > maxLarge {
		t.Errorf("%d large replies were awaited at once", most)
	}
}
