package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/gofrs/flock"
)

// A store that was killed a moment ago may still be dying.
const claimPatience, claimPause = 2 * time.Second, 20 * time.Millisecond

// claimDataDir keeps other processes out of a data directory. It must come before anything there is changed. release is never nil.
func claimDataDir(ctx context.Context, dir string) (release func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return func() {}, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimPatience)
	defer cancel()
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if _, err = lock.TryLockContext(ctx, claimPause); errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%s is in use by a store or a restore: stop that first", dir)
	}
	return func() { _ = lock.Close() }, err // The lock ends with the process anyway.
}
