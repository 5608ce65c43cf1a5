package signer

import (
	"context"
	"crypto/ecdsa"
	"net"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

func TestAStopDoesNotWaitForNewKeysToLoad(t *testing.T) {
	paths := config.Paths(t.TempDir())
	must.Get(setup.Create(string(paths), setup.Plan{
		Stores: 1, Signers: 1, Executors: 1, Keys: 1, Shards: 1, Development: true, Strength: keys.Light,
		Chains: []config.ChainFile{{ID: 1, RPC: []string{"env:UNUSED"}}},
		// The signer's peers never answer.
		Port: func() (int, error) {
			listener := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			t.Cleanup(func() { must.Do(t, listener.Close()) })
			return listener.Addr().(*net.TCPAddr).Port, nil
		},
	}))
	node := must.Get(config.LoadNode(paths.Config(), self, quiet))
	own := node.Cluster.Signer(self.Name)
	own.Listen, own.Ops = "127.0.0.1:0", "127.0.0.1:0"
	added := must.Get(crypto.GenerateKey())
	must.Get(setup.AddKey(paths.Config(), "", added, setup.KeyOptions{}, keys.Light))

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	stopped := make(chan error, 1)
	go func() {
		stopped <- Run(ctx, node, func(c *config.Cluster, key *ecdsa.PrivateKey) keys.Key {
			if crypto.PubkeyToAddress(key.PublicKey) == crypto.PubkeyToAddress(added.PublicKey) {
				stop()
				<-t.Context().Done()
			}
			return InProcess(c, key)
		})
	}()
	select {
	case err := <-stopped:
		must.Do(t, err)
	case <-time.After(time.Minute):
		t.Fatal("the signer did not stop")
	}
}
