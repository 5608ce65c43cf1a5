package main

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAnEarlierTrysHashIsNotShownAsTheOneThatRan(t *testing.T) {
	earlier, ran := common.Hash{1}, common.Hash{2}
	var order client.Order
	must.Do(t, json.Unmarshal([]byte(`{"key":"k","state":"confirmed","tries":[{"attempts":[{"tx_hash":"`+earlier.Hex()+`"}]}]}`), &order))
	for _, hash := range []common.Hash{earlier, ran} {
		var out strings.Builder
		must.Do(t, (&orderCommand{Tx: &hash}).table(&out, &order))
		if strings.Contains(out.String(), "has not made the call") != (hash == earlier) {
			t.Errorf("for %s it shows:\n%s", hash, &out)
		}
	}
}
