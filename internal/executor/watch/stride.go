package watch

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/halving"
)

// strideHolds is how long a new limit holds, and how long it then takes to double.
const strideHolds = 5 * time.Second

// stride sizes a series of questions, such as ranges of blocks. One that is refused is asked in halves, and if both pass, that size holds for a while.
type stride struct {
	limit halving.Limit
	// failed, unless zero, is the size that was refused at failedAt. So much has passed since.
	failed, passed int
	failedAt       time.Duration
}

func newStride() stride { return stride{limit: halving.New(strideHolds)} }

func (s *stride) size(most int, now time.Duration) int {
	if s.failed != 0 {
		most = min(most, halving.Half(s.failed))
	}
	return min(most, s.limit.Most(now))
}

// refused reports whether there is a smaller size to try. If not, size was not the cause.
func (s *stride) refused(size int, now time.Duration) (smaller bool) {
	if s.failed, s.passed, s.failedAt = size, 0, now; size == 1 {
		s.failed = 0
	}
	return size > 1
}

func (s *stride) took(size int, now time.Duration) {
	s.limit.Passed(size, now)
	if s.passed += size; s.failed != 0 && s.passed >= s.failed {
		s.limit.Halve(s.failed, s.failedAt, now)
		s.failed = 0
	}
}
