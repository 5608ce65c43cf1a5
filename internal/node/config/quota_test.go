package config

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func withQuota(table string) []byte {
	return []byte(strings.Replace(example, "[[chain.allow]]", "[[chain.quota]]\n"+table+"\n[[chain.allow]]", 1))
}

func TestAQuotaIsInCallsOrInWeightedUnits(t *testing.T) {
	flat := must.Get(Parse(FileName, withQuota("endpoint = 0\nper_second = 300"))).Chains[0].Quotas[0]
	if flat.PerSecond != 300 || flat.Weight("eth_getBlockReceipts") != 1 {
		t.Errorf("%+v", flat)
	}
	weighted := must.Get(Parse(FileName, withQuota("endpoint = 0\nper_second = 10_000\nweights = { eth_call = 26, eth_getBlockReceipts = 500, other = 20 }"))).Chains[0].Quotas[0]
	if weighted.Weight("eth_call") != 26 || weighted.Weight("eth_getBlockReceipts") != 500 || weighted.Weight("eth_chainId") != 20 {
		t.Errorf("%+v", weighted)
	}
}

func TestAMistakeInAQuotaIsNamed(t *testing.T) {
	for table, want := range map[string]string{
		"per_second = 300":                "endpoint: expected a place",
		"endpoint = 16\nper_second = 300": "endpoint: expected a place",
		"endpoint = 0":                    "per_second",
		"endpoint = 0\nper_second = nan":  "per_second",
		"endpoint = 0\nper_second = 300\nweights = { call = 26 }":                       `not "call"`,
		"endpoint = 0\nper_second = 300\nweights = { eth_call = 0 }":                    "above zero",
		"endpoint = 0\nper_second = 300\n[[chain.quota]]\nendpoint = 0\nper_second = 5": "already",
	} {
		if _, err := Parse(FileName, withQuota(table)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", table, err)
		}
	}
}
