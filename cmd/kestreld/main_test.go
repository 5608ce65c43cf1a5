package main

import (
	"os/exec"
	"strings"
	"testing"
)

// The linter sees only direct imports. This sees what libraries bring with them too.
func TestItLinksNoLabAndNoEVM(t *testing.T) {
	linked, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil || !strings.Contains(string(linked), "/internal/signer\n") {
		t.Fatalf("%v: %s", err, linked)
	}
	for pkg := range strings.Lines(string(linked)) {
		if strings.Contains(pkg, "/internal/lab/") || strings.Contains(pkg, "go-ethereum/core/vm") {
			t.Errorf("kestreld links %s", pkg)
		}
	}
}
