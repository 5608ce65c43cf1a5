// Package remote signs with keys that never leave a KMS or an HSM.
//
// Such a store signs one digest a call, takes its time, and has a quota. A check is good for only so long, so
// a key signs as much of a batch as it can in that time, and the rest waits for the next. Nothing that a store
// answers is believed: every signature is verified against the key's address.
package remote

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// openTimeout bounds the reading of a public key.
const openTimeout = 30 * time.Second

// device is one key in its store.
type device interface {
	// public returns the key's point, uncompressed.
	public(ctx context.Context) ([]byte, error)
	// sign returns any valid ECDSA signature. The error wraps keys.ErrThrottled if it only means "not now".
	sign(ctx context.Context, digest common.Hash) (r, s *big.Int, err error)
}

// Stores opens keys, and shares each store's quota among them. It is safe for concurrent use.
type Stores struct {
	// Paths resolves the files that a URI names.
	Paths config.Paths
	// MaxCheckAge is how long after its check a signature is of use.
	MaxCheckAge time.Duration

	mu     sync.Mutex
	queues map[string]*queue
	// modules has the process of each PKCS#11 module, by its path.
	modules sync.Map
	// hungAfter, unless zero, replaces the constant of that name.
	hungAfter time.Duration
}

// Key is a keys.Key.
type Key struct {
	Address common.Address
	device  device
	queue   *queue
	useful  time.Duration
}

// Open reads the public half of the key that a URI names.
func (s *Stores) Open(ctx context.Context, uri string) (*Key, error) {
	key, err := s.Name(ctx, uri, common.Address{})
	if err != nil {
		return nil, err
	}
	key.Address, err = key.ReadAddress(ctx)
	return key, err
}

// Name returns the key that a URI names, without asking its store for it. It gives no signature that is not the address's.
func (s *Stores) Name(ctx context.Context, uri string, address common.Address) (*Key, error) {
	parsed, err := url.Parse(uri)
	if err != nil {
		return nil, fmt.Errorf("it is no URI: %w", errors.Unwrap(err))
	}
	key := &Key{Address: address, useful: s.MaxCheckAge}
	var store string
	var most float64
	switch parsed.Scheme {
	case config.AWSKMS:
		key.device, store, err = openKMS(ctx, parsed)
		most = kmsCalls
	case config.PKCS11:
		key.device, store, err = s.openPKCS11(parsed)
		most = pkcs11Calls
	default:
		err = fmt.Errorf("a key's URI starts with %s: or %s:, and not %q", config.AWSKMS, config.PKCS11, parsed.Scheme)
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queues == nil {
		s.queues = map[string]*queue{}
	}
	if s.queues[store] == nil {
		s.queues[store] = &queue{limit: most, most: most}
	}
	key.queue = s.queues[store]
	return key, nil
}

// ReadAddress asks the key's store whose key it is.
func (k *Key) ReadAddress(ctx context.Context) (common.Address, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	point, err := k.device.public(ctx)
	if err != nil {
		return common.Address{}, err
	}
	public, err := crypto.UnmarshalPubkey(point)
	if err != nil {
		return common.Address{}, errors.New("the key is not on the curve secp256k1")
	}
	return crypto.PubkeyToAddress(*public), nil
}

// Sign implements keys.Key. It starts calls for a quarter of a check's life, and waits for them for most of the rest.
func (k *Key) Sign(ctx context.Context, digests []common.Hash) ([]keys.Signature, error) {
	ctx, cancel := context.WithTimeout(ctx, k.useful*4/5)
	defer cancel()
	return k.queue.run(ctx, keys.PriorityOf(ctx), len(digests), k.useful/4, func(i int) (keys.Signature, error) {
		r, s, err := k.device.sign(ctx, digests[i])
		if err != nil {
			return keys.Signature{}, err
		}
		return complete(digests[i], r, s, k.Address)
	})
}

// complete puts a signature in the one form that chains take, with a low s and the recovery bit. Finding that bit verifies it.
func complete(digest common.Hash, r, s *big.Int, address common.Address) (signature keys.Signature, err error) {
	if crypto.ValidateSignatureValues(0, r, s, false) {
		if low := new(big.Int).Sub(crypto.S256().Params().N, s); low.Cmp(s) < 0 {
			s = low
		}
		r.FillBytes(signature[:common.HashLength])
		s.FillBytes(signature[common.HashLength:crypto.RecoveryIDOffset])
		for bit := range byte(2) {
			signature[crypto.RecoveryIDOffset] = bit
			if public, err := crypto.SigToPub(digest[:], signature[:]); err == nil && crypto.PubkeyToAddress(*public) == address {
				return signature, nil
			}
		}
	}
	return keys.Signature{}, fmt.Errorf("it gave a signature that is not %s's", address)
}

// only refuses what a URI has besides the names given, so that a misspelt one is not passed over.
func only(values url.Values, names ...string) error {
	known := map[string]bool{}
	for _, name := range names {
		known[name] = true
	}
	for name := range values {
		if !known[name] {
			return fmt.Errorf("the URI has %q, where it may have %q", name, names)
		}
	}
	return nil
}
