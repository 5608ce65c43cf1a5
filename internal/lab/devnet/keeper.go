package devnet

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/lockfile"
)

// keeper leads the process group of all nodes, and kills the group when its input closes. Only
// this process holds that pipe, so the nodes end with it even if it is killed and they are paused.
// The group also keeps Ctrl-C from the nodes, which can then be stopped in order.
type keeper struct {
	command *exec.Cmd
	input   io.Closer
}

func startKeeper() (*keeper, error) {
	command := exec.Command("/bin/sh", "-c", `trap '' HUP INT TERM; read -r _; kill -s KILL 0`)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &keeper{command: command, input: input}, nil
}

func (k *keeper) adopt(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: k.command.Process.Pid}
}

func (k *keeper) stop() {
	_ = k.input.Close()
	_ = k.command.Wait() // It ends by its own signal.
}

const lockSuffix = ".lock"

func (c *Cluster) lockFile(name string) string { return c.path("run", name+lockSuffix) }

// stopStrays ends the nodes of this directory that are not this process's children.
func (c *Cluster) stopStrays() error {
	entries, err := os.ReadDir(c.path("run"))
	if err != nil {
		return err
	}
	// signal returns the names of the strays that are left.
	signal := func(signals ...syscall.Signal) (left []string) {
		for _, entry := range entries {
			name, isLock := strings.CutSuffix(entry.Name(), lockSuffix)
			if !isLock {
				continue
			}
			if pid := lockfile.Holder(filepath.Join(c.path("run"), entry.Name())); pid > 0 {
				left = append(left, fmt.Sprintf("%s (process %d)", name, pid))
				for _, signal := range signals {
					_ = syscall.Kill(pid, signal) // A failure shows as a stray that is left.
				}
			}
		}
		return left
	}
	for _, ending := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		signal(ending, syscall.SIGCONT)
		if eventually(stopLimit, func() bool { return len(signal()) == 0 }) {
			return nil
		}
	}
	return fmt.Errorf("started by someone else and still running: %s", strings.Join(signal(), ", "))
}

func eventually(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(pollPeriod) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
