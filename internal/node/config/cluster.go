// Package config reads and checks a cluster's configuration and credentials. A mistake names its
// file and its line or key, and stops the start. No message repeats an RPC URL.
package config

import (
	"net"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/contracts/custom"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// Cluster is the checked configuration, with every default filled in.
type Cluster struct {
	// ID tells this cluster's disks from another's.
	ID        string
	Shards    int
	Sources   []Source
	Stores    []Store
	Signers   []Signer
	Executors []Executor
	Keys      []Key
	// KeyURIs names the keys that are in a KMS or an HSM, and not in the keystore.
	KeyURIs map[common.Address]string
	// NamedOnly are the keys that send only the orders which name them.
	NamedOnly []common.Address
	Chains    []Chain
	Webhooks  []Webhook
	// Revoked has the serial numbers of the certificates that no longer count.
	Revoked []string
	Tuning  Tuning
	Backup  Backup
	Lab     Lab
}

// Lab holds the settings that only package lab reads. They have no effect in kestreld.
type Lab struct {
	// SignDelay makes each signature take this long, to model a remote key store.
	SignDelay time.Duration
}

// Backup says where `kestrel backup` writes, and for how long it keeps what it has written.
type Backup struct {
	// Target is empty in a cluster without backups.
	Target string
	Keep   time.Duration
	// Archive is empty in a cluster that keeps none.
	Archive string
	// OrderRetention is how long an ended order stays whole. Zero is for ever, which is the default since shrinking deletes detail that only
	// the archive then has. It saves three quarters of a store's disk, so set it once that runs short. See journal/retention.md.
	OrderRetention time.Duration
}

// IsDeployed is false for a rehearsal whose stores are all on loopback.
func (c *Cluster) IsDeployed() bool {
	return slices.ContainsFunc(c.Stores, func(store Store) bool {
		host, _, _ := net.SplitHostPort(store.Address) // A mistake in it is reported by itself.
		return !IsLoopback(host)
	})
}

// defaultKeep lets damage that is done before a weekend be undone after it.
const defaultKeep = 72 * time.Hour

// Endpoint is where a node is found.
type Endpoint struct {
	Name string
	// Address is where others reach the node, and Listen where it binds.
	Address string
	Listen  string
}

// Store is one voter of one shard. Shards count from 0.
type Store struct {
	Endpoint
	Shard int
	// Ops is where /healthz, /readyz and /metrics listen.
	Ops string
}

// Signer is one signer replica.
type Signer struct {
	Endpoint
	Ops string
}

// Executor is one executor. Its endpoint is the public API, which also serves health and metrics.
type Executor struct {
	Endpoint
	// Pool means that any number of executors share this table and its certificate.
	Pool bool
	// TLSCert and TLSKey are the files with which the API serves TLS.
	TLSCert, TLSKey string
	// BehindTLSProxy allows plain HTTP off loopback.
	BehindTLSProxy bool
}

// The schemes of a key's URI.
const (
	AWSKMS = "awskms"
	PKCS11 = "pkcs11"
)

// Key is a signer address. It has one lane on every chain, all owned by one shard.
type Key struct {
	Address common.Address
	Shard   int
}

// Chain is one chain: how to reach it, how it behaves and what may be signed for it.
type Chain struct {
	chain.Profile
	// Preset means that the defaults were chosen for this chain ID, and are not the generic ones.
	Preset bool
	// RPC holds the endpoints' URLs, which may contain secrets.
	RPC    []string
	Policy policy.Rules
	// Relays are as RPC, but only an executor looks them up.
	Relays []string
	// Quotas are by place in RPC, followed by Relays.
	Quotas map[int]quota.Plan
	// Unlisted are the indexes of the allow tables that permit any data only by leaving their selectors out.
	Unlisted []int
	// Errors are those that its allow entries declare.
	Errors custom.Errors
}

// Tuning holds timings and limits. None of them bears on exactly-once.
type Tuning struct {
	// MaxCheckAge is the oldest that a check may be when its signature reaches the leader.
	MaxCheckAge time.Duration
	// Lease is how long an executor keeps its lanes without a heartbeat.
	Lease time.Duration
	// ElectionTimeout is how long a store waits for its leader before it campaigns.
	ElectionTimeout time.Duration
	// BatchInterval is the least time between two batches of one chain, unless a full one waits or the load is light.
	BatchInterval time.Duration
	// MaxQueued bounds a shard's due orders for each chain, and MaxWaiting all of its resting orders.
	MaxQueued  int
	MaxWaiting int
	// MinFreeDisk is the bytes below which a store refuses new orders.
	MinFreeDisk uint64
	// EventRetention is how long event cursors last.
	EventRetention time.Duration
}

// DefaultTuning returns the tuning of a configuration that sets none.
func DefaultTuning() Tuning {
	return Tuning{
		MaxCheckAge:     500 * time.Millisecond,
		Lease:           400 * time.Millisecond,
		ElectionTimeout: 250 * time.Millisecond,
		BatchInterval:   4 * time.Millisecond,
		MaxQueued:       50_000,
		MaxWaiting:      2_000_000,
		MinFreeDisk:     1 << 30,
		EventRetention:  7 * 24 * time.Hour,
	}
}
