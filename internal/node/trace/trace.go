// Package trace lets a benchmark see when each batch of orders passes each node. Without the "faults" build tag, all of
// it compiles to nothing. With it, a node notes nothing until it is first asked.
package trace

import "github.com/kestrel-perps/kestrel/internal/order"

// Path is where a node serves its Reply, in gob.
const Path = "/debug/steps"

// Reply has the steps since the last one. Times are Unix nanoseconds on the node's clock.
type Reply struct {
	Now int64
	// User and System are the nanoseconds of CPU that the process has used.
	User, System int64
	Steps        []Step
}

// Kind says what a step was.
type Kind uint8

// The kinds. Those up to Ready are messages, which their sender and their receiver both note.
const (
	// Head is a heartbeat, and Readings an observation with some. Number is the block's.
	Head Kind = iota + 1
	Readings
	// Work has the Number of a batch and, once received, its Orders and their Keys.
	Work
	// Sign asks for a write, and Journal has the Orders of its new transactions.
	Sign
	Journal
	// Ready ends the batch of its Number. As it is sent, Keys has what each verdict says.
	Ready
	// Fired and Saved have the Keys of the orders that the leader has seen leave their rest, and get a slot.
	Fired
	Saved
	// Holdup has in Keys what the leader's queue waits for from now on.
	Holdup
)

// Step is one event. A Lane may have only its chain.
type Step struct {
	At       int64
	Kind     Kind
	Received bool
	Lane     order.LaneID
	Number   uint64
	// Stamp joins a write to the work that it came from.
	Stamp  int64
	Orders []order.ID
	Keys   []string
}
