package ethrpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// rewriting returns the URL of a proxy that replaces texts in a node's replies.
func rewriting(t *testing.T, url string, pairs ...string) string {
	replacer := strings.NewReplacer(pairs...)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		reply, err := http.Post(url, "application/json", bytes.NewReader(body))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer func() { _ = reply.Body.Close() }()
		body, _ = io.ReadAll(reply.Body)
		_, _ = replacer.WriteString(w, string(body))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// The wrong endpoint calls a transaction reverted, and makes its receipt add up to the header's gas, as the true one does not.
func TestUnderAmsterdamASumOfGasDoesNotFavourAWrongReceipt(t *testing.T) {
	t.Parallel()
	storer := common.Address{2, 1}
	node := gethtest.Start(t, gethtest.Options{
		Funded: []common.Address{testSigner}, Amsterdam: true, Contracts: types.GenesisAlloc{storer: {Code: common.FromHex("6001435500")}},
	})
	call := priced(0, storer, nil)
	call.Gas = 400_000
	var tx types.Transaction
	must.Do(t, tx.UnmarshalBinary(signed(gethtest.ChainID, call)))
	must.Do(t, node.Client.SendTransaction(t.Context(), &tx))
	eventually(t, "it is pooled", func() bool { return must.Get(node.Client.PendingNonceAt(t.Context(), testSigner)) == 1 })
	header := must.Get(node.Client.HeaderByHash(t.Context(), node.Mine()))
	paid := must.Get(node.Client.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithNumber(1)))[0].GasUsed
	if paid == header.GasUsed {
		t.Fatal("the receipts add up, so this is not Amsterdam")
	}
	gas := func(gas uint64) string { return fmt.Sprintf(`"gasUsed":"%#x"`, gas) }
	urls := []string{rewriting(t, node.URL, `"status":"0x1"`, `"status":"0x0"`, gas(paid), gas(header.GasUsed)), rewriting(t, node.URL), rewriting(t, node.URL)}

	for endpoints, warning := range map[int]wire.WarningKind{2: wire.EndpointsDisagree, 3: wire.EndpointWrong} {
		c := start(t, profileOf(gethtest.ChainID), urls[:endpoints]...)
		c.headAt(t, 1)
		eventually(t, "two wait, and three outvote it", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			blocks, err := c.ConfirmBlocks(ctx, 1, 1, ours, nil)
			if err == nil && blocks[0].Receipts[0].Reverted {
				t.Fatalf("%d endpoints agreed on the false receipt", endpoints)
			}
			return (err == nil) == (endpoints == 3) && c.warns(warning, " 0 ") != c.warns(warning, "[0 ")
		})
	}
}

func TestTwoEndpointsWithANewHeaderFieldOutvoteOneWithout(t *testing.T) {
	t.Parallel()
	upgraded, old := gethtest.Start(t, gethtest.Options{}), gethtest.Start(t, gethtest.Options{})
	// Every block but the first has a field under a name that Kestrel does not know.
	genesis := must.Get(upgraded.Client.HeaderByNumber(t.Context(), nil)).Hash()
	proxy := func() string {
		renamed, plain := rewriting(t, upgraded.URL, "requestsHash", "someNewRoot"), upgraded.URL
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			url := renamed
			if head, err := upgraded.Client.HeaderByNumber(r.Context(), nil); err == nil && head.Hash() == genesis {
				url = plain
			}
			http.Redirect(w, r, url, http.StatusTemporaryRedirect)
		}))
		t.Cleanup(server.Close)
		return rewriting(t, server.URL)
	}
	c := start(t, profileOf(gethtest.ChainID), proxy(), proxy(), rewriting(t, old.URL))
	c.headAt(t, 0)
	eventually(t, "the old one is outvoted", func() bool {
		old.Mine()
		hash := upgraded.Mine()
		time.Sleep(300 * time.Millisecond)
		if c.warns(wire.EndpointWrong, "endpoint 0") || c.warns(wire.EndpointWrong, "endpoint 1") {
			t.Fatal(c.raised.List())
		}
		head, _ := c.Current()
		return c.warns(wire.EndpointWrong, "endpoint 2") && head.Hash == hash
	})
}

func TestAnEstimateThatOneClientRevertsIsSettledByACall(t *testing.T) {
	const reverted = `"error":{"code":3,"message":"execution reverted"}`
	with := func(estimate, call string) *script {
		return &script{reply: func(c scriptedCall) string {
			return map[string]string{"eth_estimateGas": estimate, "eth_call": call}[c.Method]
		}}
	}
	for call, want := range map[string]chain.Status{`"result":"0x"`: chain.Answered, reverted: chain.Reverted} {
		c := startScripted(t, with(`"result":"0x5208"`, call), with(reverted, call))
		eventually(t, "the call decides", func() bool {
			return c.Confirm(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate, From: testSigner}})[0].Status == want
		})
		if c.warns(wire.EndpointsDisagree, "") {
			t.Error("honest clients are in dispute")
		}
	}
}

func TestEndpointsOnOnePublicHostMayBeOneOpinion(t *testing.T) {
	for urls, want := range map[[2]string]bool{
		{"https://rpc.example/a", "wss://RPC.example/b"}:   true,
		{"https://a.example", "https://b.example"}:         false,
		{"http://10.0.0.1:8545", "http://10.0.0.1:8546"}:   false,
		{"http://localhost:8545", "http://localhost:8546"}: false,
	} {
		if c := New(profileOf(1), urls[:], slog.New(slog.DiscardHandler), nil, nil); (len(c.listing) > 0) != want { // Never run.
			t.Errorf("%v: %v", urls, c.listing)
		}
	}
}

// The second endpoint is a fork that someone has taken of an idle chain, and mined five blocks on.
func TestBlocksThatOnlyAStagingForkHasDecideNothing(t *testing.T) {
	t.Parallel()
	serving := func(head uint64) *script {
		s := &script{reply: func(call scriptedCall) string {
			for number := range head + 1 {
				switch {
				case call.Method == "eth_getBlockByNumber" && string(call.Params[0]) == fmt.Sprintf(`"%#x"`, number):
					return `"result":` + blockJSON(number, "[]")
				case call.Method == "eth_call" && bytes.Contains(call.Params[1], []byte(hashOf(number).Hex())):
					return fmt.Sprintf(`"result":"0x%02x"`, number)
				}
			}
			return `"error":{"message":"header not found"}`
		}}
		s.head.Store(head)
		return s
	}
	c := start(t, profileOf(scriptedID), serving(0).serve(t).URL, serving(5).serve(t).URL)
	eventually(t, "both are reached", func() bool { return c.holds(0, (*remote).Reachable)() && c.holds(1, (*remote).Reachable)() })
	head := c.headAt(t, 5)
	eventually(t, "it is named", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if a := c.Confirm(ctx, head.BlockRef, []chain.Query{{Kind: chain.Call}})[0]; a.Status != chain.Unknown {
			t.Fatalf("the fork's price was confirmed: %+v", a)
		}
		if a := c.Read(ctx, head.BlockRef, []chain.Query{{Kind: chain.Call}})[0]; a.Status != chain.Unknown && !bytes.Equal(a.Data, []byte{0}) {
			t.Fatalf("a trigger reads %+v", a)
		}
		return c.warns(wire.EndpointsTooFew, "endpoint 0 lacks blocks")
	})
	if a := c.Read(t.Context(), head.BlockRef, []chain.Query{{Kind: chain.Call}})[0]; a.Status != chain.Unknown {
		t.Errorf("a trigger reads %+v", a)
	}
}
