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
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// startSilence is how long a silent key store may hold up a signer's other keys at its start.
	startSilence = 3 * time.Second
	// rereadPeriod is how often a key that was away at the start is asked for.
	rereadPeriod = 2 * time.Second
)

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
	// away says why each key that was not read at the start still is not. After the start, only reread uses it.
	away map[*remote.Key]error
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
		return causes(unread)[0]
	} else if len(unread) > 0 {
		r.away = unread
		r.warn()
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
func (r *keyring) verify(named []*remote.Key, hasKey bool) (unread map[*remote.Key]error, err error) {
	unread = map[*remote.Key]error{}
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
				unread[key] = fmt.Errorf("its store gave no answer for %s", startSilence)
			}
			return unread, nil
		case read := <-readings:
			named = slices.DeleteFunc(named, func(key *remote.Key) bool { return key == read.Key })
			switch {
			case read.Err != nil:
				unread[read.Key] = read.Err
			case read.Found != read.Key.Address:
				return nil, fmt.Errorf("[[key]] %s: its uri names the key of %s", read.Key.Address, read.Found)
			default:
				hasKey = true
			}
		}
	}
	return unread, nil
}

// causes names each key with its error, in order of address.
func causes(unread map[*remote.Key]error) (all []error) {
	for _, key := range slices.SortedFunc(maps.Keys(unread), func(a, b *remote.Key) int { return a.Address.Cmp(b.Address) }) {
		all = append(all, fmt.Errorf("[[key]] %s: %w", key.Address, unread[key]))
	}
	return all
}

func (r *keyring) warn() {
	var warnings []wire.Warning
	for _, cause := range causes(r.away) {
		warnings = append(warnings, wire.Warning{Kind: wire.KeyUnread, Node: r.node.Name, Detail: cause.Error()})
	}
	r.node.Warnings.Set("keys", warnings...)
}

// keepRereading shows the keys that were away at the start, until each is back. Nothing else would while no order needs one.
func (r *keyring) keepRereading(ctx context.Context) {
	for len(r.away) > 0 {
		select {
		case <-time.After(rereadPeriod):
			r.reread(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (r *keyring) reread(ctx context.Context) {
	maps.DeleteFunc(r.away, func(key *remote.Key, _ error) bool { return r.find(key.Address).key != key }) // A reload has retired or moved it.
	readings := remote.ReadAddresses(ctx, slices.Collect(maps.Keys(r.away)))
	for range len(r.away) {
		select {
		case read := <-readings:
			r.away[read.Key] = read.Err
			if read.Err == nil && read.Found == read.Key.Address {
				delete(r.away, read.Key)
			} else if read.Err == nil {
				r.away[read.Key] = fmt.Errorf("its uri names the key of %s", read.Found)
			}
		case <-ctx.Done():
			return
		}
	}
	r.warn()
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
