package remote

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// readLead is how long a key has its store to itself. Asking for all at once would open a session of an HSM for each.
const readLead = 500 * time.Millisecond

// Reading is what a key's store said of it.
type Reading struct {
	Key   *Key
	Found common.Address
	Err   error
}

// ReadAddresses sends one Reading for each key. It asks each store for its keys in turn, and the stores side by
// side. Neither a store nor a key that hangs holds up the others. The caller may stop listening.
func ReadAddresses(ctx context.Context, keys []*Key) <-chan Reading {
	byStore := map[*queue][]*Key{}
	for _, key := range keys {
		byStore[key.queue] = append(byStore[key.queue], key)
	}
	readings := make(chan Reading, len(keys))
	for _, keys := range byStore {
		go func() {
			for _, key := range keys {
				answered := make(chan struct{})
				go func() {
					defer close(answered)
					found, err := key.ReadAddress(ctx)
					readings <- Reading{key, found, err}
				}()
				select {
				case <-answered:
				case <-time.After(readLead):
				}
			}
		}()
	}
	return readings
}
