package endpoint

import "testing"

func TestAnEndpointThatRefusesCallsDoesNotLeadACheck(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: 30 * ms}, &node{trip: 60 * ms})
	r.all[0].Budget.Took(Reply{Through: 1, Refused: 1}, r.now)
	r.pass(2 * minRest)
	before := r.nodes[1].canaries
	if r.read(Check, probe); r.nodes[1].canaries == before {
		t.Error("the next quickest did not lead")
	}
}
