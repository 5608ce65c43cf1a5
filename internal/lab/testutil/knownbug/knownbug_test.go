package knownbug_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

const outcome = "SAMPLE_OUTCOME"

// TestOpenBug00Sample is the subject of the test below.
func TestOpenBug00Sample(t *testing.T) {
	if os.Getenv(outcome) == "" {
		t.Skip("it runs only as a sample")
	}
	if os.Getenv(outcome) == "rare" {
		knownbug.Rare(t, 0)
		t.Fatal("the wrong outcome")
	}
	knownbug.Expect(t, 0, "the wrong outcome")
	switch os.Getenv(outcome) {
	case "fail":
		t.Error("the wrong outcome")
	case "skip":
		t.Skip("it lacks a tool")
	case "other":
		t.Error("another fault")
	case "both":
		t.Error("the wrong outcome")
		t.Run("part", func(t *testing.T) { t.Error("another fault") })
	case "mute":
		t.Fail()
	case "panic":
		t.Error("the wrong outcome")
		panic("the wrong outcome")
	}
}

func TestAnOpenBugsTestMayFailOnlyInItsOwnWay(t *testing.T) {
	for _, c := range []struct {
		outcome, asked, says string
		fails                bool
	}{
		{"fail", "", "the wrong outcome", false},
		{"panic", "", "should fail only with", true},
		{"other", "", "should fail only with", true},
		{"both", "", "should fail only with", true},
		{"mute", "", "should fail only with", true},
		{"rare", "", "searches for it", false},
		{"rare", "fail", "the wrong outcome", true},
		{"skip", "", "cannot run here", false},
		{"pass", "", "the test of bug 0 passes", true},
		{"pass", "fail", "PASS", false},
		{"fail", "fail", "the wrong outcome", true},
	} {
		sample := exec.Command(os.Args[0], "-test.v", "-test.run=TestOpenBug00Sample")
		sample.Env = append(os.Environ(), outcome+"="+c.outcome, "KNOWN_BUGS="+c.asked)
		if output, err := sample.CombinedOutput(); (err != nil) != c.fails || !strings.Contains(string(output), c.says) {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
