//go:build faults

package trace

import (
	"cmp"
	"encoding/gob"
	"iter"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// mostKept is the number of steps at which a node takes its reader to have gone, and stops.
const mostKept = 1 << 16

var (
	on   atomic.Bool
	mu   sync.Mutex
	kept []Step
	// holdups has each chain's last.
	holdups sync.Map
)

// On reports whether steps are being noted.
func On() bool { return on.Load() }

// Note takes a step that happens now.
func Note(step Step) {
	mu.Lock()
	defer mu.Unlock()
	step.At = time.Now().UnixNano()
	if kept = append(kept, step); len(kept) >= mostKept {
		on.Store(false)
	}
}

// Message notes a message between nodes, if it is a step.
func Message(m *wire.Message, received bool) {
	switch {
	case !On():
	case m.Heartbeat != nil && !received:
		for i, head := range m.Heartbeat.Heads {
			Note(Step{Kind: Head, Lane: order.LaneID{ChainID: m.Heartbeat.Chains[i]}, Number: head})
		}
	case m.Observation != nil && len(m.Observation.Readings) > 0:
		Note(Step{Kind: Readings, Received: received, Lane: order.LaneID{ChainID: m.Observation.ChainID}, Number: m.Observation.At.Number})
	case m.Work != nil && !m.Work.CrossCheck:
		step := Step{Kind: Work, Received: received, Lane: m.Work.Lane, Number: m.Work.Batch, Stamp: int64(m.Work.Stamp.Monotonic)}
		for i := 0; received && i < len(m.Work.Items); i++ {
			step.Orders, step.Keys = append(step.Orders, m.Work.Items[i].Order), append(step.Keys, m.Work.Items[i].Spec.Key)
		}
		Note(step)
	case m.Sign != nil:
		Note(Step{Kind: Sign, Received: received, Lane: m.Sign.Lane, Stamp: int64(m.Sign.Stamp.Monotonic)})
	case m.Journal != nil:
		step := Step{Kind: Journal, Received: received, Lane: m.Journal.Lane, Stamp: int64(m.Journal.Stamp.Monotonic)}
		for i := range m.Journal.Txs {
			step.Orders = appendOrders(step.Orders, &m.Journal.Txs[i].Tx)
		}
		Note(step)
	case m.Ready != nil && len(m.Ready.Findings) == 0:
		step := Step{Kind: Ready, Received: received, Lane: m.Ready.Lane, Number: m.Ready.Batch}
		for i := 0; !received && i < len(m.Ready.Verdicts); i++ {
			failure := &m.Ready.Verdicts[i].Failure
			step.Keys = append(step.Keys, cmp.Or(failure.Detail, string(failure.Reason)))
		}
		Note(step)
	}
}

func appendOrders(ids []order.ID, tx *wire.Unsigned) []order.ID {
	switch {
	case tx.Kind != order.Original:
		return ids
	case tx.Manifest == nil:
		return append(ids, tx.Order)
	}
	for i := range tx.Manifest.Members {
		ids = append(ids, tx.Manifest.Members[i].Order)
	}
	return ids
}

// Holdups notes what each chain's queue waits for, if that has changed.
func Holdups(now iter.Seq2[uint64, string]) {
	for chainID, holdup := range now {
		if last, _ := holdups.Swap(chainID, holdup); last != holdup {
			Note(Step{Kind: Holdup, Lane: order.LaneID{ChainID: chainID}, Keys: []string{holdup}})
		}
	}
}

// Register serves POST at Path.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("POST "+Path, func(w http.ResponseWriter, _ *http.Request) {
		var used syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for another argument.
		mu.Lock()
		reply := Reply{Now: time.Now().UnixNano(), User: used.Utime.Nano(), System: used.Stime.Nano(), Steps: kept}
		kept = nil
		on.Store(true)
		mu.Unlock()
		_ = gob.NewEncoder(w).Encode(reply) // Its reader reports a reply that is cut short.
	})
}
