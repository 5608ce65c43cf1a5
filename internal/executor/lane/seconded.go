package lane

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Beside a slow endpoint, no check is both agreed and recent enough to sign on. So a bump takes two: a patient one, which would be
// enough to send the call again, and then at once a prompt one.

// seconded is a patient recheck that a call has passed, on a block. It ended at a time, which is zero if there was none.
type seconded struct {
	at time.Duration
	on order.BlockRef
}

// bearsOut reports whether such a recheck stands in for the second opinion that the one just after it lacks.
func (l *Lane) bearsOut(earlier seconded, j *job, result *check.Result) bool {
	isRecent := earlier.at != 0 && j.began-earlier.at <= l.cfg.MaxCheckAge
	return isRecent && result.Passed && result.Alone && !l.repair.patient && l.lineage.relate(j.head.BlockRef, earlier.on) == sameBranch
}
