package follow

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// replace takes the whole list of trigger calls, which is all that a cluster at version 5 gives.
func (p *probes) replace(list []order.Probe) {
	whole := wire.BookChanges{Watches: make([]wire.Watch, len(list))}
	for i := range list {
		whole.Watches[i].Probe = list[i]
	}
	p.change(&whole)
	p.unranked = true
}
