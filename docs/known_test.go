package docs_test

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var (
	openBugTest = regexp.MustCompile(`(?m)^(?:func TestOpenBug0?|openBug\()([1-9]\d*)`)
	knownIssue  = regexp.MustCompile(`(?m)^\| \[(\d+)\]\(\.\./journal/bug-`)
)

func TestTheKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail(t *testing.T) {
	root, tested, listed := os.DirFS(".."), map[string]bool{}, map[string]bool{}
	note := func(bugs map[string]bool, pattern *regexp.Regexp, file string) {
		for _, match := range pattern.FindAllSubmatch(must.Get(fs.ReadFile(root, file)), -1) {
			bugs[string(match[1])] = true
		}
	}
	for _, dir := range []string{"client", "clients/typescript/test", "cmd", "internal", "test"} {
		must.Do(t, fs.WalkDir(root, dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".test.ts") {
				note(tested, openBugTest, path)
			}
			return err
		}))
	}
	if note(listed, knownIssue, "docs/known-issues.md"); !maps.Equal(tested, listed) {
		t.Errorf("the open bugs with a test are %v, and the known issues are %v", slices.Sorted(maps.Keys(tested)), slices.Sorted(maps.Keys(listed)))
	}
}
