package ethrpc

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// termsEcho returns its block's base fee, and the gas that it found. A test assembles it.
var termsEcho = common.FromHex("5a6020524860005260406000f3")

var (
	errNoBaseFee = errors.New("the RPC endpoint shows a base fee of zero in eth_simulateV1")
	errGasCut    = errors.New("the RPC endpoint gives a call of eth_simulateV1 less gas than max_gas and the price of its access list")
)

// series keeps its calls out of the next block. While anvil adds that block it answers for its parent from its
// state, in which work that a contract does once a block is already done. That block only shows which base fee and how much gas a call finds.
func (r *request) series(s *chain.Series, at order.BlockRef, validated bool) {
	echoGas := max(neededGas(s), 1_000_000)
	r.method("eth_simulateV1").text(`{"validation":` + strconv.FormatBool(validated) + `,"blockStateCalls":[`)
	for i := range uint64(len(s.Calls) + 1) {
		if i > 0 {
			r.text(",")
		}
		// Unless it is told the number, anvil runs the first in the block that it starts from.
		r.text(`{"blockOverrides":{"number":`).quantity(at.Number + 1 + i).text(`,"time":`).quantity(s.Start + i)
		call := s.Calls[max(i, 1)-1]
		if gas := ballastFor(&call, s).gas; s.BlockGas != 0 && gas > s.BlockGas {
			r.text(`,"gasLimit":`).quantity(gas)
		}
		r.text(`,"baseFeePerGas":`).quantity(s.BaseFee)
		r.text(`},"stateOverrides":{`).hex(call.From[:]).text(`:{"balance":` + ampleFunds + "}")
		if i == 0 {
			r.text(",").hex(contracts.LensAddress[:]).text(`:{"code":`).hex(termsEcho).text(`}},"calls":[`)
			r.call(&chain.Query{From: call.From, Call: order.Call{To: contracts.LensAddress}, Gas: min(max(cmp.Or(s.BlockGas, echoGas), ballastFor(&call, s).gas), echoGas), Price: call.Price})
		} else {
			r.text(`},"calls":[`).weighted(call, s)
		}
		r.text("]}")
	}
	r.text("]}").pin(at.Hash)
}

// slotPricer is creation code that returns what filling an empty storage slot cost it, apart from the first access.
// A test assembles it, since the assembler would link an EVM into every node.
var slotPricer = common.FromHex("6000545060085a60016000555a90030360005260206000f3")

func (r *request) slotPrice(at order.BlockRef) {
	const gas = 1_000_000
	r.method("eth_call").text(`{"data":`).hex(slotPricer).text(`,"gas":`).quantity(gas).text("}").pin(at.Hash)
}

// A fingerprint's call overrides each account's code with createOne, which returns the address of a contract that it creates.
// addAccount adds the balance of the address on the stack to the first word of memory, and what it returns to the second.
var (
	createOne  = common.FromHex("600060006000f060005260206000f3")
	addAccount = common.FromHex("80316000510160005260206040600060006000855af1505060405160205101602052")
	returnSums = common.FromHex("60406000f3")
)

func (r *request) fingerprint(accounts []common.Address, at order.BlockRef) {
	const push20, baseGas, accountGas = 0x73, 500_000, 300_000
	var code []byte
	for _, account := range accounts {
		code = append(append(append(code, push20), account[:]...), addAccount...)
	}
	r.method("eth_call").call(&chain.Query{Call: order.Call{To: keyless}, Gas: min(baseGas+accountGas*uint64(len(accounts)), params.MaxTxGas)}).pin(at.Hash)
	r.text(",{").hex(keyless[:]).text(`:{"code":`).hex(append(code, returnSums...)).text("}")
	for _, account := range accounts {
		r.text(",").hex(account[:]).text(`:{"code":`).hex(createOne).text("}")
	}
	r.text("}")
}
