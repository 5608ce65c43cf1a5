// Package quota divides what an RPC endpoint takes in a second among a cluster's executors, and among kinds of work.
// It does no I/O, reads no clock and takes no lock.
//
// Each executor keeps an Account of each endpoint, and reports it with its heartbeats. A leader keeps a Pool, which
// learns the limit from all their refusals, and answers with each one's share and the checks' common credit. An executor that gets no answer keeps
// a pool of its own. Nothing here is stored, and no promise rests on it.
package quota

import (
	"context"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Kind is what calls are made for.
type Kind uint8

// The kinds, in the order in which they are served.
const (
	// Follow reads blocks, accounts and the triggers that are read at every block.
	Follow Kind = iota
	// Send sends transactions, and checks those that need a repair.
	Send
	// Urgent checks batches of urgent orders, and Check other batches.
	Urgent
	Check
	// Heads polls and tests endpoints.
	Heads
	// Sweep is whatever can wait: distant triggers, confirmations of unsigned orders' failures, and clients' lookups.
	Sweep
	Kinds = Kind(wire.WorkKinds)
)

func (k Kind) String() string {
	return [Kinds]string{"following", "sends", "urgent_checks", "checks", "polls", "sweeps"}[k]
}

// floors are the parts of the limit that each kind gets, if it wants them, whatever the others want.
var floors = [Kinds]float64{Follow: 0.25, Send: 0.15, Urgent: 0.1, Check: 0.15, Heads: 0.1, Sweep: 0.05}

type kindKey struct{}

// With returns a context whose calls are of a kind.
func With(ctx context.Context, kind Kind) context.Context {
	return context.WithValue(ctx, kindKey{}, kind)
}

// KindOf returns the kind of a context's calls. It is Sweep unless With has said otherwise.
func KindOf(ctx context.Context) Kind {
	if kind, said := ctx.Value(kindKey{}).(Kind); said {
		return kind
	}
	return Sweep
}

// Plan is what an operator has said of an endpoint's quota. The zero Plan says nothing.
type Plan struct {
	// PerSecond is the limit, in units.
	PerSecond float64
	// Weights are each method's units, by its name in lower case. Those that it leaves out count as OtherMethods, or else as one.
	Weights map[string]float64
}

// OtherMethods is the key of Weights that stands for the methods that it does not name.
const OtherMethods = "other"

// usualWeights stand in where no plan is given. They are Alchemy's.
var usualWeights = map[string]float64{
	"eth_call": 26, "eth_simulateV1": 40, "eth_sendRawTransaction": 50, "eth_getBlockReceipts": 500, OtherMethods: 20,
}

// Weight returns the units that one call takes.
func (p *Plan) Weight(method string) float64 {
	weights := usualWeights
	if p.PerSecond != 0 {
		weights, method = p.Weights, strings.ToLower(method)
	}
	if weight, named := weights[method]; named {
		return weight
	}
	if weight, named := weights[OtherMethods]; named {
		return weight
	}
	return 1
}

func (p *Plan) callWeight() float64 { return p.Weight("eth_call") }
