// Package slowkeys models a remote key store, which is asked for all of a batch's signatures at once.
package slowkeys

import (
	"context"
	"crypto/ecdsa"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// Backend is a signer.Backend whose keys take the configuration's sign_delay to answer.
func Backend(cluster *config.Cluster, private *ecdsa.PrivateKey) keys.Key {
	if cluster.Lab.SignDelay == 0 {
		return keys.Local(private)
	}
	return delayed{keys.Local(private), cluster.Lab.SignDelay}
}

type delayed struct {
	key   keys.Key
	delay time.Duration
}

func (k delayed) Sign(ctx context.Context, digests []common.Hash) ([]keys.Signature, error) {
	answered := time.After(k.delay)
	signatures, err := k.key.Sign(ctx, digests)
	select {
	case <-answered:
		return signatures, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
