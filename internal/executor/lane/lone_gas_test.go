package lane

import "testing"

// Only one of the endpoints has eth_simulateV1, and it says that less gas does the same.
func TestOneEndpointsRunsAloneLowerNoGasLimit(t *testing.T) {
	r := newSizingRig()
	r.simulation.Alone = true
	for range 3 {
		if gas, _ := r.limit(); gas != 0 && gas < r.cfg.Policy.MaxGas {
			t.Fatalf("it is signed with %d gas, and would get %d without that endpoint", gas, r.cfg.Policy.MaxGas)
		}
	}
}
