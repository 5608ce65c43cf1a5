package ethrpc

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// scansLast is how long an endpoint is held to the receipts that it gave. A wrong answer stands for as long.
const scansLast = 10 * time.Second

// keptScans are what an endpoint has lately given for blocks. Receipts are the dearest call, and a block is read again to be
// confirmed, and whenever one before it in a range was refused. That would use up a quota. They are kept once any endpoint
// has shown one, since the others then bear its load, and are likely to have one too.
type keptScans struct {
	mu    sync.Mutex
	scans map[common.Hash]keptScan
}

type keptScan struct {
	scan
	signers map[common.Address]bool
	at      time.Time
}

// scanOnce is scan, but does not ask an endpoint again for what is kept.
func (s scanner) scanOnce(ctx context.Context, o outline) (scan, error) {
	kept := &s.e.kept
	kept.mu.Lock()
	maps.DeleteFunc(kept.scans, func(_ common.Hash, k keptScan) bool { return time.Since(k.at) > scansLast })
	before, known := kept.scans[o.Hash]
	kept.mu.Unlock()
	if known && maps.Equal(before.signers, s.signers) {
		before.receipts = slices.Clone(before.receipts)
		return before.scan, nil
	}
	found, err := s.scanOrPick(ctx, o)
	if err == nil && s.anyRationed() {
		kept.mu.Lock()
		defer kept.mu.Unlock()
		if kept.scans == nil {
			kept.scans = map[common.Hash]keptScan{}
		}
		kept.scans[o.Hash] = keptScan{found, s.signers, time.Now()}
		found.receipts = slices.Clone(found.receipts)
	}
	return found, err
}
