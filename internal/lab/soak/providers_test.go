package soak

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

func TestAFaultComesOnTopOfAProvidersDelayAndQuota(t *testing.T) {
	fault := simchain.EndpointFaults{Delay: simchain.Duration(time.Second), Lag: 3, Send: simchain.SendFaults{Drop: 1}}
	if got := (Options{}).provider(1, fault); got != fault {
		t.Errorf("without a quota, got %+v", got)
	}
	want := simchain.OrdinaryProviders()[1]
	want.WeightedLimit = 7000
	if got := (Options{Quota: 7000}).provider(1, simchain.EndpointFaults{}); got != want {
		t.Errorf("without a fault, got %+v", got)
	}
	want.Delay, want.Lag, want.Send = want.Delay+fault.Delay, fault.Lag, fault.Send
	if got := (Options{Quota: 7000}).provider(1, fault); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
