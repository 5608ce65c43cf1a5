package config

import (
	"fmt"
	"strings"
	"testing"
)

// Bugs 269 and 508.
func TestAMaxGasOverTheChainsCapIsRefused(t *testing.T) {
	const noPreset = 777
	for _, c := range []struct {
		id              uint64
		settings        string
		most, chainsCap uint64
		refusal         string
	}{
		{id: 1, most: 1 << 24, chainsCap: 1 << 24},
		{id: 1, settings: "max_gas = 16777217", refusal: "max_gas: 16777217 is above 16777216"},
		{id: 42161, most: 1 << 24, chainsCap: 32e6},
		{id: 42161, settings: "max_gas = 32_000_000", most: 32e6, chainsCap: 32e6},
		{id: 137, settings: "max_gas = 40_000_000", refusal: "is above 33554432"},
		{id: noPreset, settings: "max_gas = 30_000_000", refusal: "set tx_gas_cap if the chain allows more"},
		{id: noPreset, settings: "max_gas = 30_000_000\ntx_gas_cap = 30_000_000", most: 30e6, chainsCap: 30e6},
		{id: noPreset, settings: "tx_gas_cap = 2_000_000", most: 2e6, chainsCap: 2e6},
		{id: noPreset, settings: "tx_gas_cap = 0", refusal: "tx_gas_cap: must be at least 21000"},
	} {
		more := fmt.Sprintf("\n[[chain]]\nid = %d\nrpc = ['http://127.0.0.1:1']\n%s\n[[chain.allow]]\n%sselectors = ['*']\n", c.id, c.settings, toVenue)
		cluster, err := Parse(FileName, []byte(example+more))
		if err != nil || c.refusal != "" {
			if err == nil || c.refusal == "" || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("chain %d with %q: %v", c.id, c.settings, err)
			}
		} else if rules := cluster.Chain(c.id).Policy; rules.MaxGas != c.most || rules.TxGasCap != c.chainsCap {
			t.Errorf("chain %d with %q has max_gas %d and a cap of %d", c.id, c.settings, rules.MaxGas, rules.TxGasCap)
		}
	}
}
