// Package backup copies each shard to a directory or an object store, and reads it back.
//
// A shard's backup is made of series. A series is one unbroken stretch of its committed log, in objects
// of about a second each, with bases: copies of the whole state, from which that log can be replayed.
// Objects are encrypted, and never changed. Their names say what they hold, so the process that writes
// them needs neither the secret key nor any state of its own.
//
// The backup asks and the stores answer. No store keeps anything for it or waits for it: if the log
// has moved on too far, a new series begins.
package backup

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

const (
	// logPeriod is the time between two objects of a shard's log.
	logPeriod = time.Second
	// upkeepPeriod is the time between two listings of the target, which find lost objects and prune old ones.
	upkeepPeriod = 5 * time.Minute
)

// Run backs up every shard until ctx ends. It outlasts any failure of the stores or of the target.
func Run(ctx context.Context, node *config.Node, target Target, recipients []age.Recipient) error {
	if err := os.MkdirAll(node.DataDir, 0o700); err != nil {
		return err
	}
	var writers sync.WaitGroup
	for shard := range node.Cluster.Shards {
		w := &writer{
			shelf: ShelfOf(target, node.Cluster.ID, shard), recipients: recipients, stores: &linkedStores{node: node, shard: shard},
			scratch: node.DataDir, keep: func() time.Duration { return node.Current().Backup.Keep }, log: node.Log.With("shard", shard),
		}
		writers.Go(func() { w.run(ctx) })
	}
	writers.Wait()
	return nil
}

// linkedStores reaches one shard's stores over the cluster's links.
type linkedStores struct {
	node  *config.Node
	shard int
}

func (s *linkedStores) names() (names []string) {
	for _, store := range s.node.Current().Stores {
		if store.Shard == s.shard {
			names = append(names, store.Name)
		}
	}
	return names
}

func (s *linkedStores) dial(ctx context.Context, name string) (*link.Conn, error) {
	store := s.node.Current().Store(name)
	if store == nil {
		return nil, fmt.Errorf("%s has left the configuration", name)
	}
	return link.Dial(ctx, s.node.TLS, store.Address, pki.Identity{Name: name, Role: pki.Store})
}
