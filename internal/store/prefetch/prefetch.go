// Package prefetch brings orders into the processor's cache.
//
// Between two steps of an order so many others pass that it leaves the cache. Following its pointers then costs a dozen
// waits in a row, and those waits are most of what limits a shard's rate. A run of orders that is read a level at a time
// waits for each level once. See journal/order-cost.md.
//
// Nothing here has any effect but on speed. Each function returns a sum of what it read, and is not inlined, so that the reads stay.
package prefetch

import "github.com/kestrel-perps/kestrel/internal/order"

// Run is how many orders to fetch at once. More would push the first out again before they are used.
const Run = 64

// Orders reads a word in each cache line that a change of these orders reads.
//
//go:noinline
func Orders(orders []*order.Order) (sum int) {
	for _, o := range orders {
		sum += int(o.ID) + int(o.MinBlock) + len(o.Attempts) + len(o.Successor) + len(o.Appended) + len(o.CancelledBy)
	}
	for _, o := range orders {
		sum += fields(o.Spec)
		if o.HasSlot() {
			sum += int(o.Attempts[0].Kind) + int(o.Attempts[0].Hash[31]) + int(o.Attempts[0].Checked.Number)
		}
		if in := o.Inclusion; in != nil {
			sum += int(in.Block.Number) + int(in.GasUsed) + len(in.RevertData)
		}
	}
	for _, o := range orders {
		sum += key(o.Spec)
		if o.State <= order.Included {
			sum += call(o.Spec)
		}
	}
	return sum
}

// Specs does the same for specs that are about to be judged and saved.
//
//go:noinline
func Specs(specs []*order.Spec) (sum int) {
	for _, spec := range specs {
		sum += fields(spec)
	}
	for _, spec := range specs {
		sum += key(spec) + call(spec)
	}
	return sum
}

// Keep takes the sum of a caller's own reads.
//
//go:noinline
func Keep(int) {}

func fields(spec *order.Spec) int {
	return len(spec.Key) + len(spec.Call.Data) + len(spec.Preconditions) + int(spec.Revision) + len(spec.After)
}

func key(spec *order.Spec) int {
	if spec.Key == "" {
		return 0
	}
	return int(spec.Key[0]) + int(spec.Key[len(spec.Key)-1])
}

func call(spec *order.Spec) (sum int) {
	if len(spec.Call.Data) > 0 {
		sum = int(spec.Call.Data[0])
	}
	for i := range spec.Preconditions {
		sum += len(spec.Preconditions[i].Probe.Data) + int(spec.Preconditions[i].Op)
	}
	return sum
}
