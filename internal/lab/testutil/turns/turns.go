// Package turns keeps the heaviest packages' tests apart on a small machine. `go test` runs packages side by side,
// and the simulations would starve the chaos scenarios' clusters, which run in real time.
package turns

import (
	"log"
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"
)

// fewCores is the most on which they take turns.
const fewCores = 4

// Take waits for this process's turn, and returns the function that ends it.
func Take() (end func()) {
	if runtime.NumCPU() > fewCores {
		return func() {}
	}
	lock := flock.New(filepath.Join(os.TempDir(), "kestrel-test-turns.lock"), flock.SetPermissions(0o644))
	if err := lock.Lock(); err != nil {
		log.Fatal(err)
	}
	return func() { _ = lock.Unlock() } // It ends with the process anyway.
}
