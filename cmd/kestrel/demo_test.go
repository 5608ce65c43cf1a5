package main

import (
	"bufio"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
)

// demoIn returns the demo, sized for two cores, with all its files under scratch.
func demoIn(t *testing.T, scratch string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), devnettest.Binary(t), "demo", "--seed", "1")
	command.Env = append(os.Environ(), "TMPDIR="+scratch, "GOMAXPROCS=2")
	return command
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	scratch := t.TempDir()
	output, err := demoIn(t, scratch).CombinedOutput()
	left, _ := os.ReadDir(scratch)
	if err != nil || len(left) > 0 || !strings.Contains(string(output), "passed: 0 violations") || !strings.Contains(string(output), "passed the flood") {
		t.Fatalf("%v, and it left %v:\n%s", err, left, output)
	}
	if !strings.Contains(string(output), "guarded  200") {
		t.Errorf("no cascade went through a guard:\n%s", output)
	}
}

func TestInterruptingTheDemoLeavesNothing(t *testing.T) { endDemo(t, os.Interrupt) }

func TestHangingUpOnTheDemoLeavesNothing(t *testing.T) {
	// If the tests run under nohup, the demo must not inherit that.
	_, stop := signal.NotifyContext(t.Context(), syscall.SIGHUP)
	defer stop()
	endDemo(t, syscall.SIGHUP)
}

func endDemo(t *testing.T, ending os.Signal) {
	scratch := t.TempDir()
	demo := demoIn(t, scratch)
	output, err := demo.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := demo.Start(); err != nil {
		t.Fatal(err)
	}
	var nodes []devnet.Node
	for lines := bufio.NewScanner(output); lines.Scan(); {
		// A stopped process is the hardest to be rid of.
		if strings.Contains(lines.Text(), "paused:") {
			dirs, _ := filepath.Glob(filepath.Join(scratch, "*", "net"))
			info, _ := devnet.ReadInfo(dirs[0])
			nodes, _ = info.Nodes, demo.Process.Signal(ending)
		}
	}
	err = demo.Wait()
	if left, _ := os.ReadDir(scratch); err == nil || len(left) > 0 || len(nodes) == 0 {
		t.Errorf("it ended with %v, ran %d nodes and left %v", err, len(nodes), left)
	}
	for _, node := range nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("%s still runs", node.Name)
		}
	}
}
