package executor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The other ways to follow a chain run beside the shared follower. They read and decode what they
// would need, and report nothing to the store. TRIAL_FOLLOW is "blocks" or "receipts".
var (
	trialFollow             = os.Getenv("TRIAL_FOLLOW")
	sharedMeter, trialMeter chain.Meter
	trialReceipts           chain.Meter
)

// logMeters writes each second's traffic to a file in TRIAL_METERS.
func (e *executor) logMeters() {
	dir := os.Getenv("TRIAL_METERS")
	if dir == "" {
		return
	}
	file, err := os.Create(filepath.Join(dir, e.node.Name))
	if err != nil {
		return
	}
	defer file.Close()
	for e.life.Err() == nil {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		for name, m := range map[string]*chain.Meter{"shared": &sharedMeter, "trial": &trialMeter, "other": &chain.Unmetered, "found": &trialReceipts} {
			fmt.Fprintln(file, time.Now().Unix(), name, m.Requests.Swap(0), m.Calls.Swap(0), m.Bytes.Swap(0))
		}
	}
}

func (e *executor) lanesOn(link *chainLink) (lanes []*heldLane) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	for _, held := range e.lanes {
		if held.chain == link {
			lanes = append(lanes, held)
		}
	}
	return lanes
}

// shadow follows one chain for the lanes that this executor holds on it.
func (e *executor) shadow(link *chainLink) {
	ctx := chain.Metered(e.life, &trialMeter)
	core, cursor := follow.New(link.config.Profile, link), order.BlockRef{}
	for {
		select {
		case <-link.heads:
		case <-ctx.Done():
			return
		}
		head, current := link.Current()
		lanes := e.lanesOn(link)
		switch {
		case len(lanes) == 0:
			cursor = order.BlockRef{}
		case !current || head.BlockRef == cursor:
		case trialFollow == "blocks":
			state := &wire.ChainState{Chain: order.Chain{Cursor: cursor}, Next: cursor.Number + 1}
			for _, held := range lanes {
				state.Signers = append(state.Signers, held.id.Signer)
			}
			core.Tell(state)
			if seen, err := core.Observe(ctx, head, e.now()); err == nil {
				for _, block := range seen.Blocks {
					cursor = block.Ref
					trialReceipts.Calls.Add(int64(len(block.Receipts)))
				}
			}
		default:
			cursor = head.BlockRef
			for _, held := range lanes {
				held.readOwn(ctx, head)
			}
		}
	}
}

// own is what a lane that reads only its own receipts has to remember.
type own struct {
	hashes map[order.Nonce][]common.Hash
	// lastMined is the newest block that mined one of them, and final the newest known to be final.
	lastMined, final uint64
}

func (o *own) note(m *wire.LaneState) {
	if trialFollow != "receipts" {
		return
	}
	if o.hashes == nil {
		o.hashes = map[order.Nonce][]common.Hash{}
	}
	for _, open := range m.Orders {
		var hashes []common.Hash
		for i := range open.Attempts {
			hashes = append(hashes, open.Attempts[i].Hash)
		}
		o.hashes[open.Nonce] = hashes
	}
}

// readOwn reads nothing for a lane with no open slot. It does not check that a receipt's block is
// still canonical when it becomes final, so it costs less than a real one would.
func (h *heldLane) readOwn(ctx context.Context, head chain.Head) {
	if h.own.lastMined > h.own.final {
		if final, err := h.chain.Finalized(ctx); err == nil {
			h.own.final = final.Number
		}
	}
	h.mu.Lock()
	open := len(h.own.hashes)
	h.mu.Unlock()
	if open == 0 {
		return
	}
	answers := h.chain.Read(ctx, head.BlockRef, []chain.Query{{Kind: chain.Nonce, From: h.id.Signer}, {Kind: chain.Balance, From: h.id.Signer}})
	if answers[0].Status != chain.Answered {
		return
	}
	var mined []common.Hash
	h.mu.Lock()
	for nonce, hashes := range h.own.hashes {
		if uint64(nonce) < answers[0].Number.Uint64() {
			mined = append(mined, hashes...)
			delete(h.own.hashes, nonce)
		}
	}
	h.mu.Unlock()
	if len(mined) > 0 {
		h.own.lastMined = head.Number
		found, _ := h.chain.Receipts(ctx, mined)
		trialReceipts.Calls.Add(int64(len(found)))
	}
}
