// Package simchain is a simulated Ethereum chain: the executor's opponent and the audit's witness. It serves standard
// JSON-RPC from a real EVM, misbehaves on request, and shares no logic with the code that it tests.
//
// A block is on disk before it is served, and a transaction is in the witness log before its send is answered or its
// block is written. Package history reads both. The pool and run-time faults do not survive a restart.
package simchain

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

const faucetCoins = 1e9

// Each user of randomness has a stream of its own, so that one's draws do not shift another's.
const (
	minerStream = iota
	poolStream
	firstEndpointStream
)

var errClosed = errors.New("the chain is closed")

// Chain is a running chain.
type Chain struct {
	cfg      Config
	blocks   *archive.Archive
	witness  *history.WitnessLog
	decoder  *pool.Decoder
	machines sync.Pool // of *evm.Machine, for calls
	rendered *lru.Cache[common.Hash, *rendering]
	miner    *miner
	checks   checks

	faults atomic.Pointer[Faults]
	terms  atomic.Pointer[pool.Terms]
	// usualTip is what the last blocks of a model chain suggest.
	usualTip atomic.Uint64

	// mu guards the pool, and makes a new head and the pool's move to it one step. miner.mining is taken before it.
	mu   sync.Mutex
	pool *pool.Pool

	endpoints []*endpoint // the control endpoint is the last
	control   *Control

	ctx     context.Context
	stop    context.CancelCauseFunc
	joining sync.Mutex // keeps work from joining tasks once Close waits for them
	tasks   sync.WaitGroup
	close   func() error
}

// Start opens or creates the chain in dataDir, and serves it until Close.
func Start(cfg Config, dataDir string) (*Chain, error) {
	if err := cfg.Validate(); err != nil {
		return nil, fmt.Errorf("chain %d: %w", cfg.ChainID, err)
	}
	rules := evm.ChainConfig(cfg.ChainID)
	c := &Chain{
		cfg: cfg, decoder: pool.NewDecoder(rules, min(cfg.TipFloor, 1), cfg.L1FeePerByte),
		rendered: lru.NewCache[common.Hash, *rendering](renderedBlocks),
	}
	c.machines.New = func() any { return evm.NewMachine(rules) }
	c.pool = pool.New(pool.Rules{
		Size: cfg.Pool.Size, PerSender: cfg.Pool.PerSender, Gapped: cfg.Pool.Gapped, GappedPerSender: cfg.Pool.GappedPerSender,
		Sequencer: cfg.Pool.Sequencer, Auction: cfg.Pool.Auction, InclusionBlocks: cfg.InclusionBlocks,
	}, c.random(poolStream))
	c.miner = &miner{Chain: c, machine: evm.NewMachine(rules), rand: c.random(minerStream), edits: map[uint64][]edit{}}
	if cfg.Model != "" {
		c.miner.world = new(market.New(cfg.Rules(), cfg.Market))
	}
	c.ctx, c.stop = context.WithCancelCause(context.Background())
	c.close = sync.OnceValue(c.shutDown)

	if err := c.open(dataDir); err != nil {
		return nil, fmt.Errorf("chain %d: %w", cfg.ChainID, errors.Join(err, c.Close()))
	}
	c.miner.nextSlot = time.Now().Add(time.Duration(cfg.BlockTime))
	for _, e := range c.endpoints {
		c.tasks.Go(e.serve)
	}
	c.tasks.Go(c.miner.run)
	return c, nil
}

func (c *Chain) random(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(c.cfg.Seed, uint64(stream)))
}

func (c *Chain) open(dataDir string) (err error) {
	if err := os.MkdirAll(dataDir, 0o700); err != nil {
		return err
	}
	if c.blocks, err = archive.Open(dataDir, c.cfg.StateBlocks); err != nil {
		return err
	}
	if c.witness, err = history.OpenWitnessLog(dataDir); err != nil {
		return err
	}
	if err := c.openGenesis(dataDir); err != nil {
		return err
	}
	if err := c.miner.setFaults(c.cfg.Faults); err != nil {
		return err
	}
	for i := range len(c.cfg.Endpoints) + 1 {
		e, err := newEndpoint(c, i)
		if err != nil {
			return err
		}
		c.endpoints = append(c.endpoints, e)
	}
	c.control, err = NewControl(c.ControlURL())
	return err
}

// openGenesis makes the first block, or checks that the one on disk is this chain's.
func (c *Chain) openGenesis(dataDir string) error {
	first := c.blocks.ByNumber(0)
	if first == nil {
		return c.createGenesis()
	}
	block, err := c.blocks.Load(first)
	if err != nil {
		return err
	}
	header, err := archive.EthereumHeader(block)
	if err != nil {
		return err
	}
	if found := binary.BigEndian.Uint64(header.Extra); found != c.cfg.ChainID {
		return fmt.Errorf("%s holds chain %d", dataDir, found)
	}
	if w := c.miner.world; w != nil {
		w.BaseFee = c.blocks.Head(0).BaseFee
		w.BaseFee = w.FeeAfter(c.blocks.Head(0).GasUsed)
	}
	return nil
}

func (c *Chain) createGenesis() error {
	coins := func(n uint64) *uint256.Int {
		return new(uint256.Int).Mul(uint256.NewInt(n), uint256.NewInt(params.Ether))
	}
	terms := pool.Terms{BaseFee: c.cfg.BaseFee, TipFloor: c.cfg.TipFloor, GasLimit: c.cfg.GasLimit}
	if w := c.miner.world; w != nil {
		terms.BaseFee = w.BaseFee
	}
	genesis := c.miner.branchFrom(history.Header{}, evm.Empty())
	genesis.begin(terms)
	c.miner.machine.Install(perps.Address, perps.Code(), perps.Storage())
	c.miner.machine.Install(perps.PullAddress, perps.PullCode(), nil)
	c.miner.machine.Install(perps.PaidAddress, perps.PaidCode(), perps.PaidStorage())
	for address, contract := range perps.Venue() {
		c.miner.machine.Install(address, contract.Code, contract.Storage)
	}
	for _, account := range c.cfg.Accounts {
		c.miner.machine.Install(account.Address, account.Code, account.Storage)
	}
	c.miner.machine.SetBalance(Faucet, coins(faucetCoins))
	for _, address := range c.cfg.Fund {
		c.miner.machine.SetBalance(address, coins(c.cfg.FundCoins))
	}
	genesis.steady()
	if err := genesis.seal(); err != nil {
		return err
	}
	refs, err := c.blocks.Write(genesis.sealed, c.cfg.Fsync)
	if err == nil {
		c.blocks.Publish(refs)
	}
	return err
}

// URLs returns the endpoints' HTTP URLs. With "ws" for "http", each is a WebSocket URL.
func (c *Chain) URLs() (urls []string) {
	for _, e := range c.public() {
		urls = append(urls, e.url())
	}
	return urls
}

func (c *Chain) public() []*endpoint { return c.endpoints[:len(c.cfg.Endpoints)] }

// ControlURL returns the URL of the endpoint that no fault touches.
func (c *Chain) ControlURL() string { return c.endpoints[len(c.cfg.Endpoints)].url() }

// Control returns a client for the control endpoint.
func (c *Chain) Control() *Control { return c.control }

// Done is closed when the chain stops: on Close, or because it could not write to its disk. Close says which.
func (c *Chain) Done() <-chan struct{} { return c.ctx.Done() }

// Close stops the chain, and returns the error that stopped it earlier, if any did.
func (c *Chain) Close() error { return c.close() }

func (c *Chain) shutDown() (err error) {
	c.joining.Lock()
	c.stop(errClosed)
	c.joining.Unlock()
	for _, e := range c.endpoints {
		e.close()
	}
	c.tasks.Wait()
	if cause := context.Cause(c.ctx); !errors.Is(cause, errClosed) {
		err = cause
	}
	if c.witness != nil {
		err = errors.Join(err, c.witness.Close())
	}
	if c.blocks != nil {
		err = errors.Join(err, c.blocks.Close())
	}
	return err
}

// join adds a request to the tasks that Close waits for, unless the chain has stopped.
func (c *Chain) join() bool {
	c.joining.Lock()
	defer c.joining.Unlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.tasks.Add(1)
	return true
}

// fatal stops the chain if err is not nil. A chain that cannot keep its records would be a false witness.
func (c *Chain) fatal(err error) error {
	if err != nil {
		c.stop(err)
	}
	return err
}

// changePool runs change under the pool's lock, then logs the arrivals that it returns, all that became includable and all that it dropped.
func (c *Chain) changePool(change func(now int64) []history.Arrival) error {
	c.mu.Lock()
	now := time.Now().UnixNano()
	arrivals := change(now)
	c.witness.Add(arrivals, c.pool.TakeIncludables(), c.pool.TakeStays(now)...)
	c.mu.Unlock()
	return c.fatal(c.witness.Flush())
}

// sleep waits, and reports whether ctx outlived the wait. A wait of no time succeeds even after ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return true
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
