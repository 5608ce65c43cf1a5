package config

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const soundTopUp = "below = '0.5 ether'\ntarget = '2 ether'\ndaily_cap = '10 ether'"

func withTreasury(amounts string, keys ...string) []byte {
	text := strings.Replace(example, "[[chain.allow]]", "[chain.top_up]\n"+amounts+"\n[[chain.allow]]", 1)
	tables := []string{text}
	for _, key := range keys {
		tables = append(tables, "[[key]]\ntreasury = true\naddress = '"+key+"'")
	}
	return []byte(strings.Join(tables, "\n"))
}

func TestATreasuryIsNoSenderAndNoPayee(t *testing.T) {
	cluster, address := must.Get(Parse(FileName, withTreasury(soundTopUp, theVenue))), common.HexToAddress(theVenue)
	rules := cluster.Chains[0].Policy.Treasury
	if !rules.Has(address) || rules.DailyCap.Uint64() != 10e18 || slices.Contains(slices.Concat(rules.Payees, cluster.SharedAddresses(), cluster.Senders()), address) {
		t.Errorf("got %+v", rules)
	}
}

func TestAMistakeAboutTheTreasuryIsNamed(t *testing.T) {
	for want, text := range map[string][]byte{
		"shard 0 has no treasury; add one with `kestrel key add --treasury --shard 0`": withTreasury(soundTopUp),
		"shard 0 has one already":         withTreasury(soundTopUp, theVenue, theGuard),
		"below: must be at least":         withTreasury("below = '1 gwei'\ntarget = '2 ether'\ndaily_cap = '10 ether'", theVenue),
		"target: must be more than below": withTreasury(strings.Replace(soundTopUp, "0.5", "2", 1), theVenue),
		"daily_cap: must be at least":     withTreasury("below = '1 ether'\ntarget = '2 ether'", theVenue),
	} {
		if _, err := Parse(FileName, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", want, err)
		}
	}
}
