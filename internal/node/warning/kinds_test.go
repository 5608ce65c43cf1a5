package warning

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestEveryKindIsExplainedHereAndInTheRunbook(t *testing.T) {
	runbook, kinds := string(must.Get(os.ReadFile("../../../docs/warnings.gen.md"))), 0
	for _, source := range must.Get(filepath.Glob("../../wire/*.go")) {
		for _, match := range regexp.MustCompile(`WarningKind = "(\w+)"`).FindAllStringSubmatch(string(must.Get(os.ReadFile(source))), -1) {
			kinds++
			if m := Meanings[wire.WarningKind(match[1])]; m.Why == "" || m.Advice == "" || !strings.Contains(runbook, "| `"+match[1]+"` |") {
				t.Errorf("%s needs an entry in Meanings, and a row in docs/warnings.gen.md", match[1])
			}
		}
	}
	if kinds != len(Meanings) {
		t.Errorf("package wire declares %d kinds, and %d are explained", kinds, len(Meanings))
	}
}
