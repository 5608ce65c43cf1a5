package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAPrerequisiteThatStaysUnknownIsWarnedOf(t *testing.T) {
	s := startedShard(t)
	stop := restingStop("{a}stop", 1)
	stop.After = "{a}entry"
	expect := func(seconds int, warned bool) {
		t.Helper()
		for range seconds {
			s.pass(t, time.Second)
		}
		if got := s.warned(wire.PrerequisiteUnknown); (len(got) > 0) != warned {
			t.Fatalf("got %q", got)
		}
	}
	s.answer(t, wire.Request{Submit: []wire.Submission{{Spec: stop}}})
	expect(50, false)
	expect(25, true)
	s.answer(t, wire.Request{Submit: []wire.Submission{{Spec: restingStop("{a}entry", 1)}}})
	expect(15, false)
}
