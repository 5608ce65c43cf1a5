package signer

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/signer/keys/remote"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// storeSilence is how long a silent key store may hold up a signer's other keys, or the rest of its file.
	storeSilence = 3 * time.Second
	// rereadPeriod is how often a key that is away is asked for.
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
	// mu guards away, and changes to held.
	mu sync.Mutex
	// away says why each key that has never been read was not.
	away map[*remote.Key]error
}

type heldKey struct {
	key   keys.Key
	shard int
	// uri is empty for a key of the keystore.
	uri string
	// named is the key at uri. One that has moved there signs from its old place until this has been read.
	named *remote.Key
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
	held := make(map[common.Address]heldKey, len(cluster.Keys))
	var encrypted []common.Address
	var named []*remote.Key
	for _, listed := range cluster.Keys {
		h, uri := r.find(listed.Address), cluster.KeyURIs[listed.Address]
		switch {
		case h.key != nil && h.uri == uri:
		case uri == "":
			encrypted = append(encrypted, listed.Address)
		default:
			key, err := r.stores.Name(context.Background(), uri, listed.Address)
			if err != nil {
				return fmt.Errorf("[[key]] %s: %w", listed.Address, err)
			}
			if h.named, named = key, append(named, key); h.key == nil {
				h.key = key
			}
		}
		h.shard, h.uri = listed.Shard, uri
		held[listed.Address] = h
	}
	hasKey := len(encrypted) > 0 || r.held.Load() != nil
	unread, err := r.verify(named, hasKey)
	if err != nil {
		return err
	}
	// A key that is away must stop neither the others nor the file's other changes. It signs once it is back.
	if !hasKey && len(unread) > 0 && len(unread) == len(named) {
		return causes(unread)[0]
	}
	decrypted, err := r.decrypt(encrypted)
	if err != nil {
		return err
	}
	for address, key := range decrypted {
		held[address] = heldKey{key: key, shard: held[address].shard}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.Copy(unread, r.away)
	r.adopt(held, unread)
	return nil
}

// adopt puts keys in force, and warns of those that are away. It needs mu.
func (r *keyring) adopt(held map[common.Address]heldKey, away map[*remote.Key]error) {
	maps.DeleteFunc(away, func(key *remote.Key, err error) bool { return err == nil || held[key.Address].named != key })
	for address, h := range held {
		if h.named != nil && away[h.named] == nil {
			h.key = h.named
			held[address] = h
		}
	}
	r.held.Store(&held)
	r.away = away
	r.warn()
}

// verify asks the keys' stores whose they are, and says why any could not be read. A signer that has a key to serve
// waits only while answers keep coming.
func (r *keyring) verify(named []*remote.Key, hasKey bool) (unread map[*remote.Key]error, err error) {
	unread = map[*remote.Key]error{}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	readings := remote.ReadAddresses(ctx, named)
	for len(named) > 0 {
		var silence <-chan time.Time
		if hasKey {
			silence = time.After(storeSilence)
		}
		select {
		case <-silence:
			for _, key := range named {
				unread[key] = fmt.Errorf("its store gave no answer for %s", storeSilence)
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

// keepRereading shows the keys that are away, until each is back. Nothing else would while no order needs one.
func (r *keyring) keepRereading(ctx context.Context) {
	for range threads.Ticks(ctx, rereadPeriod) {
		r.reread(ctx)
	}
}

func (r *keyring) reread(ctx context.Context) {
	r.mu.Lock()
	away := slices.Collect(maps.Keys(r.away))
	r.mu.Unlock()
	readings := remote.ReadAddresses(ctx, away)
	for range away {
		select {
		case read := <-readings:
			if read.Err == nil && read.Found != read.Key.Address {
				read.Err = fmt.Errorf("its uri names the key of %s", read.Found)
			}
			r.mu.Lock()
			r.away[read.Key] = read.Err
			r.adopt(maps.Clone(*r.held.Load()), r.away)
			r.mu.Unlock()
		case <-ctx.Done():
			return
		}
	}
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
