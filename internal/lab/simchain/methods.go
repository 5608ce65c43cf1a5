package simchain

import (
	"strconv"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
)

// handler appends a call's result to out.
type handler func(x *exchange, p *ethjson.Params, out []byte) ([]byte, error)

// method is a handler and how many arguments it takes.
type method struct {
	least, most int
	run         handler
}

var methods = map[string]method{
	"web3_clientVersion": {0, 0, constant(`"kestrel-simchain"`)},
	"net_version":        {0, 0, (*exchange).netVersion},
	"eth_accounts":       {0, 0, constant("[]")},
	"eth_syncing":        {0, 0, constant("false")},
	"eth_chainId":        {0, 0, quantity(func(x *exchange) uint64 { return x.cfg.ChainID })},
	"eth_blockNumber":    {0, 0, quantity(func(x *exchange) uint64 { return x.head().Number })},

	"eth_gasPrice":             {0, 0, quantity(func(x *exchange) uint64 { return x.suggest(x.head().BaseFee + x.tip()) })},
	"eth_maxPriorityFeePerGas": {0, 0, quantity(func(x *exchange) uint64 { return x.suggest(x.tip()) })},
	"eth_feeHistory":           {2, 3, (*exchange).feeHistory},

	"eth_call":                {1, 4, once("call", (*exchange).ethCall)},
	"eth_estimateGas":         {1, 4, once("estimate", (*exchange).estimateGas)},
	"eth_simulateV1":          {1, 2, once("simulate", (*exchange).simulate)},
	"eth_getBalance":          {2, 2, (*exchange).getBalance},
	"eth_getCode":             {2, 2, (*exchange).getCode},
	"eth_getStorageAt":        {3, 3, (*exchange).getStorageAt},
	"eth_getTransactionCount": {2, 2, (*exchange).getTransactionCount},
	sendMethod:                {1, 1, (*exchange).sendRawTransaction},

	"eth_getBlockByNumber":      {2, 2, (*exchange).getBlock},
	"eth_getBlockByHash":        {2, 2, (*exchange).getBlock},
	"eth_getHeaderByNumber":     {1, 1, (*exchange).getHeader},
	"eth_getHeaderByHash":       {1, 1, (*exchange).getHeader},
	"eth_getBlockReceipts":      {1, 1, (*exchange).getBlockReceipts},
	"eth_getTransactionByHash":  {1, 1, (*exchange).getTransaction},
	"eth_getTransactionReceipt": {1, 1, (*exchange).getReceipt},
	"eth_getLogs":               {1, 1, (*exchange).getLogs},
	"eth_subscribe":             {1, 1, (*exchange).subscribe},
	"eth_unsubscribe":           {1, 1, (*exchange).unsubscribe},

	"sim_status":            control0((*miner).status),
	"sim_heal":              control0((*miner).heal),
	"sim_emptyPool":         control0((*miner).emptyPool),
	"sim_setFaults":         control1((*miner).replaceFaults),
	"sim_hold":              control1((*miner).hold),
	"sim_release":           control1((*miner).release),
	"sim_drop":              control1((*miner).drop),
	"sim_mine":              control1((*miner).mineNow),
	"sim_reorg":             control1((*miner).reorgNow),
	"sim_mineOutside":       {1, 1, (*exchange).mineOutside},
	"sim_setMarket":         control1((*miner).setMarket),
	"sim_setEndpointFaults": control2((*miner).replaceEndpointFaults),
	"sim_setBalance":        control2((*miner).setBalance),
	"sim_delegate":          control2((*miner).delegate),
}

func constant(result string) handler {
	return func(_ *exchange, _ *ethjson.Params, out []byte) ([]byte, error) { return append(out, result...), nil }
}

func quantity(get func(*exchange) uint64) handler {
	return func(x *exchange, _ *ethjson.Params, out []byte) ([]byte, error) {
		return ethjson.AppendQuantity(out, get(x)), nil
	}
}

func (x *exchange) netVersion(_ *ethjson.Params, out []byte) ([]byte, error) {
	return ethjson.AppendJSON(out, strconv.FormatUint(x.cfg.ChainID, 10))
}

// control makes a sim_* method, which runs between blocks. A misspelt field is an error: it must not pass for a fault.
func control[A, B, R any](arguments int, do func(*miner, A, B) (R, error)) method {
	return method{arguments, arguments, func(x *exchange, p *ethjson.Params, out []byte) ([]byte, error) {
		var a A
		var b B
		p.Strict(0, &a)
		p.Strict(1, &b)
		if err := p.Err(); err != nil {
			return nil, err
		}
		x.miner.mining.Lock()
		defer x.miner.mining.Unlock()
		result, err := do(x.miner, a, b)
		if err != nil {
			return nil, err
		}
		return ethjson.AppendJSON(out, result)
	}}
}

func control0[R any](do func(*miner) (R, error)) method {
	return control(0, func(m *miner, _, _ any) (R, error) { return do(m) })
}

func control1[A, R any](do func(*miner, A) (R, error)) method {
	return control(1, func(m *miner, a A, _ any) (R, error) { return do(m, a) })
}

func control2[A, B, R any](do func(*miner, A, B) (R, error)) method { return control(2, do) }
