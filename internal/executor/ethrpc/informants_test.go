package ethrpc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A watch halves what is refused. A failure that no smaller question would mend must not pass for that.
func TestOnlyWhatSizeMayHaveCausedIsRefused(t *testing.T) {
	r, control := startEndpoints(t, 9001, 1)
	key := perps.KeyHash("a")
	must.Get(control.MineOutside(t.Context(), simchain.Outside{To: perps.Address, Data: perps.Execute(key, testSigner, 0, 1, 0)}))
	head := r.headAt(t, must.Get(control.Mine(t.Context(), 2)))
	e, filter := r.remotes[0].Endpoint, &chain.LogFilter{Contract: perps.Address, Topics: []common.Hash{{1}, perps.ExecutedTopic}, To: head.Number}
	if logs := must.Get(r.LogsOn(t.Context(), e, filter)); len(logs) != 1 || logs[0].Topics[1] != key || logs[0].Block == 0 || logs[0].Block > head.Number-2 {
		t.Fatalf("up to block %d it has the logs %+v", head.Number, logs)
	}
	question := resolver.Question{Resolver: perps.Address, Gas: 100_000, Subjects: []string{string(key[:])}}
	if replies := must.Get(question.Decode(must.Get(r.LensOn(t.Context(), e, head.BlockRef, resolver.LensCode(), question.Encode())))); replies[0].Outcome != resolver.Reverted {
		t.Errorf("a contract that is no resolver gave %+v", replies)
	}
	orphan := order.BlockRef{Number: head.Number, Hash: common.Hash{1}}
	if _, err := r.LensOn(t.Context(), e, orphan, resolver.LensCode(), question.Encode()); err == nil || errors.Is(err, chain.ErrRefused) {
		t.Errorf("a block that it lacks gave %v", err)
	}
	for _, faults := range []simchain.EndpointFaults{{LogRange: 2}, {Down: true}} {
		must.Do(t, control.SetEndpointFaults(t.Context(), 0, faults))
		if _, err := r.LogsOn(t.Context(), e, filter); err == nil || errors.Is(err, chain.ErrRefused) == faults.Down {
			t.Errorf("with %+v it gave %v", faults, err)
		}
	}
}

// Bug 854.
func TestABlocksReceiptsGiveTheLogsThatASearchDoes(t *testing.T) {
	r, control := startEndpoints(t, 9001, 1)
	must.Get(control.MineOutside(t.Context(), simchain.Outside{To: perps.Address, Data: perps.Execute(perps.KeyHash("a"), testSigner, 0, 1, 0)}))
	head := r.headAt(t, must.Get(control.Mine(t.Context(), 1)))
	e, filter := r.remotes[0].Endpoint, chain.LogFilter{Contract: perps.Address, Topics: []common.Hash{perps.ExecutedTopic}, To: head.Number}
	searched := must.Get(r.LogsOn(t.Context(), e, &filter))
	filter.From, filter.To, filter.ByReceipts = searched[0].Block, searched[0].Block, true
	if got := must.Get(r.LogsOn(t.Context(), e, &filter)); !reflect.DeepEqual(got, searched) {
		t.Errorf("its receipts have %+v, and a search %+v", got, searched)
	}
}

// answeringLogs starts a client of an endpoint that has one result for every search.
func answeringLogs(t *testing.T, result string) *running {
	rest := new(script)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := must.Get(io.ReadAll(r.Body))
		if !bytes.Contains(body, []byte("eth_getLogs")) {
			r.Body = io.NopCloser(bytes.NewReader(body))
			rest.ServeHTTP(w, r)
			return
		}
		call := fastjson.MustParseBytes(body)
		_, _ = fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, cmp.Or(call.Get("id"), call.Get("0", "id")), result)
	}))
	t.Cleanup(server.Close)
	r := start(t, profileOf(scriptedID), server.URL)
	r.headAt(t, 0)
	return r
}

// Bug 869.
func TestNeitherANullNorAnOddLogSpoilsASearch(t *testing.T) {
	topic := common.Hash{1}.Hex()
	log := func(rest string) string {
		return `{"address":"` + perps.Address.Hex() + `","topics":["` + topic + `"],` + rest + "}"
	}
	sound := log(`"data":"0x","logIndex":"0x0","blockNumber":"0x5"`)
	for result, want := range map[string]int{
		"null": 0,
		"[" + log(`"data":null,"logIndex":7,"blockNumber":null`) + "," + sound + "]": 2,
		`[null,{"address":"0x12"},` + sound + "]":                                    1,
	} {
		r := answeringLogs(t, result)
		logs, err := r.LogsOn(t.Context(), r.remotes[0].Endpoint, &chain.LogFilter{Contract: perps.Address, From: 5, To: 5})
		if err != nil || len(logs) != want || slices.ContainsFunc(logs, func(l chain.BlockLog) bool { return l.Block != 5 || l.Topics[0].Hex() != topic }) {
			t.Errorf("%s gave %+v, %v", result, logs, err)
		}
	}
}
