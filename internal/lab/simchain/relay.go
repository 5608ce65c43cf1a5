package simchain

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

// A relay passes transactions to the miner unseen: no pending nonce counts them. It drops one that would revert, without a word,
// and takes an empty self-send for the cancellation of its nonce, which is never mined.

var errWouldRevert = errors.New("its relay has dropped it, because it would revert")

// WithRelay gives a chain one more endpoint, which is a relay.
func (c Config) WithRelay() Config {
	c.Endpoints = append(slices.Clip(c.Endpoints), EndpointConfig{Listen: anyPort, Relay: true})
	return c
}

// Relays returns the numbers of the endpoints that are relays.
func (c Config) Relays() (numbers []int) {
	for i := range c.Endpoints {
		if c.Endpoints[i].Relay {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

func (c Config) relayBits() (bits uint64) {
	for _, number := range c.Relays() {
		bits |= 1 << number
	}
	return bits
}

func (e *endpoint) isRelay() bool {
	return e.number != controlEndpoint && e.cfg.Endpoints[e.number].Relay
}

func relayServes(method string) bool {
	return method == sendMethod || method == "eth_chainId" || method == "eth_getTransactionCount" || strings.HasPrefix(method, "sim_")
}

// dropIfItReverts tries a transaction at its place in the block, and reports whether it has left the pool.
func (b *branch) dropIfItReverts(tx *pool.Tx) bool {
	result, err := b.m.machine.Call(tx.Message(b.terms))
	if err != nil || !result.Failed() {
		return false
	}
	b.m.mu.Lock()
	defer b.m.mu.Unlock()
	b.m.pool.Abandon(tx, time.Now().UnixNano())
	return true
}
