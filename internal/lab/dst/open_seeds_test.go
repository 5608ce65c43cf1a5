package dst

import "testing"

// The journal lists each of these seeds. A change to the code may make one draw another run.

func TestSeed22000281OfEndpointsLeavesNoLaneHalted(t *testing.T) {
	defer func(was bool) { *ofEndpoints = was }(*ofEndpoints)
	*ofEndpoints = true
	playSeed(t, 22000281)
}

func TestSeed50003869OfFullChainsGivesNoWaitingCallItsNoopEarly(t *testing.T) {
	playFullSeed(t, 50003869)
}

func TestSeed50004199OfFullChainsGivesNoWaitingCallItsNoopEarly(t *testing.T) {
	playFullSeed(t, 50004199)
}

func TestSeed50005953OfFullChainsGivesNoWaitingCallItsNoopEarly(t *testing.T) {
	playFullSeed(t, 50005953)
}

func TestSeed60001705OfFullChainsGivesNoCallItsNoopEarly(t *testing.T) {
	playFullSeed(t, 60001705)
}

func TestSeed60001873OfFullChainsLeavesNoLongGap(t *testing.T) {
	playFullSeed(t, 60001873)
}

func playFullSeed(t *testing.T, seed uint64) {
	t.Helper()
	defer func(full, slow float64) { *fullShare, *slowShare = full, slow }(*fullShare, *slowShare)
	*fullShare, *slowShare = 1, 0.4
	playSeed(t, seed)
}

func playSeed(t *testing.T, seed uint64) {
	t.Helper()
	w := tracedWorld(seed)
	knownToBeLate(w)
	if failure := w.play(w.storm); failure != "" {
		t.Errorf("seed %d fails %.200s", seed, failure)
	}
}
