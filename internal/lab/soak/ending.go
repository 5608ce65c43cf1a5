package soak

import (
	"context"
	"errors"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

// endLimit is how long orders have to end after the last fault, besides the time that the full chain's blocks excuse.
const endLimit = 3 * time.Minute

// excuse returns how much of a block's time is no fault of a sender that has a backlog, and the chain to itself. However far
// it has lifted the fee, it may use the target. So that is all of the time at a fee past the ceiling, and otherwise the part of the target that was used.
func excuse(rules market.Rules, baseFee, gasUsed uint64) time.Duration {
	if baseFee >= rules.Ceiling {
		return rules.BlockTime
	}
	return time.Duration(float64(rules.BlockTime) * min(1, float64(gasUsed)/float64(rules.Target)))
}

// excuses returns a function that adds up the excuses of the full chain's blocks from now on.
func (r *run) excuses(ctx context.Context, eth *ethclient.Client) func() time.Duration {
	rules, total := r.configs()[len(roomyChains)].Rules(), time.Duration(0)
	counted, err := eth.BlockNumber(ctx)
	r.check(err)
	return func() time.Duration {
		for {
			header, err := eth.HeaderByNumber(ctx, new(big.Int).SetUint64(counted+1))
			if err != nil { // It is not made yet.
				return total
			}
			counted, total = counted+1, total+excuse(rules, header.BaseFee.Uint64(), header.GasUsed)
		}
	}
}

// clearMarket sends the full chain's other users away, and their spike with them.
func (r *run) clearMarket() {
	r.check(second(r.chains[fullChain].SetMarket(r.ctx, market.Spec{Shape: market.Empty})))
}

// cancelOrphans cancels each order that would wait for an hour, if its prerequisite was never saved.
func (r *run) cancelOrphans() {
	for _, o := range r.record.Orders {
		if o.follows() && !o.Refused && r.record.Orders[o.N^1].Accepted == 0 {
			r.cancel(o)
		}
	}
}

// awaitEnds gives each chain's orders their time to end, and then reads them for the last time.
func (r *run) awaitEnds() {
	r.cancelOrphans()
	eth, err := ethclient.Dial(r.cluster.Info().Chains[len(roomyChains)].Control)
	if !r.check(err) {
		return
	}
	defer eth.Close()
	calm, excused := time.Now(), r.excuses(r.ctx, eth)
	r.awaitRest(func() bool { return time.Since(calm) > endLimit })
	r.readLast(func(o *Order) bool { return o.ChainID != fullChain })
	r.awaitStops(calm.Add(endLimit))
	// No backlog takes longer to drain than it took to build.
	r.awaitRest(func() bool { return time.Since(calm) > endLimit+min(excused(), r.Duration) })
	r.logf("waited %s, of which the full chain excuses %s", time.Since(calm).Round(time.Second), excused().Round(time.Second))
	r.readLast(func(o *Order) bool { return o.ChainID == fullChain })
}

// awaitRest waits until the cluster has nothing more to do, or is late.
func (r *run) awaitRest(late func() bool) {
	for quiet := 0; !late() && quiet < 3 && r.ctx.Err() == nil; r.sleep(time.Second) {
		r.call(func(ctx context.Context) {
			if quiet++; r.mayHaveOpen(ctx, "{soak-") || r.mayHaveOpen(ctx, "{whale}") {
				quiet = 0
			}
		})
	}
}

// readLast reads each of some orders whose end has not been heard, each that was refused, and one in a hundred of the others.
func (r *run) readLast(wanted func(*Order) bool) {
	var reads errgroup.Group
	reads.SetLimit(readers)
	for _, o := range r.record.Orders {
		var heard bool
		if r.locked(func() { heard = lastEnd(o.Ends) != nil }); wanted(o) && (!heard || o.N%100 == 0) {
			reads.Go(func() error { return r.read(o) })
		}
	}
	r.check(reads.Wait())
}

func (r *run) mayHaveOpen(ctx context.Context, prefix string) bool {
	for order, err := range r.api.Orders(ctx, prefix) {
		return order != nil || !errors.Is(err, client.ErrIncomplete)
	}
	return false
}

func (r *run) read(o *Order) error {
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	for key := o.key(); key != ""; {
		shown, err := r.api.Order(ctx, key)
		if client.IsNotFound(err) {
			r.locked(func() { o.Missing = true })
			return nil
		} else if err != nil {
			return err
		}
		r.noteOrder(shown)
		if key = shown.Successor; !shown.State.Ended() {
			r.locked(func() { o.Overdue = true })
		}
	}
	return nil
}
