package ethrpc

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 518. The logs are those of the guard's own bytecode, behind one that a chain has written.
func TestALogFromBeforeTheGuardRanIsNoMembers(t *testing.T) {
	keeper := common.Address{2}
	evm := &runtime.Config{State: must.Get(state.New(types.EmptyRootHash, state.NewDatabaseForTesting())), Origin: keeper}
	deploy := func(code []byte) common.Address {
		_, address, _, err := runtime.Create(code, evm)
		must.Do(t, err)
		return address
	}
	guard := deploy(contracts.DeployGuard(common.Address{1}, []common.Address{keeper}))
	venue := deploy(program.New().ReturnViaCodeCopy(program.New().Push(0).Push(0).Op(vm.LOG0).Bytes()).Bytes())
	member := contracts.Member{Mark: contracts.Mark{1}, Ticket: contracts.Ticket{Number: 1}, Until: 1, Call: contracts.Call{To: venue, Gas: 10_000}}
	deployment := len(evm.State.Logs())
	_, _, err := runtime.Call(guard, must.Get((&contracts.Carrier{Opened: true, Members: []contracts.Member{member}}).Encode()), evm)
	must.Do(t, err)

	logs := slices.Concat([]*types.Log{{Address: venue}}, evm.State.Logs()[deployment:])
	for _, log := range logs {
		log.Topics = []common.Hash{}
	}
	var d decoder
	members, _ := d.members(fastjson.MustParseBytes(must.Get(json.Marshal(map[string]any{"to": guard, "logs": logs}))), keeper)
	if len(members) != 1 || members[0].Record.Logs != 1 || members[0].Record.FirstLog != 2 {
		t.Errorf("the member made the third log, and the receipt is read as %+v", members)
	}
}
