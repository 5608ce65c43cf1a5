package endpoint

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
)

func TestEndpointsMustAgreeOnEachMembersOutcomeAndNotOnItsGas(t *testing.T) {
	record := func(outcome contracts.Outcome, gas byte) []byte {
		var mark contracts.Mark
		return append([]byte{byte(outcome), 0, 0, 0, 0, gas, 0, byte(len(mark))}, mark[:]...)
	}
	ran := record(contracts.Succeeded, 1)
	query, own := &chain.Query{Kind: chain.Call, From: [20]byte{1}, Carrier: true}, slices.Concat(ran, ran, ran)
	for name, c := range map[string]struct {
		other []byte
		want  relation
	}{
		"other gas":         {slices.Concat(ran, record(contracts.Succeeded, 2), ran), same},
		"a lower gas cap":   {slices.Concat(ran, record(contracts.NotReached, 0)), same},
		"a false condition": {slices.Concat(ran, record(contracts.ConditionFalse, 1), ran), contradictory},
		"a member left out": {slices.Concat(ran, ran), contradictory},
		"nothing":           {nil, contradictory},
	} {
		if got := compareAnswers(query, &chain.Answer{Status: chain.Answered, Data: own}, &chain.Answer{Status: chain.Answered, Data: c.other}); got != c.want {
			t.Errorf("%s: the relation is %d, want %d", name, got, c.want)
		}
	}
}

func TestEveryVoiceKeepsACarriersRecordsBesideALaggingEndpoint(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms, lag: 1000 * ms})
	a, _ := r.read(Check, chain.Query{Kind: chain.Call, From: [20]byte{1}, Carrier: true})
	if a.Earlier == nil || len(a.Voices) != 3 || slices.ContainsFunc(a.Voices, func(v chain.Voice) bool { return v.Records != string(a.Data) }) {
		t.Errorf("%+v", a)
	}
}

// Bug 824.
func TestARunThatWarmsAgreesWhetherOrNotItSharedACall(t *testing.T) {
	answer := func(outcome contracts.Outcome) *chain.Answer {
		var mark contracts.Mark
		return &chain.Answer{Status: chain.Answered, Data: append([]byte{byte(outcome), 0, 0, 0, 0, 1, 0, byte(len(mark))}, mark[:]...)}
	}
	for name, c := range map[string]struct {
		warms bool
		a, b  contracts.Outcome
		want  relation
	}{
		"shared and apart":  {true, contracts.Succeeded, contracts.NoCode, same},
		"apart and shared":  {true, contracts.NoCode, contracts.Succeeded, same},
		"a false condition": {true, contracts.NoCode, contracts.ConditionFalse, contradictory},
		"a member's run":    {false, contracts.Succeeded, contracts.NoCode, contradictory},
	} {
		query := &chain.Query{Kind: chain.Call, From: [20]byte{1}, Carrier: true, Warms: c.warms}
		if got := compareAnswers(query, answer(c.a), answer(c.b)); got != c.want {
			t.Errorf("%s: the relation is %d, want %d", name, got, c.want)
		}
	}
}
