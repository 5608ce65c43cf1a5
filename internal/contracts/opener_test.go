package contracts_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTheOpenerIsNoMember(t *testing.T) {
	onEachNode(t, func(r *rig) {
		c := carrierOf(r.member(r.call("trade", 1, 1)))
		c.Opened = true
		if simulated := must.Get(r.simulate(c, ample)); len(simulated) != 1 {
			r.Errorf("the simulation has the reports %+v", simulated)
		}
		if logs := r.expect(c, ran)[0].Logs; len(logs) != 1 || r.cell(1) != 1 {
			r.Errorf("the member has the logs %+v", logs)
		}
	})
}
