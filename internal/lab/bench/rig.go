package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const (
	rigLanes = 16
	// rigBatch keeps a batch's reads, three to an order, within a default chain's limit.
	rigBatch = 300
	rigQueue = 1 << 16
)

// rig takes Kestrel's place. It asks of the generator and the chains all that Kestrel does, and more: it makes
// every read of every order. It keeps nothing and retries nothing.
type rig struct {
	queues    map[uint64]chan *client.Request
	transport http.RoundTripper
}

// standIn points the run's load at a rig. The cluster's own nodes stay idle.
func standIn(ctx context.Context, r *run) (measure, error) {
	if r.local == nil {
		return nil, errors.New("the rig needs chains of its own, so it cannot use --cluster")
	}
	g := &rig{queues: map[uint64]chan *client.Request{}, transport: &http.Transport{MaxIdleConnsPerHost: rigLanes}}
	ctx, cancel := context.WithCancel(ctx)
	var lanes sync.WaitGroup
	r.onClose(func() { cancel(); lanes.Wait() })
	firstBlocks := map[string]uint64{}
	for i, chain := range r.info.Chains {
		queue := make(chan *client.Request, rigQueue)
		g.queues[chain.ChainID], firstBlocks[chain.Control] = queue, 1
		for n := range rigLanes {
			key, err := crypto.GenerateKey()
			if err != nil {
				return nil, err
			}
			lane := &rigLane{rig: g, key: key, from: crypto.PubkeyToAddress(key.PublicKey), url: chain.RPC[n%len(chain.RPC)]}
			if _, err := r.controls[i].SetBalance(ctx, lane.from, funds); err != nil {
				return nil, err
			}
			lanes.Go(func() {
				if err := lane.run(ctx, queue); ctx.Err() == nil {
					r.noteCrash("rig", err)
				}
			})
		}
	}
	url, stop, err := serve(anyLoopbackPort, g)
	if err != nil {
		return nil, err
	}
	r.onClose(stop)
	r.api.URLs = []string{url}
	a := r.usePlainAudit()
	// The generator bears the cost of the real record, too.
	r.spool.observe, r.onTry = audit.NewRecord(audit.Setup{}).Observe, r.spool.add
	r.check = func(ctx context.Context) (*audit.Report, error) {
		if err := r.readHistories(ctx, a); err != nil {
			return nil, err
		}
		return a.conclude(ctx, firstBlocks)
	}
	return nil, nil
}

// ServeHTTP answers submits. The client counts a reply that does not arrive.
func (g *rig) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var body struct {
		client.Request
		Orders []client.Request `json:"orders"`
	}
	if err := json.UnmarshalRead(request.Body, &body); err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if body.Orders == nil {
		result := g.accept(&body.Request)
		w.WriteHeader(result.Status)
		_ = json.MarshalWrite(w, result.Order)
		return
	}
	var reply client.BatchReply
	for i := range body.Orders {
		reply.Results = append(reply.Results, g.accept(&body.Orders[i]))
	}
	_ = json.MarshalWrite(w, reply)
}

func (g *rig) accept(order *client.Request) client.Result {
	select {
	case g.queues[order.ChainID] <- order:
		return client.Result{Key: order.Key, Status: http.StatusAccepted, Order: &client.Order{Request: *order, State: client.Queued}}
	default:
		return client.Result{Key: order.Key, Status: http.StatusTooManyRequests, Problem: &client.Problem{Status: http.StatusTooManyRequests}}
	}
}

type rigLane struct {
	*rig
	key   *ecdsa.PrivateKey
	from  common.Address
	url   string
	nonce uint64
}

func (l *rigLane) run(ctx context.Context, queue chan *client.Request) error {
	for {
		var batch []*client.Request
		select {
		case order := <-queue:
			batch = append(batch, order)
		case <-ctx.Done():
			return nil
		}
		for more := true; more && len(batch) < rigBatch; {
			select {
			case order := <-queue:
				batch = append(batch, order)
			default:
				more = false
			}
		}
		if err := l.execute(ctx, batch); err != nil {
			return err
		}
	}
}

func (l *rigLane) execute(ctx context.Context, batch []*client.Request) error {
	var reads, sends []byte
	const read = `,{"jsonrpc":"2.0","id":1,"method":"%s","params":[{"from":"%#x","to":"%#x","data":"%#x"},"latest"]}`
	for _, order := range batch {
		for _, c := range order.Preconditions {
			reads = fmt.Appendf(reads, read, "eth_call", l.from[:], c.To[:], []byte(c.Data))
		}
		method := "eth_call"
		if order.GasLimit == 0 {
			method = "eth_estimateGas"
		}
		reads = fmt.Appendf(reads, read, method, l.from[:], order.To[:], []byte(order.Data))
	}
	if err := l.post(ctx, reads); err != nil {
		return err
	}
	for _, order := range batch {
		chainID := new(big.Int).SetUint64(order.ChainID)
		raw, err := types.MustSignNewTx(l.key, types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
			ChainID: chainID, Nonce: l.nonce, To: &order.To, Data: order.Data, Gas: perps.OrderGas,
			GasTipCap: big.NewInt(params.GWei / 1000), GasFeeCap: big.NewInt(100 * params.GWei),
		}).MarshalBinary()
		if err != nil {
			return err
		}
		l.nonce++
		sends = fmt.Appendf(sends, `,{"jsonrpc":"2.0","id":1,"method":"eth_sendRawTransaction","params":["%s"]}`, hexutil.Encode(raw))
	}
	return l.post(ctx, sends)
}

// post sends calls that each start with a comma, as one batch.
func (l *rigLane) post(ctx context.Context, calls []byte) error {
	calls[0] = '['
	return fetch(ctx, l.transport, http.MethodPost, l.url, bytes.NewReader(append(calls, ']')), func(body io.Reader) error {
		reply, err := io.ReadAll(body)
		if _, refusal, found := bytes.Cut(reply, []byte(`"error":`)); found {
			return fmt.Errorf("the chain refused the rig: %.200s", refusal)
		}
		return err
	})
}

// readHistories waits for the pools to empty, and shows the audit what the chains received and mined.
func (r *run) readHistories(ctx context.Context, a *plainAudit) (err error) {
	await(ctx, settleLimit, func(ctx context.Context) bool {
		waiting := 0
		return r.everyChain(func(c *simchain.Control) error {
			status, err := c.Status(ctx)
			waiting += status.Pending + status.Gapped
			return err
		}) == nil && waiting == 0
	})
	for _, chain := range r.info.Chains {
		witnessErr := history.ReadWitness(chain.DataDir, func(arrival *history.Arrival) error {
			if arrival.Verdict != history.Outside {
				a.saw(slot{audit.Lane{ChainID: chain.ChainID, Signer: arrival.From}, arrival.Nonce}, arrival.Data(), arrival.IncludableAt)
			}
			return nil
		})
		blocksErr := history.ReadBlocks(chain.DataDir, func(block *history.Block) error {
			for i := range block.Txs {
				hash, _ := perps.KeyHashOf(block.Txs[i].Data())
				if o := a.orders[hash]; o != nil {
					o.Included, o.Ended = block.Time, block.Time
				}
			}
			return nil
		})
		err = cmp.Or(err, witnessErr, blocksErr)
	}
	return err
}
