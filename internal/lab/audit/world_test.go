package audit

import (
	"cmp"
	"encoding/binary"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	testChain  = 9001
	blockTime  = 250 * time.Millisecond
	finalAfter = 8
	// crashBlock is where market 0's price halves, and lastBlock where a world ends.
	crashBlock = 100
	lastBlock  = 400
	// Every transaction uses this much gas, at this price.
	fakeGas, fakePrice = 50_000, 110
)

var (
	genesis    = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	testSigner = common.Address{0x51}
	orphanHash = numbered('o', 0)
)

// moment is some milliseconds after a block was made.
func moment(block uint64, ms int) time.Time {
	return genesis.Add(time.Duration(block)*blockTime + time.Duration(ms)*time.Millisecond)
}

func numbered(kind byte, n uint64) common.Hash {
	h := common.Hash{kind}
	binary.BigEndian.PutUint64(h[24:], n)
	return h
}

func blockHash(n uint64) common.Hash { return numbered('b', n) }

// world is a made-up run that a test can falsify in any of its three accounts.
type world struct {
	orders []*fakeOrder
	txs    []*fakeTx
	faults []Fault
	relays []int
	nonce  uint64
	// wickIn is the height of a block that halves the price and is replaced after wickFor, or 0.
	wickIn  uint64
	wickFor time.Duration
	// dipIn, unless 0, halves the price for dipFor blocks that stay. crashIn, unless 0, replaces crashBlock.
	dipIn, dipFor, crashIn uint64
	// change alters every block.
	change func(*history.Block)
}

// fakeOrder is what clients were told of one key.
type fakeOrder struct {
	final  client.Order
	tries  []*client.Try
	events []client.Event
	tx     *fakeTx
	gone   bool // the cluster no longer has it
}

// fakeTx is what the chain saw of one transaction.
type fakeTx struct {
	history.Tx
	arrived  time.Time
	minedIn  uint64 // 0 for never
	reverted bool
	// orphaned means that the block of wickIn mined it.
	orphaned bool
	// droppedIn, unless 0, is the block by which the pool had dropped or replaced it.
	droppedIn uint64
	// logs are a carrier's.
	logs []history.Log
	// orphanLogs, unless nil, are those that it had in the block of wickIn.
	orphanLogs []history.Log
}

func priceIs(op client.Op, value int64) client.Condition {
	return client.Condition{To: perps.Address, Data: perps.Price(0), Op: op, Value: client.Int(value)}
}

func request(key string) client.Request {
	return client.Request{
		Key: key, ChainID: testChain, To: perps.Address, Data: perps.Execute(perps.KeyHash(key), common.Address{1}, 0, 1, 0),
		Preconditions: []client.Condition{priceIs(client.Gte, 2000)}, Once: true,
	}
}

func try(method, path, key string, at time.Time, status int, body, reply any) *client.Try {
	t := &client.Try{Method: method, Path: path, Keys: []string{key}, Start: at, End: at.Add(5 * time.Millisecond), Status: status}
	t.Body, t.Reply = must.Get(json.Marshal(body)), must.Get(json.Marshal(reply))
	if status == 0 {
		t.Err = http.ErrHandlerTimeout
	}
	return t
}

func (o *fakeOrder) submit(q client.Request, at time.Time, status int, reply any) {
	o.tries = append(o.tries, try(http.MethodPost, ordersPath, q.Key, at, status, q, reply))
}

func (o *fakeOrder) read(at time.Time, status int, reply any) {
	o.tries = append(o.tries, try(http.MethodGet, ordersPath+"/"+url.PathEscape(o.final.Key), o.final.Key, at, status, nil, reply))
}

func (o *fakeOrder) cancel(at time.Time, status int, reply any) {
	o.tries = append(o.tries, try(http.MethodPost, ordersPath+"/k/cancel", o.final.Key, at, status, nil, reply))
}

// in returns the unsigned order in a state.
func (o *fakeOrder) in(state client.State) client.Order {
	return client.Order{Request: o.final.Request, State: state}
}

func (o *fakeOrder) become(state client.State, reason string, at time.Time) {
	o.final.State = state
	if state.Ended() {
		o.final.EndedAt = at
	}
	if state == client.Failed {
		o.final.Failure = &client.Failure{Reason: reason}
	}
	o.events = append(o.events, client.Event{Key: o.final.Key, State: state, Revision: o.final.Revision, Reason: reason, At: at})
}

// accept saves an order just after a block.
func (w *world) accept(key string, block uint64, changes ...func(*client.Request)) *fakeOrder {
	o := &fakeOrder{final: client.Order{Request: request(key)}}
	for _, change := range changes {
		change(&o.final.Request)
	}
	o.become(client.Queued, "", moment(block, 12))
	o.submit(o.final.Request, moment(block, 10), http.StatusAccepted, o.in(client.Queued))
	w.orders = append(w.orders, o)
	return o
}

// send puts a transaction on the chain just after a block.
func (w *world) send(nonce uint64, to common.Address, data []byte, block uint64) *fakeTx {
	tx := &fakeTx{arrived: moment(block, 30)}
	tx.Tx = history.Tx{Hash: numbered('t', uint64(len(w.txs))), From: testSigner, Nonce: nonce, To: to, Raw: data, DataLen: len(data), Gas: perps.OrderGas, TipCap: 10, FeeCap: 200}
	w.txs = append(w.txs, tx)
	return tx
}

// sign journals and sends an attempt just after a block.
func (w *world) sign(o *fakeOrder, kind string, block uint64) *fakeTx {
	if kind == original {
		o.final.Signer, o.final.Nonce = testSigner, new(w.nonce)
		o.become(client.Sent, "", moment(block, 20))
		w.nonce++
	}
	to, data := o.final.To, []byte(o.final.Data)
	if kind == noop {
		to, data = testSigner, nil
	}
	o.tx = w.send(*o.final.Nonce, to, data, block)
	o.final.TxHash = o.tx.Hash
	o.final.Attempts = append(o.final.Attempts,
		client.Attempt{Kind: kind, TxHash: o.tx.Hash, Epoch: 2, GasLimit: perps.OrderGas, CheckedBlock: block, CheckedBlockHash: blockHash(block), At: moment(block, 20)})
	return o.tx
}

// mine puts the newest attempt in a block, and ends the order when that is final.
func (o *fakeOrder) mine(block uint64, end client.State, reason string) *fakeOrder {
	o.tx.minedIn, o.final.BlockNumber = block, block
	o.become(client.Included, "", moment(block, 5))
	o.become(end, reason, moment(block+finalAfter, 5))
	return o
}

// confirm takes an order through its whole life.
func (w *world) confirm(key string, block uint64, changes ...func(*client.Request)) *fakeOrder {
	o := w.accept(key, block, changes...)
	w.sign(o, original, block)
	return o.mine(block+1, client.Confirmed, "")
}

func executed(keyHash common.Hash) history.Log {
	return history.Log{Address: perps.Address, Topics: []common.Hash{perps.ExecutedTopic, keyHash, {}}, Data: make([]byte, 128)}
}

func (w *world) writeChain(dir string) {
	blocks := make([]*history.Block, lastBlock+1)
	for n := range uint64(len(blocks)) {
		blocks[n] = &history.Block{Header: history.Header{
			Number: n, Hash: blockHash(n), Parent: blockHash(n - 1), Time: moment(n, 0).UnixNano(), BaseFee: 100, TipFloor: 1, GasLimit: 1e6,
		}}
		if w.change != nil {
			w.change(blocks[n])
		}
	}
	crash := blocks[cmp.Or(w.crashIn, crashBlock)]
	for slot, price := range perps.Storage() {
		blocks[0].Writes = append(blocks[0].Writes, history.Write{Address: perps.Address, Slot: slot, Value: price})
		if low64(price) == perps.InitialPrice(0) {
			crash.Writes = []history.Write{{Address: perps.Address, Slot: slot, Value: numbered(0, 1250)}}
			if w.dipIn > 0 {
				blocks[w.dipIn].Writes, blocks[w.dipIn+w.dipFor].Writes = crash.Writes, []history.Write{{Address: perps.Address, Slot: slot, Value: price}}
			}
		}
	}
	witness := must.Get(history.OpenWitnessLog(dir))
	for _, tx := range w.txs {
		at := tx.arrived.UnixNano()
		witness.Add([]history.Arrival{{Tx: tx.Tx, At: at}}, []history.Includable{{Hash: tx.Hash, At: at}})
		if tx.droppedIn != 0 {
			witness.Add(nil, nil, history.Stay{Sender: tx.From, Nonce: tx.Nonce, Hash: tx.Hash, From: at, Until: blocks[tx.droppedIn].Time})
		}
		must.Get(0, witness.Flush())
		if tx.minedIn == 0 {
			continue
		}
		b, receipt := blocks[tx.minedIn], history.Receipt{Tx: tx.Tx, Succeeded: !tx.reverted, GasUsed: fakeGas, Price: fakePrice, Logs: tx.logs}
		if keyHash, ok := perps.KeyHashOf(tx.Data()); ok && !tx.reverted {
			receipt.Logs = []history.Log{executed(keyHash)}
		}
		b.Txs = append(b.Txs, receipt)
		b.Writes = slices.DeleteFunc(b.Writes, func(w history.Write) bool { return w.Field == history.Nonce })
		b.Writes = append(b.Writes, history.Write{Address: tx.From, Field: history.Nonce, Value: numbered(0, tx.Nonce+1)})
	}
	if w.wickIn > 0 {
		orphan := *blocks[w.wickIn]
		blocks[w.wickIn].Time += int64(w.wickFor)
		orphan.Hash, orphan.Writes = orphanHash, crash.Writes
		for _, tx := range w.txs {
			if tx.orphanLogs != nil {
				orphan.Txs = append(slices.Clip(orphan.Txs), history.Receipt{Tx: tx.Tx, Succeeded: true, GasUsed: fakeGas, Price: fakePrice, Logs: tx.orphanLogs})
			}
			if tx.orphaned {
				orphan.Writes = append(slices.Clip(orphan.Writes), history.Write{Address: tx.From, Field: history.Nonce, Value: numbered(0, tx.Nonce+1)})
			}
		}
		blocks = slices.Insert(blocks, int(w.wickIn), &orphan)
	}
	log, _, err := history.OpenBlockLog(dir)
	must.Get(0, err)
	must.Get(log.Append(blocks...))
	must.Get(0, log.Close())
	must.Get(0, witness.Close())
}

// record returns the run as Collect would leave it.
func (w *world) record(tb testing.TB) *Record {
	dir := tb.TempDir()
	w.writeChain(dir)
	chain := ChainOf(simchain.Default(testChain), dir)
	chain.Relays = w.relays
	r := NewRecord(Setup{Chains: []Chain{chain}})
	end := moment(lastBlock, 0)
	r.run.Lanes, r.run.CollectedAt, r.run.Followed, r.run.Faults = []Lane{{testChain, testSigner}}, end.UnixNano(), true, w.faults
	for _, o := range w.orders {
		switch {
		case o.gone:
			o.read(end, http.StatusNotFound, client.Problem{Code: client.CodeNotFound})
		case o.final.Nonce == nil, o.final.Carrier != nil:
			o.read(end, http.StatusOK, o.final)
		default:
			r.addSlot(r.run.Lanes[0], &o.final, end, end)
		}
		for _, try := range o.final.Tries {
			if try.Carrier != nil {
				continue
			}
			r.addSlot(r.run.Lanes[0], &client.Order{Request: o.final.Request, State: o.final.State, Nonce: &try.Nonce, Attempts: try.Attempts, Void: true}, end, end)
		}
		for _, t := range o.tries {
			r.Observe(t)
		}
		for i := range o.events {
			r.addEvent(&o.events[i])
		}
	}
	return r
}
