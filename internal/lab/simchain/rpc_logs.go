package simchain

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// maxLogs is the most that one eth_getLogs returns.
const maxLogs = 100_000

type logFilter struct {
	BlockHash *common.Hash          `json:"blockHash"`
	FromBlock *rpc.BlockNumber      `json:"fromBlock"`
	ToBlock   *rpc.BlockNumber      `json:"toBlock"`
	Address   anyOf[common.Address] `json:"address"`
	Topics    []anyOf[common.Hash]  `json:"topics"`
}

// anyOf is null, which matches everything, or one value, or a list.
type anyOf[T comparable] []T

func (a *anyOf[T]) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		*a = make([]T, 1)
		return json.Unmarshal(data, &(*a)[0])
	}
	return json.Unmarshal(data, (*[]T)(a))
}

func (a anyOf[T]) matches(value T) bool { return len(a) == 0 || slices.Contains(a, value) }

func (f *logFilter) matches(log *history.Log) bool {
	if !f.Address.matches(log.Address) || len(f.Topics) > len(log.Topics) {
		return false
	}
	for i, wanted := range f.Topics {
		if !wanted.matches(log.Topics[i]) {
			return false
		}
	}
	return true
}

func (x *exchange) getLogs(p *ethjson.Params, out []byte) ([]byte, error) {
	var filter logFilter
	if p.JSON(0, &filter); p.Err() != nil {
		return nil, p.Err()
	}
	refs, err := x.filteredBlocks(&filter)
	if err != nil {
		return nil, err
	}
	if x.fault.DropLogs {
		refs = nil
	}
	out = append(out, '[')
	found := 0
	for _, ref := range refs {
		block, err := x.blocks.Load(ref)
		if err != nil {
			return nil, err
		}
		blocks := []*history.Block{block}
		if x.fault.InventLogs {
			blocks = append(blocks, withFalseLogs(block))
		}
		for _, block := range blocks {
			if out, found, err = filter.appendLogs(out, found, block); err != nil {
				return nil, err
			}
		}
	}
	return append(out, ']'), nil
}

// withFalseLogs returns a copy of a block, in which each log's indexed arguments are their hashes.
func withFalseLogs(block *history.Block) *history.Block {
	twin := *block
	twin.Txs = slices.Clone(block.Txs)
	for i := range twin.Txs {
		logs := slices.Clone(twin.Txs[i].Logs)
		for j := range logs {
			logs[j].Topics = slices.Clone(logs[j].Topics)
			for k := 1; k < len(logs[j].Topics); k++ {
				logs[j].Topics[k] = crypto.Keccak256Hash(logs[j].Topics[k][:])
			}
		}
		twin.Txs[i].Logs = logs
	}
	return &twin
}

func (f *logFilter) appendLogs(out []byte, found int, block *history.Block) ([]byte, int, error) {
	receipts, err := ethjson.NewReceipts(block, 0)
	if err != nil {
		return nil, 0, err
	}
	for i := range block.Txs {
		for j := range block.Txs[i].Logs {
			if !f.matches(&block.Txs[i].Logs[j]) {
				continue
			}
			if found++; found > maxLogs {
				return nil, 0, fmt.Errorf("query returned more than %d results", maxLogs)
			} else if found > 1 {
				out = append(out, ',')
			}
			out = receipts.AppendLog(out, i, j)
		}
	}
	return out, found, nil
}

// filteredBlocks returns the blocks that a filter covers, but not the empty ones of a range.
func (x *exchange) filteredBlocks(f *logFilter) (refs []*archive.Ref, err error) {
	if f.BlockHash != nil {
		ref, _ := x.find(ethjson.BlockID{ByHash: true, Hash: *f.BlockHash}) // only RequireCanonical makes it fail
		if ref == nil {
			return nil, errors.New("unknown block")
		}
		return []*archive.Ref{ref}, nil
	}
	bound := func(number *rpc.BlockNumber) *archive.Ref {
		ref, _ := x.find(ethjson.BlockID{Number: *cmp.Or(number, new(rpc.LatestBlockNumber))})
		return ref
	}
	from, to := bound(f.FromBlock), bound(f.ToBlock)
	switch {
	case from == nil || to == nil:
		return nil, ethjson.InvalidParams("block range extends beyond current head block")
	case from.Number > to.Number:
		return nil, ethjson.InvalidParams("invalid block range params")
	case x.fault.LogRange != 0 && to.Number-from.Number >= x.fault.LogRange:
		return nil, ethjson.InvalidParams("exceed maximum block range: %d", x.fault.LogRange)
	}
	for number := from.Number; number <= to.Number; number++ {
		if ref := x.blocks.ByNumber(number); ref.TxCount > 0 {
			refs = append(refs, ref)
		}
	}
	return refs, nil
}
