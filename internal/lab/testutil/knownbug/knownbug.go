// Package knownbug marks the test of a bug that is still open as expected to fail.
package knownbug

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

const (
	// plainly is the environment variable that, set to "fail", makes these tests fail like any other.
	plainly = "KNOWN_BUGS"
	// patience ends a test whose bug is a hang.
	patience = "3m"
)

// Expect begins a top-level test, named TestOpenBugNN…, that asserts the right outcome of an open bug.
// The test runs in a process of its own, so that no failure, panic or hang of it fails this one. It is
// then reported as skipped, with what happened. A pass is an error, so the test must not depend on real time, the order
// of goroutines or unseeded chance, and must fail within seconds. See Rare for one that has to search.
func Expect(t *testing.T, bug int) {
	t.Helper()
	if runsPlainly(t, bug) {
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", "-test.timeout="+patience)
	child.Env = append(os.Environ(), plainly+"=fail")
	output, err := child.CombinedOutput()
	_, failed := errors.AsType[*exec.ExitError](err)
	switch {
	case failed:
		t.Skipf("bug %d is open, and its test failed as expected:\n%s", bug, output)
	case err != nil:
		t.Fatal(err)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("bug %d is open, and its test cannot run here:\n%s", bug, output)
	}
	t.Fatalf("the test of bug %d passes. If the bug is fixed, make this a plain test, and update docs/known-issues.md. If not, make it show the bug again.", bug)
}

// Rare is Expect for a test that searches many seeds. Any change of the code draws other runs, so a pass would not show a fix.
// It runs only with KNOWN_BUGS=fail.
func Rare(t *testing.T, bug int) {
	t.Helper()
	if !runsPlainly(t, bug) {
		t.Skipf("bug %d is open, and rare: %s=fail searches for it", bug, plainly)
	}
}

func runsPlainly(t *testing.T, bug int) bool {
	t.Helper()
	if prefix := fmt.Sprintf("TestOpenBug%02d", bug); !strings.HasPrefix(t.Name(), prefix) || strings.Contains(t.Name(), "/") {
		t.Fatalf("the test of an open bug is a top-level one whose name begins with %s", prefix)
	}
	return os.Getenv(plainly) == "fail"
}
