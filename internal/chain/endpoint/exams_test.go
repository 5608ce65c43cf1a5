package endpoint

import (
	"testing"
	"time"
)

func TestEndpointsThatOnlyDifferAreTestedOnceASecond(t *testing.T) {
	r := disputing(t)
	e, exams := r.all[0], 0
	for range 8 * time.Second / ms {
		last := e.examined
		if r.tick(); e.examined != last {
			exams++
		}
	}
	if exams < 7 || exams > 9 {
		t.Errorf("it was tested %d times in 8 s", exams)
	}
	e.Refute("it failed", r.now)
	if r.pass(probation + examGap + 100*ms); e.wrong() {
		t.Error("it is still wrong after its probation")
	}
}
