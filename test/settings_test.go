package test_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAChangeThatWaitedInAPausedExecutorUndoesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Shards: 2, Keys: 2, Executors: 2}})
	other := must.Get(client.New(client.Config{URLs: c.info.API[1:], Token: c.info.Token}))
	defer other.Close()
	must.Do(t, c.Pause("executor-1"))

	// This is a program that sends no version.
	conn := must.Get(net.Dial("tcp", strings.TrimPrefix(c.info.API[0], "http://")))
	defer func() { _ = conn.Close() }()
	request := must.Get(http.NewRequest(http.MethodPatch, fmt.Sprint(c.info.API[0], "/v1/chains/", simulatedID), strings.NewReader(`{"mode":"active"}`)))
	request.Header.Set("Authorization", "Bearer "+c.info.Token)
	must.Do(t, request.Write(conn))

	must.Get(other.SetChain(c.ctx(), simulatedID, client.Settings{Mode: client.Paused}))
	time.Sleep(200 * time.Millisecond) // A longer pause is only easier to notice.
	must.Do(t, c.Resume("executor-1"))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	must.Do(t, err)
	must.Do(t, response.Body.Close())
	if chain := devnettest.FullStatus(c.ctx(), t, other).Chains[0]; chain.Mode != client.Paused || response.StatusCode == http.StatusOK {
		t.Errorf("the change got %s, and the chain is %s", response.Status, chain.Mode)
	}
}

func TestIdleConnectionsToTheOpsPortStopNoStore(t *testing.T) {
	t.Parallel()
	const descriptors = 200
	c := startCluster(t, devnet.Options{})
	store, _ := c.info.Node("store-1")
	must.Do(t, c.Kill(store.Name))
	limited := exec.Command("sh", append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptors), "sh"}, store.Argv...)...)
	limited.Stderr = t.Output()
	must.Do(t, limited.Start())
	defer func() { _, _ = limited.Process.Kill(), limited.Wait() }() // It ends by a signal.
	c.awaitReady(store.Name)

	for range 2 * descriptors {
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(store.Ops, "http://")))
		defer func() { _ = conn.Close() }()
		_, _ = fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n") // The store may have closed it already.
	}
	c.confirm(c.trades("during", 5)...)
	var open int
	eventually(t, "a scrape gets through", func() bool {
		_, metric, _ := strings.Cut(c.get(store.Name, "/metrics"), "\nprocess_open_fds ")
		_, err := fmt.Sscan(metric, &open)
		return err == nil
	})
	if open > descriptors/2 {
		t.Errorf("the store has %d of its %d descriptors in use", open, descriptors)
	}
}
