package test_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

const (
	simulatedID    = 9001
	simulatedChain = "chain-9001"
)

// cluster is a local cluster on one simulated chain, with its user.
type cluster struct {
	*devnet.Cluster
	*user
}

// startCluster has one node of each role, and one key, unless options ask for more.
func startCluster(t *testing.T, options devnet.Options) *cluster {
	for _, count := range []*int{&options.Stores, &options.Signers, &options.Executors, &options.Keys} {
		*count = cmp.Or(*count, 1)
	}
	if options.Chains == nil {
		options.Chains = []simchain.Config{simchain.Default(simulatedID)}
	}
	started := devnettest.Start(t, options)
	return &cluster{started, newUser(t, started.Info())}
}

func (c *cluster) control() *simchain.Control {
	return must.Get(simchain.NewControl(c.info.Chains[0].Control))
}

func (c *cluster) setMode(mode client.Mode) {
	c.t.Helper()
	_, err := c.api.SetChain(c.ctx(), simulatedID, client.Settings{Mode: mode})
	must.Do(c.t, err)
}

func (c *cluster) logged(name, words string) bool {
	return strings.Contains(string(must.Get(os.ReadFile(c.Log(name)))), words)
}

// get returns a page of a node's, or nothing unless its status is 200.
func (c *cluster) get(name, path string) string {
	process, _ := c.info.Node(name)
	response, err := http.Get(process.Ops + path)
	if err != nil {
		return ""
	}
	body, err := io.ReadAll(response.Body)
	if cmp.Or(err, response.Body.Close()) != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}

func (c *cluster) awaitReady(name string) {
	c.t.Helper()
	eventually(c.t, name+" is ready", func() bool { return c.get(name, "/readyz") != "" })
}

func loadNode(paths config.Paths, id pki.Identity) *config.Node {
	return must.Get(config.LoadNode(paths.Config(), id, slog.New(slog.DiscardHandler)))
}

func editTOML[File any](t *testing.T, path string, edit func(*File)) {
	t.Helper()
	var file File
	must.Do(t, config.ReadTOML(path, &file))
	edit(&file)
	must.Do(t, config.WriteTOML(path, &file))
}

// answer is the reply to one request, which no client has retried.
type answer struct {
	status int
	code   string
	header http.Header
}

func (u *user) post(order client.Request) answer {
	request := must.Get(http.NewRequestWithContext(u.ctx(), http.MethodPost, u.info.API[0]+"/v1/orders", bytes.NewReader(must.Get(json.Marshal(order)))))
	request.Header.Set("Authorization", "Bearer "+u.info.Token)
	response, err := http.DefaultClient.Do(request)
	must.Do(u.t, err)
	var problem client.Problem
	must.Do(u.t, cmp.Or(json.NewDecoder(response.Body).Decode(&problem), response.Body.Close()))
	return answer{response.StatusCode, problem.Code, response.Header}
}

// refused posts an order until it is refused with this code, which must ask for a retry. Until
// then, only answers that a change of leader brings are allowed.
func (u *user) refused(order client.Request, status int, code string) {
	u.t.Helper()
	eventually(u.t, order.Key+" is refused as "+code, func() bool {
		got := u.post(order)
		if got.code == client.CodeOutcomeUnknown || got.code == client.CodeUnavailable && code != got.code {
			return false
		}
		if got.status != status || got.code != code || got.header.Get("Retry-After") == "" {
			u.t.Fatalf("%s was answered %+v, want %d %s", order.Key, got, status, code)
		}
		return true
	})
}

func (u *user) notSaved(key string) {
	u.t.Helper()
	if o, err := u.api.Order(u.ctx(), key); !client.IsNotFound(err) {
		u.t.Fatalf("%s: %+v, %v", key, o, err)
	}
}

func (u *user) fills() int {
	chain := must.Get(ethclient.Dial(u.info.Chains[0].RPC[0]))
	defer chain.Close()
	return u.fillsOn(chain)
}

// fillsOn asks the chain how many trades have taken effect.
func (u *user) fillsOn(chain *ethclient.Client) int {
	word := must.Get(chain.CallContract(u.ctx(), ethereum.CallMsg{To: &perps.Address, Data: perps.Fills(trader, 0)}, nil))
	return int(new(big.Int).SetBytes(word).Int64())
}

// finish waits until every order that was saved has confirmed, and has taken effect once.
func (u *user) finish() {
	u.t.Helper()
	if u.reach(client.Confirmed, u.keys...); u.fills() != len(u.keys) {
		u.t.Fatalf("%d orders made %d trades", len(u.keys), u.fills())
	}
}
