// Package anviltest runs Foundry's anvil for a test, on loopback.
package anviltest

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Start returns the URL of a node that stops when the test ends. It skips the test unless KESTREL_ANVIL names the binary.
func Start(t testing.TB, flags ...string) string {
	t.Helper()
	path := os.Getenv("KESTREL_ANVIL")
	if path == "" {
		t.Skip("set KESTREL_ANVIL to the anvil binary")
	}
	anvil := exec.Command(path, append([]string{"--host", "127.0.0.1", "--port", "0"}, flags...)...)
	output := must.Get(anvil.StdoutPipe())
	must.Do(t, anvil.Start())
	t.Cleanup(func() { _, _ = anvil.Process.Kill(), anvil.Wait() })
	var address string
	for lines, found := bufio.NewScanner(output), false; !found && lines.Scan(); {
		address, found = strings.CutPrefix(lines.Text(), "Listening on ")
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return "http://" + address
}
