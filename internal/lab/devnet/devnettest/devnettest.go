// Package devnettest starts local clusters for tests.
package devnettest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

// shownLines is how much of each node's log a failed test shows.
const shownLines = 15

// Start starts a cluster that ends with the test. Dir and Binary are filled in if they are empty.
// Unless OnExit is set, a node that ends unasked fails the test.
func Start(t testing.TB, options devnet.Options) *devnet.Cluster {
	t.Helper()
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	if options.OnExit == nil {
		options.OnExit = func(_ string, err error) { t.Error(err) }
	}
	cluster, err := devnet.Start(t.Context(), options)
	if err != nil {
		ShowLogs(t, options.Dir)
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			ShowLogs(t, options.Dir)
		}
	})
	return cluster
}

// ShowLogs logs the end of each node's output, for the cluster in dir.
func ShowLogs(t testing.TB, dir string) {
	logs := os.DirFS(filepath.Join(dir, "logs"))
	names, _ := fs.Glob(logs, "*.log") // The pattern is well formed.
	for _, name := range names {
		text, _ := fs.ReadFile(logs, name) // The test has failed already.
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		t.Logf("%s:\n%s", name, strings.Join(lines[max(0, len(lines)-shownLines):], "\n"))
	}
}

// Binary returns the kestrel executable, with failpoints. It is built once into the module's bin
// directory, and each test gets a link of its own, which a later build does not disturb.
func Binary(t testing.TB) string {
	t.Helper()
	built, err := build()
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp(filepath.Dir(built), "test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) }) // What is left is ignored by git.
	own := filepath.Join(dir, "kestrel")
	if err := locked(built, func() error { return os.Link(built, own) }); err != nil {
		t.Fatal(err)
	}
	return own
}

var build = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	// Listing the sources tells `go test` that a cached result depends on them.
	for _, sources := range []string{"client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, sources), func(string, fs.DirEntry, error) error { return nil }); err != nil {
			return "", err
		}
	}
	built := filepath.Join(root, "bin", "kestrel-faults")
	if strings.Contains(os.Getenv("GOFLAGS"), "-race") { // Plain tests may run at the same time.
		built += "-race"
	}
	if err := os.MkdirAll(filepath.Dir(built), 0o755); err != nil {
		return "", err
	}
	return built, locked(built, func() error {
		command := exec.Command("go", "build", "-tags", "faults", "-buildvcs=false", "-o", built, "./cmd/kestrel")
		command.Dir = root
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("go build: %w\n%s", err, output)
		}
		return nil
	})
})

// locked keeps the test processes of different packages from meeting at the executable.
func locked(built string, do func() error) error {
	lock := flock.New(built + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { _ = lock.Unlock() }() // The lock ends with the process anyway.
	return do()
}
