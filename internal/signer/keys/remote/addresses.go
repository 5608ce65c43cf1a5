package remote

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
)

// Reading is what a key's store said of it.
type Reading struct {
	Key   *Key
	Found common.Address
	Err   error
}

// ReadAddresses sends one Reading for each key. It asks each store for its keys in turn, and the stores side by
// side, so one that hangs holds up no other. The caller may stop listening.
func ReadAddresses(ctx context.Context, keys []*Key) <-chan Reading {
	byStore := map[*queue][]*Key{}
	for _, key := range keys {
		byStore[key.queue] = append(byStore[key.queue], key)
	}
	readings := make(chan Reading, len(keys))
	for _, keys := range byStore {
		go func() {
			for _, key := range keys {
				found, err := key.ReadAddress(ctx)
				readings <- Reading{key, found, err}
			}
		}()
	}
	return readings
}
