package dispatch

import (
	"testing"
	"time"
)

func TestASiftWhoseAnswerIsLostSoonLeavesTheGasWindow(t *testing.T) {
	s := sifting{out: []askedSift{{at: 0, gas: 1}, {at: time.Second, gas: 2}}}
	if gas := s.gasOut(time.Second, time.Second/2); gas != 2 {
		t.Errorf("%.0f gas is out", gas)
	}
}
