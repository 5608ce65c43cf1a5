package ethrpc

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// This is the receipt that today's guard leaves. One that writes an opening record leaves another.
func TestOpenBug518ALogFromBeforeTheGuardRanIsNoMembers(t *testing.T) {
	knownbug.Expect(t, 518, "is given 1 log")
	guard, mark := common.Address{0xab}, order.Mark{1}
	foreign := fmt.Sprintf(`{"address":"%#x","topics":[],"logIndex":"0x0","data":"0x"}`, common.Address{0xcd})
	record := fmt.Sprintf(`{"address":"%#x","topics":[],"logIndex":"0x1","data":"0x%02x00%08x%04x%x"}`, guard, uint8(contracts.Succeeded), 700, len(mark), mark[:])
	var d decoder
	members, _ := d.members(fastjson.MustParse(fmt.Sprintf(`{"to":%q,"logs":[%s,%s]}`, guard.Hex(), foreign, record)), common.Address{1})
	if logs := members[0].Record.Logs; logs != 0 {
		t.Errorf("a member that logged nothing is given %d log", logs)
	}
}
