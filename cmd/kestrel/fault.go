package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const faultTimeout = 30 * time.Second

type faultCmd struct {
	Dir   string `type:"path" default:".kestrel" env:"KESTREL_DIR" placeholder:"DIR" help:"The directory of 'kestrel dev' (default: ${default})."`
	Chain uint64 `placeholder:"ID" help:"The one chain to act on (default: all)."`

	Status    faultStatusCmd    `cmd:"" help:"Show each chain's head, pool and faults."`
	Heal      faultHealCmd      `cmd:"" help:"End every fault."`
	Send      faultSendCmd      `cmd:"" help:"Make a share of sends hang, fail or vanish."`
	Endpoint  faultEndpointCmd  `cmd:"" help:"Make an RPC endpoint go down, slow, fall behind or lie."`
	Fees      faultFeesCmd      `cmd:"" help:"Start a fee spike."`
	Market    faultMarketCmd    `cmd:"" help:"Change the demand of a model chain's other users."`
	Capacity  faultCapacityCmd  `cmd:"" help:"Shrink the blocks."`
	Halt      faultHaltCmd      `cmd:"" help:"Stop making blocks."`
	Reorg     faultReorgCmd     `cmd:"" help:"Replace the latest blocks, once or again and again."`
	EmptyPool faultEmptyPoolCmd `cmd:"" help:"Forget every waiting transaction."`
	Hold      faultHoldCmd      `cmd:"" help:"Keep a signer's next nonce from being mined."`
	Drop      faultDropCmd      `cmd:"" help:"Acknowledge and forget a signer's next nonce."`
	Outside   faultOutsideCmd   `cmd:"" help:"Use a signer's nonce behind Kestrel's back, which halts its lane."`
	Balance   faultBalanceCmd   `cmd:"" help:"Drain or fund an address."`
	Price     faultPriceCmd     `cmd:"" help:"Move a market's price in the perps contract."`
	Call      faultCallCmd      `cmd:"" help:"Mine a call at once, as another user of the chain."`
}

// each acts on every chosen chain, and prints what each action reports.
func (c *faultCmd) each(ctx context.Context, act func(context.Context, *simchain.Control) (report string, err error)) error {
	info, err := devnet.ReadInfo(c.Dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	acted := false
	for _, chain := range info.Chains {
		if chain.Control == "" || c.Chain != 0 && c.Chain != chain.ChainID {
			continue
		}
		control, err := simchain.NewControl(chain.Control)
		if err != nil {
			return err
		}
		report, err := act(ctx, control)
		if err != nil {
			return fmt.Errorf("chain %d: %w", chain.ChainID, err)
		}
		fmt.Printf("chain %d: %s\n", chain.ChainID, report)
		acted = true
	}
	if !acted {
		return errors.New("the cluster has no such simulated chain")
	}
	return nil
}

// change alters some of each chain's standing faults, and leaves the others on.
func (c *faultCmd) change(ctx context.Context, alter func(*simchain.Faults)) error {
	return c.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		status, err := chain.Status(ctx)
		if err != nil {
			return "", err
		}
		alter(&status.Faults)
		return "faults are now " + compactJSON(status.Faults), chain.SetFaults(ctx, status.Faults)
	})
}

func compactJSON(value any) string {
	text, _ := json.Marshal(value) // The simulator's own types always encode.
	return string(text)
}

type faultStatusCmd struct{}

func (*faultStatusCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		status, err := chain.Status(ctx)
		lines := []string{
			fmt.Sprintf("head %d, final %d, base fee %d wei, %d pending, %d behind a gap, %d reorgs",
				status.Head, status.Finalized, status.BaseFee, status.Pending, status.Gapped, status.Reorgs),
			"faults: " + compactJSON(status.Faults),
		}
		if status.Market != nil {
			lines = append(lines, "market: "+compactJSON(status.Market.Spec))
		}
		for _, hold := range status.Holds {
			lines = append(lines, "hold: "+compactJSON(hold))
		}
		for i, endpoint := range status.Endpoints {
			lines = append(lines, fmt.Sprintf("endpoint %d, %s: %s", i, endpoint.URL, compactJSON(endpoint.Faults)))
		}
		return strings.Join(lines, "\n  "), err
	})
}

type faultHealCmd struct{}

func (*faultHealCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) { return "healed", chain.Heal(ctx) })
}

type faultSendCmd struct {
	Hang      float64 `placeholder:"CHANCE" help:"From 0 to 1: the send gets no reply. Half of those land."`
	Error     float64 `placeholder:"CHANCE" help:"It gets an error. Half of those land."`
	Drop      float64 `placeholder:"CHANCE" help:"It is acknowledged and forgotten."`
	DropKnown float64 `placeholder:"CHANCE" help:"It is forgotten, yet 'already known' from then on."`
}

func (c *faultSendCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.change(ctx, func(f *simchain.Faults) {
		f.Send = simchain.SendFaults{
			HangLanded: c.Hang / 2, HangLost: c.Hang / 2, ErrorLanded: c.Error / 2, ErrorLost: c.Error / 2, Drop: c.Drop, DropKnown: c.DropKnown,
		}
	})
}

type faultEndpointCmd struct {
	Number         *int             `arg:"" optional:"" help:"The endpoint, counted from 0 (default: all). With no flags it is healed."`
	Down           bool             `help:"Reset every connection."`
	Paused         bool             `help:"Stall every request."`
	Delay          time.Duration    `help:"Add this to each round trip."`
	RateLimit      float64          `placeholder:"CALLS" help:"Answer 429 beyond this many calls a second."`
	WeightedLimit  float64          `placeholder:"UNITS" help:"Refuse calls beyond this many units a second. A send counts 250."`
	BatchLimit     int              `placeholder:"CALLS" help:"Refuse larger batches."`
	SwallowSends   bool             `help:"Acknowledge every send, and forget it."`
	FinalStuck     bool             `help:"Keep 'finalized' where it is."`
	SuggestedTip   uint64           `placeholder:"WEI" help:"Suggest this tip."`
	Dialect        simchain.Dialect `placeholder:"HOW" help:"Differ as some honest nodes do: words, socket-ahead, no-pending, few-methods, no-overrides, no-price, base-fee or legacy."`
	Lag            uint64           `placeholder:"BLOCKS" help:"Hide the latest blocks."`
	NullReceipts   float64          `placeholder:"CHANCE" help:"From 0 to 1: a receipt comes back null."`
	PartialBatches float64          `placeholder:"CHANCE" help:"A batch is answered in part."`
	ShuffleBatches bool             `help:"Answer batches out of order."`
	LogRange       uint64           `placeholder:"BLOCKS" help:"Refuse to give the logs of more blocks at once."`
	DropLogs       bool             `help:"Find no logs."`
	InventLogs     bool             `help:"Give each log a false twin."`
	Lie            simchain.Lie     `placeholder:"HOW" help:"Answer wrongly: zero, double, revert, contracts, succeeds, estimate, final, next-nonce, used-nonce, huge-nonce, fork, ahead, base-fee, frozen, status, omit or unindexed. internal/lab/simchain/README.md explains them."`
}

func (c *faultEndpointCmd) Run(ctx context.Context, on *faultCmd) error {
	faults := simchain.EndpointFaults{
		Down: c.Down, Paused: c.Paused, Delay: simchain.Duration(c.Delay), RateLimit: c.RateLimit, Lag: c.Lag,
		NullReceipts: c.NullReceipts, PartialBatches: c.PartialBatches, ShuffleBatches: c.ShuffleBatches, Lie: c.Lie,
		WeightedLimit: c.WeightedLimit, BatchLimit: c.BatchLimit, FinalStuck: c.FinalStuck, SuggestedTip: c.SuggestedTip, Dialect: c.Dialect,
		LogRange: c.LogRange, DropLogs: c.DropLogs, InventLogs: c.InventLogs,
	}
	if c.SwallowSends {
		faults.Send.Drop = 1
	}
	index := countOr(c.Number, simchain.AllEndpoints)
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		return "endpoint faults are now " + compactJSON(faults), chain.SetEndpointFaults(ctx, index, faults)
	})
}

type faultFeesCmd struct {
	BaseFee  float64       `default:"100" help:"Multiply the base fee by this."`
	TipFloor float64       `default:"10" help:"Multiply the tip floor by this."`
	Ramp     time.Duration `default:"5s" help:"How long the rise takes."`
	For      time.Duration `help:"How long the peak lasts (default: until healed)."`
}

func (c *faultFeesCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.change(ctx, func(f *simchain.Faults) {
		f.FeeSpike = simchain.FeeSpike{
			BaseFeeFactor: c.BaseFee, TipFloorFactor: c.TipFloor, Ramp: simchain.Duration(c.Ramp), Hold: simchain.Duration(c.For),
		}
	})
}

type faultMarketCmd struct {
	Shape      market.Shape `arg:"" optional:"" help:"empty, steady (the default), drift, surge, fade, waves, cliff, patient or rival."`
	Seed       uint64       `help:"Draws the level of demand, the first base fee and the tips."`
	Elasticity float64      `help:"How readily others leave as the price rises (default: drawn from 0.03 to 1.5)."`
	Spike      bool         `help:"Others lift the base fee past Kestrel's default ceiling for ten blocks, and leave."`
}

func (c *faultMarketCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		now, err := chain.SetMarket(ctx, market.Spec{Seed: c.Seed, Shape: c.Shape, Elasticity: c.Elasticity, Spike: c.Spike})
		return "the market is now " + compactJSON(now.Spec), err
	})
}

type faultCapacityCmd struct {
	Gas uint64 `arg:"" help:"A block's gas limit."`
}

func (c *faultCapacityCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.change(ctx, func(f *simchain.Faults) { f.GasLimit = c.Gas })
}

type faultHaltCmd struct {
	EmptyBlocks bool `help:"Keep making blocks, but include nothing."`
}

func (c *faultHaltCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.change(ctx, func(f *simchain.Faults) { f.Halt, f.HaltInclusion = !c.EmptyBlocks, c.EmptyBlocks })
}

type faultReorgCmd struct {
	Depth   uint64           `default:"3" help:"How many blocks to replace."`
	Orphans simchain.Orphans `placeholder:"reorder|forget|mixed" help:"What becomes of their transactions (default: mined again)."`
	Winner  simchain.Winner  `placeholder:"first|last|random" help:"Let any attempt that was ever sent for a nonce win."`
	Every   time.Duration    `help:"Repeat it at this interval."`
}

func (c *faultReorgCmd) Run(ctx context.Context, on *faultCmd) error {
	reorg := simchain.Reorg{Depth: c.Depth, Orphans: c.Orphans, Winner: c.Winner}
	if c.Every != 0 {
		return on.change(ctx, func(f *simchain.Faults) { f.Reorg, f.ReorgEvery = reorg, simchain.Duration(c.Every) })
	}
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		head, err := chain.Reorg(ctx, reorg)
		return fmt.Sprintf("replaced %d blocks; the head is %d", c.Depth, head), err
	})
}

type faultEmptyPoolCmd struct{}

func (*faultEmptyPoolCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		count, err := chain.EmptyPool(ctx)
		return fmt.Sprintf("forgot %d transactions", count), err
	})
}

type addressArg struct {
	Address config.Address `arg:"" help:"The account. 'kestrel lanes' lists the signers."`
}

func (a addressArg) account() common.Address { return common.Address(a.Address) }

type faultHoldCmd struct {
	addressArg
	Outbid uint64 `placeholder:"PERCENT" help:"Let an attempt that pays this much more through (default: hold until healed)."`
	Calls  uint64 `placeholder:"N" help:"Shun the calls at this many nonces, and let no-ops through."`
}

func (c *faultHoldCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		nonce, err := chain.Hold(ctx, simchain.Hold{Sender: c.account(), OutbidPercent: c.Outbid, Calls: c.Calls})
		return fmt.Sprint("holding nonce ", nonce), err
	})
}

type faultDropCmd struct {
	addressArg
	Times      int  `default:"1" help:"How many sends of that nonce to drop."`
	StillKnown bool `help:"Answer 'already known' to the dropped bytes from then on."`
}

func (c *faultDropCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		nonce, err := chain.Drop(ctx, simchain.Drop{Sender: c.account(), Times: c.Times, StillKnown: c.StillKnown})
		return fmt.Sprint("will drop nonce ", nonce), err
	})
}

type faultOutsideCmd struct{ addressArg }

func (c *faultOutsideCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.mine(ctx, simchain.Outside{From: c.account(), To: simchain.Faucet})
}

type faultPriceCmd struct {
	Market uint64 `arg:"" help:"The market's number."`
	Price  uint64 `arg:"" help:"Its new price."`
}

func (c *faultPriceCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.mine(ctx, simchain.Outside{To: perps.Address, Data: perps.SetPrice(c.Market, c.Price)})
}

type faultCallCmd struct {
	To   config.Address `arg:"" help:"The contract."`
	Data hexutil.Bytes  `arg:"" help:"The calldata, in hex."`
}

func (c *faultCallCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.mine(ctx, simchain.Outside{To: common.Address(c.To), Data: c.Data})
}

func (c *faultCmd) mine(ctx context.Context, tx simchain.Outside) error {
	return c.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		hash, err := chain.MineOutside(ctx, tx)
		return "mined " + hash.Hex(), err
	})
}

type faultBalanceCmd struct {
	addressArg
	Amount config.Amount `arg:"" help:"The new balance, such as 0 or 100ether."`
}

func (c *faultBalanceCmd) Run(ctx context.Context, on *faultCmd) error {
	return on.each(ctx, func(ctx context.Context, chain *simchain.Control) (string, error) {
		before, err := chain.SetBalance(ctx, c.account(), c.Amount.Wei.ToBig())
		return fmt.Sprintf("the balance was %s wei, and is %s", before, c.Amount.Wei.Dec()), err
	})
}
