package contracts_test

import (
	"bytes"
	"crypto/ecdsa"
	"math/big"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/anviltest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

const (
	// ample is enough for any carrier of these tests, and allowance for any call of the puppet that is meant to work.
	ample, allowance = 16_000_000, 250_000
	forever          = 1<<40 - 1
	// newSlot is the price of filling a storage slot under the dearest rules that are known.
	newSlot = 110_020
)

var puppetABI = must.Get(abi.JSON(bytes.NewReader(must.Get(os.ReadFile("testdata/puppet.abi.json")))))

type account struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

func accountOf(name string) account {
	key := must.Get(crypto.ToECDSA(crypto.Keccak256([]byte(name))))
	return account{key, crypto.PubkeyToAddress(key.PublicKey)}
}

var owner, keeper, stranger = accountOf("owner"), accountOf("keeper"), accountOf("stranger")

// rig is a real node with a guard and a puppet.
type rig struct {
	*testing.T
	node          *ethclient.Client
	mine          func()
	guard, puppet common.Address
	nonces        map[common.Address]uint64
	tickets       uint32
}

// onEachNode runs a test on go-ethereum under today's rules and the next fork's, and on anvil.
func onEachNode(t *testing.T, test func(*rig)) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *rig{"go-ethereum": onGeth(false), "Amsterdam": onGeth(true), "anvil": onAnvil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(start(t))
		})
	}
}

func onGeth(amsterdam bool) func(*testing.T) *rig {
	return func(t *testing.T) *rig {
		node := gethtest.Start(t, gethtest.Options{Funded: []common.Address{owner.address, keeper.address, stranger.address}, Amsterdam: amsterdam})
		return deploy(t, node.Client, func() { node.Mine() })
	}
}

func onAnvil(t *testing.T) *rig {
	node := must.Get(ethclient.Dial(anviltest.Start(t, "--no-mining")))
	t.Cleanup(node.Close)
	for _, a := range []account{owner, keeper, stranger} {
		must.Do(t, node.Client().Call(nil, "anvil_setBalance", a.address, "0xffffffffffffffffff"))
	}
	return deploy(t, node, func() { must.Do(t, node.Client().Call(nil, "evm_mine")) })
}

func deploy(t *testing.T, node *ethclient.Client, mine func()) *rig {
	r := &rig{T: t, node: node, mine: mine, nonces: map[common.Address]uint64{}}
	r.guard = r.send(stranger, nil, 0, ample, contracts.DeployGuard(owner.address, []common.Address{keeper.address})).ContractAddress
	r.puppet = r.send(stranger, nil, 0, ample, common.FromHex(strings.TrimSpace(string(must.Get(os.ReadFile("testdata/puppet.hex")))))).ContractAddress
	if !bytes.Equal(must.Get(node.CodeAt(t.Context(), r.guard, nil)), contracts.GuardCode()) {
		t.Fatal("the guard was not deployed with its published code")
	}
	return r
}

// send mines one transaction.
func (r *rig) send(from account, to *common.Address, value, gas uint64, data []byte) *types.Receipt {
	r.Helper()
	tx := must.Get(types.SignNewTx(from.key, types.LatestSignerForChainID(must.Get(r.node.ChainID(r.Context()))), &types.DynamicFeeTx{
		Nonce: r.nonces[from.address], GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(50 * params.GWei),
		Gas: gas, To: to, Value: new(big.Int).SetUint64(value), Data: data,
	}))
	must.Do(r, r.node.SendTransaction(r.Context(), tx))
	r.nonces[from.address]++
	r.mine()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		receipt, err := r.node.TransactionReceipt(r.Context(), tx.Hash())
		if err == nil {
			return receipt
		}
		if time.Now().After(deadline) {
			r.Fatalf("no receipt: %v", err)
		}
	}
}

// allowed reports whether a transaction to the guard succeeds.
func (r *rig) allowed(from account, data []byte) bool {
	return r.send(from, &r.guard, 0, ample, data).Status == types.ReceiptStatusSuccessful
}

// call is a call of the puppet. Arguments that are ints become words.
func (r *rig) call(method string, arguments ...any) contracts.Call {
	for i, argument := range arguments {
		if n, ok := argument.(int); ok {
			arguments[i] = big.NewInt(int64(n))
		}
	}
	return contracts.Call{To: r.puppet, Gas: allowance, Data: must.Get(puppetABI.Pack(method, arguments...))}
}

func (r *rig) view(to common.Address, data []byte) *big.Int {
	return new(big.Int).SetBytes(must.Get(r.node.CallContract(r.Context(), ethereum.CallMsg{To: &to, Data: data}, nil)))
}

func (r *rig) cell(n int) int64 { return r.view(r.puppet, r.call("cells", n).Data).Int64() }

func (r *rig) used(ticket contracts.Ticket) bool {
	return r.view(r.guard, contracts.Used(ticket)).Sign() != 0
}

func (r *rig) balance(of common.Address) *big.Int {
	return must.Get(r.node.BalanceAt(r.Context(), of, nil))
}

func (r *rig) ticket() contracts.Ticket {
	r.tickets++
	return contracts.Ticket{Series: 0xfeed, Number: r.tickets}
}

// member has a new ticket, and a mark with no zero byte, as real ones nearly do.
func (r *rig) member(call contracts.Call) contracts.Member {
	m := contracts.Member{Ticket: r.ticket(), Until: forever, Call: call}
	copy(m.Mark[:], hexutil.Encode(crypto.Keccak256(big.NewInt(int64(r.tickets)).Bytes())))
	return m
}

func carrierOf(members ...contracts.Member) *contracts.Carrier {
	return &contracts.Carrier{Opened: true, Reserve: contracts.ReserveFor(newSlot), Members: members}
}

// carry mines a carrier, which must not revert, and returns all its reports.
func (r *rig) carry(c *contracts.Carrier, gas uint64) ([]contracts.Report, *types.Receipt) {
	r.Helper()
	value := c.Value()
	receipt := r.send(keeper, &r.guard, value.Uint64(), gas, must.Get(c.Encode()))
	if receipt.Status != types.ReceiptStatusSuccessful {
		r.Fatalf("the carrier reverted, with %d gas used of %d", receipt.GasUsed, gas)
	}
	return must.Get(contracts.ReportsOfLogs(r.guard, keeper.address, receipt.Logs)), receipt
}

func (r *rig) simulate(c *contracts.Carrier, gas uint64) ([]contracts.Report, error) {
	value := c.Value()
	returned, err := r.node.CallContract(r.Context(), ethereum.CallMsg{From: keeper.address, To: &r.guard, Gas: gas, Value: value.ToBig(), Data: must.Get(c.Encode())}, nil)
	if err != nil {
		return nil, err
	}
	return contracts.ReportsOfCall(returned)
}

// expect mines a carrier, and returns its members' reports if they have these outcomes.
func (r *rig) expect(c *contracts.Carrier, outcomes ...contracts.Outcome) []contracts.Report {
	r.Helper()
	all, _ := r.carry(c, ample)
	reports := must.Get(c.MemberReports(all))
	if len(reports) != len(outcomes) {
		r.Fatalf("there are %d reports for %d outcomes", len(reports), len(outcomes))
	}
	for i, report := range reports {
		if report.Outcome != outcomes[i] {
			r.Fatalf("member %d has outcome %d, want %d: %+v", i, report.Outcome, outcomes[i], report)
		}
	}
	return reports
}

func word(n int64) []byte { return common.BigToHash(big.NewInt(n)).Bytes() }
