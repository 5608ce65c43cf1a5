package main

import (
	"os/exec"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

func TestTheCommandReadsNumbersAsDecimal(t *testing.T) {
	// As octal, this would not parse.
	output, err := exec.CommandContext(t.Context(), devnettest.Binary(t), "bench", "--list", "--seed", "09").CombinedOutput()
	if err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
