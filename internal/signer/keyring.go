package signer

import (
	"crypto/ecdsa"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// Backend turns a decrypted key into what signs with it.
type Backend func(*config.Cluster, *ecdsa.PrivateKey) keys.Key

// InProcess is the Backend that signs in this process.
func InProcess(_ *config.Cluster, private *ecdsa.PrivateKey) keys.Key { return keys.Local(private) }

// keyring holds the decrypted keys that the configuration lists. Any goroutine may look one up.
type keyring struct {
	node    *config.Node
	backend Backend
	held    atomic.Pointer[map[common.Address]heldKey]
}

type heldKey struct {
	key   keys.Key
	shard int
}

// find returns no key for an address that is not held.
func (r *keyring) find(address common.Address) heldKey {
	if held := r.held.Load(); held != nil {
		return (*held)[address]
	}
	return heldKey{}
}

// load decrypts the keys that are new, and forgets those that are retired. After an error nothing has changed.
func (r *keyring) load(cluster *config.Cluster) error {
	fresh, err := r.decrypt(slices.DeleteFunc(cluster.Addresses(), func(a common.Address) bool { return r.find(a).key != nil }))
	if err != nil {
		return err
	}
	held := make(map[common.Address]heldKey, len(cluster.Keys))
	for _, listed := range cluster.Keys {
		key, isNew := fresh[listed.Address]
		if !isNew {
			key = r.find(listed.Address).key
		}
		held[listed.Address] = heldKey{key, listed.Shard}
	}
	r.held.Store(&held)
	return nil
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
