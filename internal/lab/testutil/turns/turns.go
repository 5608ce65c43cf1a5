// Package turns keeps the heaviest packages' tests apart on a small machine. `go test` runs packages side by side,
// and the simulations would starve the chaos scenarios' clusters, which run in real time.
package turns

import (
	"errors"
	"log"
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"
)

// fewCores is the most on which they take turns.
const fewCores = 4

// heldByParent lets a test that runs in a child process share its parent's turn.
const heldByParent = "KESTREL_TEST_TURN"

// Take waits for this process's turn, and returns the function that ends it.
func Take() (end func()) {
	if runtime.NumCPU() > fewCores || os.Getenv(heldByParent) != "" {
		return func() {}
	}
	lock := flock.New(filepath.Join(os.TempDir(), "kestrel-test-turns.lock"), flock.SetPermissions(0o644))
	if err := errors.Join(lock.Lock(), os.Setenv(heldByParent, "1")); err != nil {
		log.Fatal(err)
	}
	return func() { _ = lock.Unlock() } // It ends with the process anyway.
}
