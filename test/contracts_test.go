package test_test

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// These contracts make a check's work hard. A call's data is a selector and a word, and its effect is to
// store 1 in the slot that the word names.

// awkward is where the bank's first contract lands.
var awkward = crypto.CreateAddress(bank, 0)

// skipIf appends code that runs body unless the top of the stack is true.
func skipIf(p *program.Program, body func(*program.Program)) *program.Program {
	inner := program.New()
	body(inner)
	const jump = 5 // PUSH1, PC, ADD and JUMPI, of which the last three come after the PC's own place.
	p.Append([]byte{byte(vm.PUSH2), byte((inner.Size() + jump - 2) >> 8), byte(inner.Size() + jump - 2)}).Op(vm.PC, vm.ADD, vm.JUMPI)
	return p.Append(inner.Bytes()).Op(vm.JUMPDEST)
}

func effect(p *program.Program) { p.Push(1).Push(4).Op(vm.CALLDATALOAD, vm.SSTORE) }

// upkeep spends about 480,000 gas more on its first call in each block.
func upkeep() []byte {
	p := program.New().Push(0).Op(vm.SLOAD, vm.NUMBER, vm.EQ)
	effect(skipIf(p, func(p *program.Program) { p.Op(vm.NUMBER).Push(0).Op(vm.SSTORE).Push(480_000).Op(vm.MLOAD, vm.POP) }))
	return p.Bytes()
}

// gated succeeds and does nothing unless it has 900,000 gas left.
func gated() []byte {
	return skipIf(program.New().Push(900_000).Op(vm.GAS, vm.LT), effect).Bytes()
}

// guarded reverts for some callers.
func guarded(denied ...common.Address) []byte {
	p := program.New()
	for _, address := range denied {
		skipIf(p.Push(address).Op(vm.CALLER, vm.XOR), func(p *program.Program) { p.Push(0).Push(0).Op(vm.REVERT) })
	}
	effect(p)
	return p.Bytes()
}

// thrifty reverts unless its gas is free, as it is in a simulation that names no price.
func thrifty() []byte {
	p := skipIf(program.New().Op(vm.GASPRICE, vm.ISZERO), func(p *program.Program) { p.Push(0).Push(0).Op(vm.REVERT) })
	effect(p)
	return p.Bytes()
}

// toggle flips two slots between empty and full.
func toggle() []byte {
	p := program.New().Sstore(0, 1)
	for slot := 1; slot <= 2; slot++ {
		p.Push(slot).Op(vm.SLOAD, vm.ISZERO).Push(slot).Op(vm.SSTORE)
	}
	return p.Bytes()
}

func (n *node) deploy(code []byte) {
	n.send(1, types.DynamicFeeTx{Data: program.New().ReturnViaCodeCopy(code).Bytes(), Gas: 2_000_000})
}

func slotOf(key string) common.Hash { return crypto.Keccak256Hash([]byte(key)) }

func awkwardData(key string) []byte { return append([]byte{1, 2, 3, 4}, slotOf(key).Bytes()...) }

func (n *node) tookEffect(key string) bool {
	return new(big.Int).SetBytes(must.Get(n.StorageAt(n.t.Context(), awkward, slotOf(key), nil))).Sign() != 0
}

func (d *dev) awkwardCalls(prefix string, count int) (orders []client.Request) {
	for i := range count {
		key := fmt.Sprint(prefix, "-", i)
		orders = append(orders, client.Request{Key: key, ChainID: d.chainID(), To: awkward, Data: awkwardData(key)})
	}
	return orders
}

// startAwkward starts a cluster, and deploys a contract that may depend on its addresses.
func startAwkward(n *node, rpc string, code func(addresses []common.Address) []byte, flags ...string) *dev {
	d := startDev(n, rpc, append(flags, "--allow", awkward.Hex(), "--confirmations", "1")...)
	n.deploy(code(d.info.Addresses))
	n.fund(d.info.Addresses)
	n.mine()
	d.lanesSay(client.Healthy)
	return d
}

func startAmsterdam(t *testing.T) *node {
	geth := gethtest.Start(t, gethtest.Options{Funded: []common.Address{bank}, Amsterdam: true})
	return &node{Client: geth.Client, t: t, url: geth.URL, mine: func() { geth.Mine() }}
}

// startSimulated runs the simulator as a node that mines only when it is told to.
func startSimulated(t *testing.T) *node {
	settings := simchain.Default(1338)
	settings.Fund, settings.Faults.Halt = []common.Address{bank}, true
	chain := must.Get(simchain.Start(settings, t.TempDir()))
	t.Cleanup(func() { must.Do(t, chain.Close()) })
	n := &node{Client: must.Get(ethclient.Dial(chain.URLs()[0])), t: t, url: chain.URLs()[0]}
	t.Cleanup(n.Close)
	n.mine = func() { n.call(nil, "sim_mine", 1) }
	return n
}
