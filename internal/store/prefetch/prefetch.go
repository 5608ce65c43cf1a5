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

// Stops is Orders for those that are about to fire. They have rested for long, so not even their addresses are at hand.
//
//go:noinline
func Stops(stops []*order.Order) (sum int) {
	for _, o := range stops {
		sum += int(o.ID) + int(o.MinBlock) + len(o.Attempts) + len(o.Successor) + len(o.Appended) + len(o.CancelledBy) + int(o.LoneFrom) + int(o.Told.Failed) + len(o.Forerunners)
	}
	for _, o := range stops {
		if sum += fields(o.Spec) + len(o.Spec.Postconditions) + int(o.Spec.Call.Value[0]); o.SubmittedBy != "" {
			sum += int(o.SubmittedBy[0])
		}
	}
	for _, o := range stops {
		sum += key(o.Spec) + int(o.Spec.Trigger.Probe.To[0]) + int(o.Spec.Trigger.Value[3])
	}
	for _, o := range stops {
		if data := o.Spec.Trigger.Probe.Data; len(data) > 0 {
			sum += int(data[0]) + int(data[len(data)-1])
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
