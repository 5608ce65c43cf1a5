package cli

import (
	"fmt"
	"testing"
	"time"

	"github.com/alecthomas/kong"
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
