package published_test

import (
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The npm packages that hold the contracts.
const aavePackage, uniswapCore, uniswapPeriphery = "@aave/core-v3", "@uniswap/v3-core", "@uniswap/v3-periphery"

// setupGas covers any step of a venue's setup, and smallGas one that creates no contract.
const setupGas, smallGas = 8_000_000, 500_000

// artifact is a contract as Hardhat publishes it.
type artifact struct {
	ABI      abi.ABI
	Bytecode string
	// LinkReferences has, by file and by library, where that library's address belongs.
	LinkReferences map[string]map[string][]struct{ Start int }
}

func (n *node) artifact(from, name string) (found artifact) {
	must.Do(n.b, filepath.WalkDir(filepath.Join("node_modules", from, "artifacts"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Base(path) != name+".json" {
			return err
		}
		return json.Unmarshal(must.Get(os.ReadFile(path)), &found)
	}))
	return found
}

type contract struct {
	node    *node
	abi     abi.ABI
	address common.Address
}

// deploy creates a contract, after the libraries that it needs.
func (n *node) deploy(from, name string, args ...any) contract {
	a := n.artifact(from, name)
	code := []byte(a.Bytecode[len("0x"):])
	for _, libraries := range a.LinkReferences {
		for library, places := range libraries {
			address := n.deploy(from, library).address
			for _, place := range places {
				hex.Encode(code[2*place.Start:], address[:])
			}
		}
	}
	data := append(must.Get(hex.AppendDecode(nil, code)), must.Get(a.ABI.Pack("", args...))...)
	n.send(n.admin, types.DynamicFeeTx{Data: data, Gas: setupGas})
	return contract{n, a.ABI, n.settle().ContractAddress}
}

// deployOwn creates a contract of testdata, and takes its constructor's arguments as words.
func (n *node) deployOwn(name string, arguments ...common.Hash) common.Address {
	code := common.FromHex(strings.TrimSpace(string(must.Get(os.ReadFile("testdata/" + name + ".hex")))))
	n.send(n.admin, types.DynamicFeeTx{Data: withWords(code, arguments), Gas: setupGas})
	return n.settle().ContractAddress
}

func withWords(data []byte, words []common.Hash) []byte {
	for _, word := range words {
		data = append(data, word[:]...)
	}
	return data
}

func (c contract) data(method string, args ...any) []byte {
	return must.Get(c.abi.Pack(method, args...))
}

// send leaves a small call in the pool.
func (c contract) send(from *account, method string, args ...any) {
	c.node.send(from, types.DynamicFeeTx{To: &c.address, Data: c.data(method, args...), Gas: smallGas})
}

// do mines a call of the admin's.
func (c contract) do(method string, args ...any) {
	c.node.send(c.node.admin, types.DynamicFeeTx{To: &c.address, Data: c.data(method, args...), Gas: setupGas})
	c.node.settle()
}

func (c contract) readAddress(method string, args ...any) common.Address {
	call := ethereum.CallMsg{To: &c.address, Data: c.data(method, args...)}
	return common.BytesToAddress(must.Get(c.node.CallContract(c.node.b.Context(), call, nil)))
}
