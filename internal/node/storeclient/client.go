// Package storeclient talks to each shard's leader.
//
// It stays connected to every voter, and a store announces itself when it starts to lead, so a
// failover costs no search and no new connection.
package storeclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	// ErrUnavailable means that the request changed nothing.
	ErrUnavailable = errors.New("the store has no reachable leader")
	// ErrUnknown means that the request may have been applied.
	ErrUnknown = errors.New("the store did not answer; the outcome is unknown")
)

// Client reaches all shards.
type Client struct {
	// Shards is indexed by shard number.
	Shards []*Shard
}

// Listener receives what a shard's leader sends unasked, in order, and must not block. It is
// given a Leader message whenever the connection to a leader begins (with its term) or ends (with
// none).
type Listener func(shard int, m *wire.Message)

// New returns a client that connects once it is run. listen may be nil.
func New(node *config.Node, listen Listener) *Client {
	if listen == nil {
		listen = func(int, *wire.Message) {}
	}
	c, news := &Client{}, &relay{latest: map[int]*wire.OutsideNews{}}
	for number := range node.Cluster.Shards {
		c.Shards = append(c.Shards, newShard(node, number, news.before(listen)))
	}
	news.shards = c.Shards
	return c
}

// Run keeps the connections until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var shards sync.WaitGroup
	for _, shard := range c.Shards {
		shards.Go(func() { shard.run(ctx) })
	}
	shards.Wait()
}

// Owner returns the shard that owns a key.
func (c *Client) Owner(key string) *Shard { return c.Shards[order.ShardOf(key, len(c.Shards))] }

// Ready returns an error that names a shard without a leader, if there is one.
func (c *Client) Ready() error {
	for _, shard := range c.Shards {
		if !shard.HasLeader() {
			return fmt.Errorf("shard %d: %w", shard.Number, ErrUnavailable)
		}
	}
	return nil
}

// Useful returns an error only if no shard has a leader.
func (c *Client) Useful() error {
	if slices.ContainsFunc(c.Shards, (*Shard).HasLeader) {
		return nil
	}
	return c.Ready()
}
