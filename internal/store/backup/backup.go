// Package backup copies each shard to a directory or an object store, and reads it back.
//
// A shard's backup is made of series. A series is one unbroken stretch of its committed log, in objects
// of about a second each, with bases: the whole state, from which that log can be replayed. Bases share the parts that they have in common.
// A label says which series each one follows, so that a restore can tell when the histories on a shelf have forked.
// Objects are encrypted, and never changed. Their names say what they hold, so the process that writes
// them needs neither the secret key nor any state of its own.
//
// It also keeps the archive of ended orders, which is plain JSON on a target of its own.
//
// The backup asks and the stores answer. No store keeps anything for it or waits for it: if the log
// has moved on too far, a new series begins.
package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

// logPeriod is the time between two objects of a shard's log.
const logPeriod = time.Second

// destination is where a backup goes, and who can read it.
type destination struct {
	Target
	recipients []age.Recipient
	// name changes if either does.
	name string
}

func destinationOf(cluster *config.Cluster, paths config.Paths) (destination, error) {
	target, err := OpenTarget(cluster.Backup.Target, paths)
	if err != nil {
		return destination{}, err
	}
	recipients, err := LoadRecipients(paths)
	return destination{target, recipients, cluster.Backup.Target + digestOf(recipients)}, err
}

// Run backs up every shard until ctx ends. It outlasts any failure of the stores or of the target, and
// follows changes of the target and of the recipients.
func Run(ctx context.Context, node *config.Node, paths config.Paths, render Render) error {
	to, err := destinationOf(node.Cluster, paths)
	if err != nil {
		return err
	}
	if err := checkTargets(node.Cluster, paths); err != nil {
		return err
	}
	if err := os.MkdirAll(node.DataDir, 0o700); err != nil {
		return err
	}
	var reloading sync.WaitGroup
	defer reloading.Wait()
	reloading.Go(func() {
		node.KeepReloading(ctx, func(next *config.Cluster) error { return checkTargets(next, paths) })
	})
	host, _ := os.Hostname() // It only labels series.
	for ctx.Err() == nil {
		writing, stop := context.WithCancel(ctx)
		var writers sync.WaitGroup
		for shard := range node.Cluster.Shards {
			w := &writer{
				shelf: ShelfOf(to.Target, node.Cluster.ID, shard), recipients: to.recipients, stores: &linkedStores{node: node, shard: shard}, host: host,
				author: &node.TLS.Certificates[0], scratch: node.DataDir, keep: func() time.Duration { return node.Current().Backup.Keep }, log: node.Log.With("shard", shard),
			}
			a := &archiver{writer: w, settings: func() config.Backup { return node.Current().Backup }, paths: paths, render: render}
			writers.Go(func() { w.run(writing, a.run) })
		}
		to = awaitChange(ctx, node, paths, to)
		stop()
		writers.Wait()
	}
	return nil
}

func checkTargets(cluster *config.Cluster, paths config.Paths) error {
	target, err := OpenTarget(cluster.Backup.Target, paths)
	if err != nil || cluster.Backup.Archive == "" {
		return err
	}
	archive, err := OpenTarget(cluster.Backup.Archive, paths)
	if err != nil {
		return fmt.Errorf("the archive: %w", err)
	}
	if placeOf(target) == placeOf(archive) {
		return errors.New("the archive is not encrypted, and needs another directory or prefix than the backup's target")
	}
	return nil
}

// awaitChange returns the next destination that two reads in a row agree on, or any once ctx ends.
func awaitChange(ctx context.Context, node *config.Node, paths config.Paths, from destination) destination {
	for last, mistake := from.name, ""; ; {
		select {
		case <-time.After(config.ReloadPeriod):
		case <-ctx.Done():
			return from
		}
		to, err := destinationOf(node.Current(), paths)
		switch {
		case err != nil && err.Error() != mistake:
			node.Log.Error("the backup keeps its target and its recipients", "error", err)
		case err == nil && to.name == last && last != from.name:
			node.Log.Info("the target or the recipients have changed")
			return to
		}
		last, mistake = to.name, fmt.Sprint(err)
	}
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
