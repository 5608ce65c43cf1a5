package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"net/url"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// funds is what the benchmark gives each key on a chain that did not fund it at genesis.
var funds = new(big.Int).Mul(big.NewInt(1_000_000), big.NewInt(params.Ether))

// startOutside starts a cluster on chains that take anvil's methods for setting code, storage and balances.
func (r *run) startOutside(ctx context.Context) error {
	t := &tap{replyLoss: r.replyLoss, random: rand.New(rand.NewPCG(*r.Seed, 0))}
	var proxies [][]string
	for i, endpoints := range r.Layout.RPC {
		target, err := url.Parse(endpoints[0])
		if err != nil || len(endpoints) > 1 || target.Scheme != "http" && target.Scheme != "https" {
			return fmt.Errorf("--rpc number %d must be one http or https URL", i+1)
		}
		address, stop, err := serve(anyLoopbackPort, t.proxyTo(target))
		if err != nil {
			return err
		}
		r.onClose(stop)
		proxies = append(proxies, []string{address})
	}
	r.Layout.Allow = []common.Address{perps.Address}
	if err := r.startLocal(ctx, proxies); err != nil {
		return err
	}
	r.tap = t
	// Earlier blocks may hold the same keys, sent by an earlier run's cluster.
	firstBlocks := map[string]uint64{}
	for i, proxy := range proxies {
		var err error
		if firstBlocks[proxy[0]], err = furnish(ctx, proxy[0], r.info.Addresses); err != nil {
			return fmt.Errorf("--rpc number %d did not take the contract and the funds, as anvil would: %w", i+1, err)
		}
	}
	a := r.usePlainAudit()
	r.check = func(ctx context.Context) (*audit.Report, error) {
		if err := errors.Join(r.readEnds(ctx, a), t.replay(a)); err != nil {
			return nil, err
		}
		return a.conclude(ctx, firstBlocks)
	}
	return r.local.AwaitLanes(ctx)
}

// furnish installs the contract, funds the signers and returns the head's number.
func furnish(ctx context.Context, url string, signers []common.Address) (uint64, error) {
	chain, err := rpc.DialContext(ctx, url)
	if err != nil {
		return 0, err
	}
	defer chain.Close()
	call := func(method string, args ...any) {
		if err == nil {
			err = chain.CallContext(ctx, nil, method, args...)
		}
	}
	call("anvil_setCode", perps.Address, hexutil.Bytes(perps.Code()))
	for slot, value := range perps.Storage() {
		call("anvil_setStorageAt", perps.Address, slot, value)
	}
	for _, signer := range signers {
		call("anvil_setBalance", signer, (*hexutil.Big)(funds))
	}
	// Checks read a named block, and only a new one shows the changes.
	call("anvil_mine", hexutil.Uint64(1))
	if err != nil {
		return 0, err
	}
	return ethclient.NewClient(chain).BlockNumber(ctx)
}

// drain waits for as long as orders keep ending, since a backlog is late, not lost. It returns how many are left.
func (r *run) drain(ctx context.Context) uint64 {
	open := uint64(math.MaxUint64)
	fewer := func(ctx context.Context) bool {
		status, err := r.probe.Status(ctx)
		if err != nil {
			return false
		}
		before := open
		open = min(open, status.Counts.Queued+status.Counts.Sent+status.Counts.Included)
		return open < before
	}
	for open > 0 {
		if !await(ctx, settleLimit, fewer) {
			break
		}
	}
	return open
}

// readEnds waits for every order to end, and takes from the journals when Kestrel says that each did.
func (r *run) readEnds(ctx context.Context, a *plainAudit) error {
	if open := r.drain(ctx); open > 0 {
		a.violate(audit.NeverLost, "never_ended", "the cluster", fmt.Sprintf("orders are still open, and none has ended for %s", settleLimit))
	}
	// One that failed unsigned is in no journal, and would pass for unsaved if its reply was lost.
	if status, err := ask(ctx, r.probe.Status); err != nil {
		return err
	} else if status.Counts.Failed > 0 {
		a.violate(audit.NeverLost, "failed", "the cluster", fmt.Sprintf("%d orders failed, and the load dooms none", status.Counts.Failed))
	}
	lanes, err := ask(ctx, r.probe.Lanes)
	for _, lane := range lanes {
		for o, err := range r.probe.Journal(ctx, lane.ChainID, lane.Signer, 0) {
			if err != nil {
				return err
			}
			if facts := a.orders[perps.KeyHash(o.Key)]; facts != nil && o.State == client.Confirmed {
				facts.Accepted, facts.Ended = o.AcceptedAt.UnixNano(), o.EndedAt.UnixNano()
			} else {
				a.violate(audit.NeverLost, "not_confirmed", o.Key, fmt.Sprintf("the journal shows it %s", o.State))
			}
		}
	}
	return err
}
