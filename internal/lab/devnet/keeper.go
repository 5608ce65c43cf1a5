package devnet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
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

const (
	lockPatience = 2 * time.Second
	lockSuffix   = ".lock"
)

func (c *Cluster) lockFile(name string) string { return c.path("run", name+lockSuffix) }

// Lock holds a node's lock file until it is closed or the process ends. The system knows who holds
// it, so a node that someone restarted by hand can be stopped with no risk of a reused process ID.
func Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// A node that was killed a moment ago may still be dying.
	if !eventually(lockPatience, func() bool {
		err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
		return err == nil
	}) {
		return nil, errors.Join(fmt.Errorf("this node is already running, as process %d: %s: %w", holder(path), path, err), file.Close())
	}
	return file, nil
}

// holder returns the process that holds a lock file, or 0.
func holder(path string) int {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }() // It was only read.
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}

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
			if pid := holder(filepath.Join(c.path("run"), entry.Name())); pid > 0 {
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
