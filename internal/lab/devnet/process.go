package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	gopsutil "github.com/shirou/gopsutil/v4/process"
)

// stopLimit is how long a node may take over a clean shutdown.
const stopLimit = 5 * time.Second

// process is one run of a node.
type process struct {
	*os.Process
	name string
	// expected means that this cluster asked it to end.
	expected atomic.Bool
	// state may be read once exited is closed.
	exited chan struct{}
	state  *os.ProcessState
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Running reports whether the process that this cluster last started for a node is alive, paused or not.
func (c *Cluster) Running(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[name].running()
}

// Pause freezes nodes with SIGSTOP, and returns once they are frozen. The signal only wakes one
// thread to stop the others, which on a busy machine go on answering until that one has run.
func (c *Cluster) Pause(names ...string) error {
	signalled, err := c.signal(names, false, syscall.SIGSTOP)
	deadline := time.Now().Add(stopLimit)
	for _, p := range signalled {
		for p.running() && !p.frozen() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
	return err
}

func (p *process) frozen() bool {
	status, _ := (&gopsutil.Process{Pid: int32(p.Pid)}).Status() // One that has ended has none.
	return slices.Contains(status, gopsutil.Stop)
}

// Resume wakes nodes, also those that a failpoint froze.
func (c *Cluster) Resume(names ...string) error {
	_, err := c.signal(names, false, syscall.SIGCONT)
	return err
}

// Kill ends nodes with SIGKILL, all at once, and returns when they are gone.
func (c *Cluster) Kill(names ...string) error {
	signalled, err := c.signal(names, true, syscall.SIGKILL)
	for _, p := range signalled {
		<-p.exited
	}
	return err
}

// Terminate asks nodes to shut down, and returns when they are gone. Its error names those that
// failed or had to be killed.
func (c *Cluster) Terminate(names ...string) error {
	signalled, err := c.signal(names, true, syscall.SIGTERM, syscall.SIGCONT)
	deadline := time.Now().Add(stopLimit)
	for _, p := range signalled {
		select {
		case <-p.exited:
		case <-time.After(time.Until(deadline)):
		}
		if p.running() {
			_ = p.Kill() // It fails only if the process has just ended.
			<-p.exited
			err = errors.Join(err, fmt.Errorf("%s was killed, as it did not stop within %s", p.name, stopLimit))
		} else if p.state.ExitCode() > 0 {
			err = errors.Join(err, c.obituary(p))
		}
	}
	return err
}

// signal skips the nodes that are not running, and returns the others.
func (c *Cluster) signal(names []string, ending bool, signals ...os.Signal) (signalled []*process, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		p := c.processes[name]
		if _, known := c.info.Node(name); !known && p == nil {
			err = errors.Join(err, fmt.Errorf("no node is named %q", name))
		}
		if !p.running() {
			continue
		}
		if ending {
			p.expected.Store(true)
		}
		for _, signal := range signals {
			_ = p.Signal(signal) // It fails only if the process has just ended.
		}
		signalled = append(signalled, p)
	}
	return signalled, err
}

// Restart starts nodes again, killing those that still run, and does not wait until they serve.
// It reads the configuration anew, so it also starts a node that was added to it.
func (c *Cluster) Restart(names ...string) error {
	if err := c.refresh(); err != nil {
		return err
	}
	if err := c.Kill(names...); err != nil {
		return err
	}
	if err := c.launch(names); err != nil {
		return err
	}
	return c.publish()
}

func (c *Cluster) launch(names []string) error {
	info := c.Info()
	for _, name := range names {
		node, listed := info.Node(name)
		if !listed {
			return fmt.Errorf("%s is no longer in %s", name, c.paths.Config())
		}
		if err := cmp.Or(c.writeCopy(node), os.MkdirAll(node.DataDir, 0o700)); err != nil {
			return err
		}
		if err := c.spawn(node); err != nil {
			return fmt.Errorf("starting %s: %w", name, err)
		}
	}
	return nil
}

func (c *Cluster) spawn(node Node) error {
	log, err := os.OpenFile(c.Log(node.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // The child has its own copy.
	command := exec.Command(node.Argv[0], node.Argv[1:]...)
	command.Stdout, command.Stderr = log, log
	c.keeper.adopt(command)

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped || c.processes[node.Name].running() {
		return errors.New("the cluster was stopped, or the node restarted, meanwhile")
	}
	if err := command.Start(); err != nil {
		return err
	}
	p := &process{Process: command.Process, name: node.Name, exited: make(chan struct{})}
	c.processes[node.Name] = p
	go func() {
		_ = command.Wait() // The state says how it ended.
		p.state = command.ProcessState
		close(p.exited)
		if c.options.OnExit != nil && !p.expected.Load() {
			c.options.OnExit(p.name, c.obituary(p))
		}
	}()
	return nil
}

// obituary says how a process ended, with its last words if it chose to.
func (c *Cluster) obituary(p *process) error {
	if p.state.ExitCode() <= 0 {
		return fmt.Errorf("%s ended (%s)", p.name, p.state)
	}
	const lastLines = 5
	text, _ := os.ReadFile(c.Log(p.name)) // Without its log there is still the exit status.
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return fmt.Errorf("%s ended (%s); %s ends with:\n  %s", p.name, p.state, c.Log(p.name), strings.Join(lines[max(0, len(lines)-lastLines):], "\n  "))
}
