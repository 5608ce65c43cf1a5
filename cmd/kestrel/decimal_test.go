package main

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

func TestLeadingZerosChangeNoNumber(t *testing.T) {
	// An empty answer is a refusal.
	for text, want := range map[string]string{
		"010": "10", "09": "9", "0": "0", "000": "0", "100": "100", "0x10": "16", "01_000": "1000",
		"065536": "", "00x10": "", "-010": "", "ten": "", "": "",
	} {
		var flags struct {
			Chain   uint64 `arg:""`
			Port    uint16
			Rate    *int
			CPUs    map[string]int `name:"cpus"`
			Timeout time.Duration
		}
		args := []string{"--port", text, "--rate=" + text, "--cpus", "store=" + text, "--timeout", "010s", text}
		if _, err := kong.Must(&flags, decimalIntegers()...).Parse(args); err != nil {
			if want != "" {
				t.Errorf("%q: %v", text, err)
			}
			continue
		}
		for _, got := range []any{flags.Chain, flags.Port, *flags.Rate, flags.CPUs["store"]} {
			if fmt.Sprint(got) != want || flags.Timeout != 10*time.Second {
				t.Errorf("%q was read as %v, in %+v", text, got, flags)
			}
		}
	}
}

func TestTheCommandReadsNumbersAsDecimal(t *testing.T) {
	// As octal, this would not parse.
	output, err := exec.CommandContext(t.Context(), devnettest.Binary(t), "bench", "--list", "--seed", "09").CombinedOutput()
	if err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
