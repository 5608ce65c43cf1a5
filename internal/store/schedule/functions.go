package schedule

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxFunctions bounds what is remembered of a chain, since policy may allow any selector.
	maxFunctions = 1024
	// gasSmoothing is how many orders an estimate of their gas spans.
	gasSmoothing = 16
	// guessedGas stands in until an order of the chain has had a gas limit.
	guessedGas = 200_000
	// cautiousGas is counted for an order of which nothing is known, until a first signature shows its size.
	cautiousGas = 2_000_000
)

// functionID names a contract's function.
type functionID struct {
	to       common.Address
	selector [4]byte
}

func functionOf(spec *order.Spec) (id functionID) {
	id.to = spec.Call.To
	copy(id.selector[:], spec.Call.Data)
	return id
}

// functions is what this term's signatures have shown of the functions that a chain's orders call.
type functions struct {
	known map[functionID]*function
	// suspects holds the addresses from which a function has reverted while it passed from others.
	suspects     map[caller]*suspicion
	rightsChecks []rightsCheck
	// mean is the gas that recent orders were expected to use, or zero.
	mean float64
}

type function struct {
	// limit is the last gas limit that was chosen for it. size is what the calls with such limits were expected to use, or zero.
	limit uint64
	size  float64
	// given and chosen are of the calls whose limit the client gave, and of the others.
	given, chosen usedPart
	// carried is what it has used in carriers, or zero, and carriedLimit the last limit that was chosen for it there.
	carried      float64
	carriedLimit uint64
	// signedAt is when each address last passed a check of it.
	signedAt map[common.Address]time.Duration
}

// usedPart is how much of their gas limits mined calls have used. Limits are often far above what is used, and would leave
// blocks half empty. But they do tell a function's large calls from its small ones.
type usedPart struct{ used, limit float64 }

func (p *usedPart) of(limit uint64) float64 {
	if p.limit == 0 {
		return float64(limit)
	}
	return float64(limit) * p.used / p.limit
}

func (f *function) part(spec *order.Spec) *usedPart {
	if spec.GasLimit != 0 {
		return &f.given
	}
	return &f.chosen
}

// revert is an order's simulation that failed from one address.
type revert struct {
	from   common.Address
	block  uint64
	at     time.Duration
	detail string
	// fetched, unless zero, is the hash of the bytes that it had from a source.
	fetched uint64
}

// of returns what is known of an order's function, to add to.
func (f *functions) of(spec *order.Spec) *function {
	id := functionOf(spec)
	known := f.known[id]
	if known == nil {
		if f.known == nil || len(f.known) == maxFunctions {
			f.known, f.suspects = map[functionID]*function{}, map[caller]*suspicion{}
		}
		known = &function{signedAt: map[common.Address]time.Duration{}}
		f.known[id] = known
	}
	return known
}

// signed learns from an order's first signature, and from the reverts that came before it. It returns the gas that the call will likely use.
func (f *functions) signed(o *order.Order, reverts []revert, now time.Duration) (gas float64) {
	id, attempt, known := functionOf(o.Spec), &o.Attempts[0], f.of(o.Spec)
	gas = known.part(o.Spec).of(attempt.Fees.Gas)
	if o.Spec.GasLimit == 0 {
		known.limit = attempt.Fees.Gas
		smooth(&known.size, gas)
	}
	smooth(&f.mean, gas)
	if o.Spec.GasLimit != 0 && o.Spec.SkipSimulate {
		return gas // It shows nothing of rights.
	}
	known.signedAt[o.Signer] = now
	delete(f.suspects, caller{id, o.Signer})
	for _, r := range reverts {
		// Other bytes, or the same on another block, may be all the difference.
		sameBlock := r.block == attempt.Checked.Number
		if known.signedAt[r.from] < r.at && (r.fetched == 0 || sameBlock && r.fetched == chain.HashFetched(o.Appended)) {
			f.suspect(o, r, sameBlock)
		}
	}
	return gas
}

// mined learns the gas of a call from its receipt.
func (f *functions) mined(o *order.Order) {
	if known := f.known[functionOf(o.Spec)]; known != nil {
		part := known.part(o.Spec)
		smooth(&part.used, float64(o.Inclusion.GasUsed))
		smooth(&part.limit, float64(o.Attempts[0].Fees.Gas))
		smooth(&f.mean, float64(o.Inclusion.GasUsed))
	}
}

func smooth(mean *float64, sample float64) {
	*mean = cmp.Or(*mean, sample)
	*mean += (sample - *mean) / gasSmoothing
}

func (f *functions) gasLimit(t *Ticket) uint64 {
	switch known := f.known[functionOf(t.order.Spec)]; {
	case known == nil:
		return 0
	case t.guarded():
		return known.carriedLimit
	default:
		return known.limit
	}
}

// asMember is the gas that an order will likely use in a carrier's simulation. A guess that is too low does little harm, since a
// carrier leaves out the members that it has no gas for.
func (f *functions) asMember(spec *order.Spec) uint64 {
	gas := uint64(guessedGas)
	if known := f.known[functionOf(spec)]; known != nil && known.carried != 0 {
		gas = uint64(known.carried)
	}
	return gas
}

// expected is the gas that an unsigned order will likely use. One without a limit is taken to be like the last of its tag.
func (f *functions) expected(t *Ticket) float64 {
	spec := t.order.Spec
	known := cmp.Or(f.known[functionOf(spec)], &function{})
	switch {
	case spec.GasLimit != 0:
		return known.given.of(spec.GasLimit)
	case t.tag.gas != 0:
		return t.tag.gas
	case known.size != 0 && t.tag.tickets <= fewTickets:
		return known.size
	}
	return max(known.size, cautiousGas)
}

// typical is the gas of an order on this chain.
func (f *functions) typical() float64 { return max(cmp.Or(f.mean, guessedGas), 1) }
