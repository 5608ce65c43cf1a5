package test_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

// priceSource returns the URL of a source that signs a price for the market that an id names.
func priceSource(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		market, _ := strconv.ParseUint(r.URL.Query().Get("id"), 10, 64)
		_, _ = fmt.Fprintf(w, "%x", perps.Update{Market: market, Price: perps.InitialPrice(market), Time: uint64(time.Now().Unix())}.Signed())
	}))
	t.Cleanup(server.Close)
	return server.URL
}

var readsPrice = config.UpdateFile{To: config.Address(perps.PullAddress), Data: hexutil.Encode(perps.Price(0))}

func allowPull(f *config.File) {
	f.Chains[0].Allow = append(f.Chains[0].Allow, config.AllowFile{To: config.Address(perps.PullAddress)})
}

// pulled turns a trade into one on the pull-oracle contract.
func pulled(trade client.Request) client.Request {
	trade.To, trade.Preconditions, trade.Append = perps.PullAddress, nil, &client.Feed{Source: "prices", ID: "0"}
	return trade
}

func TestASourceIsAddedWithoutARestartAndUsedFromTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Configure: allowPull})
	trade := pulled(c.trade("pulled"))
	_, err := c.api.Submit(c.ctx(), &trade)
	if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Status != http.StatusUnprocessableEntity || problem.Code != client.CodeUnknownSource {
		t.Fatalf("an unknown source gives %v", err)
	}

	must.Do(t, textfile.Replace(c.Paths().Resolve("executor/prices.url"), []byte(priceSource(t)+"\r\n")))
	file := fmt.Append(must.Get(os.ReadFile(c.Paths().Config())), "\n[[source]]\nname = \"prices\"\nurl = \"file:executor/prices.url\"\n")
	file = fmt.Appendf(file, "[[source.update]]\nto = %q\ndata = %q\n", perps.PullAddress.Hex(), readsPrice.Data)
	must.Do(t, textfile.Replace(c.Paths().Config(), file))
	eventually(t, "the source is known", func() bool { _, err := c.api.Submit(c.ctx(), &trade); return err == nil })

	c.command("submit", "--dir", c.Dir(), "--key", trade.Key, "--chain", strconv.Itoa(simulatedID), "--to", trade.To.Hex(), "--data", trade.Data.String(),
		"--append-source", "prices", "--append-id", trade.Append.ID, "--wait", "confirmed")
	order := c.order(trade.Key)
	if _, signed := perps.DecodeUpdate(order.Appended); order.State != client.Confirmed || !signed || !bytes.Equal(order.Data, trade.Data) {
		t.Fatalf("it is %+v", order)
	}
	if shown := c.command("order", trade.Key, "--dir", c.Dir()); !strings.Contains(shown, "from prices") || !strings.Contains(shown, hexutil.Encode(order.Appended[:32])) {
		t.Errorf("the command line shows\n%s", shown)
	}
}

func TestAKeyWhosePriceWasLostWithItsJournalDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	url := priceSource(t)
	c := startCluster(t, devnet.Options{Configure: func(f *config.File) {
		allowPull(f)
		f.Chains[0].MaxInFlightPerSigner, f.Sources = new(16), []config.SourceFile{{Name: "prices", URL: url, Updates: []config.UpdateFile{readsPrice}}}
	}})
	c.confirm(c.trade("before"))
	rollBack := c.snapshot()
	lost := c.trades("lost", 5)
	for i := range lost {
		lost[i] = pulled(lost[i])
	}
	c.confirm(lost...)
	ranAs := c.order(lost[0].Key).TxHash
	rollBack()

	c.awaitAdvice("is halted")
	for _, order := range lost {
		c.refused(order, http.StatusGatewayTimeout, client.CodeRecovering)
	}
	c.step(true, "", "fence", "--wait")
	c.resume("nothing to recover")
	if repeat := must.Get(c.api.Submit(c.ctx(), &lost[0])).Order; repeat.State != client.Confirmed || repeat.TxHash != ranAs {
		t.Errorf("a repeat gets %+v", repeat)
	}
	if found := must.Get(c.api.Transaction(c.ctx(), ranAs)); found.Key != lost[0].Key {
		t.Errorf("its hash finds %+v", found)
	}
}
