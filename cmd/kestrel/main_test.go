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

// A script takes status 1 of a wait for an order that has failed.
func TestEveryUsageErrorHasTheSameExitStatus(t *testing.T) {
	for _, wrong := range [][]string{{"--timeout", "5s", "--timeout", "9s"}, {"--timeout", "soon"}, {"--unknown"}} {
		command := exec.CommandContext(t.Context(), devnettest.Binary(t), append([]string{"order", "k", "--wait", "confirmed"}, wrong...)...)
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 80 {
			t.Errorf("%v: %v: %s", wrong, err, output)
		}
	}
}
