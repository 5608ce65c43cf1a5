package ethrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// In block 1, every fourth transaction is ours. Whatever the journal says, all of those must be found.
func TestOnlyOwnReceiptsAreReadWhileTheNoncesAgree(t *testing.T) {
	const size, firstNonce, gas = minShared, 7, 10
	var all, own []common.Hash
	var receipts []string
	for tx := range int64(size) {
		hash, from := common.BigToHash(big.NewInt(tx)), echo
		if tx%4 == 0 {
			own, from = append(own, hash), testSigner
		}
		all, receipts = append(all, hash), append(receipts, receiptJSON(hash, hashOf(1), from))
	}
	for name, test := range map[string]struct {
		journal  []common.Hash
		noNonces bool
		// outsider means that the other transactions are not of another shard.
		outsider bool
		// ahead is how many of the block's transactions the nonce before it already counts.
		ahead, reads int
	}{
		"all known":           {journal: append([]common.Hash{hashOf(99)}, own...), reads: len(own)},
		"outsiders":           {journal: own, outsider: true, reads: size},
		"a stranger":          {journal: own[1:], reads: len(own) - 1 + size},
		"another's in place":  {journal: append([]common.Hash{all[1]}, own[1:]...), reads: len(own) + size},
		"the state is pruned": {journal: own, noNonces: true, reads: size},
		// A node whose head is the parent answers from the block that it is adding.
		"the parent's nonce is the block's": {journal: own, ahead: len(own), reads: size},
		"the parent's nonce is too high":    {journal: own, ahead: 1, reads: size},
	} {
		var reads atomic.Int64
		s := &script{reply: func(call scriptedCall) string {
			switch call.Method {
			case "eth_getBlockReceipts":
				reads.Add(size)
				return `"result":[` + strings.Join(receipts, ",") + "]"
			case "eth_getTransactionReceipt":
				reads.Add(1)
				return `"result":` + receipts[must.Get(strconv.ParseUint(strings.Trim(string(call.Params[0]), `"`), 0, 64))]
			case "eth_getTransactionCount":
				if test.noNonces {
					return `"error":{"code":-32000,"message":"missing trie node"}`
				}
				after := strings.Count(string(call.Params[1]), hashOf(1).Hex())
				if strings.Contains(string(call.Params[0]), strings.ToLower(echo.Hex())) {
					return fmt.Sprintf(`"result":"%#x"`, after*(size-len(own)))
				}
				return fmt.Sprintf(`"result":"%#x"`, firstNonce+max(test.ahead, after*len(own)))
			}
			return `"result":` + strings.Replace(blockJSON(1, string(must.Get(json.Marshal(all)))), `"gasUsed":"0x0"`, fmt.Sprintf(`"gasUsed":"%#x"`, size*gas), 1)
		}}
		s.head.Store(1)
		c := start(t, profileOf(scriptedID), s.serve(t).URL)
		c.headAt(t, 1)
		shardOf, want := map[common.Address]int{echo: 1}, wire.Load{OurGas: size * gas, OtherShards: 1}
		if test.outsider {
			shardOf, want = nil, wire.Load{OurGas: size / 4 * gas, Bids: []wire.Bid{{Tip: 3, Gas: size * 3 / 4 * gas}}}
		}
		blocks := must.Get(c.Blocks(t.Context(), 1, 1, ours, &Shards{Of: shardOf, Journal: func(_ context.Context, below []order.Slot) ([]common.Hash, error) {
			if len(below) != 1 || below[0].Nonce != firstNonce+size/4 {
				t.Errorf("%s: the journal was asked for %v", name, below)
			}
			return test.journal, nil
		}}))
		if got := blocks[0].Load; got.OurGas != want.OurGas || got.OtherShards != want.OtherShards || !slices.Equal(got.Bids, want.Bids) {
			t.Errorf("%s: the load is %+v", name, got)
		}
		if !slices.EqualFunc(blocks[0].Receipts, own, func(r wire.Receipt, hash common.Hash) bool { return r.Hash == hash }) {
			t.Errorf("%s: found %d receipts, want %d", name, len(blocks[0].Receipts), len(own))
		}
		if got := int(reads.Load()); got != test.reads {
			t.Errorf("%s: read %d receipts, want %d", name, got, test.reads)
		}
	}
}
