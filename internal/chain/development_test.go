package chain

import (
	"slices"
	"testing"
)

func TestOnlyAnvilAndTheSimulatorAreForDevelopment(t *testing.T) {
	for id := range presets {
		if IsForDevelopment(id) != slices.Contains([]uint64{31337, 9001, 9002, 9003}, id) {
			t.Errorf("that chain %d is for development is %t", id, IsForDevelopment(id))
		}
	}
	if IsForDevelopment(123456) {
		t.Error("an unknown chain is for development")
	}
}
