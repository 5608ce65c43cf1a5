package contracts_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestALoneMembersOverheadCoversTheOpener(t *testing.T) {
	r := onGeth(false)(t)
	c := carrierOf(r.member(r.call("idle")))
	reports, receipt := r.carry(c, ample)
	m, data := &c.Members[0], must.Get(c.Encode())
	const mostForCall = 3_000
	forBytes := 4 * uint64(len(data)-contracts.OpenerBytes) // It is allowed 16 each.
	if covered := m.Overhead(c.Reserve, 0, false) + forBytes + mostForCall; reports[0].Outcome != ran || receipt.GasUsed > covered {
		t.Errorf("it used %d gas, of which %d are covered", receipt.GasUsed, covered)
	}
}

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
