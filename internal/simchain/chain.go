// Package simchain is a simulated Ethereum chain: the executor's opponent and the audit's witness.
// Package history reads what it leaves in its data directory.
package simchain

import "errors"

// Chain is a running chain.
type Chain struct{}

// Start opens or creates the chain in dataDir, and serves it until Close.
func Start(cfg Config, dataDir string) (*Chain, error) {
	return nil, errors.New("the chain is not built yet")
}

// URLs returns the endpoints' HTTP URLs. With "ws" for "http", each is a WebSocket URL.
func (c *Chain) URLs() []string { return nil }

// ControlURL returns the URL of the endpoint that no fault touches.
func (c *Chain) ControlURL() string { return "" }

// Control returns a client for the control endpoint.
func (c *Chain) Control() *Control { return nil }

// Done is closed when the chain stops: on Close, or because it could not write to its disk. Close says which.
func (c *Chain) Done() <-chan struct{} { return nil }

// Close stops the chain, and returns the error that stopped it earlier, if any did.
func (c *Chain) Close() error { return nil }
