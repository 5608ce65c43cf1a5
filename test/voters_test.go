package test_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// votersByRole returns the stores once all are ready, with the leader first.
func (c *cluster) votersByRole() (names []string) {
	names = c.Names(devnet.RoleStore)
	for _, name := range names {
		c.awaitReady(name)
	}
	eventually(c.t, "a store leads", func() bool {
		i := slices.IndexFunc(names, func(name string) bool { return strings.Contains(c.get(name, "/metrics"), "kestrel_raft_is_leader 1") })
		if i > 0 {
			names[0], names[i] = names[i], names[0]
		}
		return i >= 0
	})
	return names
}

func TestAStoreThatWakesBesideItsSuccessorStops(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			t.Parallel()
			exited := make(chan error, voters)
			c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: voters}, OnExit: func(_ string, err error) { exited <- err }})
			name := c.votersByRole()[1]
			dir := c.Paths().Data(name)

			// The process that freezes is the one at another address, so that executors can reach its successor.
			must.Do(t, c.Kill(name))
			must.Do(t, os.Rename(dir, dir+".first"))
			first := must.Get(c.StartTwin(name, dir+".first"))
			eventually(t, "the first process is ready", func() bool {
				response, err := http.Get(first.Ops + "/readyz")
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
			must.Do(t, c.Pause(first.Name))
			must.Do(t, c.Restart(name))

			names := c.votersByRole()
			lagging := slices.DeleteFunc(slices.Clone(names[1:]), func(other string) bool { return other == name })[:voters/2]
			must.Do(t, c.Pause(lagging...))
			time.Sleep(5 * time.Second) // Their connections close, so the orders do not wait in their sockets.
			c.setMode(client.Draining)
			keys := c.submit(c.trades("accepted", 200)...)
			must.Do(t, c.Pause(names...))
			must.Do(t, c.Resume(append(lagging, first.Name)...))
			eventually(t, "the woken process stops", func() bool {
				if got := c.post(c.trade(keys[0])); got.status == http.StatusAccepted {
					t.Fatal("an accepted order was forgotten")
				}
				return len(exited) > 0
			})
			if said := (<-exited).Error(); !strings.Contains(said, "another process has joined") || !strings.Contains(said, "exit status 3") {
				t.Fatal(said)
			}
			must.Do(t, c.Resume(names...))
			c.reach(client.Queued, keys...)
			c.setMode(client.Active)
			c.finish()
		})
	}
}

func TestFourStoresOfFiveServeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 5}})
	names := c.votersByRole()
	c.submit(c.trades("before", 30)...)
	must.Do(t, c.Kill(names...))
	must.Do(t, c.Restart(names[1:]...))
	c.awaitReady(names[1])
	c.submit(c.trades("after", 30)...)
	c.finish()

	// With two others gone, nothing commits without the one that was left out.
	must.Do(t, c.Restart(names[0]))
	c.votersByRole()
	must.Do(t, c.Kill(names[1:3]...))
	c.submit(c.trades("back", 30)...)
	c.finish()
}

// Three voters, of which two have old disks, are beyond the fault model. The one that kept the commits shows it.
func TestAVoterThatReturnsWithLostCommitsHaltsTheShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}})
	names := c.votersByRole()
	data := c.Paths().Data
	open := func() error {
		return exec.Command(c.info.Nodes[0].Argv[0], "store", "open", "--config", c.info.Config, "--name", names[1], "--accept-loss").Run()
	}
	if open() == nil {
		t.Fatal("an open gate took the command")
	}
	c.rest()
	for _, name := range names[1:] {
		must.Do(t, os.CopyFS(data(name)+".old", os.DirFS(data(name))))
	}
	// With the signer and the executor stopped, no witness knows of what the stores now commit.
	must.Do(t, c.Terminate("signer-1"))
	must.Do(t, c.Restart(names...))
	c.votersByRole()
	must.Do(t, c.Restart(names[1])) // Its barrier is such a commit.
	c.votersByRole()
	must.Do(t, c.Terminate(names...))
	for _, name := range names[1:] {
		must.Do(t, os.RemoveAll(data(name)))
		must.Do(t, os.Rename(data(name)+".old", data(name)))
	}
	must.Do(t, c.Restart(names[1], names[2], "executor-1"))
	eventually(t, "the gate takes the command", func() bool { return open() == nil })
	c.awaitReady(names[1])

	halted := func(want bool) func() bool {
		return func() bool {
			chain, err := c.api.Chain(c.ctx(), simulatedID)
			return err == nil && strings.Contains(chain.Halt, names[0]+" came back") == want
		}
	}
	eventually(t, "the shard serves", halted(false))
	must.Do(t, c.Restart(names[0]))
	eventually(t, "the chain halts", halted(true))
	eventually(t, "the voter says what to do", func() bool { return c.logged(names[0], "move its data directory aside") })
}

// Two of three have the newest orders. One of those stays away, and the other comes back with an old disk.
func TestStoreOpenBesideAnOldDiskLosesNoOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}})
	names := c.votersByRole()
	away, old, behind := names[0], c.Paths().Data(names[1]), names[2]
	c.setMode(client.Draining)
	must.Do(t, c.Terminate(names[1]))
	must.Do(t, os.CopyFS(old+".old", os.DirFS(old)))
	must.Do(t, c.Restart(names[1]))
	c.votersByRole()
	must.Do(t, c.Kill(behind))
	keys := c.submit(c.trades("accepted", 20)...)
	c.setMode(client.Paused) // A change of settings is shown to the witnesses before its reply.
	must.Do(t, c.Kill(names[:2]...))
	must.Do(t, errors.Join(os.RemoveAll(old), os.Rename(old+".old", old)))
	must.Do(t, c.Restart(names[1:]...))
	eventually(t, "the command names the old disk", func() bool {
		said, err := exec.Command(c.info.Nodes[0].Argv[0], "store", "open", "--config", c.info.Config, "--name", behind).CombinedOutput()
		if err == nil {
			t.Fatalf("it went on: %s", said)
		}
		return strings.Contains(string(said), "can only be on "+away)
	})
	must.Do(t, c.Restart(away))
	c.reach(client.Queued, keys...)
	c.setMode(client.Active)
	c.finish()
}
