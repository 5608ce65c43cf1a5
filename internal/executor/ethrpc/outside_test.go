package ethrpc

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestATransactionIsTakenOnlyIfItGivesItsHashAndSender(t *testing.T) {
	key := must.Get(crypto.GenerateKey())
	sender := crypto.PubkeyToAddress(key.PublicKey).Hex()
	tx := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(1)), &types.DynamicFeeTx{ChainID: big.NewInt(1), To: &common.Address{1}, Data: []byte{0xab}})
	truth := `"result":{"from":"` + sender + `",` + string(must.Get(tx.MarshalJSON())[1:])
	for name, reply := range map[string]string{
		"the truth":      truth,
		"a false input":  strings.Replace(truth, `"0xab"`, `"0xcd"`, 1),
		"a false sender": strings.Replace(truth, sender, common.Address{2}.Hex(), 1),
	} {
		c := startScripted(t, &script{reply: func(scriptedCall) string { return reply }})
		if _, _, err := c.Transaction(t.Context(), tx.Hash()); (err == nil) != (reply == truth) {
			t.Errorf("%s gives the error %v", name, err)
		}
	}
}
