// Package interfaces_test times what is not an order's own path, on small and large inputs. Start it with ./run.
package interfaces_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/shirou/gopsutil/v4/process"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

var (
	kestrel = flag.String("kestrel", "", "this tree's build, which runs the chain")
	nodes   = flag.String("nodes", "", "the build whose nodes and commands are timed, if it is another")
	resting = flag.Int("resting", 60_013, "the orders of the large input that wait for their time")
	traded  = flag.Int("traded", 10_007, "the orders of the large input that trade")
	seed    = flag.Uint64("seed", uint64(rand.Uint32()), "decides the keys and the traders")
)

const chainID = 9001

type rig struct {
	*testing.B
	cluster *devnet.Cluster
	info    devnet.Info
	api     *client.Client
	random  *rand.Rand
	// posted has a value for each message that the webhook has got, without repeats.
	posted chan struct{}
}

func start(b *testing.B, guarded bool) *rig {
	r := &rig{B: b, random: rand.New(rand.NewPCG(*seed, 0)), posted: make(chan struct{}, *resting)}
	webhook := r.receiver()
	r.cluster = must.Get(devnet.Start(b.Context(), devnet.Options{
		Dir: b.TempDir(), Binary: cmp.Or(*nodes, *kestrel), ChainBinary: *kestrel,
		Layout: devnet.Layout{Guard: guarded}, Chains: []simchain.Config{simchain.Default(chainID)},
		Configure: func(f *config.File) { f.Webhooks = []config.WebhookFile{webhook} },
	}))
	b.Cleanup(func() { must.Do(b, r.cluster.Stop()) })
	r.info = r.cluster.Info()
	r.api = must.Get(client.New(client.Config{URLs: r.info.API, Token: r.info.Token}))
	b.Cleanup(r.api.Close)
	return r
}

func (r *rig) receiver() config.WebhookFile {
	var seen sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, repeat := seen.LoadOrStore(request.Header.Get(standardwebhooks.HeaderWebhookID), true); !repeat {
			r.posted <- struct{}{}
		}
	}))
	r.Cleanup(server.Close)
	secret := r.file([]byte("whsec_" + base64.StdEncoding.EncodeToString(bytes.Repeat([]byte("books"), 7))))
	return config.WebhookFile{Name: "books", URL: server.URL, Secret: "file:" + secret, Prefix: new("posted")}
}

func (r *rig) file(content []byte) string {
	path := filepath.Join(r.TempDir(), "file")
	must.Do(r, os.WriteFile(path, content, 0o600))
	return path
}

// orders are of 40,000 traders, who are busy by Zipf's law. Their keys come in no order.
func (r *rig) orders(prefix string, count int) []client.Request {
	traders, orders := rand.NewZipf(r.random, 1.1, 1, 40_000), make([]client.Request, count)
	for i := range orders {
		trader, market := traders.Uint64()+1, r.random.Uint64N(perps.Markets)
		key := fmt.Sprintf("%s{acct-%d}%x", prefix, trader, r.random.Uint64())
		orders[i] = client.Request{
			Key: key, ChainID: chainID, To: perps.Address, GasLimit: perps.OrderGas,
			Data:          perps.Execute(perps.KeyHash(key), common.BigToAddress(new(big.Int).SetUint64(trader)), market, 1, 0),
			Preconditions: []client.Condition{{To: perps.Address, Data: perps.Price(market), Op: client.Gt, Value: "0"}},
		}
	}
	return orders
}

func (r *rig) restingOrders(prefix string, count int) []client.Request {
	orders, due := r.orders(prefix, count), time.Now().Add(time.Hour).Truncate(time.Second)
	for i := range orders {
		orders[i].NotBefore, orders[i].ExpiresAt = due.Add(time.Duration(r.random.IntN(3600))*time.Second), due.Add(2*time.Hour)
	}
	return orders
}

// timed prints how long some work took, and the nodes' CPU time meanwhile. The work returns how many right answers it got.
func (r *rig) timed(name string, count int, work func() int) {
	cpu, began := r.nodesCPU(), time.Now()
	got := work()
	took := time.Since(began)
	if got != count {
		r.Fatalf("%s: %d right answers of %d", name, got, count)
	}
	fmt.Printf("%-22s %7d in %8.1f ms, nodes' CPU %6.0f ms\n", name, count, took.Seconds()*1000, (r.nodesCPU()-cpu)*1000)
}

func (r *rig) nodesCPU() (seconds float64) {
	for _, node := range r.info.Nodes {
		if node.Role != devnet.RoleChain && r.cluster.Running(node.Name) {
			times := must.Get((&process.Process{Pid: int32(node.PID)}).Times())
			seconds += times.User + times.System
		}
	}
	return seconds
}

func (r *rig) command(args ...string) *exec.Cmd {
	command := exec.CommandContext(r.Context(), cmp.Or(*nodes, *kestrel), args...)
	command.Dir, command.Env = filepath.Dir(r.info.Config), append(os.Environ(), "KESTREL_DIR="+r.cluster.Dir())
	return command
}

func (r *rig) run(args ...string) []byte {
	var complaints bytes.Buffer
	command := r.command(args...)
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		r.Fatalf("kestrel %v: %v: %s", args, err, &complaints)
	}
	return output
}

func (r *rig) http(method, path string, body []byte) []byte {
	request := must.Get(http.NewRequestWithContext(r.Context(), method, r.info.API[0]+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+r.info.Token)
	response, err := http.DefaultClient.Do(request)
	must.Do(r, err)
	defer func() { must.Do(r, response.Body.Close()) }()
	reply := must.Get(io.ReadAll(response.Body))
	if !slices.Contains([]int{http.StatusOK, http.StatusAccepted}, response.StatusCode) {
		r.Fatalf("%s: %s", path, reply)
	}
	return reply
}

func countWaiting(text []byte) int {
	return bytes.Count(text, []byte(`"state":"waiting"`))
}
