package devnet_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	patience = 90 * time.Second
	chainID  = 9001
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// oneChain keeps a test's cluster light.
func oneChain() []simchain.Config { return []simchain.Config{simchain.Default(chainID)} }

func connect(t *testing.T, info devnet.Info) *client.Client {
	api := must.Get(client.New(client.Config{URLs: info.API, Token: info.Token}))
	t.Cleanup(api.Close)
	return api
}

func trade(key string) *client.Request {
	return &client.Request{Key: key, ChainID: chainID, To: perps.Address, Data: perps.Execute(perps.KeyHash(key), common.Address{1}, 0, 1, 1e9)}
}

func confirm(t *testing.T, api *client.Client, request *client.Request) *client.Order {
	t.Helper()
	_, err := api.Submit(patient(t), request)
	must.Do(t, err)
	return confirmed(t, api, request.Key)
}

func confirmed(t *testing.T, api *client.Client, key string) *client.Order {
	t.Helper()
	order, err := api.Wait(patient(t), key, client.Confirmed)
	if err != nil || order.State != client.Confirmed {
		t.Fatalf("%s: %+v, %v", key, order, err)
	}
	return order
}

// kestrel runs a command that must succeed, and returns its standard output.
func kestrel(t *testing.T, binary string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(patient(t), binary, args...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("kestrel %v: %v\n%s", args, err, &stderr)
	}
	return strings.TrimSpace(string(output))
}

// refused runs a command that must fail with these words, and returns all that it said.
func refused(t *testing.T, words, binary string, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(patient(t), binary, args...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), words) {
		t.Fatalf("kestrel %v: got %v, want a failure with %q:\n%s", args, err, words, output)
	}
	return string(output)
}

// daemon is a process that the test started by hand, and that ends with the test.
type daemon struct {
	*os.Process
	wait func() error
	log  string
}

func startDaemon(t *testing.T, env []string, argv ...string) *daemon {
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir, command.Env = t.TempDir(), append([]string{}, env...)
	log := must.Get(os.Create(filepath.Join(command.Dir, "output")))
	command.Stdout, command.Stderr = log, log
	must.Do(t, command.Start())
	must.Do(t, log.Close())
	d := &daemon{Process: command.Process, wait: sync.OnceValue(command.Wait), log: log.Name()}
	t.Cleanup(func() {
		if _ = d.stop(); t.Failed() {
			t.Logf("%v:\n%s", argv[1:], must.Get(os.ReadFile(d.log)))
		}
	})
	return d
}

func (d *daemon) stop() error {
	_ = d.Signal(syscall.SIGTERM) // It may have ended already.
	return d.wait()
}

// startDev runs `kestrel dev`, and returns once it has said that the cluster is up.
func startDev(t *testing.T, env []string, binary, dir string, flags ...string) (*daemon, devnet.Info) {
	t.Helper()
	dev := startDaemon(t, env, append([]string{binary, "dev", "--dir", dir}, flags...)...)
	eventually(t, "dev is up", func() bool {
		output := string(must.Get(os.ReadFile(dev.log)))
		if strings.Contains(output, "kestrel:") {
			t.Fatal("dev failed")
		}
		return strings.Contains(output, "Ctrl-C")
	})
	return dev, must.Get(devnet.ReadInfo(dir))
}

// trading submits orders until its stop function is called, which returns their keys.
func trading(t *testing.T, api *client.Client, prefix string) (stop func() []string) {
	const traders, pause = 4, 20 * time.Millisecond
	stopping, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	var keys [traders][]string
	for trader := range traders {
		running.Go(func() {
			for n := 0; stopping.Err() == nil; n++ {
				key := fmt.Sprintf("%s-%d-%d", prefix, trader, n)
				if _, err := api.Submit(patient(t), trade(key)); err != nil {
					t.Errorf("%s: %v", key, err)
					return
				}
				keys[trader] = append(keys[trader], key)
				time.Sleep(pause)
			}
		})
	}
	t.Cleanup(running.Wait)
	return func() (all []string) {
		cancel()
		running.Wait()
		for _, some := range keys {
			all = append(all, some...)
		}
		return all
	}
}
