package contracts_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAChainsNotesOfWhatTheKeeperPaidAreNoMembers(t *testing.T) {
	guard, sender, venue, system := common.Address{1}, common.Address{2}, common.Address{3}, common.HexToAddress("0x1010")
	transfer := func(by, from, to common.Address) *types.Log {
		return &types.Log{Address: by, Topics: []common.Hash{params.EthTransferLogEvent, common.BytesToHash(from[:]), common.BytesToHash(to[:])}}
	}
	var mark contracts.Mark
	record := &types.Log{Address: guard, Data: append([]byte{byte(contracts.Succeeded), 7: byte(len(mark))}, mark[:]...)}
	for name, c := range map[string]struct{ chains, own []*types.Log }{
		"a fee, and then the value": {
			chains: []*types.Log{transfer(system, sender, system), transfer(system, sender, guard)},
			own:    []*types.Log{transfer(system, guard, venue)},
		},
		"a venue that names the transaction's origin": {own: []*types.Log{transfer(venue, sender, guard), transfer(system, venue, sender)}},
		"a venue that pays the transaction's origin":  {own: []*types.Log{transfer(params.SystemAddress, venue, sender)}},
	} {
		reports := must.Get(contracts.ReportsOfLogs(guard, sender, slices.Concat(c.chains, c.own, []*types.Log{record})))
		if !slices.Equal(reports[0].Logs, c.own) {
			t.Errorf("%s: the member has %d logs, want its own %d", name, len(reports[0].Logs), len(c.own))
		}
	}
}
