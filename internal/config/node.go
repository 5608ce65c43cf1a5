package config

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
)

// Node is everything that one process needs to run.
type Node struct {
	Name string
	// Cluster is the configuration with which the process started. Read endpoints, policy, keys and the
	// lists of nodes from Current, since a reload changes those.
	Cluster *Cluster
	// TLS serves and dials other nodes.
	TLS *tls.Config
	// DataDir holds a store's or a signer's state. An executor keeps none.
	DataDir string
	// KeystoreDir and PassphraseFile are a signer's.
	KeystoreDir, PassphraseFile string
	// TokensFile is an executor's.
	TokensFile string
	Log        *slog.Logger

	inForce atomic.Pointer[revision]
}

// revision is one configuration's time in force.
type revision struct {
	cluster *Cluster
	// ended is closed once the next is in force.
	ended chan struct{}
}

func newRevision(cluster *Cluster) *revision { return &revision{cluster, make(chan struct{})} }

func (n *Node) revision() *revision {
	if n.inForce.Load() == nil {
		n.inForce.CompareAndSwap(nil, newRevision(n.Cluster))
	}
	return n.inForce.Load()
}

// Current returns the configuration in force, which nobody may change. Any goroutine may call it.
func (n *Node) Current() *Cluster { return n.revision().cluster }

// Adopt puts a configuration in force. One goroutine at a time may call it.
func (n *Node) Adopt(cluster *Cluster) {
	former := n.revision()
	n.inForce.Store(newRevision(cluster))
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
