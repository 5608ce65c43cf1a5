package simchain_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	benchSigners = 16
	benchTraders = 40_000
	receiptBatch = 500
	// orderBytes is more than an order's requests take.
	orderBytes = 4 << 10
	// benchSlack is the ballast of `kestrel chain`.
	benchSlack = 192 << 20
)

// round is what an executor asks of the chain for one batch of orders. Requests are made in advance, so that the
// process's CPU time is nearly all the chain's.
type round struct{ checks, sends []byte }

// unpinned stands for the block's hash in a round's checks.
var unpinned = common.MaxHash.Hex()

type workload struct {
	*testing.B
	chain  *simchain.Chain
	dir    string
	client *http.Client
	rounds [benchSigners][]round
	// byHash makes the follower ask for receipts one by one, in batches, instead of by block.
	byHash bool
}

func newWorkload(b *testing.B, cfg simchain.Config, roundsPerSigner, ordersPerRound int) *workload {
	w := &workload{B: b, dir: b.TempDir(), client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2 * benchSigners}}}
	var signing sync.WaitGroup
	for i := range w.rounds {
		signer, random := newWallet(byte(i)), rand.New(rand.NewPCG(1, uint64(i)))
		cfg.Fund = append(cfg.Fund, signer.address)
		signing.Go(func() {
			keep := offHeap(b, roundsPerSigner*ordersPerRound*orderBytes)
			for n := range roundsPerSigner {
				r := newRound(signer, random, n*ordersPerRound, ordersPerRound)
				w.rounds[i] = append(w.rounds[i], round{keep(r.checks), keep(r.sends)})
			}
		})
	}
	signing.Wait()
	w.chain = must.Get(simchain.Start(cfg, w.dir))
	b.Cleanup(func() { same(b, "closing", w.chain.Close(), nil) })
	return w
}

// offHeap returns a function that copies up to size bytes in all to where the collector does not count them. On the
// heap, the requests would make it run less often than in a chain's own process.
func offHeap(b *testing.B, size int) func([]byte) []byte {
	memory := must.Get(syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	b.Cleanup(func() { same(b, "unmapping", syscall.Munmap(memory), nil) })
	free := memory
	return func(data []byte) []byte {
		kept := free[:copy(free, data)]
		free = free[len(data):]
		return kept
	}
}

func newRound(signer wallet, random *rand.Rand, firstNonce, orders int) round {
	checks, sends := []byte("["), []byte("[")
	for nonce := firstNonce; nonce < firstNonce+orders; nonce++ {
		trader := common.BytesToAddress(crypto.Keccak256([]byte(strconv.Itoa(random.IntN(benchTraders)))))
		market := random.Uint64N(perps.Markets)
		order := perps.Execute(perps.KeyHash(fmt.Sprint(signer.address, nonce)), trader, market, 1, 0)
		for _, input := range [][]byte{perps.Price(market), perps.Position(trader, market), order} {
			checks = fmt.Appendf(checks, `{"jsonrpc":"2.0","id":%d,"method":"eth_call","params":[{"from":"%#x","to":"%#x","data":"0x%x"},{"blockHash":%q,"requireCanonical":true}]},`,
				len(checks), signer.address, perps.Address, input, unpinned)
		}
		raw := must.Get(signer.sign(gethLike, uint64(nonce), data(order)).MarshalBinary())
		sends = fmt.Appendf(sends, `{"jsonrpc":"2.0","id":%d,"method":"eth_sendRawTransaction","params":["0x%x"]},`, nonce, raw)
	}
	checks[len(checks)-1] = ']'
	return round{checks, fmt.Appendf(sends, `{"jsonrpc":"2.0","id":-1,"method":"eth_getTransactionCount","params":["%#x","pending"]}]`, signer.address)}
}

func (w *workload) post(body []byte, reply *bytes.Buffer) {
	request := must.Get(http.NewRequestWithContext(w.Context(), http.MethodPost, w.chain.URLs()[0], bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	response, err := w.client.Do(request)
	if err != nil {
		w.Error(err)
		return
	}
	reply.Reset()
	must.Get(reply.ReadFrom(response.Body))
	if response.Body.Close() != nil || bytes.Contains(reply.Bytes(), []byte(`"error"`)) {
		w.Errorf("%.300s", reply)
	}
}

// play runs one round against a block.
func (w *workload) play(r round, head string, reply *bytes.Buffer) {
	for rest := r.checks; ; {
		_, after, found := bytes.Cut(rest, []byte(`"blockHash":"`))
		if !found {
			break
		}
		rest = after[copy(after, head):]
	}
	w.post(r.checks, reply)
	w.post(r.sends, reply)
}

// follow reads each block and its receipts, as a follower does, until it has seen the given number of transactions.
func (w *workload) follow(orders int, newHead func(hash string)) {
	type head struct{ Hash common.Hash }
	socket := must.Get(rpc.Dial("ws" + w.chain.URLs()[0][len("http"):]))
	defer socket.Close()
	heads := make(chan head)
	must.Get(socket.EthSubscribe(w.Context(), heads, "newHeads"))
	for reply := new(bytes.Buffer); orders > 0 && !w.Failed(); {
		hash := (<-heads).Hash.Hex()
		newHead(hash)
		orders -= w.readReceipts(hash, reply)
	}
}

// readReceipts reads a block and its receipts, and counts the successes.
func (w *workload) readReceipts(block string, reply *bytes.Buffer) (successes int) {
	const request, hashLength = `{"jsonrpc":"2.0","id":1,"method":"%s","params":[%s]}`, len(`"0x"`) + 2*common.HashLength
	read := func(body []byte) {
		w.post(body, reply)
		successes += bytes.Count(reply.Bytes(), []byte(`us":"0x1"`))
	}
	w.post(fmt.Appendf(nil, request, "eth_getBlockByHash", strconv.Quote(block)+",false"), reply)
	if !w.byHash {
		read(fmt.Appendf(nil, request, "eth_getBlockReceipts", strconv.Quote(block)))
		return successes
	}
	_, hashes, _ := bytes.Cut(reply.Bytes(), []byte(`"transactions":[`))
	hashes, _, _ = bytes.Cut(hashes, []byte("]"))
	var body []byte
	for batch := range slices.Chunk(bytes.Clone(hashes), receiptBatch*(hashLength+1)) {
		body = body[:0]
		for hash := range slices.Chunk(batch, hashLength+1) {
			body = fmt.Appendf(body, ","+request, "eth_getTransactionReceipt", hash[:hashLength])
		}
		body[0] = '['
		read(append(body, ']'))
	}
	return successes
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong first argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// run plays each signer's rounds, one every interval, and returns how long each took from when it was due, sorted.
func (w *workload) run(orders int, interval time.Duration, stagger bool) (waits []time.Duration) {
	var mu sync.Mutex
	var head string
	var signers sync.WaitGroup
	start := sync.OnceFunc(func() {
		began := time.Now()
		for i, rounds := range w.rounds {
			signers.Go(func() {
				reply, due := new(bytes.Buffer), began
				if stagger {
					due = due.Add(interval * time.Duration(i) / benchSigners)
				}
				for _, r := range rounds {
					time.Sleep(time.Until(due))
					mu.Lock()
					at := head
					mu.Unlock()
					w.play(r, at, reply)
					mu.Lock()
					waits, due = append(waits, time.Since(due)), due.Add(interval)
					mu.Unlock()
				}
			})
		}
	})
	defer runtime.KeepAlive(make([]byte, benchSlack))
	w.ResetTimer()
	before := cpuTime()
	w.follow(orders, func(hash string) {
		mu.Lock()
		head = hash
		mu.Unlock()
		start()
	})
	signers.Wait()
	w.StopTimer()
	w.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(orders), "cpu-µs/order")
	w.ReportMetric(float64(orders)/w.Elapsed().Seconds(), "mined/s")
	w.ReportMetric(0, "ns/op")
	slices.Sort(waits)
	return waits
}

func (w *workload) reportWaits(waits []time.Duration) {
	for name, i := range map[string]int{"p50-ms": len(waits) / 2, "p90-ms": len(waits) * 9 / 10, "p99-ms": len(waits) * 99 / 100, "max-ms": len(waits) - 1} {
		w.ReportMetric(waits[i].Seconds()*1000, name)
	}
}

// BenchmarkSteady offers orders at a fixed rate, in rounds of ten. An operation is a second of load, so run it with
// -benchtime=10x. The waits are those of a round: its checks, then its sends.
func BenchmarkSteady(b *testing.B) {
	const ordersPerRound = 10
	for _, rate := range []int{1_000, 10_000, 20_000, 33_000} {
		for _, blockTime := range []time.Duration{250 * time.Millisecond, time.Second} {
			for _, receipts := range []string{"block", "hash"} {
				b.Run(fmt.Sprintf("%d/%v/%s", rate, blockTime, receipts), func(b *testing.B) {
					cfg := simchain.Default(gethLike).SizedFor(5 * rate * int(blockTime/(250*time.Millisecond)))
					cfg.BlockTime = simchain.Duration(blockTime)
					rounds := b.N * rate / ordersPerRound / benchSigners
					w := newWorkload(b, cfg, rounds, ordersPerRound)
					w.byHash = receipts == "hash"
					w.reportWaits(w.run(rounds*ordersPerRound*benchSigners, time.Second*ordersPerRound*benchSigners/time.Duration(rate), true))
				})
			}
		}
	}
}

// BenchmarkBurst offers a default chain 4,000 orders at one instant, each second. An operation is one burst.
func BenchmarkBurst(b *testing.B) {
	const orders = 4000
	w := newWorkload(b, simchain.Default(gethLike), b.N, orders/benchSigners)
	w.reportWaits(w.run(b.N*orders, time.Second, false))
}

// BenchmarkReceipts reads the receipts of blocks of 16,000 transactions, each block once. An operation is one block.
func BenchmarkReceipts(b *testing.B) {
	const ordersPerRound, rounds, orders = 250, 4, 250 * 4 * benchSigners
	for _, receipts := range []string{"block", "hash"} {
		b.Run(receipts, func(b *testing.B) {
			cfg := simchain.Default(gethLike).SizedFor(200_000)
			cfg.BlockTime = simchain.Duration(time.Hour)
			w, reply := newWorkload(b, cfg, b.N*rounds, ordersPerRound), new(bytes.Buffer)
			w.byHash = receipts == "hash"
			for n := range b.N * rounds {
				for _, signer := range w.rounds {
					w.post(signer[n].sends, reply)
				}
				if n%rounds == rounds-1 {
					must.Get(w.chain.Control().Mine(b.Context(), 1))
				}
			}
			before := cpuTime()
			for n := range b.N {
				same(b, "receipts", w.readReceipts(hexutil.EncodeUint64(uint64(n+1)), reply), orders)
			}
			b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N*orders), "cpu-µs/receipt")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkHistory fills a chain, weighs its heap, reads it back and restarts it. An operation is 16,000 transactions.
func BenchmarkHistory(b *testing.B) {
	const ordersPerRound, rounds = 250, 4
	cfg := simchain.Default(gethLike).SizedFor(100_000)
	w := newWorkload(b, cfg, b.N*rounds, ordersPerRound)
	orders := b.N * rounds * ordersPerRound * benchSigners
	w.run(orders, time.Second/5, true)
	clear(w.rounds[:])
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "live-MiB")
	same(b, "closing", w.chain.Close(), nil)
	for name, read := range map[string]func(){
		"witness": func() {
			same(b, "reading", history.ReadWitness(w.dir, func(*history.Arrival) error { return nil }), nil)
		},
		"blocks":  func() { same(b, "reading", history.ReadBlocks(w.dir, func(*history.Block) error { return nil }), nil) },
		"restart": func() { same(b, "closing", must.Get(simchain.Start(cfg, w.dir)).Close(), nil) },
	} {
		start := time.Now()
		read()
		b.ReportMetric(float64(time.Since(start).Nanoseconds())/float64(orders), name+"-ns/tx")
	}
}
