package main

import (
	"os/exec"
	"strings"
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
	const wait = "order k --wait confirmed "
	for _, wrong := range []string{
		wait + "--timeout 5s --timeout 9s", wait + "--timeout soon", wait + "--unknown", "order", "order --wait confirmed", "cancel", "cancel a --prefix b",
		"submit", "submit f.json --key k", "watch add w --chain-id 9001", "suspend add x --chain-id 9001 --prefix=",
	} {
		command := exec.CommandContext(t.Context(), devnettest.Binary(t), strings.Fields(wrong)...)
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 80 {
			t.Errorf("%v: %v: %s", wrong, err, output)
		}
	}
}
