package bench

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

var (
	anyMethod  = []byte(`"method"`)
	sendMethod = []byte(`"eth_sendRawTransaction"`)
	// rawTransaction matches the only parameter of a send. No other call's first parameter is so long.
	rawTransaction = regexp.MustCompile(`"params":\s*\[\s*"(0x[0-9a-fA-F]{130,})"`)
)

// tap is a proxy that notes when sends pass through it, and may withhold their replies.
type tap struct {
	replyLoss float64
	// calls and requests count what the chains were asked.
	calls, requests atomic.Uint64

	mu     sync.Mutex
	random *rand.Rand
	sends  []tapped
}

// tapped is a request, which is not decoded until the load is over.
type tapped struct {
	at   time.Time
	body []byte
}

func (t *tap) proxyTo(target *url.URL) http.Handler {
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			*request.Out.URL, request.Out.Host = *target, ""
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: load.MaxSockets},
		// The default would log the URL, which may hold a secret.
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		if lost := t.note(body); lost {
			proxy.ServeHTTP(discardedReply{}, request)
			<-request.Context().Done()
			return
		}
		proxy.ServeHTTP(w, request)
	})
}

// note draws the loss for each send, so a batch is lost as often as any of its sends would be.
func (t *tap) note(body []byte) (lost bool) {
	now, sends := time.Now(), bytes.Count(body, sendMethod)
	t.requests.Add(1)
	t.calls.Add(uint64(bytes.Count(body, anyMethod)))
	if sends == 0 {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sends = append(t.sends, tapped{now, body})
	return t.random.Float64() >= math.Pow(1-t.replyLoss, float64(sends))
}

type discardedReply struct{}

func (discardedReply) Header() http.Header         { return http.Header{} }
func (discardedReply) Write(p []byte) (int, error) { return len(p), nil }
func (discardedReply) WriteHeader(int)             {}

// replay shows the audit each distinct transaction at its first arrival.
func (t *tap) replay(a *plainAudit) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen := map[common.Hash]bool{}
	for _, send := range t.sends {
		for _, match := range rawTransaction.FindAllSubmatch(send.body, -1) {
			var tx types.Transaction
			if err := tx.UnmarshalBinary(common.FromHex(string(match[1]))); err != nil {
				return err
			}
			if seen[tx.Hash()] {
				continue
			}
			seen[tx.Hash()] = true
			from, err := types.LatestSignerForChainID(tx.ChainId()).Sender(&tx)
			if err != nil {
				return err
			}
			a.saw(slot{audit.Lane{ChainID: tx.ChainId().Uint64(), Signer: from}, tx.Nonce()}, tx.Data(), send.at.UnixNano())
		}
	}
	return nil
}
