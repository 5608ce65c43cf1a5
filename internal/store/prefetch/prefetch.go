// Package prefetch brings orders into the processor's cache.
//
// Between two steps of an order so many others pass that it leaves the cache. Following its pointers then costs a dozen
// waits in a row, and those waits are most of what limits a shard's rate. A run of orders that is read a level at a time
// waits for each level once. See journal/order-cost.md.
//
// Nothing here has any effect but on speed. Each function returns a sum of what it read, and is not inlined, so that the reads stay.
package prefetch

import (
	"unsafe"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Run is how many orders to fetch at once. More would push the first out again before they are used.
const Run = 64

const lineBytes = 64

// Lines reads a byte in each cache line of a value, which may be nil. A list of fields would fall behind as the type grows.
func Lines[T any](value *T) (sum int) {
	if value == nil {
		return 0
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)) //nolint:gosec // It reads only the value's own bytes.
	for i := 0; i < len(bytes); i += lineBytes {
		sum += int(bytes[i])
	}
	return sum + int(bytes[len(bytes)-1])
}

// Orders reads a word in each cache line that a change of these orders reads.
//
//go:noinline
func Orders(orders []*order.Order) (sum int) {
	for _, o := range orders {
		sum += Lines(o)
	}
	for _, o := range orders {
		if sum += Lines(o.Spec) + Lines(o.Inclusion) + Lines(o.Story); o.HasSlot() {
			sum += Lines(&o.Attempts[0])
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
		sum += Lines(spec)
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
