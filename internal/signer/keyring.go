package signer

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/signer/keys/remote"
)

// startSilence is how long a silent key store may hold up a signer's other keys at its start.
const startSilence = 3 * time.Second

// Backend turns a decrypted key into what signs with it.
type Backend func(*config.Cluster, *ecdsa.PrivateKey) keys.Key

// InProcess is the Backend that signs in this process.
func InProcess(_ *config.Cluster, private *ecdsa.PrivateKey) keys.Key { return keys.Local(private) }

// keyring holds the keys that the configuration lists. Any goroutine may look one up.
type keyring struct {
	node    *config.Node
	backend Backend
	stores  remote.Stores
	held    atomic.Pointer[map[common.Address]heldKey]
}

type heldKey struct {
	key   keys.Key
	shard int
	// uri is empty for a key of the keystore.
	uri string
}

// find returns no key for an address that is not held.
func (r *keyring) find(address common.Address) heldKey {
	if held := r.held.Load(); held != nil {
		return (*held)[address]
	}
	return heldKey{}
}

// load opens the keys that are new or have moved, and forgets those that are retired. After an error nothing has changed.
func (r *keyring) load(cluster *config.Cluster) error {
	fresh := map[common.Address]keys.Key{}
	var encrypted []common.Address
	var named []*remote.Key
	for _, address := range cluster.Addresses() {
		switch held, uri := r.find(address), cluster.KeyURIs[address]; {
		case held.key != nil && held.uri == uri:
			fresh[address] = held.key
		case uri == "":
			encrypted = append(encrypted, address)
		default:
			key, err := r.stores.Name(context.Background(), uri, address)
			if err != nil {
				return fmt.Errorf("[[key]] %s: %w", address, err)
			}
			fresh[address], named = key, append(named, key)
		}
	}
	unread, err := r.verify(named, len(encrypted) > 0)
	if err != nil {
		return err
	}
	// A key that is away at the start must not stop the others, and signs once it is back. A reload can wait for it.
	if len(unread) > 0 && (r.held.Load() != nil || len(unread) == len(cluster.Keys)) {
		return unread[0]
	}
	for _, err := range unread {
		r.node.Log.Warn("starting without a key, whose store is asked again at each use", "cause", err)
	}
	decrypted, err := r.decrypt(encrypted)
	if err != nil {
		return err
	}
	maps.Copy(fresh, decrypted)
	held := make(map[common.Address]heldKey, len(cluster.Keys))
	for _, listed := range cluster.Keys {
		held[listed.Address] = heldKey{fresh[listed.Address], listed.Shard, cluster.KeyURIs[listed.Address]}
	}
	r.held.Store(&held)
	return nil
}

// verify asks the keys' stores whose they are, and says why any could not be read. A start that has a key to serve
// waits only while answers keep coming.
func (r *keyring) verify(named []*remote.Key, hasKey bool) (unread []error, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	readings := remote.ReadAddresses(ctx, named)
	for len(named) > 0 {
		var silence <-chan time.Time
		if hasKey && r.held.Load() == nil {
			silence = time.After(startSilence)
		}
		select {
		case <-silence:
			for _, key := range named {
				unread = append(unread, fmt.Errorf("[[key]] %s: its store gave no answer for %s", key.Address, startSilence))
			}
			return unread, nil
		case read := <-readings:
			named = slices.DeleteFunc(named, func(key *remote.Key) bool { return key == read.Key })
			switch {
			case read.Err != nil:
				unread = append(unread, fmt.Errorf("[[key]] %s: %w", read.Key.Address, read.Err))
			case read.Found != read.Key.Address:
				return nil, fmt.Errorf("[[key]] %s: its uri names the key of %s", read.Key.Address, read.Found)
			default:
				hasKey = true
			}
		}
	}
	return unread, nil
}

// decrypt needs the passphrase only if there is something to decrypt.
func (r *keyring) decrypt(addresses []common.Address) (map[common.Address]keys.Key, error) {
	decrypted := map[common.Address]keys.Key{}
	if len(addresses) == 0 {
		return decrypted, nil
	}
	keystore, err := keys.Open(r.node.KeystoreDir, r.node.PassphraseFile)
	if err != nil {
		return nil, err
	}
	private, err := keystore.Load(addresses)
	if err != nil {
		return nil, err
	}
	for i, address := range addresses {
		decrypted[address] = r.backend(r.node.Cluster, private[i])
	}
	return decrypted, nil
}
