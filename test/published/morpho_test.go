package published_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// BenchmarkMorpho tests examples/resolvers/MorphoBlueResolver.sol through a watch. It times nothing.
func BenchmarkMorpho(b *testing.B) {
	onEachNode(b, func(b *testing.B, _ string, start func(*testing.B) *node) {
		b.Run("guarded", func(b *testing.B) { keepMorpho(start(b), true) })
		b.Run("plain", func(b *testing.B) { keepMorpho(start(b), false) })
	})
}

// compiledMorpho is the compiler's output. Its package has only the source.
var compiledMorpho = sync.OnceValue(func() []byte {
	root, sources := os.DirFS("node_modules/@morpho-org/morpho-blue/src"), map[string]map[string]string{}
	must.Succeed(fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".sol" {
			sources[path] = map[string]string{"content": string(must.Get(fs.ReadFile(root, path)))}
		}
		return err
	}))
	settings := json.RawMessage(`{"viaIR": true, "optimizer": {"enabled": true}, "outputSelection": {"*": {"*": ["abi", "evm.bytecode.object"]}}}`)
	solc := exec.Command("node", "-p", `require("solc").compile(require("fs").readFileSync(0, "utf8"))`)
	solc.Stdin = bytes.NewReader(must.Get(json.Marshal(map[string]any{"language": "Solidity", "sources": sources, "settings": settings})))
	return must.Get(solc.Output())
})

// compileMorpho returns what deploys one of its contracts.
func (n *node) compileMorpho() func(folder, name string, args ...any) contract {
	var output struct {
		Errors    []struct{ FormattedMessage string }
		Contracts map[string]map[string]struct {
			ABI abi.ABI
			EVM struct{ Bytecode struct{ Object string } }
		}
	}
	must.Do(n.b, json.Unmarshal(compiledMorpho(), &output))
	if len(output.Contracts) == 0 {
		n.b.Fatal(output.Errors)
	}
	return func(folder, name string, args ...any) contract {
		compiled := output.Contracts[folder+name+".sol"][name]
		n.send(n.admin, types.DynamicFeeTx{Data: append(common.FromHex(compiled.EVM.Bytecode.Object), must.Get(compiled.ABI.Pack("", args...))...), Gas: setupGas})
		return contract{n, compiled.ABI, n.settle().ContractAddress}
	}
}

type morphoMarket struct {
	LoanToken, CollateralToken, Oracle, Irm common.Address
	Lltv                                    *big.Int
}

var morphoLiquidate = crypto.Keccak256Hash([]byte("Liquidate(bytes32,address,address,uint256,uint256,uint256,uint256,uint256)"))

// loan is a subject: the topics of its market and its borrower.
type loan [2]common.Hash

// keepMorpho has loans that stay sound, that their collateral covers, that it does not, and of a market that is not trusted.
// The price falls twice, and a liquidated borrower takes exactly the same loan between the falls.
func keepMorpho(n *node, guarded bool) {
	ctx, cancel := context.WithTimeout(n.b.Context(), patience)
	defer cancel()
	deploy := n.compileMorpho()
	morpho, oracle, rates := deploy("", "Morpho", n.admin.address), deploy("mocks/", "OracleMock"), deploy("mocks/", "IrmMock")
	cash, coin := n.newToken(morpho.address), n.newToken(morpho.address)
	setPrice := func(dollars int64) { oracle.do("setPrice", units(dollars, 36)) }
	setPrice(calmPrice)
	morpho.do("enableIrm", rates.address)
	open := func(percent int64) morphoMarket {
		m := morphoMarket{cash.address, coin.address, oracle.address, rates.address, units(percent, 16)}
		morpho.do("enableLltv", m.Lltv)
		morpho.do("createMarket", m)
		morpho.do("supply", m, units(1, 24), zero, n.admin.address, []byte{})
		return m
	}
	idOf := func(m morphoMarket) common.Hash { return crypto.Keccak256Hash(morpho.data("createMarket", m)[4:]) }
	borrow := func(m morphoMarket, borrower *account, dollars int64) loan {
		n.fund(units(1, 17), borrower.address)
		morpho.do("supplyCollateral", m, units(coinsPerLoan, 18), borrower.address, []byte{})
		morpho.send(borrower, "borrow", m, zero, units(dollars, 24), borrower.address, borrower.address)
		n.settle()
		return loan{idOf(m), common.BytesToHash(borrower.address[:])}
	}
	trusted, foreign, again := open(86), open(87), newAccount()
	borrow(trusted, newAccount(), 10_000)
	borrow(foreign, newAccount(), 16_000)
	want := map[loan]int{borrow(trusted, again, 15_400): 1, borrow(trusted, newAccount(), 17_190): 1}

	resolver := n.deployOwn("morpho-resolver", common.BytesToHash(morpho.address[:]), common.Hash{31: 64}, common.Hash{31: 1}, idOf(trusted))
	api := startCluster(ctx, n, venue{token: cash, spender: resolver}, route{rpc: []string{n.url}, guarded: guarded})
	must.Get(api.AddWatch(ctx, client.WatchDefinition{Name: "morpho", ChainID: n.chainID(), Contract: morpho.address, Resolver: resolver, Subject: []string{"id", "borrower"}, Events: []string{
		"Borrow(bytes32 indexed id, address caller, address indexed borrower, address indexed receiver, uint256 assets, uint256 shares)",
	}}))
	awaitArmed := func(loans int) {
		n.mineUntil("the loans are armed", func() bool { return must.Get(api.Watch(ctx, "morpho")).Subjects.Armed == loans })
	}
	awaitArmed(3)
	early := slices.Concat(crypto.Keccak256([]byte("liquidate(bytes32,address,uint256)"))[:4], idOf(trusted).Bytes(), common.BytesToHash(again.address[:]).Bytes(), common.Hash{31: 1}.Bytes())
	if _, err := n.CallContract(ctx, ethereum.CallMsg{To: &resolver, Data: early}, nil); !strings.Contains(fmt.Sprint(err), "another turn") { // Bug 1134.
		n.b.Fatalf("the call of a later version gives %v", err)
	}
	fall := func() {
		setPrice(fallenPrice)
		n.mineUntil("only the sound loan has a run", func() bool {
			counts := must.Get(api.Status(ctx)).Counts
			return counts.Waiting == 1 && counts.Queued+counts.Sent+counts.Included == 0
		})
		got := map[loan]int{}
		for _, log := range must.Get(n.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: zero, Topics: [][]common.Hash{{morphoLiquidate}}})) {
			got[loan{log.Topics[1], log.Topics[3]}]++
		}
		if !maps.Equal(got, want) {
			n.b.Fatalf("the liquidations are %v, want %v", got, want)
		}
	}
	fall()
	setPrice(calmPrice)
	morpho.send(again, "withdrawCollateral", trusted, n.collateralOf(morpho, idOf(trusted), again.address), again.address, again.address)
	want[borrow(trusted, again, 15_400)]++
	awaitArmed(2)
	fall()
}

func (n *node) collateralOf(morpho contract, id common.Hash, borrower common.Address) *big.Int {
	position := must.Get(n.CallContract(n.b.Context(), ethereum.CallMsg{To: &morpho.address, Data: morpho.data("position", id, borrower)}, nil))
	return new(big.Int).SetBytes(position[2*common.HashLength:])
}
