package ethrpc

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

var someMark = (&order.MarkSecret{1}).Seal(order.Name{}, order.Slot{}, common.Hash{})

func TestAnOutsideTransactionIsReportedWithItsMark(t *testing.T) {
	onRealNodes(t, func(t *testing.T, node realNode, c *running) {
		address, key := someMark.Entry()
		ordinary := types.AccessTuple{Address: echo, StorageKeys: []common.Hash{key}}
		marked, unmarked := priced(0, echo, nil), priced(1, echo, nil)
		marked.AccessList = types.AccessList{ordinary, {Address: address, StorageKeys: []common.Hash{key}}}
		unmarked.AccessList = types.AccessList{ordinary, {Address: address}}
		raws := [][]byte{signed(node.chainID, marked), signed(node.chainID, unmarked)}
		eventually(t, "the node has pooled both", func() bool { return c.Send(t.Context(), testSigner, raws, false).Pending == 2 })
		node.mine()
		txs := must.Get(c.OutsideTxs(t.Context(), c.headAt(t, 2).BlockRef, []common.Hash{crypto.Keccak256Hash(raws[0]), crypto.Keccak256Hash(raws[1])}))
		if !txs[0].Summary(testSigner).Mark.Equal(&someMark) || txs[1].Mark != nil {
			t.Errorf("got %+v", txs)
		}
	})
}

func TestTwoEndpointsMustAgreeOnAMark(t *testing.T) {
	address, key := someMark.Entry()
	marked := fmt.Sprintf(`[{"address":"%s","storageKeys":["%s"]}]`, address, key)
	showing := func(accessList string) *script {
		tx := fmt.Sprintf(`[{"hash":"%s","from":"%s","gas":"0x1","nonce":"0x0","value":"0x0","input":"0x","accessList":%s}]`, hashOf(11), testSigner, accessList)
		return &script{reply: func(scriptedCall) string { return `"result":` + blockJSON(0, tx) }}
	}
	hashes := []common.Hash{hashOf(11)}
	if txs, err := startScripted(t, showing(marked), showing(marked)).OutsideTxs(t.Context(), genesis, hashes); err != nil || !txs[0].Mark.Equal(&someMark) {
		t.Errorf("both show it, and got %+v, %v", txs, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if txs, err := startScripted(t, showing("[]"), showing(marked)).OutsideTxs(ctx, genesis, hashes); err == nil {
		t.Errorf("one hides it, and got %+v", txs)
	}
}
