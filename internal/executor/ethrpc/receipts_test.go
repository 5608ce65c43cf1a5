package ethrpc

import (
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// largeBlocks starts a client that reads receipts by hash, on a chain whose blocks 0 and 1 each hold size
// transactions. Block 0 has the first of them, and the even ones are ours. spoil may change a reply.
func largeBlocks(t *testing.T, size uint64, spoil func(tx uint64, reply string) string) *running {
	return refusingBlocks(t, size, "", spoil)
}

// refusingBlocks is largeBlocks for a client that asks for whole blocks first, if there is a refusal to answer that with.
func refusingBlocks(t *testing.T, size uint64, refusal string, spoil func(tx uint64, reply string) string) *running {
	txHash := func(tx uint64) common.Hash { return common.BigToHash(new(big.Int).SetUint64(tx)) }
	s := &script{reply: func(call scriptedCall) string {
		if call.Method == "eth_getBlockReceipts" {
			return `"error":{"code":-32000,"message":"` + refusal + `"}`
		}
		param := must.Get(strconv.ParseUint(strings.Trim(string(call.Params[0]), `"`), 0, 64))
		if call.Method == "eth_getTransactionReceipt" {
			from := []common.Address{testSigner, echo}[param%2]
			return spoil(param, `"result":`+receiptJSON(txHash(param), hashOf(param/size), from))
		}
		var hashes []common.Hash
		for i := range size {
			hashes = append(hashes, txHash(param*size+i))
		}
		return `"result":` + blockJSON(param, string(must.Get(json.Marshal(hashes))))
	}}
	s.head.Store(1)
	profile := profileOf(scriptedID)
	if refusal == "" {
		profile.MaxBlockReceipts = 1
	}
	c := start(t, profile, s.serve(t).URL)
	c.headAt(t, 1)
	return c
}

func TestABlockThatCannotBeReadWholeIsReadByHash(t *testing.T) {
	const size = 2 * receiptsPerRequest
	for refusal, atOnce := range map[string]bool{"response too large": true, "your plan does not allow so many bytes": false} {
		c := refusingBlocks(t, size, refusal, func(_ uint64, reply string) string { return reply })
		if _, err := c.Blocks(t.Context(), 0, 2, ours, nil); atOnce && err != nil {
			t.Errorf("%s: %v", refusal, err)
		}
		eventually(t, "the first block is scanned", func() bool {
			blocks, _ := c.Blocks(t.Context(), 0, 2, ours, nil) // An error is tried again.
			return len(blocks) == 1 && len(blocks[0].Receipts) == size/2
		})
	}
}

func TestAnEndpointWithoutTheMethodIsNotAskedForEachBlock(t *testing.T) {
	c := refusingBlocks(t, 2, "the method eth_getBlockReceipts is not available", func(_ uint64, reply string) string { return reply })
	for want := 1; want <= 2; want++ {
		if blocks, err := c.Blocks(t.Context(), 0, 2, ours, nil); len(blocks) != want {
			t.Fatalf("got %d blocks, want %d: %v", len(blocks), want, err)
		}
	}
}

func TestOnlyARationedEndpointIsNotAskedForReceiptsAgain(t *testing.T) {
	for rationed, want := range map[bool]int64{false: 4, true: 2} {
		var asked atomic.Int64
		c := largeBlocks(t, 2, func(_ uint64, reply string) string { asked.Add(1); return reply })
		if rationed {
			c.locked(func(now time.Time) {
				c.remotes[0].Budget.Took(endpoint.Reply{Through: 1, Refused: 1, Sends: true}, now)
			})
		}
		for range 2 {
			if blocks := must.Get(c.Blocks(t.Context(), 0, 1, ours, nil)); len(blocks[0].Receipts) != 1 {
				t.Fatalf("got %+v", blocks)
			}
		}
		if asked.Load() != want {
			t.Errorf("rationed %t: it was asked for %d receipts, want %d", rationed, asked.Load(), want)
		}
		if blocks := must.Get(c.Blocks(t.Context(), 0, 1, nil, nil)); len(blocks[0].Receipts) != 0 {
			t.Errorf("rationed %t: other signers got %+v", rationed, blocks)
		}
	}
}

func TestScanByHashMustBeComplete(t *testing.T) {
	const size, spoilt = 3 * receiptsPerRequest, receiptsPerRequest + 1
	for name, spoil := range map[string]func(string) string{
		"null":              func(string) string { return `"result":null` },
		"no reply":          func(string) string { return "" },
		"refused":           func(string) string { return `"error":{"message":"transaction indexing is in progress"}` },
		"other block":       strings.NewReplacer(hashOf(0).Hex(), hashOf(7).Hex()).Replace,
		"other transaction": func(string) string { return `"result":` + receiptJSON(hashOf(9), hashOf(0), echo) },
		"no sender":         strings.NewReplacer("from", "form").Replace,
	} {
		c := largeBlocks(t, size, func(tx uint64, reply string) string {
			if tx == spoilt {
				return spoil(reply)
			}
			return reply
		})
		if _, err := c.Blocks(t.Context(), 0, 2, ours, nil); err == nil {
			t.Errorf("%s passed for a complete scan", name)
		}
	}
}

// No try gets more than a third of one block's receipts, as if each ran out of time.
func TestAScanByHashGoesOnWhereItFailed(t *testing.T) {
	const size = 30 * receiptsPerRequest
	var allowance atomic.Int64
	c := largeBlocks(t, size, func(_ uint64, reply string) string {
		if allowance.Add(-1) < 0 {
			return `"result":null`
		}
		return reply
	})
	var found []uint64
	next := uint64(0)
	eventually(t, "both blocks are scanned", func() bool {
		allowance.Store(size / 3)
		blocks, _ := c.Blocks(t.Context(), next, 2, ours, nil) // An error is tried again.
		for _, block := range blocks {
			for _, r := range block.Receipts {
				found = append(found, r.Hash.Big().Uint64())
			}
			next++
		}
		return next == 2
	})
	for i, tx := range found {
		if tx != 2*uint64(i) {
			t.Fatalf("receipt %d is of transaction %d", i, tx)
		}
	}
	if len(found) != size {
		t.Errorf("%d receipts, want %d", len(found), size)
	}
}

func TestRealNodeReceiptsAreTheSameByHash(t *testing.T) {
	onRealNodes(t, func(t *testing.T, node realNode, c *running) {
		var raws [][]byte
		for nonce := range uint64(2*receiptsPerRequest + 1) {
			to := []common.Address{echo, reverter, invalid}[nonce%3]
			raws = append(raws, signed(node.chainID, priced(nonce, to, errorData(fmt.Sprint(nonce)))))
		}
		eventually(t, "the pool has them all", func() bool { return int(c.Send(t.Context(), testSigner, raws, false).Pending) == len(raws) })
		node.mine()
		c.headAt(t, 2)
		o := must.Get(c.outlines(t.Context(), c.remotes[0], 2, 1))[0]
		s := scanner{Client: c.Client, e: c.remotes[0], signers: ours}
		whole := must.Get(s.receiptsOfBlock(t.Context(), o))
		eventually(t, "the receipts by hash are the block's", func() bool {
			byHash, _ := s.receiptsByHash(t.Context(), o) // geth refuses until it has indexed them.
			return len(whole.receipts) == len(raws) && whole.sums.Passed && reflect.DeepEqual(byHash.receipts, whole.receipts) && reflect.DeepEqual(byHash.payments, whole.payments)
		})
	})
}
