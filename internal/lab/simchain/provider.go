package simchain

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
)

// This file has the ways in which honest providers and clients differ from a go-ethereum node of one's own.

// Provider is a hosted endpoint: 100 ms away, with a limit of this many units a second.
func Provider(units float64) EndpointFaults {
	return EndpointFaults{Delay: Duration(100 * time.Millisecond), WeightedLimit: units}
}

// OrdinaryProviders are three that an exchange might rent. Each gives 10,000 units and 500M gas of calls a second,
// and takes 600 ms over one request in 200.
func OrdinaryProviders() (providers []EndpointFaults) {
	for _, away := range []time.Duration{30 * time.Millisecond, 70 * time.Millisecond, 150 * time.Millisecond} {
		providers = append(providers, EndpointFaults{
			Delay: Duration(away), Tail: Duration(600*time.Millisecond - away), TailChance: 1.0 / 200,
			WeightedLimit: 10_000, SendUnits: 50, GasPerSecond: 500e6,
		})
	}
	return providers
}

// retire puts a machine back, and counts the gas that it ran.
func (x *exchange) retire(machine *evm.Machine) {
	x.gas += machine.Spent
	x.machines.Put(machine)
}

// slowness is how much longer the reply takes, now that the request has run. Its gas takes time, and waits for
// that of earlier requests once they are over one call's cap ahead of the endpoint's pace.
func (x *exchange) slowness() (wait time.Duration) {
	if f := x.fault; f.GasPerSecond > 0 && x.gas > 0 {
		timeFor := func(gas uint64) time.Duration {
			return time.Duration(float64(gas) / f.GasPerSecond * float64(time.Second))
		}
		arrived := time.Unix(0, x.arrived)
		x.local.Lock()
		if f.busyUntil.Before(arrived) {
			f.busyUntil = arrived
		}
		f.busyUntil = f.busyUntil.Add(timeFor(x.gas))
		wait = max(time.Until(arrived.Add(timeFor(x.gas))), time.Until(f.busyUntil)-timeFor(callGasCap), 0)
		x.local.Unlock()
	}
	if x.happens(x.fault.TailChance) {
		wait += time.Duration(x.fault.Tail)
	}
	return wait
}

const heaviest = 500

// Weight is the units that a call counts against WeightedLimit. They follow Alchemy's, whose
// pay-as-you-go plan allows 10,000 a second.
func (f EndpointFaults) Weight(method string) int {
	switch method {
	case "eth_getBlockReceipts":
		return heaviest
	case sendMethod:
		return cmp.Or(f.SendUnits, 250)
	case "eth_simulateV1":
		return 40
	case "eth_call":
		return 26
	}
	return 20
}

// Dialect is a way in which an honest endpoint differs.
type Dialect string

// The dialects.
const (
	DialectWords       Dialect = "words"        // it refuses a batch that is too large, or over the rate limit, in other words and under HTTP 200
	DialectSocketAhead Dialect = "socket-ahead" // subscribers hear of a block at least one block before calls can see it
	DialectNoPending   Dialect = "no-pending"   // the pending nonce is the mined one, and no waiting transaction is found
	DialectFewMethods  Dialect = "few-methods"  // it has none of the optional methods
	DialectNoOverrides Dialect = "no-overrides" // it has none of those either, and refuses state overrides
	DialectNoPrice     Dialect = "no-price"     // receipts have no effectiveGasPrice
	DialectBaseFee     Dialect = "base-fee"     // a call that names no fees sees the true base fee, not zero
	DialectLegacy      Dialect = "legacy"       // it knows nothing of EIP-1559
)

// Dialects lists them all.
var Dialects = []Dialect{
	DialectWords, DialectSocketAhead, DialectNoPending, DialectFewMethods, DialectNoOverrides, DialectNoPrice, DialectBaseFee, DialectLegacy,
}

func (d Dialect) validate() error {
	return require(d == "" || slices.Contains(Dialects, d), fmt.Sprintf("dialect is %q: use one of %v, or leave it out", d, Dialects))
}

func (d Dialect) lacks(method string) bool {
	switch method {
	case "eth_feeHistory", "eth_maxPriorityFeePerGas":
		return d == DialectFewMethods || d == DialectNoOverrides || d == DialectLegacy
	case "eth_simulateV1", "eth_getBlockReceipts", "eth_getHeaderByNumber", "eth_getHeaderByHash", "eth_subscribe":
		return d == DialectFewMethods || d == DialectNoOverrides
	}
	return false
}

var (
	errRateLimited   = &ethjson.Error{Code: ethjson.CodeRateLimited, Message: "over rate limit"}
	errOverUnits     = &ethjson.Error{Code: http.StatusTooManyRequests, Message: "Your app has exceeded its compute units per second capacity."}
	errBatchTooLarge = &ethjson.Error{Code: ethjson.CodeInvalidRequest, Message: "batch too large"}
)

// These are QuickNode's code for its rate limit, and that of Base's public endpoint for its batch limit.
const codeRequestLimit, codeBatchLimit = -32007, -32014

// overLimit refuses a whole request for the rate limit.
func (x *exchange) overLimit(calls []ethjson.Call, batch bool) {
	if x.fault.Dialect != DialectWords {
		x.status, x.out = http.StatusTooManyRequests, ethjson.AppendError(x.out, calls[0].ID, errRateLimited)
		return
	}
	err := &ethjson.Error{Code: codeRequestLimit, Message: fmt.Sprintf("%.0f/second request limit reached", x.fault.RateLimit)}
	refuse := func(out []byte, i int) []byte { return ethjson.AppendError(out, calls[i].ID, err) }
	if batch {
		x.out = ethjson.AppendList(x.out, len(calls), refuse)
	} else {
		x.out = refuse(x.out, 0)
	}
}

// tooLarge refuses a batch for its size.
func (x *exchange) tooLarge(calls []ethjson.Call, limit int) {
	if x.fault.Dialect == DialectWords {
		x.out = ethjson.AppendError(x.out, nil, &ethjson.Error{Code: codeBatchLimit, Message: fmt.Sprintf("maximum %d calls in 1 batch", limit)})
	} else {
		x.out = append(ethjson.AppendError(append(x.out, '['), calls[0].ID, errBatchTooLarge), ']')
	}
}
