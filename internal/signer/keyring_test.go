package signer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/fakekms"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
)

func TestAKeyThatIsDisabledAtTheStartStopsNoOther(t *testing.T) {
	fakekms.UseTestCredentials(t)
	kms, cluster := fakekms.Start(t), &config.Cluster{KeyURIs: map[common.Address]string{}}
	for _, alias := range []string{"sound", "disabled"} {
		uri, address := kms.NewKey(alias)
		cluster.Keys, cluster.KeyURIs[address] = append(cluster.Keys, config.Key{Address: address}), uri
	}
	start := func() (*keyring, error) {
		ring := &keyring{node: &config.Node{Log: quiet, Warnings: warning.NewBoard(nil)}}
		ring.stores.MaxCheckAge = time.Minute
		return ring, ring.load(cluster)
	}
	enable := kms.Disable("disabled")
	ring, err := start()
	if err != nil {
		t.Fatal(err)
	}
	signs := func(i int) bool {
		_, err := ring.find(cluster.Keys[i].Address).key.Sign(t.Context(), []common.Hash{{1}})
		return err == nil
	}
	if !signs(0) || signs(1) {
		t.Fatal("the wrong keys sign")
	}
	shown := func() int {
		ring.reread(t.Context())
		return len(ring.node.Warnings.List())
	}
	if len(ring.node.Warnings.List()) != 1 || shown() != 1 {
		t.Errorf("the warnings are %v", ring.node.Warnings.List())
	}
	kms.Disable("sound")
	if _, err := start(); err == nil {
		t.Error("a signer starts with no key at all")
	}
	if enable(); shown() != 0 || !signs(1) {
		t.Error("the key is still named, or does not sign, once it is enabled")
	}
}

func TestAKeyStoreThatHangsAtTheStartHoldsUpNoOtherKey(t *testing.T) {
	fakekms.UseTestCredentials(t)
	var timedOut atomic.Bool
	over := make(chan struct{})
	hung := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-over }))
	defer time.AfterFunc(25*time.Second, func() { timedOut.Store(true) }).Stop() // A read has 30 s.
	defer hung.Close()
	defer close(over)
	kms, cluster := fakekms.Start(t), &config.Cluster{KeyURIs: map[common.Address]string{}}
	for i, alias := range []string{"hung-1", "hung-2", "sound"} {
		uri, address := kms.NewKey(alias)
		if i < 2 {
			uri = "awskms:alias/" + alias + "?region=test&endpoint=" + hung.URL
		}
		cluster.Keys, cluster.KeyURIs[address] = append(cluster.Keys, config.Key{Address: address}), uri
	}
	ring := &keyring{node: &config.Node{Log: quiet}}
	ring.stores.MaxCheckAge = time.Minute
	if err := ring.load(cluster); err != nil {
		t.Fatal(err)
	}
	if timedOut.Load() {
		t.Error("the start waited until a hanging read timed out")
	}
	if _, err := ring.find(cluster.Keys[2].Address).key.Sign(t.Context(), []common.Hash{{1}}); err != nil {
		t.Error(err)
	}
}

func TestAKeyThatCannotBeReadHoldsUpNoReload(t *testing.T) {
	fakekms.UseTestCredentials(t)
	kms := fakekms.Start(t)
	oldURI, moved := kms.NewKey("old")
	retiredURI, retired := kms.NewKey("retired")
	newURI, added := kms.NewKey("new")
	ring := &keyring{node: &config.Node{Log: quiet, Warnings: warning.NewBoard(nil)}}
	ring.stores.MaxCheckAge = time.Minute
	load := func(uris map[common.Address]string) {
		cluster := &config.Cluster{KeyURIs: uris}
		for address := range uris {
			cluster.Keys = append(cluster.Keys, config.Key{Address: address})
		}
		if err := ring.load(cluster); err != nil {
			t.Fatal(err)
		}
	}
	signs := func(address common.Address) bool {
		_, err := ring.find(address).key.Sign(t.Context(), []common.Hash{{1}})
		return err == nil
	}
	load(map[common.Address]string{moved: oldURI, retired: retiredURI})
	enable := kms.Disable("new")
	for range 2 {
		load(map[common.Address]string{moved: strings.Replace(oldURI, "old", "mistyped", 1), added: newURI})
	}
	if ring.reread(t.Context()); ring.find(retired).key != nil || !signs(moved) || signs(added) || len(ring.node.Warnings.List()) != 2 {
		t.Fatalf("the wrong keys sign, or the warnings are wrong: %v", ring.node.Warnings.List())
	}
	enable()
	if ring.reread(t.Context()); !signs(added) || len(ring.node.Warnings.List()) != 1 {
		t.Errorf("the new key does not sign once it is enabled, or the warnings are wrong: %v", ring.node.Warnings.List())
	}

	before, enable := ring.find(moved).key, kms.Disable("old")
	load(map[common.Address]string{moved: oldURI + "/", added: newURI})
	enable()
	if ring.reread(t.Context()); ring.find(moved).key == before || !signs(moved) || len(ring.node.Warnings.List()) != 0 {
		t.Errorf("a key does not move once it can be read, or the warnings are wrong: %v", ring.node.Warnings.List())
	}
}
