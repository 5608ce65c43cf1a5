// Package knownbug marks the test of a bug that is still open as expected to fail.
package knownbug

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	// plainly is the environment variable that, set to "fail", makes these tests fail like any other.
	plainly = "KNOWN_BUGS"
	// patience ends a test that hangs.
	patience = "10m"
	// testsFailed is the exit status of a test binary that has run to its end. A panic and a timeout give another.
	testsFailed = 1
)

// Expect begins a top-level test, named TestOpenBugNN…, that asserts the right outcome of an open bug. The test runs in a process
// of its own, and is reported as skipped if it fails in the bug's way: failure, a regular expression, must match every message
// that it logs. Any other message, a panic, a data race, a hang and a pass are errors. So the test must not depend on real time,
// the order of goroutines or unseeded chance. What is no failure goes to t.Output. See Rare for a test that has to search.
func Expect(t *testing.T, bug int, failure string) {
	t.Helper()
	if runsPlainly(t, bug) {
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", "-test.timeout="+patience)
	child.Env = append(os.Environ(), plainly+"=fail")
	output, err := child.CombinedOutput()
	exit, failed := errors.AsType[*exec.ExitError](err)
	switch {
	case failed && exit.ExitCode() == testsFailed && saysOnly(string(output), regexp.MustCompile(failure)):
		t.Skipf("bug %d is open, and its test failed as expected:\n%s", bug, output)
	case err != nil:
		t.Fatalf("the test of bug %d should fail only with %q, but ended with %v:\n%s", bug, failure, err, output)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("bug %d is open, and its test cannot run here:\n%s", bug, output)
	}
	t.Fatalf("the test of bug %d passes. If the bug is fixed, make this a plain test, and update docs/known-issues.md. If not, make it show the bug again.", bug)
}

// messageStart is what the testing package puts before each message. Its report of a data race has one too.
var messageStart = regexp.MustCompile(`(?m)^ {4}\S+\.go:\d+: `)

func saysOnly(output string, failure *regexp.Regexp) bool {
	messages := messageStart.Split(output, -1)[1:]
	return len(messages) > 0 && !slices.ContainsFunc(messages, func(message string) bool { return !failure.MatchString(message) })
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
