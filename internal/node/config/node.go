package config

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Node is everything that one process needs to run.
type Node struct {
	Name string
	// Cluster is the configuration with which the process started. Read endpoints, policy, keys and the
	// lists of nodes from Current, since a reload changes those.
	Cluster *Cluster
	// TLS serves and dials other nodes.
	TLS *tls.Config
	// MarkSecret is in the credentials of a new cluster's stores, which found their shards with it. It may be nil.
	MarkSecret *order.MarkSecret
	// DataDir holds a store's or a signer's state. An executor keeps none.
	DataDir string
	// KeystoreDir and PassphraseFile are a signer's.
	KeystoreDir, PassphraseFile string
	// TokensFile is an executor's, and so is Port, which unless zero replaces the one that its table listens on.
	TokensFile string
	Port       uint16
	// TokensDigest stands for the tokens that it has in force.
	TokensDigest atomic.Uint64
	Log          *slog.Logger
	// Warnings go into the node's reports.
	Warnings *warning.Board

	// file is the configuration's path, text what it held at the start, and role what the node is in it.
	file    string
	text    []byte
	role    pki.Role
	inForce atomic.Pointer[revision]

	mu sync.Mutex
	// standings holds what each shard last said, and misplaced how the configuration in force goes against it.
	standings map[int]*wire.Standing
	misplaced atomic.Pointer[error]
}

// revision is one configuration's time in force.
type revision struct {
	cluster *Cluster
	told    wire.Configuration
	// ended is closed once the next is in force.
	ended chan struct{}
}

func newRevision(cluster *Cluster) *revision {
	return &revision{cluster, cluster.Describe(), make(chan struct{})}
}

func (n *Node) revision() *revision {
	if n.inForce.Load() == nil {
		n.inForce.CompareAndSwap(nil, newRevision(n.Cluster))
	}
	return n.inForce.Load()
}

// Current returns the configuration in force, which nobody may change. Any goroutine may call it.
func (n *Node) Current() *Cluster { return n.revision().cluster }

// Adopt puts a configuration in force.
func (n *Node) Adopt(cluster *Cluster) {
	n.mu.Lock()
	defer n.mu.Unlock()
	former := n.revision()
	n.inForce.Store(newRevision(cluster))
	n.checkPlacement()
	close(former.ended)
}

// Watch calls apply with the configuration in force, and again after each reload, until ctx ends.
func (n *Node) Watch(ctx context.Context, apply func(*Cluster)) {
	for {
		current := n.revision()
		apply(current.cluster)
		select {
		case <-current.ended:
		case <-ctx.Done():
			return
		}
	}
}

// Paths returns the directory of the node's configuration.
func (n *Node) Paths() Paths { return PathsOf(n.file) }
