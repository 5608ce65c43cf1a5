package check

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Most chains take no transaction with more than params.MaxTxGas. Nodes hold an estimate to that cap, and not a call,
// while a cap of a node's own holds for both. See journal/bug-269-margin-over-the-cap.md.

// underCap is how much less than the cap the estimate asks for that must pass.
const underCap = 500_000

// showsGas is creation code that returns the gas that it has left.
var showsGas = common.FromHex("5a60005260206000f3")

// wantsGas returns creation code that reverts unless it has more than so much gas left.
func wantsGas(gas uint32) []byte {
	const push4 = 0x63
	return append(binary.BigEndian.AppendUint32([]byte{push4}, gas), common.FromHex("5a11600e57600080fd5b")...)
}

// CapQueries returns the reads that show whether a chain has that cap. They must be confirmed.
func CapQueries(from common.Address) []chain.Query {
	create := func(kind chain.QueryKind, code []byte) chain.Query {
		return chain.Query{Kind: kind, From: from, Call: order.Call{To: chain.Creation, Data: code}}
	}
	const limit = uint32(params.MaxTxGas)
	return []chain.Query{create(chain.Estimate, wantsGas(limit-underCap)), create(chain.Estimate, wantsGas(limit)), create(chain.Call, showsGas)}
}

// HasCap reads their answers. Only two endpoints' word shows anything.
func HasCap(answers []chain.Answer) (capped, known bool) {
	under, over, call := &answers[0], &answers[1], &answers[2]
	shows := func(a *chain.Answer, status chain.Status) bool { return a.Agreed && a.Status == status }
	if shows(over, chain.Answered) {
		return false, true
	}
	capped = shows(under, chain.Answered) && shows(over, chain.Reverted) && shows(call, chain.Answered) &&
		new(uint256.Int).SetBytes(call.Data).GtUint64(params.MaxTxGas)
	return capped, capped
}
