package soak

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const (
	// No other load uses these markets. Stops wait for wave to fall, and most preconditions need gate to be high.
	traded, wave, gate = perps.Markets - 3, perps.Markets - 2, perps.Markets - 1
	low, middle, high  = 100, 500, 1000
	// An order's limit price is this plus its number, so that a chain's log names it.
	firstLimit = 1 << 32
	traders    = 40_000
	heavyGas   = 300_000
	fullChain  = 8453
	// One pair of orders in limitedEvery gives a gas limit.
	limitedEvery = 10
	// shunnedCalls is how many calls in a row miners ignore.
	shunnedCalls = 2
)

var roomyChains = []uint64{9001, 9002}

type kind uint8

const (
	plain     kind = iota
	estimated      // never has a gas limit, which a tenth of the others have
	gated          // its precondition comes and goes
	untrue         // its precondition is never true
	unsound        // its call always reverts
	stop           // rests on a trigger, is gated, and rearms
	dropped        // a stop that is cancelled
	raced          // cancelled as it is submitted
	repeated       // submitted again
	paired         // one of an oco pair
	timed          // has a few seconds in which to run
	flood          // one account's, cancelled if it waits long
	lapsing        // the same account's, which expires instead
	urgent
	chained  // one of a pair, of which one is gated, and the other is after it
	pulled   // has a price appended
	enforced // its precondition comes and goes, and its call reverts while that is false
	blocked  // a stop that has fired, and whose call reverts until the wave falls
)

// The shares are in thousandths.
var (
	roomyShares = map[kind]int{plain: 570, enforced: 25, blocked: 25, chained: 40, pulled: 30, estimated: 30, gated: 50, untrue: 5, unsound: 5, stop: 40, dropped: 15, raced: 15, repeated: 10, paired: 20, timed: 20}
	fullShares  = map[kind]int{flood: 60, lapsing: 20, plain: 5, gated: 2, stop: 10, dropped: 1, raced: 1, urgent: 1}
)

// Record is all that clients sent and were told. Its times are Unix nanoseconds on their clock.
type Record struct {
	Orders []*Order
	// Journal holds each transaction that the lanes' journals showed, by shortHash.
	Journal map[uint64]Attempt
	// Closed is when the last reading of the journals began.
	Closed int64
	// Unmined holds each chain's journaled calls that were not mined, since the chain may never have had them.
	Unmined map[uint64][]history.Tx
	Faults  []Fault
	// Suspensions do not overlap.
	Suspensions []Suspension
	// Trading is when the load ran, and Lost is the history that the restore lost, up to the end of the recovery.
	Trading, Lost Span
	Chains        []Chain
	// Served holds when the source gave each price, from 1 up.
	Served    []int64
	HooksLost []Loss
	Shards    int
	// GuardOwner deploys guards, and is none of Kestrel's keys.
	GuardOwner common.Address
	// TopUps counts those that confirmed. The audit judges them.
	TopUps int
	// Findings are what went wrong outside the record, such as a node that crashed.
	Findings []string
}

// Chain says where a chain's logs are, and what Kestrel's documents say of it.
type Chain struct {
	ID, FinalityDepth, Ceiling uint64
	MaxHeadAge                 time.Duration
	Dir                        string
}

// Loss is when the receiver was told that a shard's events are lost.
type Loss struct {
	Shard int
	At    int64
}

// Span is a stretch of time.
type Span struct{ From, To int64 }

func (s Span) overlaps(from, to int64) bool { return s.From <= to && from <= s.To }

// Fault is something that the run did.
type Fault struct {
	Span
	Name string
	// Blocking means that the documents let orders wait meanwhile. ChainID narrows that, and the fields below, to one chain.
	Blocking bool
	ChainID  uint64
	// Shunned is a sender whose calls miners ignored, at shunnedCalls nonces from Nonce on.
	Shunned common.Address
	Nonce   uint64
	// Forbids means that every node's policy forbade the chain's orders.
	Forbids bool
	// Lags means that Endpoint may have served blocks late, and Hides that an executor was cut from endpoints.
	Lags, Hides bool
	Endpoint    int
}

// upgrading names the fault that lasts while some nodes run the last release.
const upgrading = "upgrade, one node at a time"

// Order is one key and its successors. The times are zero for what never happened.
type Order struct {
	N       int
	Kind    kind
	ChainID uint64
	// Modern means that the cluster had been given its source and its webhook. Only then do orders use every field.
	Modern bool
	// Limited means that it gives a gas limit if its kind can, though it is not among the tenth that always do.
	Limited bool
	// Refused means that no try was saved, and Missing that the last read found no such order.
	Refused, Missing, Replayed bool
	// Overdue means that it was still open when its time to end was up.
	Overdue bool
	// Hooked means that a webhook brought its last end.
	Hooked bool
	// Never is when a cancellation was answered "it will never execute".
	Born, Accepted, CancelSent, Never int64
	// Ends holds each different end that was shown. Those from before the order was replayed are in LostEnds.
	Ends, LostEnds []End
	// api is the client that made it, and makes its later requests. The audit must see all of those or none.
	api *client.Client
}

// End is how a key's try number Try, from 0, was said to have ended. Rearmed means that the key went on. Reason is empty if it confirmed.
type End struct {
	Try     int
	Reason  string
	Rearmed bool
	Seen    int64
	// OutOfTurn means that it was said to have run without its prerequisite.
	OutOfTurn bool
	// Carried means that the try was shown in a carrier, or as open after its end, which only such a try can be.
	Carried bool
}

// Attempt is a journal's account of one transaction.
type Attempt struct {
	Kind         string
	CheckedBlock uint64
	At           int64
}

func now() int64 { return time.Now().UnixNano() }

func shortHash(h common.Hash) (short uint64) {
	for _, b := range h[:8] {
		short = short<<8 | uint64(b)
	}
	return short
}

// newOrder gives the orders 2i and 2i+1 the same kind and chain, so that they can be a pair.
func newOrder(seed uint64, n int, modern bool) *Order {
	random := rand.New(rand.NewPCG(seed, uint64(n/2)*0x9e3779b97f4a7c15))
	o, draw := &Order{N: n, Modern: modern, Born: now()}, random.IntN(1000)
	for o.Kind = plain; ; o.Kind++ {
		if draw -= roomyShares[o.Kind]; draw < 0 {
			o.ChainID = roomyChains[random.IntN(len(roomyChains))]
			if o.Kind >= chained && !modern {
				o.Kind = plain
			}
			return o
		}
		if draw -= fullShares[o.Kind]; draw < 0 {
			o.ChainID = fullChain
			return o
		}
	}
}

func (o *Order) key() string {
	if o.Kind == flood || o.Kind == lapsing {
		return fmt.Sprint("{whale}soak-", o.N)
	}
	return fmt.Sprintf("{soak-%d}soak-%d", o.N/2%traders, o.N)
}

// parseKey returns the number of one of the run's orders, and which of its successors the key names.
func parseKey(key string) (n, try int, ok bool) {
	_, rest, ok := strings.Cut(key, "}soak-")
	number, successor, _ := strings.Cut(rest, "/")
	n, _ = strconv.Atoi(number)
	try, _ = strconv.Atoi(successor) // A first key has none.
	return n, try, ok
}

func (o *Order) isStop() bool { return o.Kind == stop || o.Kind == dropped }

func (o *Order) isGated() bool {
	return o.Kind == gated || o.Kind == enforced || o.isStop() || o.Kind == chained && !o.follows()
}

// isRefused reports whether the exchange itself reverts its call at some prices.
func (o *Order) isRefused(fired, gateLow bool) bool {
	return o.Kind == enforced && gateLow || o.Kind == blocked && !fired
}

// follows reports whether it is after the other of its pair. In every second pair, that one is submitted later.
func (o *Order) follows() bool { return o.Kind == chained && o.N%2 == o.N/2%2 }

func (o *Order) to() common.Address {
	if o.Kind == pulled {
		return perps.PullAddress
	}
	return perps.Address
}

// window returns not_before and expires_at.
func (o *Order) window() (s Span) {
	born := time.Unix(0, o.Born).Truncate(time.Millisecond)
	switch o.Kind {
	case timed:
		s = Span{born.Add(3 * time.Second).UnixNano(), born.Add(6 * time.Second).UnixNano()}
	case lapsing:
		s.To = born.Add(40 * time.Second).UnixNano()
	}
	return s
}

func (o *Order) call() []byte {
	market, size, limit := uint64(traded), int64(1), firstLimit+uint64(o.N)
	switch o.Kind {
	case unsound:
		size = 0
	case enforced: // These need their limits, so their sizes name them.
		market, size, limit = gate, -firstLimit-int64(o.N), middle+1
	case blocked:
		market, size, limit = wave, firstLimit+int64(o.N), middle-1
	}
	data := perps.Execute(perps.KeyHash(o.key()), common.BytesToAddress(fmt.Append(nil, o.N/2%traders)), market, size, limit)
	if o.ChainID == fullChain {
		return perps.Heavy(data, heavyGas)
	}
	return data
}

func priceIs(market uint64, op client.Op, value int64) client.Condition {
	return client.Condition{To: perps.Address, Data: perps.Price(market), Op: op, Value: client.Int(value)}
}

func (o *Order) request() client.Request {
	r := client.Request{Key: o.key(), ChainID: o.ChainID, To: o.to(), Data: o.call(), GasLimit: perps.OrderGas}
	r.Preconditions = []client.Condition{priceIs(traded, client.Gt, 0)}
	switch {
	case o.Kind == blocked:
		r.Trigger, r.RetryReverts = new(priceIs(traded, client.Gt, 0)), client.NoRetries
	case o.Kind == pulled:
		r.Append = &client.Feed{Source: sourceName, ID: "traded"}
	case o.follows():
		r.After = (&Order{N: o.N ^ 1}).key()
	case o.Kind == untrue:
		r.Preconditions[0].Op = client.Eq
	case o.Kind == paired:
		r.OCO = fmt.Sprint("pair-", o.N/2)
	case o.Kind == urgent && o.Modern:
		r.Priority = client.Urgent
	case o.isGated():
		r.Preconditions[0] = priceIs(gate, client.Gt, middle)
		r.Preconditions[0].Enforced = o.Kind == enforced
	}
	if o.isStop() {
		if r.Trigger = new(priceIs(wave, client.Lt, middle)); o.Modern {
			r.Rearm = 2
		}
	}
	if o.ChainID == fullChain {
		r.GasLimit = heavyGas + heavyGas/20
	}
	if o.N/2%limitedEvery != 0 && !o.Limited || o.Kind == estimated || o.Kind == unsound || o.Kind == pulled {
		r.GasLimit = 0
	}
	if window := o.window(); window.To != 0 {
		if r.ExpiresAt = time.Unix(0, window.To); window.From != 0 {
			r.NotBefore = time.Unix(0, window.From)
		}
	}
	return r
}

// endOf takes an event that ends an order or one of its tries. Before version 6 each try was a successor.
func endOf(successors int, e *client.Event) End {
	end := End{Try: successors + int(e.Tries), Reason: e.Reason, Rearmed: e.Successor != "", Seen: now(), OutOfTurn: e.OutOfTurn}
	if !e.State.Ended() {
		end.Try, end.Rearmed, end.Carried = end.Try-1, true, e.OpenTries > 0
	}
	return end
}

// rearms returns how many further tries the order's no-ops may cost.
func (o *Order) rearms() int { return cmp.Or(int(o.request().Rearm), 3) }

func (o *Order) noteEnd(end End) {
	if i := slices.IndexFunc(o.Ends, func(e End) bool { e.Seen, e.Carried = end.Seen, end.Carried; return e == end }); i < 0 {
		o.Ends = append(o.Ends, end)
	} else if end.Carried {
		o.Ends[i].Carried = true
	}
}

// owesWebhook reports whether the receiver lacks an order's end. Only a restore may lose events, and only if it says so.
func (r *Record) owesWebhook(o *Order) bool {
	end := lastEnd(o.Ends)
	return o.Modern && !o.Hooked && !o.Missing && end != nil && (len(r.HooksLost) == 0 || end.Seen > r.Lost.To)
}

// lastEnd returns the end that has no successor, or nil.
func lastEnd(ends []End) *End {
	if i := slices.IndexFunc(ends, func(e End) bool { return !e.Rearmed }); i >= 0 {
		return &ends[i]
	}
	return nil
}
