package config

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

// Store returns the store with this name, or nil.
func (c *Cluster) Store(name string) *Store { return named(c.Stores, name) }

// Signer returns the signer with this name, or nil.
func (c *Cluster) Signer(name string) *Signer { return named(c.Signers, name) }

// Executor returns the executor with this name, or its pool, or nil.
func (c *Cluster) Executor(name string) *Executor { return named(c.Executors, pki.CertName(name)) }

// Chain returns the chain with this ID, or nil.
func (c *Cluster) Chain(id uint64) *Chain {
	for i := range c.Chains {
		if c.Chains[i].ID == id {
			return &c.Chains[i]
		}
	}
	return nil
}

func (e Endpoint) name() string { return e.Name }

func named[T interface{ name() string }](nodes []T, name string) *T {
	if i := slices.IndexFunc(nodes, func(node T) bool { return node.name() == name }); i >= 0 {
		return &nodes[i]
	}
	return nil
}

// Identities returns everyone who holds a certificate: each node, the operator and the backup.
func (c *Cluster) Identities() []pki.Identity {
	var all []pki.Identity
	for _, store := range c.Stores {
		all = append(all, pki.Identity{Name: store.Name, Role: pki.Store})
	}
	for _, signer := range c.Signers {
		all = append(all, pki.Identity{Name: signer.Name, Role: pki.Signer})
	}
	for _, executor := range c.Executors {
		all = append(all, pki.Identity{Name: executor.Name, Role: pki.Executor})
	}
	return append(all, Operator, BackupIdentity)
}

// Addresses returns every key's address.
func (c *Cluster) Addresses() []common.Address {
	addresses := make([]common.Address, len(c.Keys))
	for i, key := range c.Keys {
		addresses[i] = key.Address
	}
	return addresses
}

// SharedAddresses returns those that may send an order which names none.
func (c *Cluster) SharedAddresses() []common.Address {
	return slices.DeleteFunc(c.Addresses(), func(a common.Address) bool { return slices.Contains(c.NamedOnly, a) })
}
