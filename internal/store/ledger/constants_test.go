package ledger_test

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var recordConstants = flag.Bool("record-constants", false, "write what replicas of this version must agree on, while it is unreleased")

// local are the constants that only bound one node's memory, work or replies, or name its build.
var local = []string{
	"ledger.Format", "ledger.loadChunk", "ledger.entriesPerPage", "ledger.evictionsPerApply", "ledger.MaxIncludedBytes", "ledger.pagesPerShelf", "ledger.entriesPerShelf", "ledger.keptOverhead",
	"ledger.eventPageBytes", "ledger.savedPagesKept", "ledger.expiriesPerCheckpoint", "ledger.sumsKept", "ledger.MaxPage", "ledger.MaxReplyBytes",
	"wire.ReportPeriod", "ledger.readsPerPage", "ledger.keysPerPage", "wire.SiftTimeout", "wire.slowSift", "wire.siftItems",
}

// gone are constants that no entry ever depended on, and that have been removed. They only shaped a reply's suggestions, and the pace of sifts.
var gone = []string{"ledger.blockTimeSlack", "wire.ofConditions"}

// constants returns a package's, each as it is written. One that repeats an expression has its place too.
func constants(pkg, dir string) (lines []string) {
	for _, path := range must.Get(filepath.Glob(dir + "/*.go")) {
		if strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".gen.go") {
			continue
		}
		ast.Inspect(must.Get(parser.ParseFile(token.NewFileSet(), path, nil, 0)), func(node ast.Node) bool {
			if block, ok := node.(*ast.GenDecl); ok && block.Tok == token.CONST {
				lines = append(lines, constantsOf(pkg, block)...)
			}
			return true
		})
	}
	return lines
}

func constantsOf(pkg string, block *ast.GenDecl) (lines []string) {
	var values []ast.Expr
	for place, spec := range block.Specs {
		spec := spec.(*ast.ValueSpec)
		if spec.Values != nil {
			values = spec.Values
		}
		for i, name := range spec.Names {
			if name := pkg + "." + name.Name; !slices.Contains(local, name) {
				lines = append(lines, name+" = "+strings.ReplaceAll(types.ExprString(values[i]), "iota", fmt.Sprint(place)))
			}
		}
	}
	return lines
}

// sampleChecksum is the sum after an order's whole life, a failed one's, and some idle entries.
func sampleChecksum(t *testing.T, version uint8, name string) (line string) {
	runAt(t, version, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		r.cancel("b", wire.NeverExecutes)
		r.mine(r.sign(laneA, "a", order.Original))
		r.finalize()
		for r.Applied() < 40 {
			r.pass(time.Second)
		}
		r.Apply(41, &ledger.Command{Time: r.now})
		line = fmt.Sprintf("%s = %x", name, r.Checksum().Sum)
	})
	return line
}

// Many of these look like tuning. But two builds run side by side in an upgrade, and would fork on
// the first entry that reached a limit on which they differ.
func TestWhatReplicasAgreeOnChangesOnlyWithTheVersion(t *testing.T) {
	now := slices.Concat(constants("ledger", "."), constants("subject", "subject"), constants("order", "../../order"), constants("wire", "../../wire"), []string{
		sampleChecksum(t, 3, "the sample's checksum"), sampleChecksum(t, 4, "the sample's checksum at version 4"),
		sampleChecksum(t, 5, "the sample's checksum at version 5"), sampleChecksum(t, 6, "the sample's checksum at version 6"),
		sampleChecksum(t, 7, "the sample's checksum at version 7"), sampleChecksum(t, 8, "the sample's checksum at version 8"),
	})
	slices.Sort(now)
	own := fmt.Sprintf("testdata/constants-%d.txt", ledger.Format)
	if *recordConstants {
		must.Do(t, os.WriteFile(own, []byte(strings.Join(now, "\n")+"\n"), 0o644))
	}
	if _, err := os.Stat(own); err != nil {
		t.Errorf("%v: make it with -record-constants", err)
	}
	for _, file := range must.Get(filepath.Glob("testdata/constants-*.txt")) {
		for line := range strings.Lines(string(must.Get(os.ReadFile(file)))) {
			line = strings.TrimSpace(line)
			name, _, _ := strings.Cut(line, " = ")
			if !slices.Contains(now, line) && !slices.Contains(gone, name) {
				t.Errorf("%s has %q, which no longer holds. Keep it for that version's entries, and give a new version the new value (docs/upgrade.md). If the version is unreleased, use -record-constants.", file, line)
			}
		}
	}
}
