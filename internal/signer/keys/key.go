// Package keys holds signing keys: in memory behind a small interface, and on disk as encrypted
// Ethereum keystore files. No error or log of this package repeats a key or a passphrase.
package keys

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// minShare is the fewest signatures that are worth waking another thread for.
const minShare = 8

// ErrThrottled means that a key store had no quota left. Asking another signer would only use up more.
var ErrThrottled = errors.New("it is throttling requests")

// Signature is r, s and the recovery bit.
type Signature = [crypto.SignatureLength]byte

// Key signs for one address.
type Key interface {
	// Sign returns signatures for the first digests, or an error. Only a key store that is short of time or quota
	// leaves some out, and never all.
	Sign(ctx context.Context, digests []common.Hash) ([]Signature, error)
}

type priorityKey struct{}

// WithPriority tells a key store that has a quota how urgent a request is.
func WithPriority(ctx context.Context, priority order.Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

// PriorityOf returns what WithPriority said, or order.Normal.
func PriorityOf(ctx context.Context) order.Priority {
	priority, _ := ctx.Value(priorityKey{}).(order.Priority)
	return priority
}

// Local returns a key that signs in this process. The same digest always gets the same signature.
func Local(private *ecdsa.PrivateKey) Key { return local{private} }

type local struct{ private *ecdsa.PrivateKey }

func (k local) Sign(_ context.Context, digests []common.Hash) ([]Signature, error) {
	signatures := make([]Signature, len(digests))
	workers := min(len(digests)/minShare, runtime.GOMAXPROCS(0))
	if workers <= 1 {
		return signatures, k.fill(signatures, digests)
	}
	var group errgroup.Group
	for worker := range workers {
		from, to := worker*len(digests)/workers, (worker+1)*len(digests)/workers
		group.Go(func() error { return k.fill(signatures[from:to], digests[from:to]) })
	}
	return signatures, group.Wait()
}

func (k local) fill(signatures []Signature, digests []common.Hash) error {
	for i := range digests {
		signature, err := crypto.Sign(digests[i][:], k.private)
		if err != nil {
			return err
		}
		signatures[i] = Signature(signature)
	}
	return nil
}
