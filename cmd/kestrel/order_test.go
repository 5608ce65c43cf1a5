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
	must.Do(t, json.Unmarshal([]byte(`{"key":"k","state":"confirmed","tx_hash":"`+ran.Hex()+`","tries":[{"attempts":[{"tx_hash":"`+earlier.Hex()+`"}]}]}`), &order))
	for _, hash := range []common.Hash{earlier, ran} {
		var out strings.Builder
		must.Do(t, (&orderCommand{Tx: &hash}).table(&out, &order))
		if strings.Contains(out.String(), "has not made the call") != (hash == earlier) {
			t.Errorf("for %s it shows:\n%s", hash, &out)
		}
	}
}

// Bug 266.
func TestAReplacedHashIsNotShownAsTheOneThatRan(t *testing.T) {
	replaced, ran := common.Hash{1}, common.Hash{2}
	order := client.Order{Outcome: "succeeded", TxHash: ran, Attempts: []client.Attempt{{TxHash: replaced}, {TxHash: ran}}}
	for _, hash := range []common.Hash{replaced, ran} {
		var out strings.Builder
		must.Do(t, (&orderCommand{Tx: &hash}).table(&out, &order))
		if strings.Contains(out.String(), "was not mined") != (hash == replaced) {
			t.Errorf("for %s it shows:\n%s", hash, &out)
		}
	}
}
